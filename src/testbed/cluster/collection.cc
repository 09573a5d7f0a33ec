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

// Names each host that read other rows than the first one.
std::vector<std::string> compare_row_revisions(std::span<const HostResult> hosts) {
  std::vector<std::string> failures;
  const HostResult* first_host = nullptr;
  for (const HostResult& host : hosts) {
    if (host.row_revisions.empty()) continue;
    if (first_host == nullptr) first_host = &host;
    const auto revision = std::ranges::mismatch(host.row_revisions, first_host->row_revisions).in1;
    if (revision == host.row_revisions.end()) continue;
    failures.push_back(
        fmt::format("epoch {}: the stored rows changed between the checks of {} and {}",
                    revision - host.row_revisions.begin() + 1, host.host, first_host->host));
  }
  return failures;
}

}  // namespace

OracleOptions make_oracle_options(const Scenario& scenario, const TestbedOptions& options) {
  const uint32_t sample_divisor = scenario.capture_path.empty() ? options.sample_divisor : 1;
  const bool samples_paths = (sample_divisor > 1 || options.skips_check) &&
                             scenario.demands.size() > kMaxFullyListedDemandCount;
  return {.allows_overlap = get_planner_options(options).allow_overlap,
          .computes_table_space = options.computes_offline_coverage,
          .sample_divisor = sample_divisor,
          .egress_count = options.egress_count.value_or(samples_paths ? kDefaultEgressCount : 0),
          .shard_count = options.config_path.empty()
                             ? options.shard_count
                             : load_deployment(options.config_path).get_shard_count()};
}

RunSummary summarize_run(const GroundTruth& truth, const TestbedOptions& options,
                         std::vector<HostResult> hosts, bool is_complete) {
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
  const OracleOptions oracle_options = make_oracle_options(truth.get_scenario(), options);
  summary.verdict = is_complete ? check_run(truth, summary.observations, parts, oracle_options)
                                : sum_parts(parts, oracle_options);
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
  if (results.empty()) throw InputError("the directories contain no {}", kHostResultFileName);

  // Whatever is missing, the summary still has what the other hosts found.
  std::vector<std::string> failures;
  std::vector<HostResult> hosts;
  bool is_complete = true;
  for (const PlannedHost& host : plan.hosts) {
    const auto entry = results.find(host.name);
    const bool has_rows = entry != results.end() && !entry->second.row_revisions.empty();
    if (host.assignment.is_observer || host.assignment.part_count > 0) is_complete &= has_rows;
    if (entry == results.end()) {
      failures.push_back(fmt::format("host {} has no result", host.name));
    } else {
      hosts.insert(host.assignment.is_observer ? hosts.begin() : hosts.end(),
                   std::move(entry->second));
    }
  }
  // The first host's timelines and versions are used, and those that checked a part have them too.
  std::ranges::stable_partition(
      hosts, [](const HostResult& host) { return !host.observations.epochs.empty(); });
  std::ranges::copy(compare_row_revisions(hosts), std::back_inserter(failures));
  if (!is_complete) failures.emplace_back("the reports and record counts were not checked");

  const GroundTruth truth(load_run_scenario(options));
  RunSummary summary = summarize_run(truth, options, std::move(hosts), is_complete);
  std::vector<std::string>& violations = summary.verdict.violations;
  violations.insert(violations.begin(), failures.begin(), failures.end());
  const std::string path = fs::path(options.output_directory) / kSummaryFileName;
  write_file(path, format_summary_json(truth.get_scenario(), summary));
  fmt::print("{}", format_summary_table(truth.get_scenario(), summary));
  if (!violations.empty()) throw Error("{} lists {} violations", path, violations.size());
}

}  // namespace flowstitch::testbed
