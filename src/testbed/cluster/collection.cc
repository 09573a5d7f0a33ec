#include "testbed/cluster/collection.h"

#include <filesystem>

#include "common/base/error.h"
#include "common/base/file.h"
#include "common/base/log.h"
#include "common/base/parallel.h"
#include "testbed/cluster/run_directory.h"
#include "testbed/cluster/run_plan.h"

namespace flowstitch::testbed {
namespace {

namespace fs = std::filesystem;

constexpr int kOfflineNiceIncrement = 15;  // Other runs on this host may still be replaying.
// Beyond this many demands, listing all paths would take longer than checking a sample.
constexpr size_t kMaxFullyListedDemandCount = 250'000;
constexpr size_t kDefaultEgressCount = 32;

controller::PlannerOptions get_planner_options(const TestbedOptions& options) {
  return parse_planner_options(
      options.node_arguments[static_cast<size_t>(ProcessRole::kController)]);
}

std::vector<OfflineResult> compute_offline_results(const GroundTruth& truth,
                                                   const TestbedOptions& options) {
  log_info("computing the offline plans");
  std::vector<OfflineResult> results(truth.get_scenario().epoch_count);
  run_tasks(results.size(), {get_usable_core_count(results.size()), kOfflineNiceIncrement},
            [&](size_t index, size_t /*thread_index*/) {
              results[index] = compute_offline_result(truth, index, get_planner_options(options));
            });
  return results;
}

// By host name.
std::map<std::string, HostResult> load_host_results(const RunPlan& plan,
                                                    std::span<const std::string> directories) {
  std::map<std::string, HostResult> results;
  for (const std::string& directory : directories) {
    if (!fs::is_directory(directory)) throw InputError("{} is not a directory", directory);
    for (const fs::path& path : fs::recursive_directory_iterator(directory)) {
      if (path.filename() != kHostResultFileName) continue;
      HostResult result = load_host_result(path);
      if (result.run_id != plan.hosts.at(0).assignment.run_id) {
        throw InputError("{} is from another `testbed-prepare`", path.string());
      }
      const int64_t start_us = (results.empty() ? result : results.begin()->second).start_us;
      if (result.start_us != start_us) {
        throw InputError("{} has the start time {}, and another result has {}", path.string(),
                         result.start_us / kSecondUs, start_us / kSecondUs);
      }
      results[result.host] = std::move(result);
    }
  }
  return results;
}

}  // namespace

OracleOptions make_oracle_options(const Scenario& scenario, const TestbedOptions& options) {
  const uint32_t sample_divisor = scenario.capture_path.empty() ? options.sample_divisor : 1;
  const bool samples_paths = (sample_divisor > 1 || options.skips_check) &&
                             scenario.demands.size() > kMaxFullyListedDemandCount;
  return {.allows_overlap = get_planner_options(options).allow_overlap,
          .computes_table_space = options.computes_offline_coverage,
          .sample_divisor = sample_divisor,
          .egress_count = options.egress_count.value_or(samples_paths ? kDefaultEgressCount : 0)};
}

RunSummary summarize_run(const GroundTruth& truth, const TestbedOptions& options,
                         std::vector<HostResult> hosts, bool is_checked) {
  RunSummary summary = {hosts.front().start_us, std::exchange(hosts.front().observations, {})};
  summary.observations.epochs.resize(truth.get_scenario().epoch_count);
  std::vector<PartResult> parts;
  std::vector<std::string> failures;
  for (HostResult& host : hosts) {
    summary.observations.saved_record_counts.merge(host.observations.saved_record_counts);
    if (host.part) parts.push_back(std::move(*host.part));
    for (const std::string& failure : host.failures) {
      failures.push_back(hosts.size() > 1 ? host.host + ": " + failure : failure);
    }
  }
  if (is_checked) {
    summary.verdict = check_run(truth, summary.observations, parts,
                                make_oracle_options(truth.get_scenario(), options));
  }
  std::ranges::copy(failures, std::back_inserter(summary.verdict.violations));
  if (options.computes_offline_coverage) {
    summary.offline_results = compute_offline_results(truth, options);
  }
  summary.hosts = std::move(hosts);
  return summary;
}

void collect_run(TestbedOptions options, std::span<const std::string> directories) {
  const RunPlan plan = load_run_plan(options.scenario_path);
  apply_run_plan(plan, options);
  std::map<std::string, HostResult> results = load_host_results(plan, directories);
  const auto observer = std::ranges::find_if(
      plan.hosts, [](const auto& host) { return host.assignment.is_observer; });
  if (!results.contains(observer->name))
    throw Error("the observer {} has no result", observer->name);
  const std::vector<std::string> row_revisions = results.at(observer->name).row_revisions;

  // Whatever is missing, the summary still has the measurements of the other hosts.
  std::vector<std::string> failures;
  std::vector<HostResult> hosts;
  bool is_checked = !row_revisions.empty();
  for (const PlannedHost& host : plan.hosts) {
    const auto entry = results.find(host.name);
    const bool has_result = entry != results.end();
    if (host.assignment.part_count > 0 && !(has_result && entry->second.part)) is_checked = false;
    if (!has_result) {
      failures.push_back(fmt::format("host {} has no result", host.name));
      continue;
    }
    const std::vector<std::string>& revisions = entry->second.row_revisions;
    if (is_checked && !revisions.empty() && revisions != row_revisions) {
      failures.push_back(fmt::format("the stored rows changed between the checks of {} and {}",
                                     host.name, observer->name));
    }
    hosts.insert(host.assignment.is_observer ? hosts.begin() : hosts.end(),
                 std::move(entry->second));
  }
  if (!is_checked) failures.emplace_back("the promises were not checked");

  const GroundTruth truth(load_run_scenario(options));
  RunSummary summary = summarize_run(truth, options, std::move(hosts), is_checked);
  std::vector<std::string>& violations = summary.verdict.violations;
  violations.insert(violations.begin(), failures.begin(), failures.end());
  const std::string path = fs::path(options.output_directory) / kSummaryFileName;
  write_file(path, format_summary_json(truth.get_scenario(), summary));
  fmt::print("{}", format_summary_table(truth.get_scenario(), summary));
  if (!violations.empty()) throw Error("{} lists {} violations", path, violations.size());
}

}  // namespace flowstitch::testbed
