// Verifies a run by sums of hashes, which do not depend on the order of the rows.
#include <algorithm>
#include <atomic>
#include <bitset>

#include "collector/runs/batch_table.h"
#include "collector/runs/record_hash.h"
#include "collector/runs/run_records.h"
#include "common/base/cancellation.h"
#include "common/protocol/object_ids.h"

namespace flowstitch::collector {
namespace {

// Searches skip blocks by their directory entries and lists of ports.
void verify_block_summary(const StripeEntry& stripe, BlockDecoder& decoder) {
  const BlockColumns& columns = decoder.decode_groups(ColumnGroup::kServerPorts);
  const std::span ports(columns.server_ports.data(), columns.server_port_count);
  const BlockEntry& block = decoder.get_block();
  bool is_valid = decoder.get_conversation(0) == block.first_key &&
                  stripe.first_address <= block.first_key.leading &&
                  decoder.get_conversation(block.row_count - 1).leading <= stripe.last_address &&
                  columns.leading_indexes[block.row_count - 1] + 1U == columns.leading_count &&
                  std::ranges::is_sorted(ports);
  std::bitset<UINT16_MAX + 1> is_listed;
  for (const uint16_t port : ports) is_listed[port] = true;
  for (const uint64_t transport : std::span(columns.transports).first(block.row_count)) {
    is_valid &= is_listed[get_server_port(transport)] & (transport >> 40 == 0) &
                (block.min_client_port <= get_client_port(transport));
  }
  if (!is_valid) throw CorruptDataError("a block of a run does not match its summary");
}

// The sums of the hashes of some consecutive blocks of one order.
class RowVerifier {
 public:
  RowVerifier(RunOrder order, const BatchTable& batches, std::span<uint64_t> batch_hashes)
      : order_(order), batches_(batches), batch_hashes_(batch_hashes) {}

  // A block that precedes the verified ones is passed with `is_counted` false.
  void add_block(BlockDecoder& decoder, bool is_counted) {
    const uint64_t ip_version = decoder.get_block().first_key.leading.ip_version;
    if (ip_version < ip_version_) throw CorruptDataError("the IP versions of a run are not sorted");
    if (std::exchange(ip_version_, ip_version) != ip_version) previous_batch_ = SIZE_MAX;
    ip_version == 4 ? add_rows(decoder, is_counted, ipv4_key_)
                    : add_rows(decoder, is_counted, ipv6_key_);
  }

  uint64_t row_hash = 0;  // Of the values that all orders have.
  uint64_t large_row_hash = 0;
  uint64_t flow_count = 0;  // This and the next member are of the order by server.
  uint64_t flow_bytes = 0;

 private:
  template <int kIpVersion>
  void add_rows(BlockDecoder& decoder, bool is_counted, RowKey<kIpVersion>& last_key) {
    const BlockColumns& columns = decoder.decode_rows();
    const bool is_by_client = order_ == RunOrder::kByClient;
    const bool is_by_server = order_ == RunOrder::kByServer;
    RowKey<kIpVersion> previous_key = last_key;
    bool is_invalid = false;
    uint64_t hash_sum = 0;
    uint64_t large_hash_sum = 0;
    uint64_t block_flow_count = 0;
    uint64_t block_flow_bytes = 0;
    for (uint32_t row = 0, row_count = decoder.get_row_count(); row < row_count; ++row) {
      const NumericAddress& leading = columns.addresses[columns.leading_indexes[row]];
      const NumericAddress& peer = columns.addresses[columns.peer_indexes[row]];
      if (kIpVersion == 4)
        is_invalid |= ((leading.high | peer.high) << 32 | leading.low | peer.low) != 0;
      const bool is_reply = (columns.types[row] & kReplyBit) != 0;
      const uint64_t transport = columns.transports[row];
      const auto key = RowKey<kIpVersion>::make_key(
          leading, peer, pack_last_key_word(transport, columns.epoch_offsets[row], is_reply));
      is_invalid |= key < previous_key;
      const bool is_repeated = key == std::exchange(previous_key, key);

      // The hash that the row's record has if merge has not changed it, and it has one part.
      const std::array hashes = {hash_row_address<kIpVersion>(leading),
                                 hash_row_address<kIpVersion>(peer)};
      const uint64_t source_hash = hashes[is_reply == is_by_client];
      const uint64_t destination_hash = hashes[is_reply != is_by_client];
      const uint64_t swapped_bits = (transport >> 24 ^ transport) & UINT16_MAX & (is_reply - 1U);
      const uint64_t ports = transport ^ (swapped_bits << 24 | swapped_bits);
      const auto hash_head = [&](uint64_t repeat_count, uint8_t tcp_flags) {
        return hash_record_head(source_hash, destination_hash, ports, repeat_count,
                                columns.contexts[row], columns.versions[row], tcp_flags);
      };
      const uint64_t flow_hash =
          hash_record_counters(hash_head(0, columns.tcp_flags[row]), columns.get_counters(row));
      uint64_t hash =
          mix_hash(flow_hash, uint64_t{columns.epoch_offsets[row]} << 16 |
                                  (columns.types[row] & (kSecondaryBit | kReplyBit)) << 8 |
                                  static_cast<uint64_t>(columns.statuses[row]));
      const bool is_changed = columns.merge_indexes[row] != 0;
      const MergeValues& values = columns.get_merge_values(row);
      if (is_changed) [[unlikely]] {
        for (const uint64_t value : values) hash = mix_hash(hash, value);
      }
      hash_sum += hash;
      if (!is_by_server) continue;

      if (is_large_record(columns.bytes[row], values[kAddedBytes])) large_hash_sum += hash;
      const bool is_flow = (columns.types[row] & kSecondaryBit) == 0;
      block_flow_count += is_flow;
      block_flow_bytes += is_flow * columns.bytes[row];
      const size_t batch = batches_.find_batch(columns, row);
      const bool is_same_batch = std::exchange(previous_batch_, batch) == batch;
      repeat_count_ = (repeat_count_ + 1) * (is_same_batch & is_repeated);
      uint64_t record_hash = mix_hash(flow_hash, columns.ttls[row]);
      const std::span<const RecordPart> parts = columns.get_parts(row);
      if (is_changed || repeat_count_ > 0 || !parts.empty()) [[unlikely]] {
        record_hash = hash_head(repeat_count_, columns.tcp_flags[row] ^ values[kToggledFlags]);
        const Counters counters = get_record_counters(columns.get_counters(row), values);
        record_hash = parts.empty() ? hash_record_part(record_hash, counters, columns.ttls[row])
                                    : hash_record_parts(record_hash, parts);
      }
      if (is_counted) batch_hashes_[batch] += record_hash;
    }
    if (is_invalid) throw CorruptDataError("the keys of a run are malformed or not sorted");
    last_key = previous_key;
    row_hash += is_counted * hash_sum;
    large_row_hash += is_counted * large_hash_sum;
    flow_count += is_counted * block_flow_count;
    flow_bytes += is_counted * block_flow_bytes;
  }

