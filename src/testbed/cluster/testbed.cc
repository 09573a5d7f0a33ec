#include "testbed/cluster/testbed.h"

#include <unistd.h>

#include <filesystem>

#include "common/base/error.h"
#include "common/base/file.h"
#include "common/base/log.h"
#include "common/base/parallel.h"
#include "testbed/cluster/fault_injector.h"
#include "testbed/cluster/run_directory.h"
#include "testbed/cluster/summary.h"
#include "testbed/oracle/api_monitor.h"
#include "testbed/oracle/dump.h"
#include "testbed/oracle/offline_plan.h"
#include "testbed/oracle/router_event_log.h"

namespace flowstitch::testbed {
namespace {

constexpr int64_t kTickUs = 20 * kMillisecondUs;
constexpr int64_t kStartupTimeoutUs = 180 * kSecondUs;
constexpr int64_t kStallTimeoutUs = 120 * kSecondUs;
constexpr int64_t kReadTimeoutUs = 120 * kSecondUs;
constexpr int64_t kReadRetryIntervalUs = 500 * kMillisecondUs;
constexpr int64_t kRecoveryUs = 2 * kSecondUs;  // For a node to upload its spool after a fault.
constexpr int64_t kMaxProgressIntervalUs = 10 * kSecondUs;
constexpr int64_t kSamplesPerEpoch = 12;
constexpr int kOfflineNiceIncrement = 15;  // Other runs on this host may still be replaying.
constexpr int kMaxCheckAttemptCount = 3;

// The phases of one run, which are called in the order of their declaration.
class TestbedRun {
 public:
  explicit TestbedRun(const TestbedOptions& options)
      : options_(options),
        truth_(load_scenario(options.scenario_path)),
        scenario_(truth_.get_scenario()),
        directory_lock_(acquire_output_directory(options.output_directory)),
        deployment_(prepare_deployment(scenario_, options, ports_)),
        event_log_(get_output_path(kEventLogName), deployment_),
        replay_(truth_, list_local_routers(scenario_, options), options.replay_thread_count),
        cluster_(scenario_, deployment_, options, ports_, supervisor_, replay_),
        fault_injector_(scenario_, cluster_) {}

  // Requests in progress fail at once without the processes, so the threads end promptly.
  ~TestbedRun() { supervisor_.kill_all_processes(); }

  void start_cluster() {
    const size_t router_count = list_local_routers(scenario_, options_).size();
    log_info("starting {} processes; logs are in {}", cluster_.get_nodes().size(),
             get_output_path(kLogDirectoryName));
    cluster_.start_nodes();
    const int64_t deadline_us =
        read_clock_us() + kStartupTimeoutUs + scenario_.assignment_delay.max_us;
    supervise_until([&] {
      if (!failures_.empty()) throw Error("{}", failures_.front());
      const size_t recording_count = event_log_.count_recording_routers();
      if (read_clock_us() > deadline_us) {
        throw Error("startup timed out: {} of {} routers record", recording_count, router_count);
      }
      if (is_progress_due()) log_info("{} of {} routers record", recording_count, router_count);
      return recording_count == router_count;
    });
  }

  void replay_traffic() {
    summary_.start_us = select_start_us();
    replay_.start_traffic(summary_.start_us);
    // The polling of a thousand workers would overload the collectors.
    const bool observes_reports = options_.worker_index == 0 || !options_.skips_check;
    monitor_.emplace(scenario_, deployment_, summary_.start_us, options_.writes_dump,
                     observes_reports);
    write_cluster_file();
    log_info("all routers record; traffic starts in {:.1f} s", convert_to_seconds(-get_time_us()));
    int64_t progress_us = 0;
    int64_t advanced_us = 0;
    supervise_until([&] {
      if (replay_.get_progress_us() > progress_us) {
        progress_us = replay_.get_progress_us();
        advanced_us = get_time_us();
      } else if (get_time_us() > advanced_us + kStallTimeoutUs) {
        throw Error("the replay has stalled: a router does not read its packets");
      }
      if (progress_us >= scenario_.get_duration_us()) return true;
      if (progress_us > 0 && is_progress_due()) {
        log_info("{:.1f} s: epoch {}/{}, {} packets sent, replay lag {:.2f} s",
                 convert_to_seconds(progress_us), progress_us / scenario_.epoch_us + 1,
                 scenario_.epoch_count, replay_.get_packet_count(),
                 convert_to_seconds(std::max<int64_t>(get_time_us() - progress_us, 0)));
      }
      return false;
    });
  }

