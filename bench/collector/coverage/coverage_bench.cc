// Times one epoch's report from its saved objects, with no cached routes. The planner answers each
// link event and a surge with a version that reaches routers over seconds.
#include <cstdio>

#include "collector/api/path_listing.h"
#include "collector/coverage/epoch_report.h"
#include "collector/history/history_builder.h"
#include "common/base/deadline.h"
#include "common/base/error.h"
#include "common/base/parallel.h"
#include "common/formats/network_files.h"
#include "tests/collector/coverage/reference_coverage.h"
#include "tests/controller/planner/test_networks.h"

namespace flowstitch::collector {
namespace {

constexpr Timing kTiming;
constexpr uint32_t kEventCount = 10;
constexpr int64_t kEventIntervalUs = 5 * kSecondUs;
constexpr int64_t kMinDelayUs = kSecondUs;
constexpr int64_t kMaxDelayUs = 8 * kSecondUs;
constexpr int64_t kPlanTimeLimitUs = kSecondUs;
constexpr size_t kOverflowInterval = 20;  // Every 20th router sheds flows.
constexpr size_t kCheckedPathCount = 50;
constexpr double kSampledFlowShare = 1.0 / 256;
constexpr uint64_t kSampledFlowCount = 50'000;

controller::TestNetwork load_network(const std::vector<std::string>& arguments) {
  if (arguments.size() == 3) {
    const Topology topology = read_topology(arguments[1]);
    return {topology, read_demands(arguments[2], topology)};
  }
  return controller::make_benchmark_network(arguments.size() == 2 ? std::stoul(arguments[1]) : 400);
}

void add_version(EpochInputs& inputs, uint32_t version,
                 const controller::RangeAssignment& assignment, std::mt19937& random) {
  std::uniform_int_distribution<int64_t> delays_us(kMinDelayUs, kMaxDelayUs);
  std::map<RouterId, std::vector<ContextRanges>> tables;
  for (const ContextRanges& entry : assignment) tables[entry.context.router].push_back(entry);
  const int64_t send_us = version * kEventIntervalUs;
  const int64_t deactivation_us =
      version == kEventCount ? kTiming.epoch_us : send_us + kEventIntervalUs + kMaxDelayUs;
  for (auto& [router, manifest] : inputs.manifests) {
    inputs.add_period(manifest, version + 1, version == 0 ? 0 : send_us + delays_us(random),
                      std::min(deactivation_us + delays_us(random), kTiming.epoch_us),
                      tables[router]);
  }
}

// The audit lists have their real size, but their fingerprints do not follow paths.
void add_traffic(const Context& context, double flow_count, std::mt19937& random,
                 EpochInputs& inputs) {
  pb::Manifest& manifest = inputs.manifests.find(context.router)->second;
  manifest.add_observed_hops(pack_hops(context.previous, context.next));
  pb::Measurement& measurement = *manifest.mutable_measurement();
  measurement.set_begin_us(inputs.start_us);
  measurement.set_end_us(inputs.start_us + kTiming.epoch_us);
  measurement.add_contexts()->set_hops(pack_hops(context.previous, context.next));
  pb::AuditList& list = *measurement.mutable_audit_list();
  for (int count = std::poisson_distribution(flow_count * kSampledFlowShare)(random); count > 0;
       --count) {
    list.add_fingerprints(random() % kSampledFlowCount);
    list.add_context_indexes(measurement.contexts_size() - 1);
    list.add_input_ports(0);
    list.add_ttls(0);
    list.add_levels(0);
    list.add_is_interior(!is_router(context.next));
  }
}

EpochInputs simulate_epoch(controller::TestNetwork network, double budget) {
  std::mt19937 random(3);
  EpochInputs inputs(kTiming, kFirstTimedEpoch, network.topology);
  for (RouterId router = 0; router < network.topology.get_router_count(); ++router) {
    inputs.add_manifest(router).set_retained_share(
        router % kOverflowInterval == 0 ? std::uniform_real_distribution(0.8, 1.0)(random) : 1);
  }
  controller::Planner planner;
  controller::Plan plan;
  Link link;
  std::map<Context, double> flow_counts;
  for (uint32_t version = 0; version <= kEventCount; ++version) {
    if (version > 0) {
      if (link.is_up) link = network.topology.links[random() % network.topology.links.size()];
      link.is_up = !link.is_up;
      controller::connect_routers(network.topology, link.source, link.target, link.weight,
                                  link.is_up);
      inputs.add_link_event(version * kEventIntervalUs, link);
      link.is_up = link.is_up || random() % 3 > 0;  // Most links stay down.
      const RouterId source = network.demands[random() % network.demands.size()].source;
      for (Demand& demand : network.demands) demand.flow_count *= demand.source == source ? 3 : 1;
    }
    const controller::PlanInput input = controller::make_plan_input(planner, network, budget);
    plan = planner.solve(input, {}, make_deadline_check(CLOCK_PROCESS_CPUTIME_ID, kPlanTimeLimitUs),
                         plan.assignment);
    add_version(inputs, version, plan.assignment, random);
    for (const controller::ContextLoad& load : input.loads) {
      if (load.flow_count > 0) flow_counts[load.context] = load.flow_count;
    }
  }
  for (const auto& [context, count] : flow_counts) add_traffic(context, count, random, inputs);
  return inputs;
}

// Coverage can fall only at the start of a routed interval or as a window reaches a period's end.
void check_path(const EpochInputs& inputs, const RoutedPath& path, double coverage) {
  std::set<int64_t> window_starts_us;
  for (const auto& [first_us, last_us] : path.intervals) {
    window_starts_us.insert(first_us);
    for (const RouterId router : path.routers) {
      for (const pb::RecordingPeriod& period : inputs.manifests.find(router)->second.periods()) {
        window_starts_us.insert(
            std::clamp(period.end_us() - kTiming.get_guard_us(), first_us, last_us));
      }
    }
  }
  const double expected =
      ReferenceCoverage(inputs, list_path_contexts({path.routers.begin(), path.routers.end()}))
          .compute_coverage(window_starts_us);
  if (std::abs(coverage - expected) > 1e-9) {
    throw Error("a path has coverage {}, expected {}", coverage, expected);
  }
}

void time_path_listing(const Topology& topology, const EpochReport& report) {
  Deployment deployment;
  for (const std::string& name : topology.router_names) deployment.routers.push_back({name});
  for (const PathSelection& selection : {PathSelection{}, {.limit = 50, .has_details = true}}) {
    const int64_t start_us = read_clock_us(CLOCK_PROCESS_CPUTIME_ID);
    size_t byte_count = 0;
    write_paths(deployment, report, selection,
                [&](std::string_view bytes) { byte_count += bytes.size(); });
    fmt::print("{} as JSON: {} KiB in {} ms\n", selection.limit ? "worst paths" : "all paths",
               byte_count >> 10,
               (read_clock_us(CLOCK_PROCESS_CPUTIME_ID) - start_us) / kMillisecondUs);
  }
}

void time_walk_bounds(const EpochReport& report) {
  const int64_t start_us = read_clock_us(CLOCK_PROCESS_CPUTIME_ID);
  const NetworkBound bound =
      compute_network_bound({kTiming, kFirstTimedEpoch, report.get_recordings()});
  const int64_t pair_start_us = read_clock_us(CLOCK_PROCESS_CPUTIME_ID);
  report.get_pair_bounds();
  fmt::print(
      "bound {:.4f} for all walks in {} ms, for each pair in {} ms; {:.4f} for listed paths\n",
      bound.coverage, (pair_start_us - start_us) / kMillisecondUs,
      (read_clock_us(CLOCK_PROCESS_CPUTIME_ID) - pair_start_us) / kMillisecondUs,
      report.get_summary().min_listed_coverage());
}

void run_benchmark(const std::vector<std::string>& arguments) {
  const controller::TestNetwork network = load_network(arguments);
  const EpochInputs inputs =
      simulate_epoch(network, arguments.empty() ? 150'000 : std::stod(arguments[0]));
  const EpochSnapshot snapshot = inputs.make_snapshot();
  std::vector<bool> is_edge(network.topology.get_router_count());
  for (const RouterId router : controller::list_edge_routers(network.demands))
    is_edge[router] = true;

  const int64_t start_us = read_clock_us(CLOCK_MONOTONIC);
  const int64_t start_cpu_us = read_clock_us(CLOCK_PROCESS_CPUTIME_ID);
  HistoryBuilder builder(kTiming, network.topology, is_edge);
  const EpochHistoryPointer history = builder.build_history(snapshot);
  const EpochReport report(
      {kTiming, is_edge.size(), 0, get_usable_core_count(kMaxReportThreadCount)}, snapshot,
      history);
  const int64_t cpu_us = read_clock_us(CLOCK_PROCESS_CPUTIME_ID) - start_cpu_us;
  const int64_t wall_us = read_clock_us(CLOCK_MONOTONIC) - start_us;

  if (!history->is_complete()) throw Error("{}", history->incomplete_reason);
  const pb::CoverageSummary& summary = report.get_summary();
  size_t path_index = 0;
  for (const RouterId egress : report.get_edge_routers()) {
    report.visit_paths(egress, [&](const RoutedPath& path, double coverage) {
      if (path_index++ % (summary.path_count() / kCheckedPathCount + 1) == 0) {
        check_path(inputs, path, coverage);
      }
    });
  }
  time_path_listing(network.topology, report);
  time_walk_bounds(report);
  size_t input_bytes = 0;
  for (const StoredObject& object : snapshot.objects) input_bytes += object.content.size();
  fmt::print("{} routers, {} routing states, {} KiB of input, {} paths, {} fully covered\n",
             is_edge.size(), history->states.size(), input_bytes >> 10, summary.path_count(),
             summary.full_path_count());
  fmt::print("{} ms elapsed, {} ms of CPU per report\n", wall_us / kMillisecondUs,
             cpu_us / kMillisecondUs);
}

}  // namespace
}  // namespace flowstitch::collector

int main(int argument_count, char** arguments) {
  flowstitch::collector::run_benchmark({arguments + 1, arguments + argument_count});
}
