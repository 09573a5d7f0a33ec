#include "collector/runs/run_records.h"

#include <algorithm>

#include "collector/index/varint.h"
#include "collector/runs/batch_table.h"
#include "common/base/cancellation.h"
#include "common/batch/part_columns.h"
#include "common/protocol/object_ids.h"

namespace flowstitch::collector {
namespace {

// The stripes whose records are in memory uncompressed while batches are restored.
constexpr size_t kRestoredStripeCount = 32;

// Of a block by server, all of whose groups are decoded.
void restore_record(const BlockColumns& columns, uint32_t row, FlowRecord& record) {
  const uint64_t transport = columns.transports[row];
  NumericKey request{columns.addresses[columns.peer_indexes[row]],
                     columns.addresses[columns.leading_indexes[row]], get_client_port(transport),
                     get_server_port(transport), get_protocol(transport)};
  if ((columns.types[row] & kReplyBit) != 0) {
    std::swap(request.source, request.destination);
    std::swap(request.src_port, request.dst_port);
  }
  const MergeValues& values = columns.get_merge_values(row);
  record.key = request.get_flow_key();
  record.context = columns.contexts[row];
  record.tcp_flags = columns.tcp_flags[row] ^ values[kToggledFlags];
  record.version = columns.versions[row];
  const std::span<const RecordPart> parts = columns.get_parts(row);
  record.parts.assign(parts.begin(), parts.end());
  if (!parts.empty()) return;
  record.parts.push_back({get_record_counters(columns.get_counters(row), values),
                          unpack_ttl(columns.ttls[row]), unpack_lookback_level(columns.ttls[row])});
}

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

  void copy_record(const RecordBuffer& other, uint32_t index) {
    offsets_.push_back(bytes_.size());
    const uint32_t begin = other.offsets_[index];
    const size_t end =
        index + 1 < other.offsets_.size() ? other.offsets_[index + 1] : other.bytes_.size();
    bytes_.append(other.bytes_, begin, end - begin);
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

std::vector<StoredObject> restore_batches(const Run& run, std::span<const Epoch> epochs,
                                          const ThreadOptions& threads,
                                          const std::stop_token& cancellation) {
  const BatchTable batches(run, epochs);
  std::vector<RecordBuffer> buffers(batches.get_batches().size());
  const std::vector<StripeEntry> stripes = run.list_stripes(RunOrder::kByServer);
  for (size_t first = 0; first < stripes.size() && !buffers.empty();
       first += kRestoredStripeCount) {
    // The records of each stripe, and the index of each one's batch.
    std::vector<std::pair<RecordBuffer, std::vector<uint32_t>>> results(
        std::min(kRestoredStripeCount, stripes.size() - first));
    run_tasks(results.size(), threads, [&](size_t index, size_t /*thread_index*/) {
      check_not_cancelled(cancellation);
      FlowRecord record;
      visit_stripe_blocks(
          run, RunOrder::kByServer, stripes[first + index], [&](BlockDecoder& decoder) {
            const BlockColumns& columns = decoder.decode_groups(ColumnGroup::kEpochs);
            for (uint32_t row = 0; row < decoder.get_row_count(); ++row) {
              if (!batches.has_epoch(columns.epoch_offsets[row])) continue;
              restore_record(decoder.decode_rows(), row, record);
              results[index].first.add_record(record);
              results[index].second.push_back(batches.find_batch(columns, row));
            }
          });
    });
    for (const auto& [records, batch_indexes] : results) {
      for (size_t index = 0; index < batch_indexes.size(); ++index)
        buffers[batch_indexes[index]].copy_record(records, index);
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
  std::vector<std::pair<Conversation, bool>> searched;  // With whether it is a reply.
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
  std::vector<RunRecord> records;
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
          if (!batches.has_epoch(columns.epoch_offsets[row]) ||
              (columns.types[row] & kReplyBit) != entry->second)
            continue;
          restore_record(decoder->decode_rows(), row, records.emplace_back().record);
          records.back().batch = batches.get_batches()[batches.find_batch(columns, row)].info;
        }
      }
    }
  }
  std::ranges::stable_sort(records, {}, [](const RunRecord& entry) { return entry.record.key; });
  return records;
}

}  // namespace flowstitch::collector
