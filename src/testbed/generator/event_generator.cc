#include "testbed/generator/event_generator.h"

#include <fmt/core.h>

#include <array>
#include <cmath>
#include <map>
#include <nlohmann/json.hpp>

#include "common/base/error.h"
#include "common/base/node_id.h"
#include "testbed/scenario/scenario.h"

namespace flowstitch::testbed {
namespace {

// Times as shares of an epoch.
constexpr double kSiteFaultLead = 4.0 / 60;     // Before an epoch's end.
constexpr double kMinLongEventDuration = 0.25;  // Of floods and faults of a site.
constexpr double kMaxSiteFaultDuration = 0.75;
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
    const Demand& demand = draw_demand(demands);
    const std::string pair = random_.draw_index(2) == 0 ? format_pair(demand.source, kNoRouter)
                                                        : format_pair(kNoRouter, demand.target);
    double factor = options_.surge_factor;
    if (options_.max_surge_factor > factor)
      factor = draw_log_uniform(factor, options_.max_surge_factor);
    add_timed_event(draw_span(), "surge", fmt::format("{}factor = {:g}\n", pair, factor));
  }

  // Successive floods are spoofed from all ingresses, a scan from one, spoofed from one to a /24,
  // and a scan from all.
  void add_flood(const std::vector<Demand>& demands, size_t index) {
    constexpr std::array kPatterns = {"pattern = \"spoofed\"\n", "pattern = \"scan\"\n",
                                      "pattern = \"spoofed\"\nprefix_length = 24\n",
                                      "pattern = \"scan\"\n"};
    const size_t variant = index % kPatterns.size();
    const Demand& demand = draw_demand(demands);
    const RouterId source = variant == 1 || variant == 2 ? demand.source : kNoRouter;
    const double rate = options_.flood_flows_per_second > 0
                            ? options_.flood_flows_per_second
                            : static_cast<double>(options_.flow_count) / options_.epoch_seconds / 2;
    add_timed_event(
        draw_span(kMinLongEventDuration), "flood",
        fmt::format("{}flows_per_second = {:.0f}\n{}", format_pair(source, demand.target),
                    std::ceil(rate), kPatterns[variant]));
  }

  // Each begins shortly before the end of an epoch, at least two epochs after the previous one.
  void add_site_faults() {
    constexpr std::array kKinds = {FaultKind::kPartition, FaultKind::kKill, FaultKind::kPause};
    const size_t count = options_.site_fault_count;
    if (2 * count > options_.epoch_count) {
      throw InputError("--site-faults {} requires --epochs of at least {}", count, 2 * count);
    }
    for (size_t index = 0; index < count; ++index) {
      const size_t epochs_per_fault = options_.epoch_count / count;
      const size_t end_number =
          index * epochs_per_fault + 1 + random_.draw_index(epochs_per_fault - 1);
      const double begin = static_cast<double>(end_number) - kSiteFaultLead;
      const double duration = random_.draw_number(kMinLongEventDuration, kMaxSiteFaultDuration);
      const TimeSpan span = {convert_epochs_to_us(begin), convert_epochs_to_us(begin + duration)};
      for (const auto role :
           {ProcessRole::kCollector, ProcessRole::kController, ProcessRole::kEtcd}) {
        try_reserve_span(get_role_name(role), span);
      }
      add_timed_event(span, get_kind_name(kKinds[index % kKinds.size()]),
                      fmt::format("node = \"site:{}\"\n", random_.draw_index(kReplicaCount)));
    }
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

  // In proportion to the flows.
  const Demand& draw_demand(const std::vector<Demand>& demands) {
    auto position = static_cast<double>(random_.draw_index(options_.flow_count));
    return *std::ranges::find_if(
        demands, [&](const Demand& candidate) { return (position -= candidate.flow_count) < 0; });
  }

  TimeSpan draw_span(double min_duration = kMinEventDuration) {
    const double last_end = static_cast<double>(options_.epoch_count) - kEventMargin;
    const double longest = std::min(kMaxEventDuration, last_end - kEventMargin);
    const double duration = draw_log_uniform(min_duration, longest);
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

}  // namespace

std::string draw_events(const GenerateOptions& options, const Topology& topology,
                        const std::vector<Demand>& demands, RandomSequence& random) {
  EventGenerator events(options, topology, random);
  for (size_t index = 0; index < options.link_change_count; ++index) events.add_link_change();
  for (size_t index = 0; index < options.surge_count; ++index) events.add_surge(demands);
  events.add_site_faults();
  for (size_t index = 0; index < options.fault_count; ++index) events.add_fault();
  for (size_t index = 0; index < options.flood_count; ++index) events.add_flood(demands, index);
  return events.format_events();
}

}  // namespace flowstitch::testbed
