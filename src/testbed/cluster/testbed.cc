#include "testbed/cluster/testbed.h"

#include <unistd.h>

#include <filesystem>

#include "common/base/error.h"
#include "common/base/file.h"
#include "common/base/log.h"
#include "testbed/cluster/collection.h"
#include "testbed/cluster/fault_injector.h"
#include "testbed/cluster/run_directory.h"
#include "testbed/oracle/api_monitor.h"
#include "testbed/oracle/cluster_reader.h"
#include "testbed/oracle/dump.h"
#include "testbed/oracle/router_event_log.h"

namespace flowstitch::testbed {
namespace {

constexpr int64_t kTickUs = 20 * kMillisecondUs;
constexpr int64_t kStartupTimeoutUs = 180 * kSecondUs;
constexpr int64_t kStallTimeoutUs = 120 * kSecondUs;
constexpr int64_t kRecoveryUs = 2 * kSecondUs;  // For a node to upload its spool after a fault.
constexpr int64_t kMaxProgressIntervalUs = 10 * kSecondUs;
constexpr int64_t kSamplesPerEpoch = 12;
constexpr int kMaxCheckAttemptCount = 3;
// Of all hosts together. A collector refuses more than 64 searches at once.
constexpr size_t kMaxConcurrentReadCount = 48;

// The phases of one run, which are called in the order of their declaration.
class TestbedRun {
 public:
  explicit TestbedRun(const TestbedOptions& options)
      : options_(options),
        truth_(load_run_scenario(options)),
        scenario_(truth_.get_scenario()),
        oracle_options_(make_oracle_options(scenario_, options)),
        directory_lock_(acquire_output_directory(options.output_directory)),
        data_directory_lock_(options.data_directory == options.output_directory
                                 ? FileDescriptor()
                                 : acquire_output_directory(options.data_directory)),
        deployment_(prepare_deployment(scenario_, options, ports_)),
        event_log_(get_data_path(kEventLogName), deployment_),
        routers_(list_local_routers(scenario_, options)),
        replay_(routers_.empty()
                    ? nullptr
                    : std::make_unique<Replay>(truth_, routers_, options.replay_thread_count)),
        cluster_(scenario_, deployment_, options, ports_, supervisor_, replay_.get()),
        fault_injector_(scenario_, cluster_, options.has_external_partitions),
        usage_monitor_(scenario_),
        result_{.run_id = options.assignment ? options.assignment->run_id : "",
                .host = options.host} {
    for (const auto& [process, node] : cluster_.get_nodes()) {
      result_.node_roles[std::filesystem::path(node.command.working_directory).filename()] =
          process.role;
    }
  }

  // Requests in progress fail at once without the processes, so the threads end promptly.
  ~TestbedRun() { supervisor_.kill_all_processes(); }

  void start_cluster() {
    const size_t router_count = routers_.size();
    log_info("starting {} processes; logs are in {}", cluster_.get_nodes().size(),
             get_data_path(kLogDirectoryName));
    cluster_.start_nodes();
    const int64_t deadline_us =
        read_clock_us() + kStartupTimeoutUs + scenario_.assignment_delay.max_us;
    supervise_until([&] {
      if (!result_.failures.empty()) throw Error("{}", result_.failures.front());
      const size_t recording_count = event_log_.count_recording_routers();
      if (read_clock_us() > deadline_us) {
        throw Error("startup timed out: {} of {} routers record", recording_count, router_count);
      }
      if (is_progress_due()) log_info("{} of {} routers record", recording_count, router_count);
      return recording_count == router_count;
    });
    result_.startup_us = read_clock_us() - process_start_us_;
  }

  void replay_traffic() {
    result_.start_us = select_start_us();
    if (replay_) replay_->start_traffic(result_.start_us);
    const bool has_controller = result_.has_role(ProcessRole::kController);
    monitor_.emplace(scenario_, deployment_, result_.start_us,
                     ApiMonitor::Options{options_.writes_dump, is_observer(), has_controller,
                                         oracle_options_.egress_count});
    write_cluster_file();
    log_info("all routers record; traffic starts in {:.1f} s", convert_to_seconds(-get_time_us()));
    if (!replay_)
      return supervise_until([&] { return get_time_us() >= scenario_.get_duration_us(); });
    int64_t progress_us = 0;
    int64_t advanced_us = 0;
    supervise_until([&] {
      if (replay_->get_progress_us() > progress_us) {
        progress_us = replay_->get_progress_us();
        advanced_us = get_time_us();
      } else if (get_time_us() > advanced_us + kStallTimeoutUs) {
        throw Error("the replay has stalled: a router does not read its packets");
      }
      if (progress_us >= scenario_.get_duration_us()) return true;
      if (progress_us > 0 && is_progress_due()) {
        log_info("{:.1f} s: epoch {}/{}, {} packets sent, replay lag {:.2f} s",
                 convert_to_seconds(progress_us), progress_us / scenario_.epoch_us + 1,
                 scenario_.epoch_count, replay_->get_packet_count(),
                 convert_to_seconds(std::max<int64_t>(get_time_us() - progress_us, 0)));
      }
      return false;
    });
  }

