#include "testbed/generator/scenario_generator.h"

#include <fmt/core.h>

#include <cmath>
#include <map>
#include <nlohmann/json.hpp>

#include "common/base/error.h"
#include "common/base/file.h"
#include "common/base/node_id.h"
#include "common/formats/network_files.h"
#include "testbed/generator/demand_generator.h"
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
constexpr double kEventMargin = 0.25;  // Between the ends of the run and any event.
constexpr double kMinEventDuration = 0.05;
constexpr double kMaxEventDuration = 1.4;
constexpr double kRecoveryDuration = 0.6;  // Between two faults of one replicated service.
// etcd admits the replacement of a wiped member only after the other members have been connected
// for 5 s. Until the replacement has joined, a second wipe destroys the quorum permanently.
constexpr int64_t kEtcdReplacementUs = 20 * kSecondUs;

constexpr double kWeightChangeShare = 0.2;
constexpr size_t kMaxAttemptsPerFault = 100;

// TOML reads a JSON string as the same text.
std::string quote_string(const std::string& text) { return nlohmann::json(text).dump(); }

// Draws [[event]] tables.
class EventGenerator {
 public:
  EventGenerator(const GenerateOptions& options, const Topology& topology, RandomSequence& random)
      : options_(options), topology_(topology), random_(random) {}

  void add_link_change() {
    if (topology_.links.empty()) return;
    const Link& link = topology_.links[random_.draw_index(topology_.links.size())];
    const std::string endpoints = format_pair(link.source, link.target);
    const TimeSpan span = draw_span();
    if (random_.draw_number() < kWeightChangeShare) {
      const size_t weight = 1 + random_.draw_index(size_t{3} * link.weight);
      add_event(span.begin_us, "link_weight", fmt::format("{}weight = {}\n", endpoints, weight));
    } else {
      add_event(span.begin_us, "link_down", endpoints);
      add_event(span.end_us, "link_up", endpoints);
    }
  }

  // Multiplies all traffic from or to one router, which is drawn in proportion to its traffic.
  void add_surge(const std::vector<Demand>& demands) {
    auto position = static_cast<double>(random_.draw_index(options_.flow_count));
    const Demand& demand = *std::ranges::find_if(
        demands, [&](const Demand& candidate) { return (position -= candidate.flow_count) < 0; });
    const std::string pair = random_.draw_index(2) == 0 ? format_pair(demand.source, kNoRouter)
                                                        : format_pair(kNoRouter, demand.target);
    double factor = options_.surge_factor;
    if (options_.max_surge_factor > factor)
      factor = draw_log_uniform(factor, options_.max_surge_factor);
    add_timed_event(draw_span(), "surge", fmt::format("{}factor = {:g}\n", pair, factor));
  }

  // At most one member of a replicated service is faulty at a time, so every promise applies.
  void add_fault() {
    constexpr std::array kRoles = {ProcessRole::kRouter,     ProcessRole::kRouter,
                                   ProcessRole::kCollector,  ProcessRole::kCollector,
                                   ProcessRole::kController, ProcessRole::kEtcd};
    constexpr std::array kKinds = {FaultKind::kKill, FaultKind::kPause, FaultKind::kPartition,
                                   FaultKind::kWipe};
    for (size_t attempt = 0; attempt < kMaxAttemptsPerFault; ++attempt) {
      const ProcessRole role = kRoles[random_.draw_index(kRoles.size())];
      const FaultKind kind = kKinds[random_.draw_index(kKinds.size())];
      const std::string node = fmt::format("{}:{}", get_role_name(role), draw_member(role));
      const TimeSpan span = draw_span();
      TimeSpan outage = span;
      if (role == ProcessRole::kEtcd && kind == FaultKind::kWipe)
        outage.end_us += kEtcdReplacementUs;
      if (try_reserve_span(role == ProcessRole::kRouter ? node : get_role_name(role), outage)) {
        return add_timed_event(span, get_kind_name(kind),
                               fmt::format("node = {}\n", quote_string(node)));
      }
    }
  }