  const RunOrder order_;
  const BatchTable& batches_;
  const std::span<uint64_t> batch_hashes_;
  uint64_t ip_version_ = 4;
  RowKey<4> ipv4_key_{};  // Each is that of the latest row.
  RowKey<6> ipv6_key_{};
  size_t previous_batch_ = SIZE_MAX;
  uint64_t repeat_count_ = 0;
};

}  // namespace

void verify_run(const Run& run, const ThreadOptions& threads, const std::stop_token& cancellation) {
  std::vector<Epoch> epochs;
  for (const RunEpoch& epoch : run.get_epochs()) epochs.push_back(epoch.identity.epoch);
  const BatchTable batches(run, epochs);
  std::vector batch_hashes(threads.thread_count,
                           std::vector<uint64_t>(batches.get_batches().size()));
  std::array<std::atomic<uint64_t>, kRunOrders.size()> row_hashes{};
  std::atomic<uint64_t> large_row_hash = 0;
  std::atomic<uint64_t> flow_count = 0;
  std::atomic<uint64_t> flow_bytes = 0;
  for (const RunOrder order : kRunOrders) {
    const std::vector<StripeEntry> stripes = run.list_stripes(order);
    const size_t task_count = std::min(threads.thread_count, stripes.size());
    run_tasks(task_count, threads, [&](size_t task, size_t /*thread_index*/) {
      RowVerifier verifier(order, batches, batch_hashes[task]);
      const size_t begin = task * stripes.size() / task_count;
      // The equal keys of a batch span at most two stripes.
      for (size_t index = std::max<size_t>(begin, 1) - 1;
           index < (task + 1) * stripes.size() / task_count; ++index) {
        check_not_cancelled(cancellation);
        visit_stripe_blocks(run, order, stripes[index], [&](BlockDecoder& decoder) {
          verifier.add_block(decoder, index >= begin);
          verify_block_summary(stripes[index], decoder);
        });
      }
      row_hashes[static_cast<size_t>(order)] += verifier.row_hash;
      large_row_hash += verifier.large_row_hash;
      flow_count += verifier.flow_count;
      flow_bytes += verifier.flow_bytes;
    });
  }
  if (row_hashes[0] != row_hashes[1] || row_hashes[2] != large_row_hash)
    throw CorruptDataError("the orders of a run have different rows");
  for (const RunEpoch& epoch : run.get_epochs()) {
    flow_count -= epoch.flow_count;
    flow_bytes -= epoch.flow_bytes;
  }
  if (flow_count != 0 || flow_bytes != 0)
    throw CorruptDataError("the flows of a run do not add up to the totals of its epochs");
  for (size_t index = 0; const RunBatch& batch : batches.get_batches()) {
    uint64_t hash = 0;
    for (const std::vector<uint64_t>& hashes : batch_hashes) hash += hashes[index];
    ++index;
    if (hash != batch.record_hash)
      throw CorruptDataError("a run has other records than {}", format_object_id(batch.get_id()));
  }
}

}  // namespace flowstitch::collector
