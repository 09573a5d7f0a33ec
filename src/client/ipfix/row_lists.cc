#include "client/ipfix/row_lists.h"

#include <filesystem>
#include <string>
#include <utility>

#include "common/api/time_range.h"
#include "common/base/file.h"
#include "common/base/log.h"
#include "common/rows/row_formatter.h"

namespace flowstitch::client {
namespace {

// A stale neighbor entry can delay an ICMP error by a minute.
constexpr int64_t kMaxFailureDelayUs = 120 * kSecondUs;
// More than Linux's default maximum buffers of both ends of a TCP connection hold.
constexpr size_t kMaxRecentRowCount = 262'144;

std::string format_rows_as_csv(std::span<const FlowRow> rows) {
  RowFormatter formatter(
      {.format = ResultFormat::kCsv,
       .fields = {Field::kEpoch, Field::kSrcAddr, Field::kDstAddr, Field::kSrcPort, Field::kDstPort,
                  Field::kProtocol, Field::kPackets, Field::kBytes, Field::kFirstUs,
                  Field::kLastUs}});
  std::string text = formatter.get_header();
  std::string line(formatter.get_max_row_size(), ' ');
  for (const FlowRow& row : rows)
    text.append(line.data(), formatter.write_row(row, {}, line.data()));
  return text;
}

}  // namespace

void report_doubtful_rows(const FollowState& state, int64_t start_us, uint64_t entry_index,
                          std::span<const FlowRow> rows, std::string_view cause) {
  if (rows.empty()) return;
  const std::string path =
      fmt::format("{}/doubtful-{}-{}.csv", state.get_directory(), start_us, entry_index);
  write_file(path, format_rows_as_csv(rows), 0600);
  log_warning("{} may have omitted some of {} flows from the epoch of {} on; {} lists them", cause,
              rows.size(), format_time(start_us), path);
}

void report_lowered_rows(const FollowState& state, int64_t start_us,
                         std::span<const FlowRow> rows) {
  const std::string path = state.get_excess_path(start_us);
  if (rows.empty()) {
    std::filesystem::remove(path);
    return;
  }
  const std::string text = format_rows_as_csv(rows);
  if (std::filesystem::exists(path) && read_file(path, SIZE_MAX) == text) return;
  write_file(path, text, 0600);
  log_warning("late records have lowered {} flows of {} that were sent; {} lists the excess",
              rows.size(), format_time(start_us), path);
}

void RecentRows::add_rows(int64_t start_us, uint64_t entry_index, std::span<const FlowRow> rows) {
  if (rows.empty()) return;
  const int64_t now_us = read_clock_us(CLOCK_MONOTONIC);
  parts_.push_back({now_us, start_us, entry_index, {rows.begin(), rows.end()}});
  while (now_us - parts_.front().send_us > kMaxFailureDelayUs) parts_.pop_front();
  size_t row_count = 0;
  for (auto part = parts_.rbegin(); part != parts_.rend(); ++part) {
    if (row_count >= kMaxRecentRowCount) part->rows = std::vector<FlowRow>();
    row_count += part->rows.size();
  }
}

void RecentRows::report_last_rows(const FollowState& state) const {
  const Part& part = parts_.back();
  report_doubtful_rows(state, part.start_us, part.entry_index, part.rows,
                       "a stop before the receiver's acknowledgement");
}

void RecentRows::report_rows(const FollowState& state) {
  if (parts_.empty()) return;
  const std::deque<Part> parts = std::exchange(parts_, {});
  std::vector<FlowRow> rows;
  for (const Part& part : parts) rows.insert(rows.end(), part.rows.begin(), part.rows.end());
  const Part& first = parts.front();
  report_doubtful_rows(state, first.start_us, first.entry_index, rows, "the receiver's failure");
  if (!first.rows.empty()) return;
  log_warning(
      "that list has only the last flows; over UDP, those from the epoch of {} on may be missing "
      "too",
      format_time(first.start_us));
}

}  // namespace flowstitch::client
