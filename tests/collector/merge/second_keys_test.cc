#include "collector/merge/second_keys.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <netinet/in.h>

#include <random>

#include "collector/merge/epoch_merger.h"
#include "common/flow/tunnel_protocols.h"
#include "common/protocol/manifest.pb.h"
#include "tests/collector/merge/merged_rows.h"
#include "tests/support/memory_object_store.h"
#include "tests/support/record_builder.h"

namespace flowstitch::collector {
namespace {

class SecondKeysTest : public testing::Test {
 protected:
  static constexpr Timing kKeyTiming{};
  static constexpr Epoch kKeyEpoch = 30'000'000;
  static constexpr RouterId kNatRouter = 1;
  static constexpr FlowKey kPrivateKey{
      .src_addr = {10, 0, 0, 1}, .dst_addr = {192, 0, 2, 1}, .protocol = IPPROTO_UDP};
  static constexpr FlowKey kPublicKey{
      .src_addr = {203, 0, 113, 1}, .dst_addr = {192, 0, 2, 1}, .protocol = IPPROTO_UDP};
  using RowBytes = std::vector<std::pair<uint64_t, uint64_t>>;  // Counted and unproven.

  SecondKeysTest() {
    TranslatedPrefixes prefixes;
    prefixes.add_translation(kPrivateKey, kPublicKey);
    *neighbor_manifest_.mutable_key_changes()->add_translators() =
        prefixes.encode_prefixes(kNatRouter);
    nat_manifest_.set_retained_share(1);
    nat_manifest_.add_periods()->set_end_us(kKeyTiming.get_end_us(kKeyEpoch));
  }

  // Merges one record of 100 bytes, also before each manifest arrives.
  RowBytes merge_record(const FlowKey& key, RouterId previous,
                        const std::map<RouterId, pb::Manifest>& manifests) {
    MemoryObjectStore store;
    FlowRecord record{.key = key, .context = {previous, 2, kNoRouter}};
    record.parts = {{{1, 100, time_us_, time_us_}, {60, 60}}};
    save_batches(store, {.epoch = kKeyEpoch}, {record});
    EpochMerger merger(kKeyEpoch, kKeyTiming, {});
    for (auto [router, manifest] : manifests) {
      merger.merge_objects({store.read_local(kKeyEpoch)}, {});
      manifest.set_format_version(1);
      store.write_quorum(
          {{kKeyEpoch, ObjectKind::kManifest, router}, SharedBytes(manifest.SerializeAsString())});
    }
    const MergeInput input{store.read_local(kKeyEpoch)};
    const std::string overlay = merge_epoch(input, kKeyTiming, {});
    EXPECT_TRUE(merger.merge_objects(input, {}) == overlay);
    const MergedEpoch merged(input, SharedBytes(overlay));
    RowBytes bytes;
    for (const FlowRow& row : read_rows(merged, RowKind::kFlows))
      bytes.emplace_back(row.counters.bytes, row.unproven_bytes);
    return bytes;
  }