  void collect_observations() {
    const int64_t earliest_us = std::max(get_time_us(), fault_injector_.get_end_us() + kRecoveryUs);
    supervise_until([&] {
      return get_time_us() > earliest_us + (monitor_->is_settled() ? 0 : kReportDeadlineUs);
    });
    resource_monitor_.take_sample(cluster_, get_time_us());
    summary_.resource_samples = resource_monitor_.get_samples();
    summary_.packet_count = replay_.get_packet_count();
    summary_.max_replay_lag_us = replay_.get_max_lag_us();
    summary_.max_fault_lag_us = fault_injector_.get_max_lag_us();
    log_info("the replay has ended; reading the results");
    supervise_task([&] {
      summary_.observations.epochs = monitor_->collect_epochs(truth_.get_routes());
      summary_.observations.versions =
          connect_collector(0)->read_versions(launch_us_ - scenario_.epoch_us, summary_.start_us);
    });
  }

  void check_results() {
    supervise_task([&] {
      if (!options_.skips_check) check_stable_rows();
      if (options_.computes_offline_coverage) compute_offline_results();
    });
    std::ranges::copy(failures_, std::back_inserter(summary_.verdict.violations));
    std::ranges::copy(monitor_->get_failures(), std::back_inserter(summary_.verdict.violations));
  }

  void publish_summary() {
    const size_t violation_count = summary_.verdict.violations.size();
    supervisor_.set_interrupt_status(violation_count == 0 ? 0 : 1);
    if (!options_.skips_check) fmt::print("{}", format_summary_table(scenario_, summary_));
    if (options_.keeps_running) print_access_instructions();
    fflush(stdout);
    write_cluster_file();
    write_file(get_output_path(kSummaryFileName), format_summary_json(scenario_, summary_));
    if (options_.keeps_running) supervise_until([] { return false; });
    if (violation_count > 0) {
      throw Error("{} lists {} violations", get_output_path(kSummaryFileName), violation_count);
    }
  }

 private:
  std::string get_output_path(std::string_view name) const {
    return std::filesystem::path(options_.output_directory) / name;
  }
  int64_t get_time_us() const { return read_clock_us() - summary_.start_us; }
  Epoch get_first_epoch() const { return deployment_.timing.get_epoch(summary_.start_us); }

  bool is_progress_due() {
    if (read_clock_us() <
        last_progress_us_ + std::min(scenario_.epoch_us, kMaxProgressIntervalUs)) {
      return false;
    }
    last_progress_us_ = read_clock_us();
    return true;
  }

  int64_t select_start_us() const {
    const Timing& timing = deployment_.timing;
    // The first epoch's routing history must begin one error bound before the epoch.
    const int64_t ready_us =
        std::max(read_clock_us(), launch_us_ + scenario_.get_history_error_us());
    const int64_t earliest_us = ready_us + Replay::kMinStartDelayUs + timing.get_guard_us();
    const int64_t requested_us =
        options_.start_seconds > 0 ? convert_to_us(options_.start_seconds) : earliest_us;
    const int64_t start_us = timing.get_end_us(timing.get_epoch(requested_us - 1));
    if (start_us < earliest_us) throw Error("--start-time passed before all routers recorded");
    return start_us;
  }

  // Drives the feed, the faults and the resource samples while it waits.
  void supervise_until(const std::function<bool()>& is_done) {
    for (; !is_done(); usleep(kTickUs)) {
      for (std::string& failure : cluster_.poll_nodes(summary_.start_us)) {
        log_error("{}", failure);
        failures_.push_back(std::move(failure));
      }
      if (!monitor_) continue;
      fault_injector_.apply_due_faults(get_time_us(), monitor_->get_leader_index());
      if (summary_.resource_samples.empty() && get_time_us() >= next_sample_us_) {
        resource_monitor_.take_sample(cluster_, get_time_us());
        next_sample_us_ += std::max(scenario_.epoch_us / kSamplesPerEpoch, kSecondUs);
      }
    }
  }

  void supervise_task(const std::function<void()>& task) {
    std::future<void> result = std::async(std::launch::async, task);
    supervise_until(
        [&] { return result.wait_for(std::chrono::seconds(0)) == std::future_status::ready; });
    result.get();
  }

  // Returns a client of a collector that answers for the epoch. Epochs use different collectors.
  std::unique_ptr<ResultClient> connect_collector(size_t epoch_index) const {
    const int64_t deadline_us = read_clock_us() + kReadTimeoutUs;
    for (size_t index = epoch_index;; ++index) {
      auto client = std::make_unique<ResultClient>(
          deployment_, index % deployment_.collectors.size(), kReadTimeoutUs);
      try {
        client->search_flows(get_first_epoch() + epoch_index);
        return client;
      } catch (const UnavailableError&) {
        // One collector that does not answer takes the whole timeout.
        const bool has_tried_all = index + 1 >= epoch_index + deployment_.collectors.size();
        if (has_tried_all && read_clock_us() > deadline_us) throw;
        usleep(kReadRetryIntervalUs);
      }
    }
  }

