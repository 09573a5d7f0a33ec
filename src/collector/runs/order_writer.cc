#include "collector/runs/order_writer.h"

#include <algorithm>

#include "common/base/cancellation.h"

namespace flowstitch::collector {

std::vector<Conversation> choose_splitters(std::vector<Conversation> samples,
                                           size_t partition_count) {
  std::ranges::sort(samples);
  std::vector<Conversation> splitters;
  for (size_t index = 1; index < partition_count && !samples.empty(); ++index) {
    const Conversation& sample = samples[index * samples.size() / partition_count];
    if (splitters.empty() || splitters.back() < sample) splitters.push_back(sample);
  }
  return splitters;
}

void OrderWriter::add_partitions(std::span<const std::span<RunRow>> partitions) {
  std::vector<size_t> offsets = {pending_rows_.size()};
  for (const std::span<RunRow> rows : partitions) offsets.push_back(offsets.back() + rows.size());
  sorted_rows_.resize(offsets.back());
  std::ranges::transform(pending_rows_, sorted_rows_.begin(), [](RunRow& row) { return &row; });
  run_tasks(partitions.size(), options_.threads, [&](size_t index, size_t /*thread_index*/) {
    check_not_cancelled(options_.cancellation);
    sort_run_rows(partitions[index],
                  std::span(sorted_rows_).subspan(offsets[index], partitions[index].size()));
  });
  const size_t written_count = write_stripes(sorted_rows_, /*is_last_call=*/false);
  std::vector<RunRow> remaining_rows;
  remaining_rows.reserve(sorted_rows_.size() - written_count);
  for (RunRow* row : std::span(sorted_rows_).subspan(written_count))
    remaining_rows.push_back(std::move(*row));
  pending_rows_ = std::move(remaining_rows);
}

void OrderWriter::finish_order() {
  sorted_rows_.clear();
  for (RunRow& row : pending_rows_) sorted_rows_.push_back(&row);
  write_stripes(sorted_rows_, /*is_last_call=*/true);
}

size_t OrderWriter::write_stripes(std::span<const RunRow* const> rows, bool is_last_call) {
  const auto is_ipv4 = [](const RunRow* row) { return row->conversation.leading.ip_version == 4; };
  const size_t ipv4_count = std::ranges::partition_point(rows, is_ipv4) - rows.begin();
  std::vector<std::span<const RunRow* const>> stripes;
  size_t begin = 0;
  while (begin < rows.size()) {
    const size_t end =
        std::min<size_t>(begin + kStripeRowCount, begin < ipv4_count ? ipv4_count : rows.size());
    if (end == rows.size() && !is_last_call) break;
    stripes.push_back(rows.subspan(begin, end - begin));
    begin = end;
  }
  std::vector<std::string> contents(stripes.size());
  std::vector<StripeEntry> entries(stripes.size());
  run_tasks(stripes.size(), options_.threads, [&](size_t index, size_t /*thread_index*/) {
    check_not_cancelled(options_.cancellation);
    contents[index] = encode_stripe(stripes[index], encoding_, entries[index]);
  });
  for (size_t index = 0; index < stripes.size(); ++index) {
    entries[index].offset = pages_.get_offset();
    pages_.append_payload(contents[index]);
    footer_.add_stripe(encoding_.order, entries[index]);
  }
  return begin;
}

}  // namespace flowstitch::collector