  void wait_for_last_close() {
    int64_t earliest_us = std::max(get_time_us(), fault_injector_.get_end_us() + kRecoveryUs);
    report_deadline_us_ =
        std::max(earliest_us + kReportDeadlineUs,
                 std::ranges::max(list_report_deadlines_us(scenario_, oracle_options_.shard_count,
                                                           scenario_.epoch_count - 1)));
    // No host knows when the others have closed the last epoch, which its reads would delay.
    if (options_.assignment) {
      earliest_us = std::max(earliest_us, scenario_.get_duration_us() +
                                              std::min(scenario_.epoch_us, kReportDeadlineUs));
    }
    supervise_until([&] {
      return get_time_us() > (monitor_->is_settled() ? earliest_us : report_deadline_us_);
    });
    resource_monitor_.take_sample(cluster_, get_time_us());
    result_.resource_samples = resource_monitor_.get_samples();
    if (replay_) {
      result_.packet_count = replay_->get_packet_count();
      result_.max_replay_lag_us = replay_->get_max_lag_us();
    }
    result_.max_fault_lag_us = fault_injector_.get_max_lag_us();
  }

  void read_results() {
    log_info("the replay has ended; reading the results");
    try {
      supervise_task([&] { read_and_check_results(); });
    } catch (const Error& error) {
      // Other hosts still need this one's nodes and measurements.
      if (!options_.assignment) throw;
      log_error("{}", error.what());
      result_.failures.emplace_back(error.what());
    }
    std::ranges::copy(monitor_->get_failures(), std::back_inserter(result_.failures));
    result_.usage_intervals = usage_monitor_.get_intervals();
    result_.verdict_delay_us = get_time_us() - scenario_.get_duration_us();
    is_measuring_ = false;
  }

  // For a host of a prepared run.
  void publish_host_result() {
    // Only the observer received the reports when they were published.
    for (ObservedEpoch& epoch : result_.observations.epochs) {
      if (!is_observer()) epoch.reports.clear();
    }
    write_log_tails();
    write_cluster_file();
    supervisor_.set_interrupt_status(0);
    save_host_result(get_output_path(kHostResultFileName), result_);
    log_info("wrote {}; the nodes keep running until this process is stopped",
             get_output_path(kHostResultFileName));
    supervise_until([] { return false; });
  }

  void publish_summary() {
    RunSummary summary;
    std::vector<HostResult> hosts;
    hosts.push_back(std::exchange(result_, {.start_us = result_.start_us}));
    supervise_task([&] {
      summary = summarize_run(truth_, options_, std::move(hosts), !options_.skips_check);
    });
    std::ranges::copy(result_.failures, std::back_inserter(summary.verdict.violations));
    const size_t violation_count = summary.verdict.violations.size();
    supervisor_.set_interrupt_status(violation_count == 0 ? 0 : 1);
    if (!options_.skips_check) fmt::print("{}", format_summary_table(scenario_, summary));
    if (options_.keeps_running) print_access_instructions();
    fflush(stdout);
    write_cluster_file();
    write_file(get_output_path(kSummaryFileName), format_summary_json(scenario_, summary));
    if (options_.keeps_running) supervise_until([] { return false; });
    if (violation_count > 0) {
      throw Error("{} lists {} violations", get_output_path(kSummaryFileName), violation_count);
    }
  }

  void write_log_tails() const { save_log_tails(get_output_path(kLogTailsFileName), cluster_); }

