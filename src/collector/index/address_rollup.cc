#include "collector/index/address_rollup.h"

#include <absl/container/flat_hash_map.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "collector/index/bucket_hash.h"
#include "collector/index/flow_rollup.h"
#include "collector/merge/merged_batch.h"
#include "common/base/cancellation.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kAddressPrefetchDistance = 16;

// The totals of one endpoint's addresses.
class AddressTotals {
 public:
  explicit AddressTotals(Endpoint endpoint) : endpoint_(endpoint) {}

  // `batch` must be opened for flows.
  void add_batch(MergedBatch& batch) {
    const AddressDictionary& dictionary = batch.get_dictionary(endpoint_);
    std::vector<GroupTotals> sums(dictionary.get_size());
    batch.visit_blocks([&](RowSelection rows) {
      ValueBlock indexes, packets, bytes;
      batch.read_values(get_address_field(endpoint_), rows, indexes);
      batch.read_values(Field::kPackets, rows, packets);
      batch.read_values(Field::kBytes, rows, bytes);
      for (size_t index = 0; index < rows.size(); ++index)
        sums[indexes[index]] += {1, packets[index], bytes[index]};
    });
    std::vector<NumericAddress> addresses(sums.size());
    dictionary.read_all(addresses.data());
    for (size_t index = 0; index < sums.size(); ++index) {
      const NumericAddress& later =
          addresses[std::min(index + kAddressPrefetchDistance, sums.size() - 1)];
      later.ip_version == 4 ? ipv4_.prefetch(later.high) : ipv6_.prefetch({later.high, later.low});
      if (sums[index].flow_count == 0) continue;
      const NumericAddress& address = addresses[index];
      (address.ip_version == 4 ? ipv4_[address.high] : ipv6_[{address.high, address.low}]) +=
          sums[index];
    }
  }

  // Includes a table's growth, and what write_tables needs.
  size_t estimate_memory_bytes() const { return (ipv4_.size() + ipv6_.size()) * 2 * sizeof(Entry); }

  void write_tables(SortedFileWriter& writer) const {
    const TableId table =
        endpoint_ == Endpoint::kSource ? TableId::kSources : TableId::kDestinations;
    std::vector<uint32_t> offsets(kBucketCount);
    visit_addresses([&](size_t bucket, const Entry& /*entry*/) { ++offsets[bucket]; });
    uint32_t entry_count = 0;
    for (uint32_t& offset : offsets) entry_count += std::exchange(offset, entry_count);
    std::vector<Entry> entries(entry_count);
    visit_addresses([&](size_t bucket, const Entry& entry) { entries[offsets[bucket]++] = entry; });

    std::string value;
    const auto add_entry = [&](const SortKey& key, const GroupTotals& totals) {
      value.clear();
      append_group_totals(totals, value);
      writer.add_entry(key, value);
    };
    std::vector<GroupTotals> bounds(kBucketCount);
    for (size_t bucket = 0, begin = 0; bucket < kBucketCount; begin = offsets[bucket++]) {
      const std::span bucket_entries = std::span(entries).subspan(begin, offsets[bucket] - begin);
      std::ranges::sort(bucket_entries, {}, &Entry::address);
      for (GroupTotals& bound = bounds[bucket]; const auto& [address, totals] : bucket_entries) {
        add_entry(make_address_totals_key(table, bucket, address), totals);
        bound = {std::max(bound.flow_count, totals.flow_count),
                 std::max(bound.packets, totals.packets), std::max(bound.bytes, totals.bytes)};
      }
    }
    for (size_t bucket = 0; bucket < kBucketCount; ++bucket) {
      if (bounds[bucket].flow_count > 0)
        add_entry(make_rollup_key(get_bounds_table(table), {bucket}), bounds[bucket]);
    }
  }

 private:
  struct Entry {
    NumericAddress address;
    GroupTotals totals;
  };

  template <typename Visitor>
  void visit_addresses(Visitor visit) const {
    const auto visit_entry = [&](const Entry& entry) {
      visit(compute_bucket(hash_address(0, entry.address), kSavedBucketSeed), entry);
    };
    for (const auto& [high, totals] : ipv4_) visit_entry({{4, high, 0}, totals});
    for (const auto& [bits, totals] : ipv6_) visit_entry({{6, bits.first, bits.second}, totals});
  }

  const Endpoint endpoint_;
  absl::flat_hash_map<uint64_t, GroupTotals> ipv4_;
  absl::flat_hash_map<std::pair<uint64_t, uint64_t>, GroupTotals> ipv6_;
};

void combine_address_totals(const SortKey& key, std::span<const std::string_view> values,
                            std::string& output) {
  kFlowRollup.combine_values(key, values, output);
}

}  // namespace

const IndexKind kAddressRollup{.name = "address.rollup",
                               .version = 1,
                               .combine_values = combine_address_totals,
                               .keeps_epoch_files = false,
                               .obsolete_name = "address.index"};

void write_address_rollup(const MergedEpoch& epoch, const IndexMetadata& metadata,
                          size_t memory_bytes, const std::string& path,
                          const std::stop_token& stop) {
  const std::string part_path = path + ".part";
  std::optional<SortedFileWriter> writer(std::in_place, part_path);
  std::vector<IndexFile> parts;
  const auto finish_part = [&] {
    writer->finish_file(encode_index_metadata(kAddressRollup, metadata));
    writer.reset();
    parts.push_back(open_written_index_file(kAddressRollup, part_path));
  };
  for (const Endpoint endpoint : kEndpoints) {
    for (size_t index = 0; index < epoch.get_batch_count();) {
      if (index > 0) {
        finish_part();
        writer.emplace(part_path);
      }
      AddressTotals totals(endpoint);
      do {
        check_not_cancelled(stop);
        epoch.visit_batch(index, RowKind::kFlows,
                          std::bind_front(&AddressTotals::add_batch, &totals));
      } while (++index < epoch.get_batch_count() && totals.estimate_memory_bytes() <= memory_bytes);
      totals.write_tables(*writer);
    }
  }
  finish_part();
  if (parts.size() == 1 && rename(part_path.c_str(), path.c_str()) == 0) return;
  unlink(part_path.c_str());
  merge_index_files(kAddressRollup, parts, metadata, path, stop);
}

}  // namespace flowstitch::collector