  std::vector<std::string> read_row_revisions() const {
    std::vector<std::string> revisions;
    for (size_t index = 0; index < scenario_.epoch_count; ++index) {
      revisions.push_back(connect_collector(index)->read_row_revision(get_first_epoch() + index));
    }
    return revisions;
  }

  // Flows and records are separate requests, which agree only if no batch arrives between them.
  void check_stable_rows() {
    const EpochRowReader read_rows = [&](size_t index, RowKind kind, const FlowRowHandler& handle) {
      connect_collector(index)->read_rows(get_first_epoch() + index, kind, handle);
    };
    OracleOptions oracle_options = {.allows_overlap = get_planner_options().allow_overlap,
                                    .computes_table_space = options_.computes_offline_coverage};
    EpochRowReader read_sample = read_rows;
    if (options_.sample_divisor > 1 && scenario_.capture_path.empty()) {
      oracle_options.sample_divisor = options_.sample_divisor;
      oracle_options.count_records = [&](size_t index) {
        return connect_collector(index)->count_records(get_first_epoch() + index);
      };
      read_sample = [&](size_t index, RowKind kind, const FlowRowHandler& handle) {
        const std::string ports =
            fmt::format("{}-{}", kFirstClientPort, oracle_options.get_last_sampled_port());
        connect_collector(index)->read_rows(get_first_epoch() + index, kind, handle,
                                            {{"port", ports}});
      };
    }
    Observations& observations = summary_.observations;
    for (int attempt = 0; attempt < kMaxCheckAttemptCount; ++attempt) {
      observations.saved_record_counts =
          event_log_.list_saved_batches(get_first_epoch(), scenario_.epoch_count);
      const std::vector<std::string> revisions = read_row_revisions();
      summary_.verdict = check_run(truth_, observations, read_sample, oracle_options);
      if (options_.writes_dump) {
        write_dump(options_.output_directory, truth_, summary_.start_us, observations, read_rows);
      }
      if (revisions == read_row_revisions()) return;
      log_warning("the stored rows changed during the check; checking again");
    }
    throw Error("the stored rows changed during each of {} checks", kMaxCheckAttemptCount);
  }

  controller::PlannerOptions get_planner_options() const {
    return parse_planner_options(
        options_.node_arguments[static_cast<size_t>(ProcessRole::kController)]);
  }

  void compute_offline_results() {
    log_info("computing the offline plans");
    summary_.offline_results.resize(scenario_.epoch_count);
    run_tasks(scenario_.epoch_count,
              {get_usable_core_count(scenario_.epoch_count), kOfflineNiceIncrement},
              [&](size_t index, size_t /*thread_index*/) {
                summary_.offline_results[index] =
                    compute_offline_result(truth_, index, get_planner_options());
              });
  }

  void write_cluster_file() const {
    write_file(get_output_path(kClusterFileName),
               format_cluster_json(deployment_, cluster_, summary_.start_us));
  }

  void print_access_instructions() const {
    fmt::print(
        "\nThe cluster keeps running until Ctrl-C.\n"
        "  Web page: https://{0}/ (the token is in {1}/{2})\n"
        "  Commands: export FLOWSTITCH_CONFIG={3}; flowstitch status\n"
        "  API:      curl --cacert {4} -H \"Authorization: Bearer $(cat {1}/{2})\" "
        "'https://{0}/v1/flows?epoch={5}&limit=5'\n",
        format_address(deployment_.collectors[0].api_address), deployment_.get_operator_directory(),
        kApiTokenFileName, deployment_.get_config_path(), deployment_.get_authority_path(),
        get_first_epoch());
  }

  const TestbedOptions& options_;
  ProcessSupervisor supervisor_;
  GroundTruth truth_;
  const Scenario& scenario_;
  FileDescriptor directory_lock_;
  PortReservation ports_;
  Deployment deployment_;
  RouterEventLog event_log_;
  Replay replay_;
  Cluster cluster_;
  FaultInjector fault_injector_;
  ResourceMonitor resource_monitor_;
  std::optional<ApiMonitor> monitor_;
  RunSummary summary_;
  std::vector<std::string> failures_;  // Of processes.
  const int64_t launch_us_ = read_clock_us();
  int64_t last_progress_us_ = launch_us_;
  int64_t next_sample_us_ = 0;
};

}  // namespace

void run_testbed(TestbedOptions options) {
  if (options.worker_index >= options.worker_count) {
    throw InputError("--worker-index must be below --worker-count ({})", options.worker_count);
  }
  options.output_directory = std::filesystem::absolute(options.output_directory).lexically_normal();
  TestbedRun run(options);
  run.start_cluster();
  run.replay_traffic();
  run.collect_observations();
  run.check_results();
  run.publish_summary();
}

}  // namespace flowstitch::testbed
