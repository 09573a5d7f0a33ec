#include "bench/collector/hunts/skewed_flows.h"

#include <algorithm>
#include <cmath>

#include "common/batch/batch_encoder.h"
#include "common/batch/numeric_key.h"

namespace flowstitch::collector {
namespace {

uint64_t hash_pair(uint64_t first, uint64_t second) {
  return mix_hash(mix_hash(mix_hash(1, first), second), 1);
}

double convert_to_share(uint64_t bits) { return static_cast<double>(bits >> 11) * 0x1p-53; }

int count_client_bits(const SkewedWorkload& workload) {
  return std::clamp<int>(std::bit_width(2 * workload.record_count), 20, 29);
}

// A bijection of the numbers with `width` bits.
uint64_t permute_rank(uint64_t rank, int width) {
  const uint64_t mask = (uint64_t{1} << width) - 1;
  const uint64_t product = rank * 0x9E3779B1 & mask;
  return (product ^ product >> 12) * 0x85EBCA6B & mask;
}

struct Connection {
  uint64_t id = 0;
  uint32_t client = 0;
  uint32_t server = 0;
  uint16_t port = 0;
  uint8_t protocol = 6;
  bool is_ipv6 = false;
  bool is_first_epoch = true;
  bool is_last_epoch = true;
  bool is_probe = false;
};

struct CompactRecord {
  uint32_t source, destination;
  uint16_t src_port, dst_port, previous, next;
  uint8_t protocol, tcp_flags, ttl, is_ipv6;
  uint32_t packets, first_us, duration_us;
  uint64_t bytes;
};

// IPv6 clients have random interface identifiers, and servers have small ones.
NumericAddress expand_address(uint64_t host, bool is_ipv6) {
  if (!is_ipv6) return {4, host << 32, 0};
  if (host >> 31) return {6, 0x2A00ULL << 48 | host >> 8 << 16, host & 255};
  return {6, 0x2600ULL << 48 | host << 8, hash_pair(host, 0)};
}

void draw_counters(const Connection& connection, uint64_t flow_bits, Epoch epoch, bool is_reply,
                   CompactRecord& record) {
  const uint64_t bits = hash_pair(flow_bits, epoch);
  const bool is_first = connection.is_first_epoch;
  const bool is_last = connection.is_last_epoch;
  const bool is_single =
      connection.is_probe || (is_first && is_last && (flow_bits >> 8) % 100 < 75);
  const double size = std::pow(1 - convert_to_share(hash_pair(flow_bits, 0)), -1 / 1.1) *
                      (0.5 + convert_to_share(bits));
  record.packets = is_single ? 1 : static_cast<uint32_t>(std::min(1 + 2 * size, 4e6));
  const uint64_t hundredths = record.packets > 60   ? 120'000 + bits % 30'000
                              : record.packets > 12 ? 20'000 + bits % 60'000
                                                    : 6000 + bits % 10'000;
  record.bytes = connection.is_probe ? 60 : record.packets * hundredths / 100;
  const bool is_syn = connection.is_probe || (flow_bits >> 20) % 4 == 0;
  if (record.protocol == 6)
    record.tcp_flags = is_single ? (is_syn ? 2 : 16) : 24 | is_first << 1 | is_last;
  const uint64_t time_bits = hash_pair(bits, 0);
  const uint32_t gap_us = 59'000'000 / record.packets;
  record.first_us = 300'000 + (is_first ? hash_pair(connection.id, 5) % 58'000'000 +
                                              is_reply * (time_bits % 80'000)
                                        : time_bits % std::min(gap_us, 29'000'000U));
  if (record.packets == 1) return;
  const uint32_t rest_us = 59'600'000 - record.first_us;
  record.duration_us =
      is_last ? (time_bits >> 32) % std::min<uint64_t>(rest_us, record.packets * 900'000ULL)
              : rest_us - (time_bits >> 32) % std::min(rest_us, gap_us);
}

class EpochGenerator {
 public:
  EpochGenerator(const SkewedWorkload& workload, Epoch epoch)
      : workload_(workload), epoch_(epoch), records_(workload.router_count) {
    for (auto& records : records_) records.reserve(workload.record_count / records_.size() * 9 / 8);
    const size_t probe_count = workload.record_count / 200;
    for (uint64_t slot = 0; slot < (workload.record_count - probe_count) / 2; ++slot)
      add_slot(slot);
    for (uint64_t index = 0; index < probe_count; ++index) {
      const uint64_t id = hash_pair(~index - workload.seed, epoch);
      const auto scanner = static_cast<uint64_t>(std::exp2(convert_to_share(id) * 11));
      add_flow({.id = id,
                .client = workload.get_client(500'000 + scanner),
                .server = workload.get_client(hash_pair(id, 1)),
                .port = kScannedPort,
                .is_probe = true},
               false);
    }
    for (const auto& [server, client_count] :
         {std::pair(kBeaconServer, 3), std::pair(kCommandServer, 100)}) {
      for (int index = 0; index < client_count; ++index) {
        add_connection({hash_pair(server * 1000ULL + index, epoch),
                        workload.get_client(700'000 + server % 16 * 1000 + index), server, 8443});
      }
    }
  }

  std::vector<StoredObject> encode_batches() {
    std::vector<StoredObject> batches;
    for (RouterId router = 0; router < records_.size(); ++router) {
      const std::vector<CompactRecord> records = std::move(records_[router]);
      for (uint32_t sequence = 0; sequence * kMaxBatchRecordCount < records.size(); ++sequence) {
        const std::span rest = std::span(records).subspan(size_t{sequence} * kMaxBatchRecordCount);
        std::string batch = encode_batch(
            {.epoch = epoch_, .incarnation = 1, .sequence = sequence, .router = router},
            std::min<size_t>(rest.size(), kMaxBatchRecordCount),
            [&](uint32_t index, FlowRecord& record) {
              expand_record(rest[index], router, record);
            });
        batches.push_back(
            {{epoch_, ObjectKind::kBatch, router, 1, sequence}, SharedBytes(std::move(batch))});
      }
    }
    return batches;
  }

 private:
  // Each slot holds one connection after another. 29% of them were also in the previous epoch.
  void add_slot(uint64_t slot) {
    constexpr std::array<uint64_t, 20> kLifetimes = {1, 1, 1, 1, 1, 1, 1, 1,  1,  1,
                                                     1, 1, 2, 2, 2, 4, 4, 16, 16, 240};
    const uint64_t lifetime = kLifetimes[slot % kLifetimes.size()];
    const uint64_t age = epoch_ + slot / kLifetimes.size() % lifetime;
    const uint64_t id = hash_pair(slot ^ workload_.seed << 40, age / lifetime);
    const auto client = static_cast<uint64_t>(
        std::ldexp(std::pow(convert_to_share(hash_pair(id, 1)), 2.5), client_bits_));
    const auto server = static_cast<uint64_t>(
        std::exp2(convert_to_share(hash_pair(id, 2)) * (client_bits_ - 3)) + 9);
    constexpr std::array<uint16_t, 16> kPorts = {443, 443, 443, 443, 443, 443, 443,
                                                 443, 80,  80,  53,  53,  22};
    const uint64_t service = hash_pair(server, 7) % kPorts.size();
    const bool is_udp = service / 2 == 3 || service / 2 == 5 || service == 15;
    add_connection(
        {id, workload_.get_client(client), workload_.get_server(server),
         static_cast<uint16_t>(kPorts[service] != 0 ? kPorts[service]
                                                    : 1024 + hash_pair(server, 8) % 31'000),
         static_cast<uint8_t>(is_udp ? 17 : 6), hash_pair(client, 9) % 5 == 0, age % lifetime == 0,
         age % lifetime == lifetime - 1});
  }

  void add_connection(const Connection& connection) {
    for (const bool is_reply : {false, true}) add_flow(connection, is_reply);
  }

  // Its router is one of three near the client's /20 or near the server's /24.
  void add_flow(const Connection& connection, bool is_reply) {
    const auto [client, server] = std::pair(connection.client, connection.server);
    const uint64_t bits = hash_pair(connection.id, 10 + is_reply);
    const uint64_t position = (bits >> 1) % 3;
    const size_t router = (bits & 1 ? hash_pair(client >> 12, position)
                                    : hash_pair(server >> 8, position + (client >> 16) % 16 * 4)) %
                          records_.size();
    const uint64_t path = hash_pair(client >> 12, server >> 8);
    const auto draw_hop = [&](size_t first, uint64_t hop_bits) -> uint16_t {
      return (first + static_cast<size_t>(std::pow(12, convert_to_share(hop_bits)))) %
             records_.size();
    };
    CompactRecord record{client,
                         server,
                         static_cast<uint16_t>(32'768 + hash_pair(connection.id, 3) % 28'232),
                         connection.port,
                         draw_hop(router + 1, path),
                         draw_hop(router + 20, path << 20),
                         connection.protocol};
    if (is_reply) {
      std::swap(record.source, record.destination);
      std::swap(record.src_port, record.dst_port);
      std::swap(record.previous, record.next);
    }
    record.is_ipv6 = connection.is_ipv6;
    record.ttl = 58 - hash_pair(record.source >> 8, 1) % 12 - position;
    draw_counters(connection, bits, epoch_, is_reply, record);
    records_[router].push_back(record);
  }

  void expand_record(const CompactRecord& compact, RouterId router, FlowRecord& record) const {
    record.key = NumericKey{expand_address(compact.source, compact.is_ipv6),
                            expand_address(compact.destination, compact.is_ipv6), compact.src_port,
                            compact.dst_port, compact.protocol}
                     .get_flow_key();
    record.context = {compact.previous, router, compact.next};
    record.tcp_flags = compact.tcp_flags;
    record.version = 1;
    const int64_t first_us = Timing().get_start_us(epoch_) + compact.first_us;
    record.parts[0] = {{compact.packets, compact.bytes, first_us, first_us + compact.duration_us},
                       {compact.ttl, compact.ttl}};
  }

  const SkewedWorkload& workload_;
  const Epoch epoch_;
  const int client_bits_ = count_client_bits(workload_);
  std::vector<std::vector<CompactRecord>> records_;  // By router.
};

}  // namespace

uint32_t SkewedWorkload::get_client(uint64_t rank) const {
  const uint64_t index = permute_rank(rank, count_client_bits(*this));
  return (((index >> 16) * 0x2F1B + 0x100 + seed) & 0x7FFF) << 16 | (index & 0xFFFF);
}

uint32_t SkewedWorkload::get_server(uint64_t rank) const {
  const uint64_t index = permute_rank(rank, count_client_bits(*this) - 3);
  return 0x80000000 | (((index >> 4) * 0x2F1B35 + seed) & 0x3FFFFF) << 8 | ((index & 15) + 1);
}

std::vector<uint32_t> SkewedWorkload::make_block_list(size_t size) const {
  std::vector<uint32_t> addresses;
  for (size_t index = 0; index < size; ++index) {
    const uint64_t bits = hash_pair(seed + 77, index);
    const uint32_t absent =
        index % 2 == 1 ? (bits & 0x3FFFFF00) | 0x80000080 : (bits & 0x03FFFFFF) | 0xC0000000;
    addresses.push_back(index % 10 == 0 ? get_client(bits) : absent);
  }
  return addresses;
}

std::vector<StoredObject> SkewedWorkload::make_batches(Epoch epoch) const {
  return EpochGenerator(*this, epoch).encode_batches();
}

}  // namespace flowstitch::collector
