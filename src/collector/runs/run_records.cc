#include "collector/runs/run_records.h"

#include <algorithm>
#include <atomic>
#include <bitset>

#include "collector/index/varint.h"
#include "collector/runs/block_decoder.h"
#include "common/base/cancellation.h"
#include "common/batch/part_columns.h"
#include "common/protocol/object_ids.h"

namespace flowstitch::collector {
namespace {

// The stripes whose records are in memory uncompressed while batches are restored.
constexpr size_t kRestoredStripeCount = 32;

// The batches of some epochs of a run, ascending by id.
class BatchTable {
 public:
  BatchTable(const Run& run, std::span<const Epoch> epochs)
      : first_epoch_(run.get_scale().first_epoch), is_selected_(run.mark_epochs(epochs)) {
    for (const RunEpoch& epoch : run.get_epochs()) {
      const uint16_t offset = epoch.identity.epoch - first_epoch_;
      if (!is_selected_[offset]) continue;
      first_indexes_.resize(std::max<size_t>(first_indexes_.size(), offset + 1));
      for (const RunBatch& batch : run.list_batches(epoch.identity.epoch)) {
        first_indexes_[offset].resize(batch.info.router + 1, batches_.size());
        batches_.push_back(batch);
      }
    }
  }

  const std::vector<RunBatch>& get_batches() const { return batches_; }
  bool has_epoch(uint16_t epoch_offset) const { return is_selected_[epoch_offset]; }

  size_t find_batch(const RunRow& row) const {
    const RouterId router = row.context.router;
    if (row.epoch_offset < first_indexes_.size() &&
        router < first_indexes_[row.epoch_offset].size()) {
      const size_t index = first_indexes_[row.epoch_offset][router] + row.batch_ordinal;
      if (index < batches_.size()) return index;
    }
    throw CorruptDataError("a run lists no batch {} of router {} in epoch {}", row.batch_ordinal,
                           router, first_epoch_ + row.epoch_offset);
  }

