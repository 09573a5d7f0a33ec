#include "collector/index/address_index.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <utility>

#include "collector/index/address_postings.h"
#include "collector/index/address_run.h"
#include "collector/index/bucket_hash.h"
#include "collector/index/varint.h"
#include "common/base/cancellation.h"

namespace flowstitch::collector {
namespace {

// Typical stored sizes.
constexpr int64_t kStoredAddressBytes = 4;
constexpr int64_t kStoredPostingBytes = 1;
constexpr int64_t kStoredCopyBytes = 23;  // Without the other address.
// A file occupies this much anyway.
constexpr double kMinPostingBytes = 4096;
// A search would not use the copies of an address with more records in each epoch.
constexpr uint32_t kMaxCopiedRecordCount = kMaxCollectedCopyCount / kEpochsPerHour;
// Includes the copy's posting and slot.
constexpr double kMemoryBytesPerCopiedByte = 1.5;

void combine_address_values(const SortKey& key, std::span<const std::string_view> values,
                            std::string& output) {
  if (get_table_id(key) == TableId::kRevisions) {
    output += values[0];  // All runs of an epoch have the same.
    return;
  }
  if (get_table_id(key) != TableId::kPostings)
    return kFlowRollup.combine_values(key, values, output);
  for (const std::string_view value : values) output += value;
}

// By id. The addresses with the fewest records come first, because they gain the most per byte.
std::vector<bool> select_copied_addresses(std::span<const AddressSummary> summaries,
                                          int64_t budget_bytes) {
  const auto compute_copy_bytes = [](const AddressSummary& summary) {
    return summary.record_count *
           (kStoredCopyBytes + get_address_bit_count(summary.address.ip_version) / 8);
  };
  std::map<uint32_t, int64_t> bytes_by_record_count;
  for (const AddressSummary& summary : summaries) {
    budget_bytes -= kStoredAddressBytes + kStoredPostingBytes * summary.dictionary_count;
    bytes_by_record_count[summary.record_count] += compute_copy_bytes(summary);
  }
  uint32_t partly_copied_record_count = kMaxCopiedRecordCount;
  for (const auto& [record_count, bytes] : bytes_by_record_count) {
    if (record_count >= kMaxCopiedRecordCount) break;
    if (bytes > budget_bytes) {
      partly_copied_record_count = record_count;
      break;
    }
    budget_bytes -= bytes;
  }
  std::vector<bool> is_copied;
  for (const AddressSummary& summary : summaries) {
    const bool is_at_limit = summary.record_count == partly_copied_record_count;
    if (is_at_limit) budget_bytes -= compute_copy_bytes(summary);
    is_copied.push_back(is_at_limit ? budget_bytes >= 0
                                    : summary.record_count < partly_copied_record_count);
  }
  return is_copied;
}

// Orders the postings of a run by address, with a counting sort.
class PostingSorter {
 public:
  PostingSorter(const AddressRun& run, int64_t budget_bytes, int64_t epoch_us)
      : run_(run),
        epoch_us_(epoch_us),
        is_copied_(select_copied_addresses(run.get_summaries(), budget_bytes)) {
    uint32_t slot_count = 0;
    for (size_t id = 0; const AddressSummary& summary : run.get_summaries()) {
      slot_ends_.push_back(slot_count);
      slot_count += is_copied_[id++] ? summary.record_count : summary.dictionary_count;
    }
    slots_.resize(slot_count);
  }

  // Batches must be added in ascending order.
  void add_batch(uint32_t batch_index, MergedBatch& batch) {
    std::array<std::vector<uint8_t>, 2> is_entry_copied;  // By Endpoint and dictionary index.
    for (size_t endpoint = 0; endpoint < kEndpoints.size(); ++endpoint) {
      for (const uint32_t id : run_.get_ids(batch_index, kEndpoints[endpoint])) {
        is_entry_copied[endpoint].push_back(is_copied_[id]);
        if (!is_copied_[id]) slots_[slot_ends_[id]++] = batch_index;
      }
    }
    const uint32_t record_count = batch.get_row_count();
    std::vector<uint32_t> rows;
    std::array<ValueBlock, 2> entries;
    for (uint32_t begin = 0; begin < record_count; begin += kBlockSize) {
      rows.resize(std::min(kBlockSize, record_count - begin));
      std::iota(rows.begin(), rows.end(), begin);
      batch.read_values(Field::kSrcAddr, rows, entries[0]);
      batch.read_values(Field::kDstAddr, rows, entries[1]);
      std::erase_if(rows, [&](uint32_t row) {
        return !(is_entry_copied[0][entries[0][row - begin]] |
                 is_entry_copied[1][entries[1][row - begin]]);
      });
      visit_records(batch, rows, [&](uint32_t row, const FlowRow* flow) {
        for (size_t endpoint = 0; endpoint < kEndpoints.size(); ++endpoint) {
          const uint64_t entry = entries[endpoint][row - begin];
          if (!is_entry_copied[endpoint][entry]) continue;
          add_record(run_.get_ids(batch_index, kEndpoints[endpoint])[entry], batch_index,
                     kEndpoints[endpoint], flow);
        }
      });
    }
  }

