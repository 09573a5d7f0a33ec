#include "collector/coverage/context_recording.h"

#include <algorithm>

#include "common/protocol/manifest.pb.h"

namespace flowstitch::collector {
namespace {

struct JoinedPeriod {
  int64_t begin_us = 0;
  int64_t end_us = 0;
  const pb::Manifest* manifest = nullptr;
};

void add_holdings(const Timing& timing, Epoch epoch, JoinedPeriod period,
                  std::vector<Holding>& holdings) {
  if (period.manifest == nullptr) return;
  const auto add_holding = [&](int64_t end_us) {
    if (end_us < timing.get_end_us(epoch)) end_us -= timing.get_guard_us();
    if (period.begin_us < end_us) {
      holdings.push_back({period.begin_us, end_us, period.manifest->retained_share()});
    }
  };
  for (const pb::DropPeriod& drop : period.manifest->drops()) {
    if (std::max(drop.begin_us(), period.begin_us) < std::min(drop.end_us(), period.end_us)) {
      add_holding(drop.begin_us());
      period.begin_us = drop.end_us();
    }
  }
  add_holding(period.end_us);
}

// The holdings of `segment` are the last ones of `recording`.
void append_segment(const HashSegment& segment, ContextRecording& recording) {
  if (!recording.segments.empty()) {
    HashSegment& previous = recording.segments.back();
    if (previous.is_assigned == segment.is_assigned &&
        std::ranges::equal(recording.get_holdings(previous), recording.get_holdings(segment))) {
      previous.end = segment.end;
      recording.holdings.resize(segment.first_holding_index);
      return;
    }
  }
  recording.segments.push_back(segment);
}

}  // namespace

ContextRecording build_context_recording(const Timing& timing, Epoch epoch,
                                         std::span<const AssignedPeriod> periods) {
  ContextRecording recording;
  for (uint64_t hash = 0; hash < kHashSpaceSize; hash = recording.segments.back().end) {
    HashSegment segment{kHashSpaceSize, static_cast<uint32_t>(recording.holdings.size())};
    JoinedPeriod joined;
    bool is_evicted = false;
    for (const AssignedPeriod& period : periods) {
      const auto range = std::ranges::upper_bound(period.ranges, hash, {}, &HashRange::end);
      if (range == period.ranges.end()) continue;
      segment.end = std::min(segment.end, hash < range->begin ? range->begin : range->end);
      if (hash < range->begin) continue;
      segment.is_assigned = true;
      if (period.begin_us == period.end_us) {
        is_evicted |= period.manifest != nullptr && period.manifest->refused_packet_count() > 0;
      } else if (period.manifest == joined.manifest && period.begin_us <= joined.end_us) {
        joined.end_us = std::max(joined.end_us, period.end_us);
      } else {
        add_holdings(timing, epoch, joined, recording.holdings);
        joined = {period.begin_us, period.end_us, period.manifest};
      }
    }
    add_holdings(timing, epoch, joined, recording.holdings);
    // A retained share of 0 charges the loss of an evicted range to the router's overflow.
    if (is_evicted && recording.holdings.size() == segment.first_holding_index) {
      recording.holdings.push_back({timing.get_start_us(epoch), timing.get_end_us(epoch), 0});
    }
    segment.holding_count =
        static_cast<uint32_t>(recording.holdings.size()) - segment.first_holding_index;
    append_segment(segment, recording);
  }
  return recording;
}

}  // namespace flowstitch::collector
