#include "collector/index/address_rollup.h"

#include <unistd.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "collector/index/bucket_hash.h"
#include "collector/index/flow_rollup.h"
#include "collector/index/varint.h"
#include "collector/runs/block_decoder.h"
#include "common/base/cancellation.h"

namespace flowstitch::collector {
namespace {

// A partition has the addresses of this many consecutive buckets.
constexpr size_t kPartitionBucketCount = 256;
constexpr size_t kAddressPartitionCount = kBucketCount / kPartitionBucketCount;
constexpr size_t kMinParallelPartitionBytes = 64 << 10;

// Precedes the address and the encoded totals of an entry in a partition.
struct AddressEntryHead {
  uint8_t bucket_offset;
  uint8_t ip_version;
  uint8_t value_size;
};

// By Endpoint and partition, entries in the order in which they were read. An address may have
// several. One takes about 12 bytes for IPv4.
using AddressPartitions = std::array<std::array<std::string, kAddressPartitionCount>, 2>;

// Those of one stripe. Entries are written in place, because copying one would stall on its bytes.
struct AddressBuffer {
  std::string bytes;
  size_t size = 0;
};
using AddressBuffers = std::array<std::array<AddressBuffer, kAddressPartitionCount>, 2>;

void append_address_entry(const NumericAddress& address, uint64_t bucket, const GroupTotals& totals,
                          AddressBuffer& output) {
  constexpr size_t kMaxEntrySize =
      sizeof(AddressEntryHead) + sizeof(IpAddress) + 3 * kMaxVarintSize;
  if (output.bytes.size() < output.size + kMaxEntrySize)
    output.bytes.resize(2 * output.size + kMaxEntrySize);
  char* const buffer = &output.bytes[output.size];
  const IpAddress bytes = address.get_bytes();
  std::memcpy(&buffer[sizeof(AddressEntryHead)], bytes.data(), sizeof bytes);
  char* const value = &buffer[sizeof(AddressEntryHead) + (address.ip_version == 4 ? 4 : 16)];
  char* end = value;
  for (const uint64_t total : {totals.flow_count, totals.packets, totals.bytes})
    end = write_varint(total, end);
  const AddressEntryHead head{static_cast<uint8_t>(bucket % kPartitionBucketCount),
                              static_cast<uint8_t>(address.ip_version),
                              static_cast<uint8_t>(end - value)};
  std::memcpy(buffer, &head, sizeof head);
  output.size += end - buffer;
}

// Appends the totals of the leading addresses of a stripe. The two orders together have each
// endpoint of each flow once. `is_epoch_taken` is empty if all epochs are.
void sum_leading_addresses(const Run& run, RunOrder order, const StripeEntry& entry,
                           std::span<const uint8_t> is_epoch_taken, BlockDecoder& decoder,
                           AddressBuffers& partitions) {
  using enum ColumnGroup;
  StripeReader stripe(run.get_file(), order, entry);
  stripe.load_groups(stripe.list_blocks(), get_group_bit(kTcpFlags) - 1);
  std::vector<std::array<GroupTotals, 2>> sums;  // By leading address and Endpoint.
  for (const uint32_t block : stripe.list_blocks()) {
    decoder.open_block(stripe, block, run.get_scale());
    const BlockColumns& columns = decoder.decode_groups(kLeadingAddresses, kRowTypes, kCounters);
    if (!is_epoch_taken.empty()) decoder.decode_groups(kEpochs);
    const uint32_t row_count = decoder.get_row_count();
    sums.assign(columns.leading_indexes[row_count - 1] + 1, {});
    for (uint32_t row = 0; row < row_count; ++row) {
      const uint8_t type = columns.types[row];
      if ((type & kSecondaryBit) != 0 ||
          (!is_epoch_taken.empty() && !is_epoch_taken[columns.epoch_offsets[row]]))
        continue;
      const bool is_destination = (type & kReplyBit) == (order == RunOrder::kByClient);
      sums[columns.leading_indexes[row]][is_destination] +=
          {1, columns.packets[row], columns.bytes[row]};
    }
    for (size_t index = 0; index < sums.size(); ++index) {
      const NumericAddress& address = columns.addresses[index];
      const uint64_t bucket = compute_bucket(hash_address(0, address), kSavedBucketSeed);
      for (size_t endpoint = 0; endpoint < partitions.size(); ++endpoint) {
        if (sums[index][endpoint].flow_count == 0) continue;
        append_address_entry(address, bucket, sums[index][endpoint],
                             partitions[endpoint][bucket / kPartitionBucketCount]);
      }
    }
  }
}

struct AddressEntry {
  SortKey key;
  std::string_view value;
};

// Calls `visit(head, address, value)` for each entry.
void visit_address_entries(std::string_view partition, const auto& visit) {
  for (const char *next = partition.data(), *end = next + partition.size(); next < end;) {
    const auto head = load_value<AddressEntryHead>(next);
    const char* const address = next + sizeof head;
    const char* const value = address + (head.ip_version == 4 ? 4 : 16);
    visit(head, address, std::string_view(value, head.value_size));
    next = value + head.value_size;
  }
}

// Each order of each run has added its addresses in ascending order, so a stable distribution
// leaves a few sorted sequences in each bucket.
void sort_address_entries(TableId table, size_t partition_index, std::string_view partition,
                          std::vector<AddressEntry>& entries) {
  std::array<size_t, kPartitionBucketCount> ends{};
  visit_address_entries(partition, [&](AddressEntryHead head, const char* /*address*/,
                                       std::string_view /*value*/) { ++ends[head.bucket_offset]; });
  entries.resize(std::reduce(ends.begin(), ends.end()));
  std::exclusive_scan(ends.begin(), ends.end(), ends.begin(), size_t{0});
  visit_address_entries(partition, [&](AddressEntryHead head, const char* bytes,
                                       std::string_view value) {
    const NumericAddress address =
        head.ip_version == 4
            ? NumericAddress{4, uint64_t{be32toh(load_value<uint32_t>(bytes))} << 32}
            : make_numeric_address(load_value<IpAddress>(bytes), 6);
    const uint64_t bucket = partition_index * kPartitionBucketCount + head.bucket_offset;
    entries[ends[head.bucket_offset]++] = {make_address_totals_key(table, bucket, address), value};
  });
  for (auto begin = entries.begin(); const size_t bucket_end : ends) {
    const auto end = entries.begin() + static_cast<std::ptrdiff_t>(bucket_end);
    for (auto middle = std::ranges::is_sorted_until(begin, end, {}, &AddressEntry::key);
         middle != end;) {
      const auto next = std::ranges::is_sorted_until(middle, end, {}, &AddressEntry::key);
      std::ranges::inplace_merge(begin, std::exchange(middle, next), next, {}, &AddressEntry::key);
    }
    begin = end;
  }
}

// Also raises `bounds`, which are by bucket.
void write_address_entries(std::span<const AddressEntry> entries, std::span<GroupTotals> bounds,
                           SortedFileWriter& writer) {
  std::string sum;
  for (size_t first = 0, end = 0; first < entries.size(); first = end) {
    const SortKey& key = entries[first].key;
    GroupTotals totals = decode_group_totals(entries[end++].value);
    for (; end < entries.size() && entries[end].key == key; ++end)
      totals += decode_group_totals(entries[end].value);
    sum.clear();
    if (end - first > 1) append_group_totals(totals, sum);
    writer.add_entry(key, sum.empty() ? entries[first].value : sum);
    GroupTotals& bound = bounds[get_rollup_values(key)[0] >> 8];
    bound = {std::max(bound.flow_count, totals.flow_count), std::max(bound.packets, totals.packets),
             std::max(bound.bytes, totals.bytes)};
  }
}

// Leaves `partitions` empty.
void write_address_tables(AddressPartitions& partitions, const RunWriterOptions& options,
                          SortedFileWriter& writer) {
  for (const TableId table : {TableId::kSources, TableId::kDestinations}) {
    auto& table_partitions = partitions[table == TableId::kDestinations];
    std::vector<GroupTotals> bounds(kBucketCount);
    // Threads pay off only for many addresses.
    const bool is_small = table_partitions[0].size() < kMinParallelPartitionBytes;
    std::vector<std::vector<AddressEntry>> entries(is_small ? 1 : options.threads.thread_count);
    for (size_t first = 0; first < kAddressPartitionCount; first += entries.size()) {
      check_not_cancelled(options.cancellation);
      const size_t count = std::min(entries.size(), kAddressPartitionCount - first);
      run_tasks(count, options.threads, [&](size_t index, size_t /*thread_index*/) {
        sort_address_entries(table, first + index, table_partitions[first + index], entries[index]);
      });
      for (size_t index = 0; index < count; ++index) {
        write_address_entries(entries[index], bounds, writer);
        std::string().swap(table_partitions[first + index]);
      }
    }
    std::string value;
    for (size_t bucket = 0; bucket < kBucketCount; ++bucket) {
      if (bounds[bucket].flow_count == 0) continue;
      value.clear();
      append_group_totals(bounds[bucket], value);
      writer.add_entry(make_rollup_key(get_bounds_table(table), {bucket}), value);
    }
  }
}

// Returns the number of bytes, and leaves `added` empty.
size_t move_address_entries(AddressBuffers& added, AddressPartitions& partitions) {
  size_t byte_count = 0;
  for (size_t endpoint = 0; endpoint < added.size(); ++endpoint) {
    for (size_t index = 0; index < kAddressPartitionCount; ++index) {
      AddressBuffer& buffer = added[endpoint][index];
      byte_count += buffer.size;
      partitions[endpoint][index].append(buffer.bytes.data(), std::exchange(buffer.size, 0));
    }
  }
  return byte_count;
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
  AddressPartitions partitions;
  size_t byte_count = 0;
  const auto write_entries = [&](const std::string& output_path) {
    SortedFileWriter writer(output_path);
    write_address_tables(partitions, options, writer);
    byte_count = 0;
    writer.finish_file(encode_index_metadata(kAddressRollup, metadata));
  };
  std::vector<IndexFile> parts;
  const auto write_part = [&, part_path = path + ".part"] {
    write_entries(part_path);
    parts.push_back(open_written_index_file(kAddressRollup, part_path));
    unlink(part_path.c_str());
  };
  const size_t thread_count = options.threads.thread_count;
  std::vector<AddressBuffers> stripe_entries(thread_count);
  for (const RunInput& input : runs) {
    const Run& run = *input.run;
    const std::vector<uint8_t> is_epoch_taken = input.epochs.size() < run.get_epochs().size()
                                                    ? run.mark_epochs(input.epochs)
                                                    : std::vector<uint8_t>();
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
        for (AddressBuffers& added : std::span(stripe_entries).first(count)) {
          if (2 * byte_count > options.memory_bytes) write_part();
          byte_count += move_address_entries(added, partitions);
        }
      }
    }
  }
  if (parts.empty()) return write_entries(path);
  write_part();
  merge_index_files(kAddressRollup, parts, metadata, path, options.cancellation);
}

}  // namespace flowstitch::collector
