// Passes synthetic flows through the real meters of several routers.
#pragma once

#include <cstring>
#include <deque>
#include <random>
#include <set>

#include "common/batch/flow_fingerprint.h"
#include "router/measurement/traffic_meter.h"
#include "tests/support/epoch_inputs.h"

namespace flowstitch::collector {

inline constexpr Timing kMeasuredTiming{
    .epoch_us = 1000, .clock_error_us = 10, .path_delay_us = 30};
inline constexpr Epoch kMeasuredEpoch = 200'000;

// A flow with one packet of 100 bytes.
struct MeasuredFlow {
  std::vector<RouterId> path;  // A kNoRouter in it is a re-entry.
  RouterId exit = kNoRouter;   // The next hop of the last router.
  int64_t offset_us = 500;
  router::PortIndex port = router::kNoPort;  // At the ingress and at the egress.
  bool is_recorded = true;                   // By the last router.
};

class MeasuredNetwork {
 public:
  MeasuredNetwork(size_t router_count, uint32_t audit_level, uint64_t seed = 1)
      : random_(seed), record_fingerprints_(router_count) {
    const router::MeasurementOptions options{kMeasuredTiming, audit_level, {"", "east", "west"}};
    for (size_t index = 0; index < router_count; ++index) {
      router::TrafficMeter& meter = meters_.emplace_back(options, kMaxContextCount);
      meter.start_epoch(kMeasuredTiming.get_start_us(kMeasuredEpoch - 1));
      meter.start_epoch(kMeasuredTiming.get_start_us(kMeasuredEpoch));
    }
  }

  // Each of the flows has a new key. Returns the fingerprint of the last one.
  uint64_t add_flows(size_t flow_count, const MeasuredFlow& flow) {
    router::ParsedPacket packet{.ip_length = 100};
    packet.time_us = kMeasuredTiming.get_start_us(kMeasuredEpoch) + flow.offset_us;
    for (size_t index = 0; index < flow_count; ++index) {
      const uint64_t bits = random_();
      memcpy(packet.key.src_addr.data(), &bits, sizeof(bits));
      forward_packet(flow, packet, std::bit_cast<FlowHash>(bits));
    }
    return compute_flow_fingerprint(packet.key);
  }

  EpochInputs make_inputs(const std::set<RouterId>& silent_routers = {}) const {
    EpochInputs inputs(kMeasuredTiming, kMeasuredEpoch, {});
    for (RouterId router = 0; router < meters_.size(); ++router) {
      if (silent_routers.contains(router)) continue;
      pb::Measurement& measurement = *inputs.add_manifest(router).mutable_measurement();
      meters_[router].write_measurement(context_hops_, measurement);
      measurement.set_following_byte_count(0);
      const std::vector<uint64_t>& fingerprints = record_fingerprints_[router];
      measurement.mutable_audit_list()->mutable_record_fingerprints()->Assign(fingerprints.begin(),
                                                                              fingerprints.end());
    }
    return inputs;
  }

 private:
  static constexpr size_t kMaxContextCount = 64;

  void forward_packet(const MeasuredFlow& flow, router::ParsedPacket packet, FlowHash hash) {
    const std::vector<RouterId>& path = flow.path;
    for (size_t index = 0; index < path.size(); ++index) {
      if (path[index] == kNoRouter) continue;
      const bool is_last = index + 1 == path.size();
      packet.hops = pack_hops(index == 0 ? kNoRouter : path[index - 1],
                              is_last ? flow.exit : path[index + 1]);
      packet.ttl = static_cast<uint16_t>(63 - index);
      packet.input_port = index == 0 ? flow.port : router::kNoPort;
      packet.output_port = is_last && flow.exit == kNoRouter ? flow.port : router::kNoPort;
      const auto context_index = static_cast<uint16_t>(
          std::ranges::find(context_hops_, packet.hops) - context_hops_.begin());
      if (context_index == context_hops_.size()) context_hops_.push_back(packet.hops);
      meters_[path[index]].set_context_count(context_hops_.size());
      meters_[path[index]].add_packets({&packet, 1}, &hash, &context_index);
    }
    if (flow.is_recorded && meters_[path.back()].is_audited(hash)) {
      record_fingerprints_[path.back()].push_back(compute_flow_fingerprint(packet.key));
    }
  }

  std::mt19937_64 random_;
  std::deque<router::TrafficMeter> meters_;
  std::vector<uint32_t> context_hops_;  // All routers use the same context indexes.
  std::vector<std::vector<uint64_t>> record_fingerprints_;
};

}  // namespace flowstitch::collector
