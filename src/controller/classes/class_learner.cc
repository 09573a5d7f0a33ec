#include "controller/classes/class_learner.h"

#include <algorithm>
#include <numeric>
#include <tuple>

#include "common/topology/routing.h"

namespace flowstitch::controller {
namespace {

constexpr size_t kMaxVoteCount = 3'000'000;
constexpr int kMaxVoteScore = 64;
constexpr int kMinVoteScore = -16;
// Tolerates the few flows that leave elsewhere, as for a scrubber.
constexpr int kDissentPenalty = 16;
constexpr int64_t kMinLearningTimeDivisor = 10;  // Of an epoch.
// Shares average over this many reports, or more if these have fewer than kMinRecentFlowCount
// flows.
constexpr float kRecentReportCount = 3;
constexpr float kMinRecentFlowCount = 100;

// By target and then by router.
std::vector<std::vector<double>> compute_router_distances(const Topology& topology) {
  constexpr double kUnreachableDistance = 1e15;
  const Routing routing(topology);
  const size_t router_count = topology.get_router_count();
  std::vector distances(router_count, std::vector(router_count, kUnreachableDistance));
  for (RouterId target = 0; target < router_count; ++target) {
    distances[target][target] = 0;
    for (const RouterId router : routing.get_routers_by_distance(target).subspan(1)) {
      const RouterId next = routing.get_next_hops(router, target).front();
      distances[target][router] =
          distances[target][next] + topology.find_link(router, next)->weight;
    }
  }
  return distances;
}

}  // namespace

std::vector<AddressClass> cluster_egress_routers(const Topology& topology,
                                                 std::span<const RouterId> edge_routers) {
  constexpr int kIterationCount = 8;
  const auto distances = compute_router_distances(topology);
  std::vector<RouterId> medoids(std::min(kClassCount - 1, edge_routers.size()));
  for (size_t index = 0; index < medoids.size(); ++index) {
    medoids[index] = edge_routers[index * edge_routers.size() / medoids.size()];
  }
  std::vector<AddressClass> classes(topology.get_router_count(), kDefaultClass);
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    std::vector<std::vector<RouterId>> groups(medoids.size());
    for (const RouterId router : edge_routers) {
      const auto get_distance = [&](RouterId medoid) { return distances[medoid][router]; };
      const auto index = std::ranges::min_element(medoids, {}, get_distance) - medoids.begin();
      groups[index].push_back(router);
      classes[router] = static_cast<AddressClass>(index + 1);
    }
    for (size_t index = 0; index < medoids.size(); ++index) {
      if (groups[index].empty()) continue;
      medoids[index] = std::ranges::min(groups[index], {}, [&](RouterId medoid) {
        double sum = 0;
        for (const RouterId router : groups[index]) sum += distances[medoid][router];
        return sum;
      });
    }
  }
  return classes;
}

ClassLearner::ClassLearner(const ControllerConfig& config)
    : epoch_us_(config.timing.epoch_us),
      router_classes_(cluster_egress_routers(config.topology, config.edge_routers)) {}

void ClassLearner::add_load(RouterId router, const pb::RouterLoad& load) {
  for (const uint64_t prefix_hash : load.egress_prefixes())
    add_vote(prefix_hash, router_classes_[router]);
  if (!first_vote_us_ && !votes_.empty()) first_vote_us_ = load.time_us();
  if (load.class_flow_counts().empty()) return;
  auto added = load.class_flow_counts().begin();
  for (const uint32_t hops : load.hops()) {
    ClassShares& counts = recent_counts_[unpack_hops(router, hops).pack()];
    const float limit =
        std::max(kMinRecentFlowCount,
                 kRecentReportCount * std::accumulate(added, added + kClassCount, 0.0F));
    const float decay = limit / std::max(limit, std::reduce(counts.begin(), counts.end()));
    for (float& count : counts) count = decay * count + static_cast<float>(*added++);
  }
}

void ClassLearner::add_vote(uint64_t prefix_hash, AddressClass address_class) {
  if (votes_.size() >= kMaxVoteCount && !votes_.contains(prefix_hash)) return;
  PrefixVote& vote = votes_.try_emplace(prefix_hash, PrefixVote{address_class}).first->second;
  const int change = vote.address_class == address_class ? 1 : -kDissentPenalty;
  vote.score = static_cast<int8_t>(std::clamp(vote.score + change, kMinVoteScore, kMaxVoteScore));
  if (vote.score <= 0) vote.address_class = address_class;
}

std::optional<ClassTable> ClassLearner::build_table(int64_t now_us) {
  if (!first_vote_us_ || !has_elapsed(now_us, *first_vote_us_, epoch_us_ / kMinLearningTimeDivisor))
    return std::nullopt;
  // The busiest prefixes are added first.
  std::vector<std::tuple<int, uint64_t, AddressClass>> prefixes;
  for (const auto& [prefix_hash, vote] : votes_) {
    if (vote.score > 0) prefixes.emplace_back(-vote.score, prefix_hash, vote.address_class);
  }
  std::ranges::sort(prefixes);
  ClassTable table(prefixes.size());
  for (const auto& [rank, prefix_hash, address_class] : prefixes)
    table.add_prefix(prefix_hash, address_class);
  // Makes room for new prefixes. Those with one vote are the most likely to be idle.
  if (votes_.size() >= kMaxVoteCount) {
    absl::erase_if(votes_, [](const auto& entry) { return entry.second.score == 1; });
  }
  if (votes_.size() >= kMaxVoteCount) votes_.clear();
  return table;
}

ClassShares ClassLearner::get_shares(const Context& context) const {
  const auto entry = recent_counts_.find(context.pack());
  ClassShares shares = entry == recent_counts_.end() ? ClassShares{} : entry->second;
  const float total = std::reduce(shares.begin(), shares.end());
  if (total == 0) return {1};
  for (float& share : shares) share /= total;
  return shares;
}

}  // namespace flowstitch::controller