 private:
  const Epoch first_epoch_;
  const std::vector<uint8_t> is_selected_;          // By epoch offset.
  std::vector<std::vector<size_t>> first_indexes_;  // By epoch offset and router.
  std::vector<RunBatch> batches_;
};

// `row` is of the order by server.
void restore_record(const RunRow& row, FlowRecord& record) {
  const Conversation& key = row.conversation;
  NumericKey request{key.get_peer(), key.leading, get_client_port(key.transport),
                     get_server_port(key.transport), get_protocol(key.transport)};
  if (row.is_reply) {
    std::swap(request.source, request.destination);
    std::swap(request.src_port, request.dst_port);
  }
  const MergeValues values = row.details ? row.details->merge_values : MergeValues{};
  record.key = request.get_flow_key();
  record.context = row.context;
  record.tcp_flags = row.tcp_flags ^ values[kToggledFlags];
  record.version = row.version;
  if (row.details && !row.details->parts.empty()) {
    record.parts = row.details->parts;
    return;
  }
  record.parts.assign(1, {get_record_counters(row.counters, values), unpack_ttl(row.ttl),
                          unpack_lookback_level(row.ttl)});
}

// Passes on the rows of a stripe whose epochs `batches` has, block by block.
void read_stripe_rows(const Run& run, RunOrder order, const StripeEntry& entry,
                      const BatchTable& batches, const auto& handle_rows) {
  prefetch_payload(run.get_file(), entry.offset, entry.size);
  StripeReader stripe(run.get_file(), order, entry);
  const std::vector<uint32_t> blocks = stripe.list_blocks();
  stripe.load_groups(blocks, kAllGroups);
  const auto decoder = std::make_unique<BlockDecoder>();
  std::vector<uint32_t> rows;
  std::vector<RunRow> values;
  for (const uint32_t block : blocks) {
    decoder->open_block(stripe, block, run.get_scale());
    const BlockColumns& columns = decoder->decode_groups(ColumnGroup::kEpochs);
    rows.clear();
    for (uint32_t row = 0; row < decoder->get_row_count(); ++row) {
      if (batches.has_epoch(columns.epoch_offsets[row])) rows.push_back(row);
    }
    values.clear();
    if (!rows.empty()) decoder->append_rows(rows, values);
    handle_rows(values, *decoder);
  }
}

// Of the values that all orders have.
uint64_t hash_common_values(const RunRow& row, RunOrder order) {
  const Conversation& key = row.conversation;
  const std::array addresses = {hash_address(0, key.leading), hash_address(0, key.get_peer())};
  const bool is_swapped = order == RunOrder::kByClient;
  uint64_t hash = mix_hash(mix_hash(1, addresses[is_swapped]), addresses[!is_swapped]);
  for (const uint64_t value : std::initializer_list<uint64_t>{
           row.get_last_key_word(), row.counters.packets, row.counters.bytes,
           static_cast<uint64_t>(row.counters.first_us),
           static_cast<uint64_t>(row.counters.last_us),
           row.context.pack() << 16 | row.tcp_flags << 8 | static_cast<unsigned>(row.status) << 1 |
               row.is_secondary,
           row.version})
    hash = mix_hash(hash, value);
  if (!row.details || row.details->merge_values == MergeValues{}) return hash;
  for (const uint64_t value : row.details->merge_values) hash = mix_hash(hash, value);
  return hash;
}

bool is_large_row(const RunRow& row) {
  const uint64_t added_bytes = row.details ? row.details->merge_values[kAddedBytes] : 0;
  return std::max(row.counters.bytes, row.counters.bytes - added_bytes) >= kLargeFlowBytes;
}

// Searches skip blocks by their directory entries and lists of ports.
void verify_block_summary(const StripeEntry& stripe, std::span<const RunRow> rows,
                          BlockDecoder& decoder) {
  const BlockColumns& columns = decoder.decode_groups(ColumnGroup::kServerPorts);
  const std::span ports(columns.server_ports.data(), columns.server_port_count);
  const BlockEntry& block = decoder.get_block();
  bool is_valid = rows.size() == block.row_count && rows.front().conversation == block.first_key &&
                  stripe.first_address <= block.first_key.leading &&
                  rows.back().conversation.leading <= stripe.last_address &&
                  std::ranges::is_sorted(ports);
  std::bitset<UINT16_MAX + 1> is_listed;
  for (const uint16_t port : ports) is_listed[port] = true;
  for (const RunRow& row : rows) {
    const uint64_t transport = row.conversation.transport;
    is_valid &= is_listed[get_server_port(transport)] &&
                block.min_client_port <= get_client_port(transport);
  }
  if (!is_valid) throw CorruptDataError("a block of a run does not match its summary");
}

// The sums of the hashes of some consecutive rows of one order.
class RowVerifier {
 public:
  RowVerifier(RunOrder order, const BatchTable& batches, std::span<uint64_t> batch_hashes)
      : order_(order), batches_(batches), batch_hashes_(batch_hashes) {}

  // A row that precedes the verified ones is passed with `is_counted` false.
  void add_row(const RunRow& row, bool is_counted) {
    const std::pair key(row.conversation, row.get_last_key_word());
    const auto comparison = key <=> std::exchange(previous_key_, key);
    if (comparison < 0) throw CorruptDataError("the rows of a run are not sorted");
    const uint64_t hash = is_counted ? hash_common_values(row, order_) : 0;
    row_hash += hash;
    if (order_ != RunOrder::kByServer) return;
    if (is_large_row(row)) large_row_hash += hash;
    const size_t batch = batches_.find_batch(row);
    repeat_count_ =
        std::exchange(previous_batch_, batch) == batch && comparison == 0 ? repeat_count_ + 1 : 0;
    restore_record(row, record_);
    if (is_counted) batch_hashes_[batch] += hash_batch_record(record_, repeat_count_);
  }

  uint64_t row_hash = 0;
  uint64_t large_row_hash = 0;

