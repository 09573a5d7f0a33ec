#include "collector/coverage/context_recording.h"

#include <algorithm>

namespace flowstitch::collector {
namespace {

void add_holdings(const Timing& timing, Epoch epoch, const Claim& claim,
                  const pb::Manifest& manifest, std::vector<Holding>& holdings) {
  int64_t begin_us = claim.begin_us;
  const auto add_holding = [&](int64_t end_us) {
    if (end_us < timing.get_end_us(epoch)) end_us -= timing.get_guard_us();
    if (begin_us < end_us) holdings.push_back({begin_us, end_us, claim.retained_share});
  };
  for (const pb::DropPeriod& drop : manifest.drops()) {
    if (std::max(drop.begin_us(), begin_us) < std::min(drop.end_us(), claim.end_us)) {
      add_holding(drop.begin_us());
      begin_us = drop.end_us();
    }
  }
  add_holding(claim.end_us);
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
                                         std::span<const ContextClaims> sources) {
  ContextRecording recording;
  for (uint64_t hash = 0; hash < kHashSpaceSize; hash = recording.segments.back().end) {
    HashSegment segment{kHashSpaceSize, static_cast<uint32_t>(recording.holdings.size())};
    bool is_evicted = false;
    for (const auto& [claims, manifest] : sources) {
      auto claim = std::ranges::upper_bound(claims, hash, {},
                                            [](const Claim& entry) { return entry.range.end; });
      if (claim == claims.end()) continue;
      const HashRange range = claim->range;
      segment.end = std::min(segment.end, hash < range.begin ? range.begin : range.end);
      if (hash < range.begin) continue;
      segment.is_assigned = true;
      for (; manifest != nullptr && claim != claims.end() && claim->range == range; ++claim) {
        if (claim->retained_share > 0) {
          add_holdings(timing, epoch, *claim, *manifest, recording.holdings);
        } else {
          is_evicted |= manifest->refused_packet_count() > 0;
        }
      }
    }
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