 private:
  std::string get_output_path(std::string_view name) const {
    return std::filesystem::path(options_.output_directory) / name;
  }
  std::string get_data_path(std::string_view name) const {
    return std::filesystem::path(options_.data_directory) / name;
  }
  // The polling of a thousand workers would overload the collectors.
  bool is_observer() const {
    return options_.runs_feed() || (!options_.assignment && !options_.skips_check);
  }
  int64_t get_time_us() const { return read_clock_us() - result_.start_us; }
  Epoch get_first_epoch() const { return deployment_.timing.get_epoch(result_.start_us); }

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
      for (std::string& failure : cluster_.poll_nodes(result_.start_us)) {
        log_error("{}", failure);
        result_.failures.push_back(std::move(failure));
      }
      if (!monitor_) continue;
      fault_injector_.apply_due_faults(get_time_us(), monitor_->get_leader_index());
      if (is_measuring_) usage_monitor_.take_due_sample(cluster_, get_time_us());
      if (is_measuring_ && result_.resource_samples.empty() && get_time_us() >= next_sample_us_) {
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

  void read_and_check_results() {
    const HostAssignment assignment =
        options_.assignment.value_or(HostAssignment{.part_count = options_.skips_check ? 0U : 1U});
    Observations& observations = result_.observations;
    // The acknowledgements are taken first, because each must precede the rows that are read.
    observations.saved_record_counts =
        event_log_.list_saved_batches(get_first_epoch(), scenario_.epoch_count);
    const ClusterReader reader(scenario_, deployment_, result_.start_us, assignment.part_index);
    if (!is_observer() && assignment.part_count == 0) return;
    observations.epochs = is_observer() ? monitor_->collect_epochs(truth_.get_routes())
                                        : reader.wait_for_reports(report_deadline_us_);
    observations.versions = reader.read_versions(launch_us_ - scenario_.epoch_us);
    if (!options_.skips_check) check_stable_rows(reader, assignment);
    reader.read_timelines(observations.epochs);
  }

  // Flows and records are separate requests, which agree only if no batch arrives between them.
  void check_stable_rows(const ClusterReader& reader, const HostAssignment& assignment) {
    Observations& observations = result_.observations;
    for (int attempt = 1;; ++attempt) {
      observations.saved_record_counts =
          event_log_.list_saved_batches(get_first_epoch(), scenario_.epoch_count);
      try {
        const std::vector<std::string> revisions = reader.read_row_revisions();
        check_rows(reader, assignment);
        if (revisions != reader.read_row_revisions()) {
          throw UnavailableError("the stored rows changed during the check");
        }
        result_.row_revisions = revisions;
        return;
      } catch (const UnavailableError& error) {
        result_.part.reset();
        if (attempt == kMaxCheckAttemptCount) throw;
        log_warning("{}; checking again", error.what());
      }
    }
  }

  void check_rows(const ClusterReader& reader, const HostAssignment& assignment) {
    Observations& observations = result_.observations;
    if (is_observer() && oracle_options_.sample_divisor > 1) {
      reader.read_record_counts(observations.epochs);
    }
    if (assignment.part_count == 0) return;
    const FlowSample part =
        select_sample_part(oracle_options_, assignment.part_index, assignment.part_count);
    const EpochRowReader read_rows = std::bind_front(&ClusterReader::read_rows, &reader, part);
    OracleOptions options = oracle_options_;
    options.max_thread_count = std::clamp<size_t>(kMaxConcurrentReadCount / assignment.part_count,
                                                  1, options.max_thread_count);
    result_.part = check_part(truth_, observations, read_rows, options, part);
    if (options_.writes_dump) {
      write_dump(options_.output_directory, truth_, result_.start_us, observations, read_rows);
    }
  }

  void write_cluster_file() const {
    write_file(get_output_path(kClusterFileName),
               format_cluster_json(deployment_, cluster_, result_.start_us));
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
  const int64_t process_start_us_ = read_clock_us();
  ProcessSupervisor supervisor_;
  GroundTruth truth_;
  const Scenario& scenario_;
  const OracleOptions oracle_options_;
  FileDescriptor directory_lock_;
  FileDescriptor data_directory_lock_;
  PortReservation ports_;
  Deployment deployment_;
  RouterEventLog event_log_;
  const std::vector<RouterId> routers_;
  std::unique_ptr<Replay> replay_;  // Null without routers.
  Cluster cluster_;
  FaultInjector fault_injector_;
  ResourceMonitor resource_monitor_;
  UsageMonitor usage_monitor_;
  bool is_measuring_ = true;
  std::optional<ApiMonitor> monitor_;
  HostResult result_;
  int64_t report_deadline_us_ = 0;
  const int64_t launch_us_ = read_clock_us();
  int64_t last_progress_us_ = launch_us_;
  int64_t next_sample_us_ = 0;
};

}  // namespace

void run_testbed(TestbedOptions options) {
  if (options.worker_index >= options.worker_count) {
    throw InputError("--worker-index must be below --worker-count ({})", options.worker_count);
  }
  if (options.data_directory.empty()) options.data_directory = options.output_directory;
  for (std::string* directory : {&options.output_directory, &options.data_directory}) {
    *directory = (std::filesystem::absolute(*directory) / "").lexically_normal().parent_path();
  }
  TestbedRun run(options);
  try {
    run.start_cluster();
    run.replay_traffic();
  } catch (const Error&) {
    if (options.assignment) run.write_log_tails();
    throw;
  }
  run.wait_for_last_close();
  run.read_results();
  options.assignment ? run.publish_host_result() : run.publish_summary();
}

}  // namespace flowstitch::testbed