 private:
  const RunOrder order_;
  const BatchTable& batches_;
  const std::span<uint64_t> batch_hashes_;
  std::pair<Conversation, uint64_t> previous_key_;
  size_t previous_batch_ = SIZE_MAX;
  uint64_t repeat_count_ = 0;
  FlowRecord record_;
};

// The records of one batch, in about half the memory of FlowRecords.
class RecordBuffer {
 public:
  void add_record(const FlowRecord& record) {
    offsets_.push_back(bytes_.size());
    const size_t address_size = record.key.ip_version == 4 ? 4 : sizeof(IpAddress);
    append_value(Head{record.version, record.context, record.key.src_port, record.key.dst_port,
                      record.key.protocol, record.key.ip_version, record.tcp_flags,
                      static_cast<uint8_t>(record.parts.size())},
                 bytes_);
    for (const IpAddress* address : {&record.key.src_addr, &record.key.dst_addr})
      bytes_.append(reinterpret_cast<const char*>(address->data()), address_size);
    for (const RecordPart& part : record.parts) {
      for (const uint64_t value : std::initializer_list<uint64_t>{
               part.packets, part.bytes, static_cast<uint64_t>(part.first_us),
               static_cast<uint64_t>(part.last_us) - part.first_us, pack_ttl(part)})
        append_varint(value, bytes_);
    }
  }

  size_t get_record_count() const { return offsets_.size(); }

  void read_record(uint32_t index, FlowRecord& record) const {
    ByteCursor cursor(std::string_view(bytes_).substr(offsets_[index]));
    const auto head = cursor.read_value<Head>();
    record.key = {{}, {}, head.src_port, head.dst_port, head.protocol, head.ip_version};
    const size_t address_size = head.ip_version == 4 ? 4 : sizeof(IpAddress);
    for (IpAddress* address : {&record.key.src_addr, &record.key.dst_addr})
      std::memcpy(address->data(), cursor.read_bytes(address_size), address_size);
    record.context = head.context;
    record.tcp_flags = head.tcp_flags;
    record.version = head.version;
    record.parts.resize(head.part_count);
    for (RecordPart& part : record.parts) {
      part.packets = read_varint(cursor);
      part.bytes = read_varint(cursor);
      part.first_us = static_cast<int64_t>(read_varint(cursor));
      part.last_us = static_cast<int64_t>(part.first_us + read_varint(cursor));
      const uint64_t ttl = read_varint(cursor);
      part.ttl = unpack_ttl(ttl);
      part.lookback_level = unpack_lookback_level(ttl);
    }
  }

 private:
  struct Head {
    uint32_t version;
    Context context;
    uint16_t src_port;
    uint16_t dst_port;
    uint8_t protocol;
    uint8_t ip_version;
    uint8_t tcp_flags;
    uint8_t part_count;
    uint16_t padding = 0;
  };

  std::string bytes_;
  std::vector<uint32_t> offsets_;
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
        read_stripe_rows(run, order, stripes[index], batches,
                         [&](std::span<const RunRow> rows, BlockDecoder& decoder) {
                           verify_block_summary(stripes[index], rows, decoder);
                           for (const RunRow& row : rows) verifier.add_row(row, index >= begin);
                         });
      }
      row_hashes[static_cast<size_t>(order)] += verifier.row_hash;
      large_row_hash += verifier.large_row_hash;
    });
  }
  if (row_hashes[0] != row_hashes[1] || row_hashes[2] != large_row_hash)
    throw CorruptDataError("the orders of a run have different rows");
  for (size_t index = 0; const RunBatch& batch : batches.get_batches()) {
    uint64_t hash = 0;
    for (const std::vector<uint64_t>& hashes : batch_hashes) hash += hashes[index];
    ++index;
    if (hash != batch.record_hash)
      throw CorruptDataError("a run has other records than {}", format_object_id(batch.get_id()));
  }
}