  // Requires all batches of the run.
  void append_postings(uint32_t id, std::string& output) {
    const auto begin = slots_.begin() + (id == 0 ? 0 : slot_ends_[id - 1]);
    // A batch is listed twice if both of its dictionaries have the address.
    const std::span slots(begin, std::unique(begin, slots_.begin() + slot_ends_[id]));
    append_varint(slots.size(), output);
    uint64_t previous_batch_index = 0;
    for (const uint32_t slot : slots) {
      const Posting posting = is_copied_[id] ? record_postings_[slot] : Posting{slot};
      append_varint((posting.batch_index - previous_batch_index) << kPostingTypeWidth |
                        static_cast<uint64_t>(posting.type),
                    output);
      if (posting.copy_size > 0) output.append(copies_, posting.copy_offset, posting.copy_size);
      previous_batch_index = posting.batch_index;
    }
  }

 private:
  struct Posting {
    uint32_t batch_index = 0;
    uint32_t copy_offset = 0;
    uint8_t copy_size = 0;
    PostingType type = PostingType::kBatch;
  };

  // Calls `visit(row, flow)` for each of `rows`. The flow is null for a secondary record.
  template <typename Visitor>
  static void visit_records(MergedBatch& batch, const std::vector<uint32_t>& rows, Visitor visit) {
    std::vector<uint32_t> flow_rows = rows;
    batch.remove_secondary_rows(flow_rows);
    const auto flows =
        flow_rows.empty() ? std::span<const FlowRow>() : batch.read_rows(flow_rows, {});
    for (size_t flow_index = 0; const uint32_t row : rows) {
      const bool is_flow = flow_index < flow_rows.size() && flow_rows[flow_index] == row;
      visit(row, is_flow ? &flows[flow_index++] : nullptr);
    }
  }

  void add_record(uint32_t id, uint32_t batch_index, Endpoint endpoint, const FlowRow* flow) {
    Posting posting{batch_index, static_cast<uint32_t>(copies_.size()), 0,
                    PostingType::kSecondaryRecord};
    if (flow != nullptr) {
      posting.type =
          endpoint == Endpoint::kSource ? PostingType::kSourceCopy : PostingType::kDestinationCopy;
      append_flow_copy(*flow, posting.type, epoch_us_, copies_);
      posting.copy_size = copies_.size() - posting.copy_offset;
    }
    slots_[slot_ends_[id]++] = record_postings_.size();
    record_postings_.push_back(posting);
  }

