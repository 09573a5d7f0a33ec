#include "testbed/traffic/prefix_model.h"

#include <endian.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <numeric>

#include "testbed/scenario/random.h"

namespace flowstitch::testbed {
namespace {

constexpr double kMultiEgressShare = 0.2;  // Of both the flows and the prefixes.
constexpr size_t kEgressesPerSharedPool = 3;
constexpr double kMovedPrefixSharePerEpoch = 0.002;
constexpr uint32_t kIdlePrefixesPerEgress = 64;
constexpr uint32_t kPrefixesPerSurge = 4;
constexpr double kAnycastShare = 0.25;  // Of the flows to busy addresses.
constexpr uint32_t kAnycastAddressCount = 1023;
constexpr uint32_t kBusyAddressesPerEgress = 255;
constexpr uint32_t kPrefixNumberMask = (1U << 21) - 1;

}  // namespace

PrefixModel::PrefixModel(const Scenario& scenario)
    : scenario_(scenario),
      seed_(scenario.derive_seed(RandomStream::kPrefixes)),
      pools_(scenario.topology.get_router_count()) {
  std::vector<double> flow_counts(pools_.size());
  for (const Demand& demand : scenario.demands) flow_counts[demand.target] += demand.flow_count;
  const double total_count = std::accumulate(flow_counts.begin(), flow_counts.end(), 0.0);
  std::vector<RouterId> egresses;
  for (RouterId router = 0; router < pools_.size(); ++router) {
    if (flow_counts[router] > 0) egresses.push_back(router);
  }
  std::ranges::sort(egresses, {}, [&](RouterId router) { return derive_random(~seed_, router); });

  uint32_t next_number = 0;
  const auto allocate_pool = [&](double size) {
    const PrefixPool pool{next_number, static_cast<uint32_t>(std::ceil(size))};
    next_number += pool.size;
    return pool;
  };
  const double prefixes_per_flow = scenario.prefix_count / total_count;
  for (size_t first = 0; first < egresses.size(); first += kEgressesPerSharedPool) {
    const auto group = std::span(egresses).subspan(
        first, std::min(kEgressesPerSharedPool, egresses.size() - first));
    double group_flow_count = 0;
    for (const RouterId router : group) group_flow_count += flow_counts[router];
    const PrefixPool shared =
        allocate_pool(kMultiEgressShare * group_flow_count * prefixes_per_flow);
    for (const RouterId router : group) {
      pools_[router] = {
          .own = allocate_pool((1 - kMultiEgressShare) * flow_counts[router] * prefixes_per_flow),
          .shared = shared,
          .idle = allocate_pool(kIdlePrefixesPerEgress)};
    }
  }
  anycast_pool_ = allocate_pool(kAnycastAddressCount);
  for (size_t index = 0; (index ^ 1) < egresses.size() && index < egresses.size(); ++index) {
    pools_[egresses[index]].partner = pools_[egresses[index ^ 1]].own;
  }
}

Destination PrefixModel::select_destination(const FlowModel::Cohort& cohort, uint64_t connection_id,
                                            RouterId egress) const {
  const uint64_t random = derive_random(seed_, connection_id);
  if (cohort.surge_number % 2 == 1) {  // Every second surge.
    const PrefixPool& idle = pools_[egress].idle;
    const size_t rank =
        cohort.surge_number / 2 * kPrefixesPerSurge + mix_bits(random) % kPrefixesPerSurge;
    return make_destination(idle.first_number + rank % idle.size, random, true);
  }
  const double busy_rank = convert_to_share(random << 16);
  if (busy_rank >= scenario_.busy_address_share) {
    return select_routed_destination(cohort.epoch_index, random, egress);
  }
  if (busy_rank < scenario_.busy_address_share * kAnycastShare) {
    const uint32_t rank = select_zipf_rank(mix_bits(random), anycast_pool_.size);
    return make_destination(anycast_pool_.first_number + rank, derive_random(seed_ + 3, rank),
                            false);
  }
  const uint32_t rank = select_zipf_rank(mix_bits(random), kBusyAddressesPerEgress);
  return select_routed_destination(
      cohort.epoch_index, derive_random(seed_ + 4, egress * kBusyAddressesPerEgress + rank),
      egress);
}

std::optional<Destination> PrefixModel::select_victim(uint64_t seed, RouterId egress) const {
  constexpr size_t kMaxAttemptCount = 100;
  for (size_t index = 0; index < kMaxAttemptCount && pools_[egress].own.size > 0; ++index) {
    const Destination victim = select_routed_destination(0, derive_random(seed, index), egress);
    if (victim.has_one_egress && !victim.is_ipv6) return victim;
  }
  return std::nullopt;
}

Destination PrefixModel::select_routed_destination(size_t epoch_index, uint64_t random,
                                                   RouterId egress) const {
  const EgressPools& pools = pools_[egress];
  const uint64_t rank_random = mix_bits(random);
  if (convert_to_share(random) < kMultiEgressShare) {
    const uint32_t rank = select_zipf_rank(rank_random, pools.shared.size);
    return make_destination(pools.shared.first_number + rank, random, false);
  }
  const uint32_t rank = select_zipf_rank(rank_random, pools.own.size);
  if (rank >= pools.partner.size) {
    return make_destination(pools.own.first_number + rank, random, true);
  }
  // Both partners derive the same time. A flow in progress keeps its egress.
  const uint32_t pair_number = std::min(pools.own.first_number, pools.partner.first_number) + rank;
  const auto last_unmoved_epoch = static_cast<size_t>(
      convert_to_share(derive_random(seed_ + 1, pair_number)) / kMovedPrefixSharePerEpoch);
  const PrefixPool& pool = epoch_index > last_unmoved_epoch ? pools.partner : pools.own;
  return make_destination(pool.first_number + rank, random,
                          last_unmoved_epoch + 1 >= scenario_.epoch_count);
}

// A prefix is a /24 or a /48. One in eight is a /21 or a /45 with uniformly used subnets.
Destination PrefixModel::make_destination(uint32_t prefix_number, uint64_t random,
                                          bool has_one_egress) const {
  constexpr uint64_t kSubnetCount = 8;
  uint64_t subnet = prefix_number * kGoldenRatioFraction & kPrefixNumberMask;
  if (subnet % kSubnetCount == 0) subnet += kPrefixNumberMask + 1 + (random >> 8) % kSubnetCount;
  const uint64_t host = random & 0xFF;
  const bool is_ipv6 =
      convert_to_share(derive_random(seed_ + 2, prefix_number)) < scenario_.ipv6_share;
  std::array<uint64_t, 2> words = {htobe64((0x8000'0000 | subnet << 8 | host) << 32), 0};
  if (is_ipv6) words = {htobe64(uint64_t{0x2A00} << 48 | subnet << 16), htobe64(host)};
  return {std::bit_cast<IpAddress>(words), is_ipv6, has_one_egress};
}

}  // namespace flowstitch::testbed
