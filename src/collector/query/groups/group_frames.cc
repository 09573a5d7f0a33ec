#include "collector/query/groups/group_frames.h"

#include <algorithm>
#include <cstring>

#include "common/base/error.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kItemsPerFrame = 2048;
constexpr size_t kSummaryHeaderWordCount = 2;

// A frame holds whole items, each of which has `item_size` elements.
template <typename Element>
void write_array_frames(FrameType type, std::span<const Element> elements, size_t item_size,
                        const ByteSink& sink) {
  while (!elements.empty()) {
    const auto payload = elements.first(std::min(elements.size(), kItemsPerFrame * item_size));
    std::string frame;
    append_frame(type, {reinterpret_cast<const char*>(payload.data()), payload.size_bytes()},
                 frame);
    sink(frame);
    elements = elements.subspan(payload.size());
  }
}

void check_group_frame(bool is_valid) {
  if (!is_valid) throw Error("a shard sent an invalid group frame");
}

template <typename Element>
std::vector<Element> read_array_frame(std::string_view payload) {
  check_group_frame(!payload.empty() && payload.size() % sizeof(Element) == 0);
  std::vector<Element> elements(payload.size() / sizeof(Element));
  std::memcpy(elements.data(), payload.data(), payload.size());
  return elements;
}

}  // namespace

void ScanSummary::add_summary(const ScanSummary& other) {
  revision += other.revision;
  has_all_groups &= other.has_all_groups;
  if (!other.bounds) return;
  if (!bounds) bounds.emplace();
  bounds->add_sums(other.bounds->get_sums());
}

void write_group_frames(const GroupTable& table, const ByteSink& sink) {
  for (size_t stripe = 0; stripe < GroupTable::kStripeCount; ++stripe) {
    write_array_frames(FrameType::kGroups, table.get_entries(stripe),
                       table.get_layout().get_entry_size(), sink);
    table.get_distinct(stripe).visit_values([&](const GroupedValues& values) {
      write_array_frames(FrameType::kNarrowValues, std::span(values.narrow), 1, sink);
      write_array_frames(FrameType::kWideValues, std::span(values.wide), 1, sink);
    });
  }
}

void write_scan_summary_frame(const ScanSummary& summary, const ByteSink& sink) {
  std::vector<uint64_t> words = {summary.revision, summary.has_all_groups};
  if (summary.bounds) std::ranges::copy(summary.bounds->get_sums(), std::back_inserter(words));
  write_array_frames<uint64_t>(FrameType::kScanSummary, words, words.size(), sink);
}

void GroupFrameReader::read_frame(FrameType type, std::string_view payload) {
  switch (type) {
    case FrameType::kGroups:
      return read_entries(payload);
    case FrameType::kNarrowValues:
      return add_values({.narrow = read_array_frame<uint64_t>(payload)});
    case FrameType::kWideValues:
      return add_values({.wide = read_array_frame<GroupedValues::WideValue>(payload)});
    default:
      check_group_frame(type == FrameType::kScanSummary);
      return read_summary(payload);
  }
}

void GroupFrameReader::read_entries(std::string_view payload) {
  const std::vector<uint64_t> entries = read_array_frame<uint64_t>(payload);
  check_group_frame(entries.size() % table_.get_layout().get_entry_size() == 0);
  const size_t stripe = GroupTable::get_stripe(entries.data());
  check_group_frame(!expects_values_ || stripe == stripe_);
  if (!expects_values_) group_indexes_.clear();
  stripe_ = stripe;
  table_.add_entries(stripe_, entries, group_indexes_);
  expects_values_ = table_.get_layout().get_grouping().distinct.has_value();
}

void GroupFrameReader::add_values(GroupedValues values) {
  expects_values_ = false;
  if (table_.has_overflowed()) return;  // group_indexes_ is incomplete then.
  for (const uint64_t value : values.narrow) check_group_frame(value >> 32 < group_indexes_.size());
  for (const auto& value : values.wide) check_group_frame(value[0] < group_indexes_.size());
  table_.add_values(stripe_, values, group_indexes_);
}

void GroupFrameReader::read_summary(std::string_view payload) {
  const std::vector<uint64_t> words = read_array_frame<uint64_t>(payload);
  const bool has_bounds = words.size() == kSummaryHeaderWordCount + kBucketCount;
  check_group_frame(has_bounds || words.size() == kSummaryHeaderWordCount);
  summary_ = {words[0], words[1] != 0};
  if (has_bounds) summary_.bounds.emplace().add_sums(std::span(words).last(kBucketCount));
}

}  // namespace flowstitch::collector
