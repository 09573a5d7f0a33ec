#include "collector/index/address_rollup.h"

#include <unistd.h>

#include <algorithm>
#include <deque>
#include <numeric>
#include <utility>

#include "collector/index/bucket_hash.h"
#include "collector/index/flow_rollup.h"
#include "collector/runs/block_decoder.h"
#include "common/base/cancellation.h"
#include "common/base/huge_pages.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kBucketsPerSortTask = 256;

// An address may have several.
struct AddressEntry {
  NumericAddress address;
  std::array<GroupTotals, 2> totals{};  // By Endpoint.
};

// Appends the totals of the leading addresses of a stripe. The two orders together have each
// endpoint of each flow once.
void sum_leading_addresses(const Run& run, RunOrder order, const StripeEntry& entry,
                           std::span<const uint8_t> is_epoch_taken, BlockDecoder& decoder,
                           std::vector<AddressEntry>& entries) {
  using enum ColumnGroup;
  StripeReader stripe(run.get_file(), order, entry);
  stripe.load_groups(stripe.list_blocks(), get_group_bit(kTcpFlags) - 1);
  std::vector<AddressEntry> sums;
  for (const uint32_t block : stripe.list_blocks()) {
    decoder.open_block(stripe, block, run.get_scale());
    const BlockColumns& columns = decoder.decode_groups(kLeadingAddresses, kEpochs, kCounters);
    sums.assign(columns.leading_indexes[decoder.get_row_count() - 1] + 1, {});
    for (uint32_t row = 0; row < decoder.get_row_count(); ++row) {
      const uint8_t type = columns.types[row];
      if ((type & kSecondaryBit) != 0 || !is_epoch_taken[columns.epoch_offsets[row]]) continue;
      const bool is_destination = (type & kReplyBit) == (order == RunOrder::kByClient);
      sums[columns.leading_indexes[row]].totals[is_destination] +=
          {1, columns.packets[row], columns.bytes[row]};
    }
    for (size_t index = 0; index < sums.size(); ++index)
      entries.push_back({columns.addresses[index], sums[index].totals});
  }
}

void write_address_tables(const std::deque<AddressEntry>& entries, const ThreadOptions& threads,
                          SortedFileWriter& writer) {
  const auto get_bucket = [](const AddressEntry& entry) {
    return compute_bucket(hash_address(0, entry.address), kSavedBucketSeed);
  };
  std::vector<uint32_t> ends(kBucketCount);
  for (const AddressEntry& entry : entries) ++ends[get_bucket(entry)];
  std::exclusive_scan(ends.begin(), ends.end(), ends.begin(), uint32_t{0});
  std::vector<AddressEntry> sorted;
  reserve_huge_pages(sorted, entries.size());
  sorted.resize(entries.size());
  for (const AddressEntry& entry : entries) sorted[ends[get_bucket(entry)]++] = entry;
  run_tasks(kBucketCount / kBucketsPerSortTask, threads, [&](size_t task, size_t /*thread_index*/) {
    for (size_t bucket = task * kBucketsPerSortTask; bucket < (task + 1) * kBucketsPerSortTask;
         ++bucket) {
      std::ranges::sort(sorted.begin() + (bucket > 0 ? ends[bucket - 1] : 0),
                        sorted.begin() + ends[bucket], {}, &AddressEntry::address);
    }
  });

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
      for (GroupTotals& bound = bounds[bucket]; index < ends[bucket];) {
        const NumericAddress& address = sorted[index].address;
        GroupTotals totals{};
        for (; index < ends[bucket] && sorted[index].address == address; ++index)
          totals += sorted[index].totals[table == TableId::kDestinations];
        add_entry(make_address_totals_key(table, bucket, address), totals);
        bound = {std::max(bound.flow_count, totals.flow_count),
                 std::max(bound.packets, totals.packets), std::max(bound.bytes, totals.bytes)};
      }
    }
    for (size_t bucket = 0; bucket < kBucketCount; ++bucket)
      add_entry(make_rollup_key(get_bounds_table(table), {bucket}), bounds[bucket]);
  }
}

void combine_address_totals(const SortKey& key, std::span<const std::string_view> values,
                            std::string& output) {
  kFlowRollup.combine_values(key, values, output);
}

}  // namespace

const IndexKind kAddressRollup{.name = "address.rollup",
                               .version = 1,
                               .combine_values = combine_address_totals,
                               .is_derived_from_runs = true,
                               .obsolete_name = "address.index"};

void write_address_rollup(std::span<const RunInput> runs, const IndexMetadata& metadata,
                          const RunWriterOptions& options, const std::string& path) {
  std::deque<AddressEntry> entries;
  const auto write_entries = [&](const std::string& output_path) {
    SortedFileWriter writer(output_path);
    write_address_tables(std::exchange(entries, {}), options.threads, writer);
    writer.finish_file(encode_index_metadata(kAddressRollup, metadata));
  };
  std::vector<IndexFile> parts;
  const auto write_part = [&, part_path = path + ".part"] {
    write_entries(part_path);
    parts.push_back(open_written_index_file(kAddressRollup, part_path));
    unlink(part_path.c_str());
  };
  const size_t thread_count = options.threads.thread_count;
  std::vector<std::vector<AddressEntry>> stripe_entries(thread_count);
  for (const RunInput& input : runs) {
    const Run& run = *input.run;
    const std::vector<uint8_t> is_epoch_taken = run.mark_epochs(input.epochs);
    for (const RunOrder order : {RunOrder::kByServer, RunOrder::kByClient}) {
      const std::vector<StripeEntry> stripes = run.list_stripes(order);
      for (size_t first = 0; first < stripes.size(); first += thread_count) {
        const size_t count = std::min(thread_count, stripes.size() - first);
        run_tasks(count, options.threads, [&](size_t index, size_t /*thread_index*/) {
          check_not_cancelled(options.cancellation);
          if (const size_t next = first + index + thread_count; next < stripes.size())
            prefetch_payload(run.get_file(), stripes[next].offset, stripes[next].size);
          const auto decoder = std::make_unique_for_overwrite<BlockDecoder>();
          sum_leading_addresses(run, order, stripes[first + index], is_epoch_taken, *decoder,
                                stripe_entries[index]);
        });
        for (std::vector<AddressEntry>& added : std::span(stripe_entries).first(count)) {
          if (2 * entries.size() * sizeof(AddressEntry) > options.memory_bytes) write_part();
          entries.insert(entries.end(), added.begin(), added.end());
          added.clear();
        }
      }
    }
  }
  if (parts.empty()) return write_entries(path);
  write_part();
  merge_index_files(kAddressRollup, parts, metadata, path, options.cancellation);
}

}  // namespace flowstitch::collector