  const RowBytes counted_{{100, 0}};
  const RowBytes unproven_{{0, 100}};
  int64_t time_us_ = kKeyTiming.get_start_us(kKeyEpoch) + kSecondUs;
  pb::Manifest neighbor_manifest_;
  pb::Manifest nat_manifest_;
};

TEST_F(SecondKeysTest, CountsNoTranslatedAddressWhileItsRouterIsAbsent) {
  EXPECT_EQ(merge_record(kPublicKey, kNatRouter, {{2, neighbor_manifest_}}), unproven_);
  EXPECT_EQ(merge_record(kPrivateKey, kNatRouter, {{2, neighbor_manifest_}}), counted_);
  EXPECT_EQ(merge_record(kPublicKey, kNoRouter, {{2, neighbor_manifest_}}), counted_);
}

// Expected to fail: no saved object names an address that the absent router uses for the first
// time.
TEST_F(SecondKeysTest, CountsAnAddressThatIsFirstUsedWhileItsRouterIsAbsent) {
  FlowKey key = kPublicKey;
  ++key.src_addr[3];
  const RowBytes rows = merge_record(key, kNatRouter, {{2, neighbor_manifest_}});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(rows, unproven_), "unproven_");
}

TEST_F(SecondKeysTest, TrustsOnlyANatRouterThatRecordedTheWholeEpoch) {
  const auto merge_beside = [&](const pb::Manifest& manifest) {
    return merge_record(kPublicKey, kNatRouter, {{2, neighbor_manifest_}, {kNatRouter, manifest}});
  };
  EXPECT_EQ(merge_beside(nat_manifest_), counted_);
  std::vector<pb::Manifest> incomplete(5, nat_manifest_);
  incomplete[0].set_recording_since_us(kKeyTiming.get_start_us(kKeyEpoch) + 1);
  incomplete[1].mutable_periods(0)->set_end_us(kKeyTiming.get_end_us(kKeyEpoch) - 1);
  incomplete[2].add_drops();
  incomplete[3].set_retained_share(0.05);
  incomplete[4].add_batches();
  for (const pb::Manifest& manifest : incomplete) EXPECT_EQ(merge_beside(manifest), unproven_);
  time_us_ = kKeyTiming.get_end_us(kKeyEpoch) - kKeyTiming.clock_error_us;
  EXPECT_EQ(merge_beside(nat_manifest_), unproven_);
}

TEST_F(SecondKeysTest, CountsNoOuterHeaderBetweenTwoTunnelEndpoints) {
  pb::Manifest sender;
  pb::Manifest receiver;
  sender.mutable_key_changes()->add_tunnel_endpoints(std::string{10, 0, 0, 1});
  receiver.mutable_key_changes()->add_tunnel_endpoints(std::string{'\xC0', 0, 2, 1});
  EXPECT_EQ(merge_record(kPrivateKey, 0, {{0, sender}, {3, receiver}}), unproven_);
  EXPECT_EQ(merge_record(kPrivateKey, 0, {{0, sender}}), counted_);
  EXPECT_EQ(merge_record(kPublicKey, 0, {{0, sender}, {3, receiver}}), counted_);
  FlowKey session_key = kPrivateKey;
  session_key.protocol = IPPROTO_TCP;
  EXPECT_EQ(merge_record(session_key, 0, {{0, sender}, {3, receiver}}), counted_);
}

TEST_F(SecondKeysTest, CountsNoOuterHeaderBetweenARouterAndItsTunnelPeer) {
  FlowKey key = kPrivateKey;
  key.dst_port = 1194;
  TranslatedPrefixes peers;
  peers.add_tunnel_peer(key);
  pb::Manifest manifest;
  *manifest.mutable_key_changes()->add_translators() = peers.encode_prefixes(3);
  const auto merge_key = [&](const FlowKey& merged_key) {
    return merge_record(merged_key, kNoRouter, {{0, manifest}});
  };
  key.src_port = 40000;
  EXPECT_EQ(merge_key(key), unproven_);
  EXPECT_EQ(merge_key(reverse_flow_key(key)), unproven_);
  std::vector<FlowKey> others(5, key);
  others[0].protocol = IPPROTO_TCP;
  others[1].src_addr = kPublicKey.src_addr;  // Another host sends to the router.
  others[2].dst_addr = kPublicKey.src_addr;  // The peer sends to another host.
  std::swap(others[3].src_port,
            others[3].dst_port);                // The router masquerades a client of the peer.
  others[4].src_port = others[4].dst_port = 0;  // The tunnel has had no fragments.
  for (const FlowKey& other : others) {
    EXPECT_EQ(merge_key(other), counted_);
    EXPECT_EQ(merge_record(reverse_flow_key(other), 1, {{0, manifest}}), counted_);
  }
}

TEST(TranslatedPrefixesTest, KeepsEveryTunnelPeerInAFewBytesAndNoOtherPortOfTheirHosts) {
  const auto make_outer_key = [](size_t number) {
    return FlowKey{
        .src_addr = {10, 0, static_cast<uint8_t>(number >> 8), static_cast<uint8_t>(number)},
        .dst_addr = {192, 0, 2, 1},
        .dst_port = 4789,
        .protocol = IPPROTO_UDP};
  };
  TranslatedPrefixes peers;
  for (size_t index = 0; index < 5000; ++index) {
    peers.add_tunnel_peer(make_outer_key(2 * index));
    if (index < TranslatedPrefixes::kMaxPeerCountPerSocket) {
      ASSERT_FALSE(peers.matches_tunnel_key(make_outer_key(1))) << index;
    }
  }
  const pb::Translator message = peers.encode_prefixes(1);
  EXPECT_LT(message.ByteSizeLong(), 256);
  TranslatedPrefixes decoded;
  decoded.add_prefixes(message);
  EXPECT_EQ(decoded, peers);
  for (size_t index = 0; index < 5000; ++index) {
    FlowKey key = make_outer_key(2 * index);
    ASSERT_TRUE(decoded.matches_tunnel_key(key)) << index;
    key.src_port = 53;
    key.dst_port = 40000;
    ASSERT_FALSE(decoded.matches_tunnel_key(key)) << index;
  }
}

TEST_F(SecondKeysTest, CountsNoOuterHeaderOfASocketBeyondTheLimit) {
  TranslatedPrefixes peers;
  std::vector<FlowKey> keys(3 * TranslatedPrefixes::kMaxSocketCount, kPrivateKey);
  for (size_t index = 0; index < keys.size(); ++index) {
    keys[index].dst_port = static_cast<uint16_t>(20000 + index);
    peers.add_tunnel_peer(keys[index]);
    FlowKey other_port = kPrivateKey;
    other_port.dst_port = 53;
    ASSERT_EQ(peers.matches_tunnel_key(other_port), index >= TranslatedPrefixes::kMaxSocketCount);
  }
  keys.push_back({.src_addr = {10, 0, 0, 2}, .dst_addr = {192, 0, 2, 2}, .protocol = IPPROTO_GRE});
  peers.add_tunnel_peer(keys.back());
  const pb::Translator message = peers.encode_prefixes(3);
  EXPECT_EQ(message.tunnel_peers_size(), TranslatedPrefixes::kMaxSocketCount + 2);
  TranslatedPrefixes decoded;
  decoded.add_prefixes(message);
  EXPECT_EQ(decoded, peers);
  for (const FlowKey& key : keys) ASSERT_TRUE(decoded.matches_tunnel_key(reverse_flow_key(key)));

  pb::Manifest manifest;
  *manifest.mutable_key_changes()->add_translators() = message;
  FlowKey key = keys[2 * TranslatedPrefixes::kMaxSocketCount];
  key.src_port = 40000;
  EXPECT_EQ(merge_record(key, kNoRouter, {{0, manifest}}), unproven_);
  key.src_addr = kPublicKey.src_addr;
  EXPECT_EQ(merge_record(key, kNoRouter, {{0, manifest}}), counted_);
}

// Expected to fail beyond the limit: masqueraded GRE to such a host is then unproven.
TEST(TranslatedPrefixesTest, ContainsNoHostBetweenThePeersOfATunnelWithoutPorts) {
  const auto make_outer_key = [](size_t number) {
    return FlowKey{
        .src_addr = {10, 0, static_cast<uint8_t>(number >> 8), static_cast<uint8_t>(number)},
        .dst_addr = {192, 0, 2, 1},
        .protocol = IPPROTO_GRE};
  };
  TranslatedPrefixes peers;
  const auto count_matched_hosts = [&](size_t peer_count) {
    for (size_t index = 0; index < peer_count; ++index)
      peers.add_tunnel_peer(make_outer_key(2 * index));
    TranslatedPrefixes decoded;
    decoded.add_prefixes(peers.encode_prefixes(1));
    size_t host_count = 0;
    for (size_t index = 0; index < peer_count; ++index) {
      EXPECT_TRUE(decoded.matches_tunnel_key(make_outer_key(2 * index)));
      host_count += decoded.matches_tunnel_key(make_outer_key(2 * index + 1)) ? 1 : 0;
    }
    return host_count;
  };
  EXPECT_EQ(count_matched_hosts(256), 0);
  const size_t host_count = count_matched_hosts(257);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(host_count, 0), "host_count");
}

