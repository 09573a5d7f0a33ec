#include "bench/collector/coverage/simulated_epoch.h"

#include <bit>
#include <random>
#include <set>

#include "common/base/deadline.h"
#include "common/base/hash_ranges.h"
#include "common/topology/routing.h"
#include "testbed/generator/demand_generator.h"
#include "tests/controller/planner/test_networks.h"
#include "tests/support/epoch_inputs.h"

namespace flowstitch::collector {
namespace {

constexpr Timing kTiming;
constexpr uint64_t kFlowsPerRouter = 165'000;
constexpr double kRecordBudget = 150'000;
constexpr uint32_t kEventCount = 20;
constexpr uint32_t kEventsPerPlan = 4;
constexpr int64_t kEventIntervalUs = 2'500 * kMillisecondUs;
constexpr int64_t kTimeErrorUs = 6 * kSecondUs;
constexpr int64_t kMinDelayUs = kSecondUs;
constexpr int64_t kMaxDelayUs = 8 * kSecondUs;
constexpr int64_t kPlanTimeLimitUs = 5 * kSecondUs;
constexpr uint32_t kInitialAuditLevel = 8;
constexpr size_t kAuditCapacity = 6'144;

struct AuditEntry {
  uint64_t fingerprint = 0;
  uint32_t hops = 0;
  uint32_t ttl = 0;

  uint32_t get_level() const { return kInitialAuditLevel + std::countl_zero(fingerprint); }
};

class EpochSimulator {
 public:
  EpochSimulator(testbed::TopologyFamily family, size_t router_count, uint32_t seed)
      : random_(seed), tables_(router_count), observed_hops_(router_count) {
    testbed::RandomSequence sequence(seed);
    const testbed::GeneratedNetwork network = generate_network(family, router_count, sequence);
    network_ = {
        network.topology,
        draw_demands(network, {.flow_count = kFlowsPerRouter * router_count, .demand_skew = 1},
                     sequence)};
  }

  EpochSnapshot simulate_epoch() {
    EpochInputs inputs(kTiming, kFirstTimedEpoch, network_.topology);
    inputs.history.set_time_error_us(kTimeErrorUs);
    inputs.history.set_begin_us(inputs.history.begin_us() - kTimeErrorUs);
    inputs.history.set_end_us(inputs.history.end_us() + kTimeErrorUs);
    const std::vector<std::vector<AuditEntry>> audit_lists = sample_flows();
    add_plan();
    Link link;
    for (uint32_t event = 1; event <= kEventCount; ++event) {
      if (link.is_up) link = network_.topology.links[random_() % network_.topology.links.size()];
      link.is_up = !link.is_up;
      controller::connect_routers(network_.topology, link.source, link.target, link.weight,
                                  link.is_up);
      inputs.add_link_event(event * kEventIntervalUs, link);
      link.is_up = link.is_up || random_() % 3 > 0;  // Most links stay down.
      if (event % kEventsPerPlan == 0) add_plan();
    }
    for (RouterId router = 0; router < tables_.size(); ++router) {
      pb::Manifest& manifest = inputs.add_manifest(router);
      manifest.set_retained_share(std::uniform_real_distribution(0.5, 1.0)(random_));
      manifest.set_refused_packet_count(1);
      add_periods(tables_[router], inputs, manifest);
      add_measurement(observed_hops_[router], audit_lists[router], inputs.start_us, manifest);
    }
    return inputs.make_snapshot();
  }

 private:
  using Table = std::vector<ContextRanges>;

  // Plans for a threefold surge from one more router.
  void add_plan() {
    const RouterId source = network_.demands[random_() % network_.demands.size()].source;
    for (Demand& demand : network_.demands) demand.flow_count *= demand.source == source ? 3 : 1;
    const controller::PlanInput input =
        controller::make_plan_input(planner_, network_, kRecordBudget);
    assignment_ =
        planner_.solve(input, make_share_timer(CLOCK_MONOTONIC, kPlanTimeLimitUs), assignment_)
            .assignment;
    for (std::vector<Table>& tables : tables_) tables.emplace_back();
    for (const ContextRanges& entry : assignment_) {
      tables_[entry.context.router].back().push_back(entry);
    }
    for (const auto& [context, flow_count] : input.loads) {
      if (flow_count == 0) continue;
      observed_hops_[context.router].insert(pack_hops(context.previous, context.next));
    }
  }

