#include "router/floods/prefix_search.h"

#include <algorithm>
#include <cmath>

namespace flowstitch::router {
namespace {

// A candidate needs half of the evidence of a result. A prefix that only just has enough can then
// not win against a better description of the same flows that only just has too little.
constexpr size_t kMinSampledFlowCount = 20;
constexpr double kCandidateShare = 0.5;
// A prefix that is shorter than a /24 or a /48 needs twice as many sampled flows.
constexpr size_t kMinResultFlowCount = 40;
// The flows of a prefix are spread over it if each quarter has at least this part of them.
constexpr size_t kMinQuarterDivisor = 16;
// How many times the rise of their contexts' other flows the rise of flood prefixes is at least.
constexpr double kMinDominance = 2;

int count_common_bits(AddressBits first, AddressBits second) {
  const AddressBits difference = first ^ second;
  const auto high_bits = static_cast<uint64_t>(difference >> 64);
  return high_bits != 0 ? std::countl_zero(high_bits)
                        : 64 + std::countl_zero(static_cast<uint64_t>(difference));
}

// Splits ascending addresses that share `length` bits by the next bit.
template <typename Range>
std::array<Range, 2> split_addresses(Range addresses, int length) {
  const auto middle = std::ranges::partition_point(
      addresses, [&](const auto& address) { return (address.bits << length) >> 127 == 0; });
  return {Range(addresses.begin(), middle), Range(middle, addresses.end())};
}

}  // namespace

PrefixSearch::PrefixSearch(size_t max_flow_count, size_t max_context_count)
    : is_covered_(max_flow_count), is_flooded_(max_context_count) {
  addresses_.reserve(max_flow_count);
  candidates_.reserve(2 * max_flow_count / kMinSampledFlowCount);
  prefixes_.reserve(candidates_.capacity());
}

std::span<const FloodPrefix> PrefixSearch::find_prefixes(const Window& window,
                                                         const FlowHistory& history) {
  window_ = window;
  history_ = &history;
  candidates_.clear();
  for (const bool is_source : {false, true}) {
    for (const uint8_t ip_version : {4, 6}) search_addresses(is_source, ip_version);
  }
  if (std::ranges::none_of(candidates_, &Candidate::has_evidence) ||
      !dominates_contexts(choose_candidates()))
    return {};
  return prefixes_;
}

void PrefixSearch::search_addresses(bool is_source, uint8_t ip_version) {
  addresses_.clear();
  for (size_t index = 0; index < window_.flows.size(); ++index) {
    const SampledFlow& flow = window_.flows[index];
    if (flow.key.ip_version != ip_version || flow.weight == 0) continue;
    addresses_.push_back({get_address_bits(is_source ? flow.key.src_addr : flow.key.dst_addr),
                          flow.weight, static_cast<uint16_t>(index)});
  }
  if (addresses_.size() < kMinSampledFlowCount) return;
  std::ranges::sort(addresses_, {}, &Address::bits);
  search_range(addresses_, is_source);
}

// A prefix whose flows are not spread over it would include addresses that the flood does not have.
void PrefixSearch::search_range(std::span<const Address> addresses, bool is_source) {
  if (addresses.size() < kMinSampledFlowCount) return;
  const FlowKey& key = window_.flows[addresses.front().flow_index].key;
  const int max_length = key.ip_version == 4 ? 32 : 128;
  const int length = count_common_bits(addresses.front().bits, addresses.back().bits);
  if (length >= max_length) {
    try_add_candidate(addresses, make_flood_prefix(key, is_source, max_length));
    return;
  }
  const auto halves = split_addresses(addresses, length);
  const auto is_large = [&](std::span<const Address> part) {
    return part.size() * kMinQuarterDivisor >= addresses.size();
  };
  const bool is_spread = std::ranges::all_of(halves, [&](std::span<const Address> half) {
    return length + 1 == max_length
               ? is_large(half)
               : std::ranges::all_of(split_addresses(half, length + 1), is_large);
  });
  if (is_spread && length >= get_min_prefix_length(key.ip_version) &&
      try_add_candidate(addresses, make_flood_prefix(key, is_source, length))) {
    return;
  }
  for (const std::span<const Address> half : halves) search_range(half, is_source);
}

bool PrefixSearch::try_add_candidate(std::span<const Address> addresses,
                                     const FloodPrefix& prefix) {
  double rate = 0;
  for (const Address& address : addresses) rate += address.weight / window_.duration;
  if (rate < kCandidateShare * window_.min_rate) return false;
  const double usual_rate = history_->estimate_usual_rate(prefix);
  const double min_rate = std::max(usual_rate + window_.min_rate,
                                   kMinFloodFactor * (usual_rate + history_->get_resolution()));
  if (rate < kCandidateShare * min_rate) return false;
  const bool is_wide = prefix.length < (prefix.ip_version == 4 ? 24 : 48);
  candidates_.push_back(
      {prefix, usual_rate,
       rate >= min_rate && addresses.size() >= kMinResultFlowCount * (is_wide ? 2 : 1)});
  return true;
}

// A source and a destination may describe the same flows. The one with less usual traffic wins.
double PrefixSearch::choose_candidates() {
  std::ranges::sort(candidates_, {}, [](const Candidate& candidate) {
    return std::tuple(candidate.usual_rate, -candidate.prefix.length, candidate.prefix);
  });
  prefixes_.clear();
  std::fill(is_covered_.begin(), is_covered_.end(), false);
  double usual_rate = 0;
  for (const Candidate& candidate : candidates_) {
    const auto is_gained = [&](size_t index) {
      const SampledFlow& flow = window_.flows[index];
      return !is_covered_[index] && flow.weight > 0 && candidate.prefix.matches_flow(flow.key);
    };
    size_t gained_count = 0;
    for (size_t index = 0; index < window_.flows.size(); ++index) gained_count += is_gained(index);
    if (gained_count < kMinSampledFlowCount) continue;
    for (size_t index = 0; index < window_.flows.size(); ++index) {
      if (is_gained(index)) is_covered_[index] = true;
    }
    if (candidate.has_evidence) prefixes_.push_back(candidate.prefix);
    usual_rate += candidate.usual_rate;
  }
  return usual_rate;
}

// A reroute also brings prefixes without a history, but other traffic with them.
bool PrefixSearch::dominates_contexts(double usual_rate) {
  std::fill(is_flooded_.begin(), is_flooded_.end(), false);
  double rise = -usual_rate * window_.duration;
  for (size_t index = 0; index < window_.flows.size(); ++index) {
    if (!is_covered_[index]) continue;
    is_flooded_[window_.flows[index].context] = true;
    rise += window_.flows[index].weight;
  }
  const auto is_flooded = [&](const SampledFlow& flow) { return bool{is_flooded_[flow.context]}; };
  double other_rise = std::min(usual_rate - history_->estimate_rate(is_flooded), 0.0);
  other_rise *= window_.duration;
  double other_variance = 0;
  for (size_t index = 0; index < window_.flows.size(); ++index) {
    const SampledFlow& flow = window_.flows[index];
    if (is_covered_[index] || !is_flooded(flow)) continue;
    other_rise += flow.weight;
    other_variance += double{flow.weight} * flow.weight;
  }
  return rise >= kMinDominance * (other_rise + std::sqrt(other_variance));
}

}  // namespace flowstitch::router
