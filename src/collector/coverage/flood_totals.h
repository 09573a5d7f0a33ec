// The flood prefixes of an epoch or a period. See docs/floods.md.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "collector/coverage/coverage.pb.h"
#include "collector/measurement/measured_manifest.h"
#include "common/flow/flood_prefix.h"

namespace flowstitch::collector {

// Of one epoch. The prefixes beyond them also lower the bounds without floods.
inline constexpr size_t kMaxReportedFloodCount = 64;

struct FloodTotal {
  FloodPrefix prefix;
  double retained_share = 1;  // The least of any router and epoch.
  uint64_t refused_flow_count = 0;
  uint64_t refused_packet_count = 0;
  uint64_t refused_byte_count = 0;
  uint32_t router_count = 0;  // The greatest of any epoch.
  uint32_t epoch_count = 1;
};

// By descending refused flows. At most kMaxReportedFloodCount.
std::vector<FloodTotal> sum_manifest_floods(std::span<const DecodedManifest> manifests);
// Makes `manifests` describe only the flows outside `floods`.
void remove_manifest_floods(std::span<const FloodTotal> floods,
                            std::span<DecodedManifest> manifests);

using FloodMessages = google::protobuf::RepeatedPtrField<pb::FloodTotal>;

// For the totals of one epoch. Decoding omits invalid prefixes.
void encode_floods(std::span<const FloodTotal> floods, FloodMessages& messages);
std::vector<FloodTotal> decode_floods(const FloodMessages& messages);

// Adds up the floods of several epochs.
class PeriodFloods {
 public:
  void add_epoch(std::span<const FloodTotal> floods);
  // By descending refused flows.
  std::vector<FloodTotal> rank_floods() const;

 private:
  std::map<FloodPrefix, FloodTotal> totals_;
};

}  // namespace flowstitch::collector