  // Returns the entries of each router.
  std::vector<std::vector<AuditEntry>> sample_flows() {
    const Routing routing(network_.topology);
    std::vector<std::vector<AuditEntry>> lists(tables_.size());
    for (const auto& [source, target, flow_count] : network_.demands) {
      std::poisson_distribution counts(flow_count / (1 << kInitialAuditLevel));
      for (int count = counts(random_); count > 0; --count) {
        AuditEntry entry{.fingerprint = random_(), .ttl = 64};
        for (Context context{kNoRouter, source}; context.router != kNoRouter; --entry.ttl) {
          const auto hops = routing.get_next_hops(context.router, target);
          context.next = hops.empty() ? kNoRouter : hops[random_() % hops.size()];
          entry.hops = pack_hops(context.previous, context.next);
          lists[context.router].push_back(entry);
          observed_hops_[context.router].insert(entry.hops);
          context = {context.router, context.next};
        }
      }
    }
    return lists;
  }

  // The versions with the ranges of one plan form one period.
  void add_periods(std::vector<Table> tables, const EpochInputs& inputs, pb::Manifest& manifest) {
    enum Release : uint8_t { kAtDeactivation, kAtEpochEnd, kByEviction, kReleaseCount };
    const auto release = static_cast<Release>(random_() % kReleaseCount);
    if (release == kByEviction) inputs.add_period(manifest, 1, 0, 0, evict_moved_ranges(tables));
    std::uniform_int_distribution<int64_t> delays_us(kMinDelayUs, kMaxDelayUs);
    constexpr int64_t kPlanIntervalUs = kEventsPerPlan * kEventIntervalUs;
    for (uint32_t index = 0; index < tables.size(); ++index) {
      const int64_t send_us = index * kPlanIntervalUs;
      const bool reaches_end = release == kAtEpochEnd || index + 1 == tables.size();
      inputs.add_period(
          manifest, index * kEventsPerPlan + 1, index == 0 ? 0 : send_us + delays_us(random_),
          reaches_end ? kTiming.epoch_us : send_us + kPlanIntervalUs + kMaxDelayUs + kSecondUs,
          tables[index]);
    }
  }

  // Removes the ranges that the last table lacks from the others, and returns them.
  static Table evict_moved_ranges(std::vector<Table>& tables) {
    std::map<Context, HashRanges> kept;
    for (const auto& [context, ranges] : tables.back()) kept[context] = ranges;
    std::map<Context, HashRanges> evicted;
    for (Table& table : tables) {
      for (auto& [context, ranges] : table) {
        evicted[context] = unite_ranges(evicted[context], subtract_ranges(ranges, kept[context]));
        ranges = intersect_ranges(ranges, kept[context]);
      }
    }
    Table result;
    for (const auto& [context, ranges] : evicted) result.push_back({context, ranges});
    return result;
  }

  static void add_measurement(const std::set<uint32_t>& observed_hops,
                              std::vector<AuditEntry> entries, int64_t start_us,
                              pb::Manifest& manifest) {
    pb::Measurement& measurement = *manifest.mutable_measurement();
    measurement.set_begin_us(start_us);
    measurement.set_end_us(start_us + kTiming.epoch_us);
    for (const uint32_t hops : observed_hops) {
      manifest.add_observed_hops(hops);
      measurement.add_contexts()->set_hops(hops);
    }
    pb::AuditList& list = *measurement.mutable_audit_list();
    list.set_initial_level(kInitialAuditLevel);
    for (const AuditEntry& entry : entries) {
      const bool is_ingress = unpack_hops(0, entry.hops).previous == kNoRouter;
      if (is_ingress && entry.fingerprint % 4 > 0)
        list.add_record_fingerprints(testbed::mix_bits(entry.fingerprint));
    }
    uint32_t min_level = kInitialAuditLevel;
    while (entries.size() > kAuditCapacity) {
      ++min_level;
      std::erase_if(entries,
                    [&](const AuditEntry& entry) { return entry.get_level() < min_level; });
    }
    list.set_min_level(min_level);
    const auto& all_hops = manifest.observed_hops();
    for (const AuditEntry& entry : entries) {
      // The leading bits have chosen the level, and real fingerprints are uniform.
      list.add_fingerprints(testbed::mix_bits(entry.fingerprint));
      list.add_context_indexes(std::ranges::lower_bound(all_hops, entry.hops) - all_hops.begin());
      list.add_input_ports(0);
      list.add_ttls(entry.ttl);
      list.add_levels(entry.get_level());
      list.add_is_interior(true);
    }
  }

  std::mt19937_64 random_;
  controller::TestNetwork network_;
  controller::Planner planner_{{.thread_count = 2}};
  controller::RangeAssignment assignment_;
  std::vector<std::vector<Table>> tables_;  // By router and plan.
  std::vector<std::set<uint32_t>> observed_hops_;
};

}  // namespace

EpochSnapshot simulate_epoch(testbed::TopologyFamily family, size_t router_count, uint32_t seed) {
  return EpochSimulator(family, router_count, seed).simulate_epoch();
}

}  // namespace flowstitch::collector