  std::string format_events() const {
    std::string text;
    for (const auto& entry : events_) text += entry.second;
    return text;
  }

 private:
  int64_t convert_epochs_to_us(double epochs) const {
    return convert_to_us(epochs * options_.epoch_seconds) / kMillisecondUs * kMillisecondUs;
  }

  double draw_log_uniform(double minimum, double maximum) {
    return std::exp(random_.draw_number(std::log(minimum), std::log(maximum)));
  }

  TimeSpan draw_span() {
    const double last_end = static_cast<double>(options_.epoch_count) - kEventMargin;
    const double longest = std::min(kMaxEventDuration, last_end - kEventMargin);
    const double duration = draw_log_uniform(kMinEventDuration, longest);
    const double begin = random_.draw_number(kEventMargin, last_end - duration);
    return {convert_epochs_to_us(begin), convert_epochs_to_us(begin + duration)};
  }

  std::string draw_member(ProcessRole role) {
    if (role == ProcessRole::kController) return "leader";
    if (role != ProcessRole::kRouter) return std::to_string(random_.draw_index(kReplicaCount));
    return topology_.router_names[random_.draw_index(topology_.get_router_count())];
  }

  bool try_reserve_span(const std::string& service, TimeSpan span) {
    std::vector<TimeSpan>& spans = fault_spans_[service];
    span.end_us += convert_epochs_to_us(kRecoveryDuration);
    for (const TimeSpan& other : spans) {
      if (span.intersect(other).get_length_us() > 0) return false;
    }
    spans.push_back(span);
    return true;
  }

  std::string format_pair(RouterId source, RouterId target) const {
    return fmt::format("source = {}\ntarget = {}\n",
                       quote_string(source == kNoRouter ? "*" : topology_.router_names[source]),
                       quote_string(target == kNoRouter ? "*" : topology_.router_names[target]));
  }

  void add_event(int64_t time_us, std::string_view kind, const std::string& keys) {
    events_.emplace(time_us, fmt::format("\n[[event]]\nat = {}\nkind = \"{}\"\n{}",
                                         convert_to_seconds(time_us), kind, keys));
  }

  void add_timed_event(TimeSpan span, std::string_view kind, const std::string& keys) {
    add_event(span.begin_us, kind,
              fmt::format("{}duration = {}\n", keys, convert_to_seconds(span.get_length_us())));
  }

  const GenerateOptions& options_;
  const Topology& topology_;
  RandomSequence& random_;
  std::multimap<int64_t, std::string> events_;
  std::map<std::string, std::vector<TimeSpan>> fault_spans_;
};

std::string format_traffic_table(const GenerateOptions& options) {
  return fmt::format(
      "\n[traffic]\nipv6_share = 0.2\nlong_lived_share = 0.3\nmean_packets_per_flow = {}\n{}",
      options.mean_packets_per_flow,
      options.is_realistic ? "detour_share = 0.02\ndiscard_share = 0.02\nreentry_share = 0.005\n"
                             "prefix_count = 1000000\n"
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
{}{})",
                     static_cast<int64_t>(options.seed), options.epoch_seconds, options.epoch_count,
                     options.record_budget, format_traffic_table(options),
                     format_network_table(options));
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
  RandomSequence random(options.seed);
  const GeneratedNetwork network =
      options.topology_path.empty() ? generate_network(options.family, options.router_count, random)
                                    : load_network(options.topology_path);
  const std::vector<Demand> demands = draw_demands(network, options, random);
  const GenerateOptions resolved = resolve_defaults(options, network.topology, demands);

  EventGenerator events(resolved, network.topology, random);
  for (size_t index = 0; index < options.link_change_count; ++index) events.add_link_change();
  for (size_t index = 0; index < options.surge_count; ++index) events.add_surge(demands);
  for (size_t index = 0; index < options.fault_count; ++index) events.add_fault();

  write_links(options.output_directory + "/links.csv", network.topology);
  write_demands(options.output_directory + "/demands.csv", network.topology, demands);
  write_file(options.output_directory + "/scenario.toml",
             format_settings(resolved) + events.format_events());
}

}  // namespace flowstitch::testbed
