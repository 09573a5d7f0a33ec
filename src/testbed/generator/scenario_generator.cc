#include "testbed/generator/scenario_generator.h"

#include <fmt/core.h>

#include <cmath>
#include <numeric>

#include "common/base/error.h"
#include "common/base/file.h"
#include "common/formats/csv_field.h"
#include "common/formats/network_files.h"
#include "testbed/generator/demand_generator.h"
#include "testbed/generator/event_generator.h"
#include "testbed/oracle/offline_plan.h"

namespace flowstitch::testbed {
namespace {

constexpr double kMinEpochSeconds = 4;
constexpr double kMaxDefaultEpochSeconds = 60;
// The default epoch is long enough for a small machine to stay below these rates.
constexpr double kMaxFlowsPerSecond = 100'000;
constexpr double kMaxRoutersPerSecond = 25;

constexpr double kBudgetHeadroom = 1.5;
constexpr double kMinRecordBudget = 100;

// Times as shares of an epoch.
constexpr double kMinAssignmentDelay = 0.02;
constexpr double kMaxAssignmentDelay = 0.14;
constexpr double kPathDelay = 0.15 / 60;
constexpr double kMinConvergenceDelay = 0.05 / 60;
constexpr double kMaxConvergenceDelay = 1.5 / 60;
constexpr double kFeedTimeError = 6.0 / 60;

std::string format_traffic_table(const GenerateOptions& options) {
  return fmt::format(
      "\n[traffic]\nipv6_share = 0.2\nlong_lived_share = 0.3\nmean_packets_per_flow = {}\n{}",
      options.mean_packets_per_flow,
      options.is_realistic
          ? "detour_share = 0.02\ndiscard_share = 0.02\nreentry_share = 0.005\n"
            "prefix_count = 1000000\nbusy_address_share = 0.4\nbidirectional_share = 0.8\n"
            "burstiness = 0.2\ndrift_per_epoch = 0.03\nedge_port_count = 8\n"
          : "");
}

std::string format_network_table(const GenerateOptions& options) {
  const auto [min_delay, max_delay] = options.assignment_delay_seconds.value_or(std::pair(
      options.epoch_seconds * kMinAssignmentDelay, options.epoch_seconds * kMaxAssignmentDelay));
  if (min_delay > max_delay) {
    throw InputError("--assignment-delay-seconds has a minimum of {} above its maximum of {}",
                     min_delay, max_delay);
  }
  std::string text =
      fmt::format("\n[network]\nassignment_delay_seconds = [{:g}, {:g}]\nclock_skew_ms = 10\n",
                  min_delay, max_delay);
  if (!options.is_realistic) return text;
  // A short epoch compresses time, but a long one does not slow the network down.
  const double seconds = std::min(options.epoch_seconds, kMaxDefaultEpochSeconds);
  return text + fmt::format(
                    "path_delay_ms = {:g}\nconvergence_seconds = [{:.3f}, "
                    "{:.3f}]\nfeed_time_error_seconds = {:g}\n",
                    seconds * kPathDelay * 1000, seconds * kMinConvergenceDelay,
                    seconds * kMaxConvergenceDelay, seconds * kFeedTimeError);
}

std::string format_settings(const GenerateOptions& options) {
  return fmt::format(R"(seed = {}
epoch_seconds = {}
epoch_count = {}
record_budget = {}
topology = "links.csv"
demands = "demands.csv"
{}{}{})",
                     static_cast<int64_t>(options.seed), options.epoch_seconds, options.epoch_count,
                     std::max(options.record_budget, options.max_record_budget),
                     options.max_record_budget > 0 ? "budgets = \"budgets.csv\"\n" : "",
                     format_traffic_table(options), format_network_table(options));
}

// The budgets are the quantiles of a Pareto distribution of shape 1 between the two bounds, so most
// are small. A router with more links tends to have a greater one.
std::string draw_budget_table(const GenerateOptions& options, const Topology& topology,
                              RandomSequence& random) {
  constexpr double kRankDeviation = 0.5;  // Of the logarithm of the link count.
  std::vector<double> scores(topology.get_router_count());
  for (const Link& link : topology.links) ++scores[link.source];
  for (double& score : scores) score *= std::exp(random.draw_normal(kRankDeviation));
  std::vector<RouterId> routers(scores.size());
  std::iota(routers.begin(), routers.end(), 0);
  std::ranges::stable_sort(routers, std::greater(), [&](RouterId id) { return scores[id]; });
  std::string text = "router,budget\n";
  for (size_t rank = 0; rank < routers.size(); ++rank) {
    const double quantile =
        static_cast<double>(rank) / static_cast<double>(std::max<size_t>(1, routers.size() - 1));
    append_csv_field(text, topology.router_names[routers[rank]]);
    text += fmt::format(",{:.0f}\n", 1 / std::lerp(1.0 / options.max_record_budget,
                                                   1.0 / options.record_budget, quantile));
  }
  return text;
}

GenerateOptions resolve_defaults(GenerateOptions options, const Topology& topology,
                                 const std::vector<Demand>& demands) {
  if (options.epoch_seconds == 0) {
    const double seconds =
        std::max(static_cast<double>(options.flow_count) / kMaxFlowsPerSecond,
                 static_cast<double>(topology.get_router_count()) / kMaxRoutersPerSecond);
    options.epoch_seconds =
        std::clamp(std::ceil(seconds), kMinEpochSeconds, kMaxDefaultEpochSeconds);
    while (std::fmod(kMaxDefaultEpochSeconds, options.epoch_seconds) != 0) ++options.epoch_seconds;
  }
  if (options.record_budget == 0) {
    options.record_budget = static_cast<uint32_t>(
        kMinRecordBudget + kBudgetHeadroom * estimate_needed_budget(topology, demands));
  }
  return options;
}

}  // namespace

void generate_scenario(const GenerateOptions& options) {
  if (options.max_record_budget > 0 && options.max_record_budget < options.record_budget) {
    throw InputError("--max-budget {} is below --budget {}", options.max_record_budget,
                     options.record_budget);
  }
  RandomSequence random(options.seed);
  const GeneratedNetwork network =
      options.topology_path.empty() ? generate_network(options.family, options.router_count, random)
                                    : load_network(options.topology_path);
  const std::vector<Demand> demands = draw_demands(network, options, random);
  const GenerateOptions resolved = resolve_defaults(options, network.topology, demands);

  const std::string events = draw_events(resolved, network.topology, demands, random);

  write_links(options.output_directory + "/links.csv", network.topology);
  write_demands(options.output_directory + "/demands.csv", network.topology, demands);
  if (options.max_record_budget > 0) {
    write_file(options.output_directory + "/budgets.csv",
               draw_budget_table(options, network.topology, random));
  }
  write_file(options.output_directory + "/scenario.toml", format_settings(resolved) + events);
}

}  // namespace flowstitch::testbed
