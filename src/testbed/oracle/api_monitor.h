#pragma once

#include <mutex>
#include <set>
#include <thread>

#include "testbed/oracle/egress_sample.h"
#include "testbed/oracle/result_client.h"
#include "testbed/traffic/route_timeline.h"

namespace flowstitch::testbed {

// Polls every collector while a scenario runs. It records each distinct report, the time at which
// each epoch can be queried, and the leading controller. Thread-safe.
class ApiMonitor {
 public:
  struct Options {
    bool keeps_json = false;
    bool observes_reports = true;  // If false, the monitor is always settled.
    bool tracks_leader = true;
    size_t egress_count = 0;  // As in OracleOptions.
  };

  // `start_us` is the Unix time of the first epoch. The references must outlive the monitor.
  ApiMonitor(const Scenario& scenario, const Deployment& deployment, int64_t start_us,
             Options options);
  ~ApiMonitor() { stop_threads(); }

  // Polled only shortly before a fault of the leader.
  uint16_t get_leader_index() const;

  // Whether every epoch has a settled report and has been queried.
  bool is_settled() const;

  // Requires observes_reports. Stops the polling and returns its results. Afterwards the last
  // report of each epoch lists all paths to the checked egress routers, if a collector answers.
  std::vector<ObservedEpoch> collect_epochs(const RouteTimeline& routes);

  // Responses that were neither valid nor a declared unavailability.
  std::set<std::string> get_failures() const;

 private:
  // What one collector has answered for one epoch.
  struct CollectorView {
    std::string revision;
    int64_t next_poll_us = 0;
  };

  struct EpochState {
    ObservedEpoch observed;
    std::vector<CollectorView> views;
    std::set<std::string> listed_revisions;  // Their paths have been, or are being, read.
    bool is_complete = false;
  };

  using PollStep = void (ApiMonitor::*)(ResultClient&, size_t collector_index, size_t epoch_index);

  void run_poll_loop(const std::stop_token& stop_token, PollStep step, size_t collector_index);
  bool try_request(const std::function<void()>& send_request);
  void poll_summary(ResultClient& client, size_t collector_index, size_t epoch_index);
  void poll_paths(ResultClient& client, size_t collector_index, size_t epoch_index);
  void poll_query(ResultClient& client, size_t collector_index, size_t epoch_index);
  void poll_leader(ResultClient& client, size_t collector_index, size_t epoch_index);
  void wait_for_byte_coverage(ResultClient& client, size_t epoch_index, int64_t deadline_us) const;
  std::optional<double> read_min_steady_coverage(ResultClient& client, const RouteTimeline& routes,
                                                 size_t epoch_index) const;
  void read_final_report(ResultClient& client, size_t collector_index, size_t epoch_index);
  void read_report(ResultClient& client, size_t collector_index, size_t epoch_index,
                   ObservedReport::Listing listing);
  void stop_threads();
  int64_t get_time_us() const { return read_clock_us() - start_us_; }

  const Scenario& scenario_;
  const Deployment& deployment_;
  const int64_t start_us_;
  const Options options_;
  std::vector<EgressSample> egress_samples_;  // By epoch index.

  mutable std::mutex mutex_;
  std::vector<EpochState> epochs_;
  ResultClient::Leader leader_;
  std::set<std::string> failures_;
  std::vector<std::jthread> threads_;
};

}  // namespace flowstitch::testbed
