// The part of writing a run that does not depend on where its rows come from.
#pragma once

#include <algorithm>
#include <functional>
#include <span>
#include <vector>

#include "collector/runs/run_writer.h"

namespace flowstitch::collector {

// The sequence of the orders within the stripes of one IP version. The last has other keys.
inline constexpr std::array kWrittenRunOrders = {RunOrder::kByServer, RunOrder::kLargeFlows,
                                                 RunOrder::kByClient};

void visit_ip_versions(const auto& visit) {
  visit.template operator()<4>();
  visit.template operator()<6>();
}

// Returns at most `partition_count` - 1 ascending keys that divide `samples` evenly. Partition i
// has the keys from key i - 1 on and before key i.
template <typename Key>
std::vector<Key> choose_splitters(std::vector<Key> samples, size_t partition_count) {
  std::sort(samples.begin(), samples.end());
  std::vector<Key> splitters;
  for (size_t index = 1; index < partition_count && !samples.empty(); ++index) {
    const Key& sample = samples[index * samples.size() / partition_count];
    if (splitters.empty() || splitters.back() < sample) splitters.push_back(sample);
  }
  return splitters;
}

// Writes the stripes of one order and IP version. The thread that encodes a stripe also sorts its
// partitions, so their rows are still in the processor's cache.
template <int kIpVersion>
class OrderWriter {
 public:
  // Adds the rows of one partition. Called on several threads, possibly twice for a partition.
  using PartitionReader = std::function<void(size_t index, RowSorter<kIpVersion>& sorter)>;

  // The references must outlive the writer.
  OrderWriter(const EncodingOptions& encoding, const RunWriterOptions& options, PageWriter& pages,
              RunFooterWriter& footer)
      : encoding_(encoding), options_(options), pages_(pages), footer_(footer) {}

  // Each partition's keys follow those of all earlier ones. `is_last` ends the order.
  void add_partitions(std::span<const size_t> row_counts, const PartitionReader& read_partition,
                      bool is_last);

 private:
  const EncodingOptions encoding_;
  const RunWriterOptions& options_;
  PageWriter& pages_;
  RunFooterWriter& footer_;
  std::vector<RunRow<kIpVersion>> pending_rows_;  // Sorted, and fewer than those of a stripe.
  DetailsPool pending_details_;
};

}  // namespace flowstitch::collector