  const AddressRun& run_;
  const int64_t epoch_us_;
  const std::vector<bool> is_copied_;  // By id.
  std::vector<uint32_t> slot_ends_;    // By id: the end of the slots that have been filled.
  std::vector<uint32_t> slots_;  // An index into record_postings_ if copied, or else a batch index.
  std::vector<Posting> record_postings_;
  std::string copies_;
};

void write_address_totals(const AddressRun& run, std::span<const uint32_t> sorted_ids,
                          SortedFileWriter& writer) {
  const std::vector<AddressSummary>& summaries = run.get_summaries();
  std::vector<uint16_t> buckets;  // By id.
  std::vector<uint32_t> bucket_ends(kBucketCount);
  for (const AddressSummary& summary : summaries) {
    ++bucket_ends[buckets.emplace_back(
        compute_bucket(hash_address(0, summary.address), kSavedBucketSeed))];
  }
  for (uint32_t begin = 0; uint32_t & end : bucket_ends) begin += std::exchange(end, begin);
  std::vector<uint32_t> ids(sorted_ids.size());
  for (const uint32_t id : sorted_ids) ids[bucket_ends[buckets[id]]++] = id;

  std::string value;
  const auto add_entry = [&](const SortKey& key, const GroupTotals& totals) {
    if (totals.flow_count == 0) return;
    value.clear();
    append_group_totals(totals, value);
    writer.add_entry(key, value);
  };
  for (const TableId table : {TableId::kSources, TableId::kDestinations}) {
    std::vector<GroupTotals> bounds(kBucketCount);
    for (size_t bucket = 0, index = 0; bucket < kBucketCount; ++bucket) {
      for (GroupTotals& bound = bounds[bucket]; index < bucket_ends[bucket]; ++index) {
        run.prefetch_summary(ids, index);
        const AddressSummary& summary = summaries[ids[index]];
        const GroupTotals& totals = summary.totals[table == TableId::kDestinations];
        add_entry(make_address_totals_key(table, bucket, summary.address), totals);
        bound = {std::max(bound.flow_count, totals.flow_count),
                 std::max(bound.packets, totals.packets), std::max(bound.bytes, totals.bytes)};
      }
    }
    for (size_t bucket = 0; bucket < kBucketCount; ++bucket) {
      add_entry(make_rollup_key(get_bounds_table(table), {bucket}), bounds[bucket]);
    }
  }
}

void write_address_run(const MergedEpoch& epoch, const AddressRun& run, double posting_bytes,
                       int64_t epoch_us, const std::stop_token& stop, SortedFileWriter& writer) {
  const size_t first = run.get_first_batch_index();
  const size_t end = run.get_end_batch_index();
  PostingSorter sorter(run, static_cast<int64_t>(std::max(posting_bytes, kMinPostingBytes)),
                       epoch_us);
  for (size_t index = first; index < end; ++index) {
    check_not_cancelled(stop);
    epoch.visit_batch(index, RowKind::kFlows,
                      [&](MergedBatch& batch) { sorter.add_batch(index, batch); });
  }
  const std::vector<uint32_t> sorted_ids = run.sort_ids();
  std::string value;
  for (size_t index = 0; index < sorted_ids.size(); ++index) {
    run.prefetch_summary(sorted_ids, index);
    value.assign(1, static_cast<char>(epoch.get_epoch() % kEpochsPerHour));
    sorter.append_postings(sorted_ids[index], value);
    writer.add_entry(make_posting_key(run.get_summaries()[sorted_ids[index]].address), value);
  }
  write_address_totals(run, sorted_ids, writer);
  value.clear();
  append_value(epoch.get_revision(), value);
  writer.add_entry(make_rollup_key(TableId::kRevisions, {epoch.get_epoch()}), value);
}

}  // namespace

const IndexKind kAddressIndex{.name = "address.index",
                              .version = 1,
                              .combine_values = combine_address_values,
                              .keeps_epoch_files = false};

void write_address_index(const MergedEpoch& epoch, const IndexMetadata& metadata,
                         const AddressIndexOptions& options, const std::string& path,
                         const std::stop_token& stop) {
  std::vector<IndexFile> run_files;
  for (size_t next_batch = 0; run_files.empty() || next_batch < epoch.get_batch_count();) {
    AddressRun run(next_batch);
    double posting_bytes = 0;
    for (; next_batch < epoch.get_batch_count() &&
           run.estimate_memory_bytes() +
                   static_cast<size_t>(kMemoryBytesPerCopiedByte * posting_bytes) <=
               options.run_memory_bytes;
         ++next_batch) {
      check_not_cancelled(stop);
      posting_bytes += static_cast<double>(epoch.get_batch_size(next_batch)) * options.size_ratio;
      epoch.visit_batch(next_batch, RowKind::kFlows,
                        [&](MergedBatch& batch) { run.add_batch(batch); });
    }
    const bool is_only_run = run_files.empty() && next_batch == epoch.get_batch_count();
    const std::string run_path = is_only_run ? path : path + ".run";
    SortedFileWriter writer(run_path);
    write_address_run(epoch, run, posting_bytes, metadata.epoch_us, stop, writer);
    writer.finish_file(encode_index_metadata(kAddressIndex, metadata));
    if (is_only_run) return;
    run_files.push_back(open_written_index_file(kAddressIndex, run_path));
    unlink(run_path.c_str());
  }
  merge_index_files(kAddressIndex, run_files, metadata, path, stop);
}

}  // namespace flowstitch::collector
