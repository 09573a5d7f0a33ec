// journal/flood-isolation.md has the measurements behind these constants.
#include "router/floods/flood_detector.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/base/time.h"

namespace flowstitch::router {
namespace {

using IndexSet = PrefixMatcher::IndexSet;

constexpr IndexSet kFloodIndexes = (IndexSet{1} << kMaxFloodCount) - 1;

constexpr double kSampledFlowsPerBudget = 8192;
constexpr size_t kRecentFlowCapacity = 2048;
constexpr double kMaxRecentDuration = 0.25;
constexpr double kMinHistoryDuration = 1.0 / 16;
constexpr double kReviewInterval = 1.0 / 16;
constexpr uint64_t kReviewsPerGroupReset = 8;
constexpr double kUsualCountDecay = 1 - kReviewInterval / 16;

constexpr size_t kGroupCapacity = 256;
constexpr uint16_t kFlowsPerGroupTest = 48;  // Doubles after each of the first searches in a row.
constexpr uint8_t kMaxDoublingCount = 3;
constexpr double kMinGroupFactor = 2;  // Against the group's usual rate.

// In budgets per epoch. It rises in the second half of the list, so small floods never fill it.
constexpr double kMinFloodRate = 1.0 / 16;
constexpr double kFloodsPerDoubling = 2;
constexpr size_t kTrackedFlowRegisterCount = 2048;

// A surge or a reroute can give a prefix many new flows too, so a suspect must pass one more test:
// 1. Its flows are tiny, and three quarters of them begin with the same packet length.
constexpr double kMaxFloodBytesPerFlow = 256;
// 2. Its flows have one packet, long after real ones would have had a second.
constexpr double kMaxFloodPacketsPerFlow = 1.25;
constexpr double kMinPacketTestDuration = 2 * kReviewInterval;
constexpr double kMinUniformPacketTestDuration = 1.0 / 64;  // If they also have one length.
// Without one length or many budgets of flows, the usual flows must have this many packets.
constexpr double kMinUsualPacketsPerFlow = 2;
// 3. It has many budgets of flows per epoch, and more than a surge of all of the router's traffic.
constexpr double kOverwhelmingBudgetFactor = 16;
constexpr double kOverwhelmingTrafficFactor = 4;
constexpr double kOverwhelmingCountFactor = 4;  // Against the flows that the other tests need.
constexpr double kMinJudgedFlowCount = 64;
constexpr double kMinJudgedBudgetShare = 1.0 / 256;
constexpr double kMaxSuspectDuration = 0.5;
// The real flows of a flood prefix may be this many times as large as the router's mean.
constexpr double kUsualSizeTolerance = 2;

}  // namespace

FloodDetector::FloodDetector(int64_t epoch_us, uint32_t record_budget, size_t max_context_count)
    : epoch_us_(static_cast<double>(epoch_us)),
      groups_(kGroupCapacity),
      search_(kRecentFlowCapacity, max_context_count) {
  while (tracked_flows_.size() < tracked_.size())
    tracked_flows_.emplace_back(kTrackedFlowRegisterCount);
  recent_flows_.reserve(kRecentFlowCapacity);
  recent_times_.reserve(kRecentFlowCapacity);
  floods_.reserve(kMaxFloodCount);
  start_epoch(0, record_budget);
}

void FloodDetector::start_epoch(int64_t start_us, uint32_t record_budget) {
  if (last_time_us_) advance_time(start_us);
  record_budget_ = record_budget;
  history_.set_record_budget(record_budget);
  sampling_interval_ = std::max(record_budget_ / kSampledFlowsPerBudget, 1.0);
  const std::span listed(tracked_.data(), floods_.size());
  std::ranges::sort(listed, std::greater(), &TrackedPrefix::rate);
  floods_.clear();
  matcher_.remove_prefixes(kFloodIndexes);
  for (const TrackedPrefix& tracked : listed) {
    if (tracked.rate >= get_min_rate() / 2) {
      list_flood(tracked.flood, tracked.rate);
    } else {
      history_.restore_usual_rate(tracked.flood);
    }
  }
}

void FloodDetector::inherit_flood(const Flood& flood) {
  if (floods_.size() < kMaxFloodCount &&
      std::ranges::count(floods_, flood.prefix, &Flood::prefix) == 0)
    list_flood(flood, INFINITY);
}

void FloodDetector::start_tracking(size_t index, const Flood& flood, double rate) {
  tracked_[index] = {flood, {}, time_, rate};
  tracked_flows_[index].clear();
}

void FloodDetector::list_flood(const Flood& flood, double rate) {
  start_tracking(floods_.size(), flood, rate);
  matcher_.add_prefix(floods_.size(), flood.prefix);
  floods_.push_back(flood);
}

double FloodDetector::get_min_rate() const {
  const size_t excess_count = floods_.size() - std::min(floods_.size(), kMaxFloodCount / 2);
  return kMinFloodRate * record_budget_ *
         std::exp2(static_cast<double>(excess_count) / kFloodsPerDoubling);
}

// Packets are not exactly in time order, and the clock may step.
void FloodDetector::advance_time(int64_t time_us) {
  const int64_t step_us = time_us - last_time_us_.value_or(time_us);
  if (step_us < 0 && step_us > -kSecondUs) return;
  last_time_us_ = time_us;
  time_ += std::clamp(static_cast<double>(step_us) / epoch_us_, 0.0, 1.0);
  if (time_ < next_review_time_) return;

  next_review_time_ = time_ + std::min(kReviewInterval, std::max(time_, kReviewInterval / 4));
  const double end_time = time_ - std::min(kMaxRecentDuration, time_ / 2);
  retire_flows(std::ranges::lower_bound(recent_times_, end_time) - recent_times_.begin(), end_time);
  if (++review_count_ % kReviewsPerGroupReset == 0) groups_.clear();
  usual_counts_ = {usual_counts_.flow_count * kUsualCountDecay,
                   usual_counts_.packet_count * kUsualCountDecay,
                   usual_counts_.byte_count * kUsualCountDecay};
  for (TrackedPrefix& tracked : std::span(tracked_.data(), floods_.size())) {
    const double duration = time_ - tracked.begin_time;
    if (duration < kMinPacketTestDuration) continue;
    const double rate = has_flood_traffic(tracked, 0.5) ? tracked.counts.flow_count / duration : 0;
    start_tracking(&tracked - tracked_.data(), tracked.flood, rate);
  }
}

void FloodDetector::retire_flows(size_t flow_count, double end_time) {
  history_.add_duration(end_time - history_end_time_, floods_);
  history_end_time_ = std::max(history_end_time_, end_time);
  for (const SampledFlow& flow : std::span(recent_flows_).first(flow_count)) {
    if (flow.weight > 0) history_.add_flow(flow);
  }
  const auto count = static_cast<ptrdiff_t>(flow_count);
  recent_flows_.erase(recent_flows_.begin(), recent_flows_.begin() + count);
  recent_times_.erase(recent_times_.begin(), recent_times_.begin() + count);
  first_sequence_ += flow_count;
}

void FloodDetector::add_sampled_flow(const ParsedPacket& packet, uint16_t context, bool is_owned) {
  advance_time(packet.time_us);
  if (recent_flows_.size() == kRecentFlowCapacity)
    retire_flows(kRecentFlowCapacity / 4, recent_times_[kRecentFlowCapacity / 4]);
  const auto weight = static_cast<float>(std::exchange(unsampled_flow_count_, 0));
  if (matcher_.find_matches(packet.key) == 0) usual_counts_.flow_count += weight;
  recent_flows_.push_back({packet.key, weight, context, is_owned});
  recent_times_.push_back(time_);
  if (history_.get_duration() < kMinHistoryDuration) return;
  for (const bool is_source : {false, true}) add_to_group(recent_flows_.back(), is_source);
}

void FloodDetector::add_to_group(const SampledFlow& flow, bool is_source) {
  const uint64_t key = get_group_key(flow.key, is_source);
  GroupWindow& group =
      groups_.add_weight(key, group_hasher_.hash_address(make_ip_address(key), 0), 1);
  const uint64_t sequence = first_sequence_ + recent_flows_.size() - 1;
  if (group.flow_count == 0) {
    group = {sequence, time_, 0, group.usual_rate, 1, group.search_count};
    return;
  }
  group.weight += flow.weight;
  if (++group.flow_count < kFlowsPerGroupTest << group.search_count) return;
  if (!group.usual_rate) {
    const int length = get_min_prefix_length(flow.key.ip_version);
    group.usual_rate = history_.estimate_usual_rate(make_flood_prefix(flow.key, is_source, length));
  }
  const double max_rate =
      std::max(kMinGroupFactor * *group.usual_rate, *group.usual_rate + get_min_rate());
  if (group.weight > max_rate * (time_ - group.begin_time)) {
    if (sequence < next_search_sequence_) return;
    group.search_count += group.search_count < kMaxDoublingCount;
    find_suspects(group.first_sequence);
  } else {
    group.search_count = 0;
  }
  group.flow_count = 0;
}

void FloodDetector::find_suspects(uint64_t first_sequence) {
  const size_t first_index = first_sequence - std::min(first_sequence, first_sequence_);
  const auto flows = std::span(recent_flows_).subspan(first_index + 1);
  // No sampled flow is searched more than four times.
  next_search_sequence_ = first_sequence_ + recent_flows_.size() + flows.size() / 4;
  if (floods_.size() == kMaxFloodCount) return;
  const double duration = std::max(time_ - recent_times_[first_index], 1 / epoch_us_);
  for (const FloodPrefix& prefix :
       search_.find_prefixes({flows, duration, get_min_rate()}, history_)) {
    add_suspect(prefix);
  }
}

// Takes the index of an overlapping suspect, or else a free one, or else that of the oldest.
void FloodDetector::add_suspect(const FloodPrefix& prefix) {
  const auto get_rank = [&](const TrackedPrefix& suspect) {
    const bool is_used = (matcher_.get_used_indexes() >> (&suspect - tracked_.data()) & 1) != 0;
    return std::tuple(!is_used || !suspect.flood.prefix.overlaps(prefix), is_used,
                      suspect.begin_time);
  };
  TrackedPrefix& suspect =
      *std::ranges::min_element(std::span(tracked_).subspan(kMaxFloodCount), {}, get_rank);
  if (std::get<1>(get_rank(suspect)) && suspect.flood.prefix == prefix) return;

  const double owned_rate =
      history_.estimate_rate([](const SampledFlow& flow) { return flow.is_owned; });
  const double owned_prefix_rate = history_.estimate_rate(
      [&](const SampledFlow& flow) { return flow.is_owned && prefix.matches_flow(flow.key); });
  // An epoch also has the flows that continue from the previous one.
  constexpr double kRecordsPerNewFlow = 1.5;
  const double record_count =
      owned_prefix_rate * std::min(kRecordsPerNewFlow, record_budget_ / (owned_rate + 1));
  const auto usual_rate = static_cast<float>(history_.estimate_usual_rate(prefix));
  const size_t index = &suspect - tracked_.data();
  start_tracking(index,
                 {prefix, usual_rate, usual_rate > 0 ? static_cast<uint32_t>(record_count) : 0}, 0);
  matcher_.remove_prefixes(IndexSet{1} << index);
  matcher_.add_prefix(index, prefix);
}

bool FloodDetector::has_flood_traffic(const TrackedPrefix& tracked, double threshold_share) const {
  const auto& [flow_count, packet_count, byte_count] = tracked.counts;
  const double duration = time_ - tracked.begin_time;
  const double usual_count = tracked.flood.usual_flow_count * duration;
  const double budget_count = threshold_share * record_budget_ * duration;
  if (flow_count < threshold_share * kMinFloodFactor * usual_count ||
      flow_count < usual_count + kMinFloodRate * budget_count) {
    return false;
  }
  // Of the router's usual counts, the share that the prefix's real flows may have.
  const double usual_share = kUsualSizeTolerance * usual_count / (usual_counts_.flow_count + 1);
  const double min_count = std::max(kMinJudgedFlowCount, kMinJudgedBudgetShare * record_budget_);
  const CommonLength& first_packets = tracked.first_packets;
  const bool has_one_length = first_packets.has_three_quarters();
  const bool has_tiny_flows =
      has_one_length && first_packets.length <= kMaxFloodBytesPerFlow &&
      byte_count <= kMaxFloodBytesPerFlow * flow_count + usual_share * usual_counts_.byte_count;
  const bool has_longer_usual_flows =
      usual_counts_.packet_count >= kMinUsualPacketsPerFlow * usual_counts_.flow_count;
  const bool has_single_packets =
      (has_one_length || has_longer_usual_flows ||
       flow_count >= kOverwhelmingBudgetFactor * budget_count) &&
      duration >= (has_one_length ? kMinUniformPacketTestDuration : kMinPacketTestDuration) &&
      packet_count <= kMaxFloodPacketsPerFlow * flow_count +
                          (has_one_length ? usual_share * usual_counts_.packet_count : 0);
  const double overwhelming_rate = std::max(kOverwhelmingBudgetFactor * record_budget_,
                                            kOverwhelmingTrafficFactor * history_.get_total_rate());
  const bool is_overwhelming =
      flow_count >= std::max(kOverwhelmingCountFactor * min_count,
                             threshold_share * overwhelming_rate * duration);
  return has_tiny_flows || has_single_packets || is_overwhelming;
}

void FloodDetector::finish_batch(const ParsedPacket& last_packet, size_t packet_count,
                                 const FlowHandler& handle_flood_flow) {
  advance_time(last_packet.time_us);
  if (!has_prefixes() || matcher_.find_matches(last_packet.key) == 0) {
    const auto count = static_cast<double>(packet_count);
    usual_counts_.add_packets(0, count, count * last_packet.ip_length);
  }
  if (matcher_.get_used_indexes() > kFloodIndexes) judge_suspects(handle_flood_flow);
}

void FloodDetector::judge_suspects(const FlowHandler& handle_flood_flow) {
  const double min_count = std::max(kMinJudgedFlowCount, kMinJudgedBudgetShare * record_budget_);
  for (IndexSet rest = matcher_.get_used_indexes() & ~kFloodIndexes; rest != 0; rest &= rest - 1) {
    const TrackedPrefix& suspect = tracked_[std::countr_zero(rest)];
    const double duration = time_ - suspect.begin_time;
    const double flow_count = suspect.counts.flow_count;
    if (flow_count < min_count && duration < kMaxSuspectDuration) continue;
    const bool is_flood = flow_count >= min_count && has_flood_traffic(suspect, 1) &&
                          flow_count >= get_min_rate() * duration;
    if (!is_flood && duration < kMinPacketTestDuration) continue;
    matcher_.remove_prefixes(rest & -rest);
    if (!is_flood || floods_.size() == kMaxFloodCount) continue;
    Flood flood = suspect.flood;
    if (suspect.first_packets.has_three_quarters())
      flood.packet_length = suspect.first_packets.length;
    list_flood(flood, flow_count / std::max(duration, 1 / epoch_us_));
    history_.remove_flood(flood);
    groups_.clear();
    for (SampledFlow& flow : recent_flows_) {
      if (!suspect.flood.prefix.matches_flow(flow.key)) continue;
      handle_flood_flow(flow);
      flood_flow_count_ += std::exchange(flow.weight, 0);
    }
  }
}

}  // namespace flowstitch::router