TEST(TranslatedPrefixesTest, LimitsTheSocketsOfALocalRoute) {
  TranslatedPrefixes peers;
  for (int number = 0; number < 10'000; ++number) {
    peers.add_tunnel_peer(
        {.dst_addr = {10, 0, static_cast<uint8_t>(number >> 8), static_cast<uint8_t>(number)},
         .dst_port = 4789,
         .protocol = IPPROTO_UDP});
  }
  EXPECT_EQ(peers.encode_prefixes(1).tunnel_peers_size(), 8192);
}

TEST(TranslatedPrefixesTest, KeepsEveryAddressOfALargePoolAndNoOtherNetwork) {
  std::mt19937 random(1);
  TranslatedPrefixes prefixes;
  std::vector<FlowKey> keys;
  for (int index = 0; index < 5000; ++index) {
    FlowKey& key = keys.emplace_back(FlowKey{.dst_addr = {100, 64}});
    key.ip_version = index % 2 == 0 ? 4 : 6;
    key.dst_addr[2] = random();
    key.dst_addr[key.ip_version == 4 ? 3 : 15] = random();
    prefixes.add_translation({.ip_version = key.ip_version}, key);
  }
  const pb::Translator message = prefixes.encode_prefixes(1);
  EXPECT_LE(message.prefixes_size(), TranslatedPrefixes::kMaxPrefixCount);
  TranslatedPrefixes decoded;
  decoded.add_prefixes(message);
  EXPECT_EQ(decoded, prefixes);
  for (const FlowKey& key : keys) ASSERT_TRUE(decoded.matches_key(key));
  EXPECT_FALSE(decoded.matches_key({.dst_addr = {100, 65, 0, 1}}));
  EXPECT_FALSE(decoded.matches_key({.src_addr = keys[0].dst_addr}));
}

}  // namespace
}  // namespace flowstitch::collector
