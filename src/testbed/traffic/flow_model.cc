#include "testbed/traffic/flow_model.h"

#include <cmath>
#include <numeric>

#include "common/base/error.h"

namespace flowstitch::testbed {
namespace {

// Multiples of these fractions (square roots of 2 and 3) and of the golden ratio fill the unit cube
// evenly. Pairs, lifetimes and sizes are thus independent, with far less noise than random draws.
constexpr uint64_t kLifetimeFraction = 0x6A09'E667'F3BC'C909;
constexpr uint64_t kSizeFraction = 0xBB67'AE85'84CA'A73B;

constexpr double kMaxFlowCount = 0x1p34;  // A key encodes an id of 34 bits.
constexpr size_t kDemandSamplerCount = 2;
constexpr size_t kQuantileCount = 4096;
constexpr double kParetoShape = 1.1;
constexpr int kBisectionStepCount = 48;
constexpr uint32_t kFullDurationPacketCount = 64;  // Smaller flows last proportionally less.
constexpr uint16_t kMinLength = 60;                // IPv6 and TCP headers.

// Counts are 1, or 2 plus a Pareto tail whose scale gives the mean.
std::vector<uint32_t> make_packet_counts(double mean, double multi_packet_share) {
  std::vector<double> tail(std::lround(multi_packet_share * kQuantileCount));
  for (size_t index = 0; index < tail.size(); ++index) {
    const double quantile = (static_cast<double>(index) + 0.5) / static_cast<double>(tail.size());
    tail[index] = std::pow(quantile, -1 / kParetoShape) - 1;
  }
  std::vector<uint32_t> counts(kQuantileCount, 1);
  double lower_scale = 0;
  double upper_scale = mean;
  for (int step = 0; step < kBisectionStepCount; ++step) {
    const double scale = std::midpoint(lower_scale, upper_scale);
    std::ranges::transform(tail, counts.begin(),
                           [&](double value) { return 2 + static_cast<uint32_t>(scale * value); });
    const double total = std::accumulate(counts.begin(), counts.end(), 0.0);
    (total < mean * kQuantileCount ? lower_scale : upper_scale) = scale;
  }
  return counts;
}

// Bulk transfers have full packets, and short flows mostly have headers.
uint16_t draw_length(size_t quantile_index, uint64_t fraction) {
  if (quantile_index < kQuantileCount / 50) return 1200 + scale_fraction(fraction, 301);
  if (quantile_index < kQuantileCount / 10) return 200 + scale_fraction(fraction, 600);
  return kMinLength + scale_fraction(fraction, 100);
}

}  // namespace

uint32_t PacketTrain::count_packets_before(int64_t time_us) const {
  if (time_us <= first_us) return 0;
  if (time_us > get_time_us(packet_count - 1)) return packet_count;
  const uint64_t scaled_offset = static_cast<uint64_t>(time_us - first_us) << kGapFractionBits;
  return static_cast<uint32_t>((scaled_offset + scaled_gap - 1) / scaled_gap);
}

FlowModel::FlowModel(const Scenario& scenario)
    : scenario_(scenario),
      seed_(scenario.derive_seed(RandomStream::kFlows)),
      multi_packet_share_(std::min(0.5, (scenario.mean_packets_per_flow - 1) / 2)),
      packet_counts_(make_packet_counts(scenario.mean_packets_per_flow, multi_packet_share_)) {
  add_samplers();
  add_demand_cohorts({.is_preexisting = true}, scenario.long_lived_share);
  for (size_t epoch_index = 0; epoch_index < scenario.epoch_count; ++epoch_index) {
    add_demand_cohorts(
        {.epoch_index = epoch_index, .start_span = scenario.get_epoch_span(epoch_index)},
        1 - scenario.long_lived_share);
    add_event_cohorts(epoch_index);
  }
}

void FlowModel::add_samplers() {
  const SplitDemands split = split_demands(scenario_);
  const bool has_factors = scenario_.burstiness > 0 || scenario_.drift_per_epoch > 0;
  const SourceFactors factors = has_factors ? draw_source_factors(scenario_) : SourceFactors();
  for (const std::vector<Demand>* demands : {&split.one_way, &split.connections}) {
    samplers_.push_back(has_factors ? PairSampler(*demands, factors) : PairSampler(*demands));
  }
  for (const Scenario::Surge& surge : scenario_.surges) {
    samplers_.emplace_back(scenario_.demands, surge.source, surge.target);
  }
  for (const Scenario::Flood& flood : scenario_.floods) {
    samplers_.emplace_back(scenario_.list_flood_demands(flood));
  }
}

void FlowModel::add_demand_cohorts(Cohort cohort, double demand_share) {
  cohort.survival_share = scenario_.long_lived_share;
  for (; cohort.sampler_index < kDemandSamplerCount; ++cohort.sampler_index) {
    cohort.is_bidirectional = cohort.sampler_index == 1;
    add_cohort(cohort, get_sampler(cohort).get_flow_count() * demand_share);
  }
}

void FlowModel::add_event_cohorts(size_t epoch_index) {
  const TimeSpan epoch = scenario_.get_epoch_span(epoch_index);
  Cohort cohort{.epoch_index = epoch_index, .sampler_index = kDemandSamplerCount};
  for (const Scenario::Surge& surge : scenario_.surges) {
    cohort.start_span = surge.span.intersect(epoch);
    ++cohort.surge_number;
    const double epoch_share = static_cast<double>(cohort.start_span.get_length_us()) /
                               static_cast<double>(scenario_.epoch_us);
    add_cohort(cohort, get_sampler(cohort).get_flow_count() * (surge.factor - 1) * epoch_share);
    ++cohort.sampler_index;
  }
  cohort.surge_number = 0;
  for (size_t index = 0; index < scenario_.floods.size(); ++index, ++cohort.sampler_index) {
    const Scenario::Flood& flood = scenario_.floods[index];
    cohort.start_span = flood.span.intersect(epoch);
    cohort.flood_index = index;
    add_cohort(cohort,
               flood.flows_per_second * convert_to_seconds(cohort.start_span.get_length_us()));
  }
}

void FlowModel::add_cohort(Cohort cohort, double flow_count) {
  cohort.start_span = cohort.start_span.intersect(scenario_.get_traffic_span());
  if (flow_count <= 0 || (!cohort.is_preexisting && cohort.start_span.get_length_us() <= 0)) return;
  exact_flow_count_ += flow_count;
  if (exact_flow_count_ > kMaxFlowCount) {
    throw InputError("the scenario has more than {:.0f} flows in total", kMaxFlowCount);
  }
  cohort.first_id = get_flow_count();
  const uint64_t end_connection_id = cohort.get_connection_id(std::llround(exact_flow_count_));
  if (end_connection_id == cohort.first_id) return;
  cohort.end_id = cohort.get_first_flow_id(end_connection_id);
  cohort.steps_per_connection =
      kDemandStepsPerEpoch / static_cast<double>(end_connection_id - cohort.first_id);
  cohorts_.push_back(cohort);
}

int64_t FlowModel::get_start_us(const Cohort& cohort, uint64_t flow_id) const {
  const double position = static_cast<double>(flow_id - cohort.first_id) +
                          convert_to_share(derive_random(~seed_, flow_id));
  const double offset_us = position * static_cast<double>(cohort.start_span.get_length_us() - 1) /
                           static_cast<double>(cohort.end_id - cohort.first_id);
  return cohort.start_span.begin_us + static_cast<int64_t>(offset_us);
}

uint64_t FlowModel::find_first_start(const Cohort& cohort, int64_t time_us) const {
  uint64_t first_id = cohort.first_id;
  for (uint64_t end_id = cohort.get_connection_id(cohort.end_id); first_id < end_id;) {
    const uint64_t middle_id = std::midpoint(first_id, end_id);
    if (get_start_us(cohort, cohort.get_first_flow_id(middle_id)) < time_us) {
      first_id = middle_id + 1;
    } else {
      end_id = middle_id;
    }
  }
  return first_id;
}

bool FlowModel::is_active(const Cohort& cohort, uint64_t flow_id, size_t epoch_index) const {
  const double lifetime_rank =
      convert_to_share((cohort.get_connection_id(flow_id) + seed_) * kLifetimeFraction);
  double active_share = 1;
  for (size_t index = cohort.epoch_index; index < epoch_index; ++index) {
    active_share *= cohort.survival_share;
    if (lifetime_rank >= active_share) return false;
  }
  return epoch_index >= cohort.epoch_index;
}

PacketTrain FlowModel::make_train(const Cohort& cohort, uint64_t flow_id,
                                  size_t epoch_index) const {
  if (cohort.flood_index) {
    return {get_start_us(cohort, flow_id), 0, 1, kMinLength, kMinLength, true, true};
  }
  PacketTrain train;
  train.starts_flow = epoch_index == cohort.epoch_index && !cohort.is_preexisting;
  train.ends_flow = !is_active(cohort, flow_id, epoch_index + 1);

  // The flows with the shortest lifetimes have one packet, so that the share of one-packet flows
  // is the same in an epoch and in the whole run. A large flow stays large in later epochs.
  const uint64_t connection_id = cohort.get_connection_id(flow_id);
  double quantile = convert_to_share((connection_id + seed_) * kSizeFraction);
  if (train.starts_flow) {
    const double lifetime_rank = convert_to_share((connection_id + seed_) * kLifetimeFraction);
    quantile = lifetime_rank < multi_packet_share_ ? quantile * multi_packet_share_ : lifetime_rank;
  }
  const auto quantile_index = static_cast<size_t>(quantile * kQuantileCount);
  train.packet_count = packet_counts_[quantile_index];

  const uint64_t random = derive_random(seed_ + epoch_index, flow_id);
  if (train.starts_flow && train.packet_count > 2) {
    // A later start leaves time for fewer packets. Equal sizes would cause a burst at every epoch's
    // end. The weight's mean is 1.
    const double weight = 2 * static_cast<double>(cohort.end_id - flow_id) /
                          static_cast<double>(cohort.end_id - cohort.first_id + 1);
    train.packet_count = 2 + static_cast<uint32_t>((train.packet_count - 2) * weight +
                                                   convert_to_share(random << 24));
  }
  // A connection's client mostly sends acknowledgements.
  const bool is_request = cohort.is_bidirectional && !cohort.is_response(flow_id);
  train.length = draw_length(is_request ? kQuantileCount : quantile_index, random << 48);
  train.first_length = train.starts_flow ? kMinLength + random % 64 : train.length;

  const TimeSpan epoch =
      scenario_.get_epoch_span(epoch_index).intersect(scenario_.get_traffic_span());
  train.first_us = train.starts_flow ? get_start_us(cohort, flow_id) : epoch.begin_us;
  uint64_t duration_us = epoch.end_us - train.first_us;
  if (train.ends_flow) {
    uint64_t longest_us = epoch.get_length_us();
    if (train.starts_flow && train.packet_count < kFullDurationPacketCount) {
      longest_us = longest_us * train.packet_count / kFullDurationPacketCount;
    }
    duration_us = std::min(duration_us, 1 + scale_fraction(random, longest_us));
  }
  train.scaled_gap = (duration_us << PacketTrain::kGapFractionBits) / train.packet_count;
  if (!train.starts_flow) {
    train.first_us += static_cast<int64_t>(scale_fraction(random << 24, train.scaled_gap) >>
                                           PacketTrain::kGapFractionBits);
  }
  return train;
}

}  // namespace flowstitch::testbed
