// Finds flood prefixes among all packets of a router. See docs/internals/router.md.
#pragma once

#include <array>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "common/flow/flow_hash.h"
#include "router/capture/packet_parser.h"
#include "router/floods/prefix_matcher.h"
#include "router/floods/prefix_search.h"
#include "router/sketch/address_hasher.h"
#include "router/sketch/distinct_sketch.h"
#include "router/sketch/heavy_hitter_sketch.h"

namespace flowstitch::router {

// Without a flood, the only work is for a sample of the new flows:
//
// 1. A sketch finds a group of addresses whose new flows exceed its history.
// 2. PrefixSearch finds the prefixes that describe the rise. They become suspects.
// 3. All packets of a suspect are counted. If its flows are like those of a flood, it is listed.
//
// A listed prefix stays until an epoch starts without its flood. Times and durations are in epochs,
// and rates are per epoch. Only the constructor allocates.
class FloodDetector {
 public:
  // Receives a sampled flow that has turned out to be part of a flood.
  using FlowHandler = std::function<void(const SampledFlow&)>;

  FloodDetector(int64_t epoch_us, uint32_t record_budget, size_t max_context_count);

  // A sender who knows `seed` can keep a group out of the sketch.
  void set_hash_seed(uint64_t seed) {
    group_hasher_ = AddressHasher(seed);
    groups_.clear();
  }

  // Removes the floods that have ended.
  void start_epoch(int64_t start_us, uint32_t record_budget);
  // Lists a flood that an earlier process has found.
  void inherit_flood(const Flood& flood);

  // If false, packets need not be passed to count_packet.
  bool has_prefixes() const { return !matcher_.is_empty(); }
  // Returns nothing unless the packet belongs to a listed flood, and otherwise the increase of the
  // estimate of their flows.
  std::optional<double> count_packet(const ParsedPacket& packet, FlowHash hash) {
    const PrefixMatcher::IndexSet matches = matcher_.find_matches(packet.key);
    if (matches == 0) return std::nullopt;
    const size_t index = std::countr_zero(matches);
    const double flow_count = tracked_flows_[index].add_item(hash.get_bits());
    tracked_[index].counts.add_packets(flow_count, 1, packet.ip_length);
    if (flow_count > 0) tracked_[index].first_packets.add_length(packet.ip_length);
    if (index >= kMaxFloodCount) return std::nullopt;
    flood_flow_count_ += flow_count;
    return flow_count;
  }

  // For the new flows outside the listed floods. If true, add_sampled_flow must follow.
  bool count_new_flows(double flow_count) {
    unsampled_flow_count_ += flow_count;
    return unsampled_flow_count_ >= sampling_interval_;
  }
  void add_sampled_flow(const ParsedPacket& packet, uint16_t context, bool is_owned);

  // Ends a batch of `packet_count` packets, the last of which is `last_packet`. May append to
  // get_floods().
  void finish_batch(const ParsedPacket& last_packet, size_t packet_count,
                    const FlowHandler& handle_flood_flow);

  std::span<const Flood> get_floods() const { return floods_; }
  // Of all listed floods since construction. A long flow counts several times per epoch.
  double get_flood_flow_count() const { return flood_flow_count_; }

 private:
  static constexpr size_t kMaxSuspectCount = 32;

  struct TrafficCounts {
    double flow_count = 0;
    double packet_count = 0;
    double byte_count = 0;

    void add_packets(double flows, double packets, double bytes) {
      *this = {flow_count + flows, packet_count + packets, byte_count + bytes};
    }
  };

  // The Boyer-Moore majority vote.
  struct CommonLength {
    uint32_t length = 0;
    int64_t lead = 0;  // At least the packets of the most common length, less all other packets.
    int64_t packet_count = 0;

    void add_length(uint32_t other) {
      if (lead == 0) length = other;
      lead += other == length ? 1 : -1;
      ++packet_count;
    }
    bool has_three_quarters() const { return 2 * lead >= packet_count; }
  };

  struct TrackedPrefix {
    Flood flood;
    TrafficCounts counts;  // Since `begin_time`.
    double begin_time = 0;
    double rate = 0;                  // Of a listed flood, in its last interval. 0 if it has ended.
    CommonLength first_packets = {};  // Of a sample of the flows.
  };

  // The sampled flows of a group since its last test.
  struct GroupWindow {
    uint64_t first_sequence = 0;
    double begin_time = 0;
    float weight = 0;
    std::optional<float> usual_rate;
    uint16_t flow_count = 0;
    uint8_t search_count = 0;  // In a row.
  };

  void advance_time(int64_t time_us);
  // Moves the oldest sampled flows to the history.
  void retire_flows(size_t flow_count, double end_time);
  void add_to_group(const SampledFlow& flow, bool is_source);
  void find_suspects(uint64_t first_sequence);
  void add_suspect(const FloodPrefix& prefix);
  void judge_suspects(const FlowHandler& handle_flood_flow);
  void start_tracking(size_t index, const Flood& flood, double rate);
  void list_flood(const Flood& flood, double rate);
  // The rate by which the next flood must exceed its history.
  double get_min_rate() const;
  // `threshold_share` scales the least rates.
  bool has_flood_traffic(const TrackedPrefix& tracked, double threshold_share) const;

  double epoch_us_;
  double record_budget_ = 0;
  double sampling_interval_ = 1;
  double unsampled_flow_count_ = 0;
  std::optional<int64_t> last_time_us_;
  double time_ = 0;  // Since the first packet.
  double next_review_time_ = 0;
  uint64_t review_count_ = 0;
  TrafficCounts usual_counts_;  // Decaying estimates for all traffic outside the floods.

  std::vector<SampledFlow> recent_flows_;  // In time order. The older ones are in `history_`.
  std::vector<double> recent_times_;
  uint64_t first_sequence_ = 0;  // The number of sampled flows before `recent_flows_`.
  double history_end_time_ = 0;
  FlowHistory history_;

  AddressHasher group_hasher_{0};
  HeavyHitterSketch<uint64_t, GroupWindow> groups_;
  uint64_t next_search_sequence_ = 0;
  PrefixSearch search_;

  std::vector<Flood> floods_;
  // The floods, and from kMaxFloodCount on the suspects. `matcher_` has the same indexes.
  std::array<TrackedPrefix, kMaxFloodCount + kMaxSuspectCount> tracked_{};
  PrefixMatcher matcher_;
  std::vector<DistinctSketch> tracked_flows_;  // In one, a large flood would hide the others.
  double flood_flow_count_ = 0;
};

}  // namespace flowstitch::router
