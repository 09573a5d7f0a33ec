// Usage: simulate FIRST_SEED SEED_COUNT [PROFILE]. A single seed also prints the nodes' logs.
#include "common/base/log.h"
#include "tests/simulation/simulation.h"

int main(int argument_count, char** arguments) {
  using flowstitch::simulation::Profile;
  const std::map<std::string, Profile> profiles{{"basic", Profile::kBasic},
                                                {"pipeline", Profile::kPipeline},
                                                {"long-outage", Profile::kLongOutage},
                                                {"site-outage", Profile::kSiteOutage},
                                                {"router-stops", Profile::kRouterStops},
                                                {"shard-outage", Profile::kShardOutage},
                                                {"several-feeds", Profile::kSeveralFeeds},
                                                {"floods", Profile::kFloods},
                                                {"live-view", Profile::kLiveView},
                                                {"revisions", Profile::kRevisions},
                                                {"storage", Profile::kStorage},
                                                {"compaction", Profile::kCompaction},
                                                {"totals", Profile::kTotals},
                                                {"clock-steps", Profile::kClockSteps}};
  const auto profile = profiles.find(argument_count == 4 ? arguments[3] : "basic");
  if (argument_count < 3 || argument_count > 4 || profile == profiles.end()) {
    fmt::print(stderr,
               "usage: simulate FIRST_SEED SEED_COUNT "
               "[basic|pipeline|long-outage|site-outage|router-stops|shard-outage|several-feeds|"
               "floods|live-view|revisions|storage|compaction|totals|clock-steps]\n");
    return 2;
  }
  const uint64_t first_seed = std::stoull(arguments[1]);
  const uint64_t seed_count = std::stoull(arguments[2]);
  if (seed_count > 1) flowstitch::set_log_level(flowstitch::LogLevel::kOff);
  std::map<std::string, uint64_t> totals;
  uint64_t failure_count = 0;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    const auto result = flowstitch::simulation::run_simulation(seed, {}, profile->second);
    for (const auto& [property, description] : result.violations) {
      fmt::print("seed {}: property {} {}\n", seed, static_cast<int>(property), description);
    }
    for (const auto& [name, count] : result.counters) totals[name] += count;
    failure_count += !result.violations.empty();
  }
  for (const auto& [name, count] : totals) fmt::print(stderr, "{}={} ", name, count);
  fmt::print("\n{} passed, {} failed\n", seed_count - failure_count, failure_count);
  return failure_count == 0 ? 0 : 1;
}
