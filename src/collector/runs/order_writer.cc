#include "collector/runs/order_writer.h"

#include <mutex>

#include "common/base/cancellation.h"

namespace flowstitch::collector {

template <int kIpVersion>
void OrderWriter<kIpVersion>::add_partitions(std::span<const size_t> row_counts,
                                             const PartitionReader& read_partition, bool is_last) {
  using SortedRows = std::span<const SortEntry<kIpVersion>>;
  // The pending rows precede the partitions.
  std::vector<size_t> offsets = {0, pending_rows_.size()};
  for (const size_t row_count : row_counts) offsets.push_back(offsets.back() + row_count);
  std::vector<RowSorter<kIpVersion>> sorters(options_.threads.thread_count);
  const auto visit_rows = [&](size_t begin, size_t thread_index, const auto& visit) {
    RowSorter<kIpVersion>& sorter = sorters[thread_index];
    for (const size_t end = std::min(begin + kStripeRowCount, offsets.back()); begin < end;) {
      const size_t index = std::ranges::upper_bound(offsets, begin) - offsets.begin() - 1;
      index == 0 ? sorter.add_sorted_rows(pending_rows_) : read_partition(index - 1, sorter);
      const size_t count = std::min(end, offsets[index + 1]) - begin;
      visit(sorter.sort_rows().subspan(begin - offsets[index], count));
      begin += count;
    }
  };

  const size_t stripe_count = (offsets.back() + is_last * (kStripeRowCount - 1)) / kStripeRowCount;
  std::vector<std::pair<std::string, StripeEntry>> stripes(stripe_count);
  std::mutex mutex;
  size_t written_count = 0;
  run_tasks(stripe_count, options_.threads, [&](size_t index, size_t thread_index) {
    check_not_cancelled(options_.cancellation);
    const auto encoder = std::make_unique<StripeEncoder>(encoding_);
    visit_rows(index * kStripeRowCount, thread_index,
               [&](SortedRows rows) { encoder->add_rows(rows); });
    std::string encoded = encoder->finish_stripe(stripes[index].second);
    const std::lock_guard lock(mutex);
    stripes[index].first = std::move(encoded);
    for (; written_count < stripe_count && !stripes[written_count].first.empty(); ++written_count) {
      auto& [content, entry] = stripes[written_count];
      entry.offset = pages_.get_offset();
      pages_.append_payload(std::string(std::move(content)));
      footer_.add_stripe(encoding_.order, entry);
    }
  });

  std::vector<RunRow<kIpVersion>> remaining_rows;
  DetailsPool remaining_details;
  visit_rows(stripe_count * kStripeRowCount, 0, [&](SortedRows rows) {
    for (const auto& [key, values] : rows) {
      remaining_rows.push_back({key, *values});
      if (values->has_details)
        remaining_rows.back().values.set_details(*values->details, remaining_details);
    }
  });
  pending_rows_.swap(remaining_rows);
  pending_details_.swap(remaining_details);
}

template class OrderWriter<4>;
template class OrderWriter<6>;

}  // namespace flowstitch::collector