std::vector<StoredObject> restore_batches(const Run& run, std::span<const Epoch> epochs,
                                          const ThreadOptions& threads,
                                          const std::stop_token& cancellation) {
  const BatchTable batches(run, epochs);
  std::vector<RecordBuffer> buffers(batches.get_batches().size());
  const std::vector<StripeEntry> stripes = run.list_stripes(RunOrder::kByServer);
  for (size_t first = 0; first < stripes.size() && !buffers.empty();
       first += kRestoredStripeCount) {
    std::vector<std::vector<RunRow>> rows(std::min(kRestoredStripeCount, stripes.size() - first));
    run_tasks(rows.size(), threads, [&](size_t index, size_t /*thread_index*/) {
      check_not_cancelled(cancellation);
      read_stripe_rows(run, RunOrder::kByServer, stripes[first + index], batches,
                       [&](std::span<RunRow> block, BlockDecoder& /*decoder*/) {
                         std::ranges::move(block, std::back_inserter(rows[index]));
                       });
    });
    FlowRecord record;
    for (const std::vector<RunRow>& stripe_rows : rows) {
      for (const RunRow& row : stripe_rows) {
        restore_record(row, record);
        buffers[batches.find_batch(row)].add_record(record);
      }
    }
  }
  std::vector<StoredObject> objects(buffers.size());
  run_tasks(objects.size(), threads, [&](size_t index, size_t /*thread_index*/) {
    check_not_cancelled(cancellation);
    const RunBatch& batch = batches.get_batches()[index];
    const RecordBuffer buffer = std::move(buffers[index]);
    if (buffer.get_record_count() != batch.record_count) {
      throw CorruptDataError("a run has {} of the {} records of {}", buffer.get_record_count(),
                             batch.record_count, format_object_id(batch.get_id()));
    }
    objects[index] = {batch.get_id(), SharedBytes(encode_batch(
                                          batch.info, batch.record_count,
                                          std::bind_front(&RecordBuffer::read_record, &buffer)))};
  });
  return objects;
}

std::vector<RunRecord> find_records(const Run& run, std::span<const FlowKey> keys,
                                    std::span<const Epoch> epochs) {
  std::vector<std::pair<Conversation, bool>> searched;  // With RunRow::is_reply.
  for (const FlowKey& key : keys) {
    const NumericKey numeric = make_numeric_key(key);
    searched.emplace_back(make_conversation(numeric, RunOrder::kByServer), is_reply(numeric));
  }
  std::ranges::sort(searched);
  searched.erase(std::unique(searched.begin(), searched.end()), searched.end());
  std::vector<AddressRange> servers;
  for (const auto& [key, is_key_reply] : searched) {
    if (servers.empty() || servers.back().last != key.leading)
      servers.push_back({key.leading, key.leading});
  }
  const BatchTable batches(run, epochs);
  const auto decoder = std::make_unique<BlockDecoder>();
  std::vector<RunRow> rows;
  for (const StripeMatch& match : run.find_stripes(RunOrder::kByServer, servers)) {
    StripeReader stripe(run.get_file(), RunOrder::kByServer, match.entry);
    const std::span<const BlockEntry> blocks = stripe.get_blocks();
    for (uint32_t block = 0; block < blocks.size(); ++block) {
      const Conversation last_key =
          block + 1 < blocks.size()
              ? blocks[block + 1].first_key
              : Conversation{match.entry.last_address, UINT64_MAX, UINT64_MAX, UINT64_MAX};
      decoder->open_block(stripe, block, run.get_scale());
      for (auto entry =
               std::ranges::lower_bound(searched, std::pair(blocks[block].first_key, false));
           entry != searched.end() && entry->first <= last_key; ++entry) {
        const BlockColumns& columns = decoder->decode_groups(ColumnGroup::kEpochs);
        for (uint32_t row = decoder->find_row(entry->first);
             row < decoder->get_row_count() && decoder->get_conversation(row) == entry->first;
             ++row) {
          if (batches.has_epoch(columns.epoch_offsets[row]) &&
              (columns.types[row] & kReplyBit) == entry->second)
            decoder->append_rows({&row, 1}, rows);
        }
      }
    }
  }
  std::ranges::stable_sort(
      rows, {}, [](const RunRow& row) { return std::tie(row.conversation, row.is_reply); });
  std::vector<RunRecord> records(rows.size());
  for (size_t index = 0; index < rows.size(); ++index) {
    records[index].batch = batches.get_batches()[batches.find_batch(rows[index])].info;
    restore_record(rows[index], records[index].record);
  }
  return records;
}

}  // namespace flowstitch::collector
