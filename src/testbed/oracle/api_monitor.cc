#include "testbed/oracle/api_monitor.h"

#include <unistd.h>

#include <algorithm>

#include "common/base/error.h"
#include "common/base/log.h"
#include "common/base/parallel.h"

namespace flowstitch::testbed {
namespace {

using Listing = ObservedReport::Listing;

constexpr int64_t kPollIntervalUs = 50 * kMillisecondUs;
constexpr int64_t kMaxPollIntervalUs = 5 * kSecondUs;
constexpr int64_t kAgePerPollInterval = 40;  // Older epochs are polled less often.
constexpr int64_t kPollLeadUs = kSecondUs;   // Before an epoch's end or a fault of the leader.
// Otherwise the request rate would grow in proportion to the length of the run.
constexpr int64_t kAgePerFinalPollInterval = 8;
constexpr int64_t kPollTimeoutUs = 60 * kSecondUs;
constexpr uint64_t kMaxFullListingPathCount = 100'000;
constexpr std::array<size_t, 2> kWorstPathLimits = {1000, 100'000};
constexpr int64_t kByteCoverageTimeoutUs = 2 * kSecondUs;  // For all epochs together.

void subtract_start_time(int64_t start_us, ObservedReport& report) {
  report.received_us -= start_us;
  for (std::vector<TimeSpan>& intervals : report.routed_intervals) {
    for (TimeSpan& span : intervals) span = {span.begin_us - start_us, span.end_us - start_us};
  }
}

}  // namespace

ApiMonitor::ApiMonitor(const Scenario& scenario, const Deployment& deployment, int64_t start_us,
                       Options options)
    : scenario_(scenario),
      deployment_(deployment),
      start_us_(start_us),
      options_(options),
      epochs_(scenario.epoch_count,
              {.views = std::vector<CollectorView>(deployment.collectors.size())}) {
  for (size_t index = 0; index < epochs_.size(); ++index) {
    egress_samples_.emplace_back(scenario, options.egress_count, index);
  }
  // Separate threads keep a slow request or a paused collector from delaying other observations.
  for (size_t index = 0; index < deployment.collectors.size(); ++index) {
    for (const PollStep step : {&ApiMonitor::poll_summary, &ApiMonitor::poll_paths,
                                &ApiMonitor::poll_query, &ApiMonitor::poll_leader}) {
      const bool is_leader_step = step == &ApiMonitor::poll_leader;
      if (!(is_leader_step ? options.tracks_leader : options.observes_reports)) continue;
      threads_.emplace_back(std::bind_front(&ApiMonitor::run_poll_loop, this), step, index);
    }
  }
}

void ApiMonitor::run_poll_loop(const std::stop_token& stop_token, PollStep step,
                               size_t collector_index) {
  std::optional<ResultClient> client;
  if (!try_request([&] { client.emplace(deployment_, collector_index, kPollTimeoutUs); })) return;
  for (; !stop_token.stop_requested(); usleep(kPollIntervalUs)) {
    for (size_t index = epochs_.size(); index-- > 0 && !stop_token.stop_requested();) {
      try_request([&] { (this->*step)(*client, collector_index, index); });
    }
  }
}

bool ApiMonitor::try_request(const std::function<void()>& send_request) {
  try {
    send_request();
    return true;
  } catch (const UnavailableError&) {
    return false;
  } catch (const std::exception& error) {
    const std::lock_guard lock(mutex_);
    if (failures_.insert(error.what()).second) log_error("{}", error.what());
    return false;
  }
}

void ApiMonitor::poll_summary(ResultClient& client, size_t collector_index, size_t epoch_index) {
  const int64_t now_us = get_time_us();
  const int64_t age_us = now_us - scenario_.get_epoch_span(epoch_index).end_us;
  {
    const std::lock_guard lock(mutex_);
    int64_t& next_poll_us = epochs_[epoch_index].views[collector_index].next_poll_us;
    if (age_us < -kPollLeadUs || now_us < next_poll_us) return;
    next_poll_us = now_us + std::min(age_us / kAgePerPollInterval, kMaxPollIntervalUs);
  }
  read_report(client, collector_index, epoch_index, Listing::kNone);
}

void ApiMonitor::poll_paths(ResultClient& client, size_t collector_index, size_t epoch_index) {
  std::unique_lock lock(mutex_);
  EpochState& epoch = epochs_[epoch_index];
  const std::string revision = epoch.views[collector_index].revision;
  if (revision.empty() || !epoch.listed_revisions.insert(revision).second) return;
  const bool lists_all_paths =
      options_.keeps_json || epoch.observed.reports.back().path_count <= kMaxFullListingPathCount;
  lock.unlock();
  const Listing listing = lists_all_paths ? Listing::kAllPaths : Listing::kIncompletePaths;
  if (try_request([&] { read_report(client, collector_index, epoch_index, listing); })) return;
  lock.lock();
  epoch.listed_revisions.erase(revision);
}

void ApiMonitor::poll_query(ResultClient& client, size_t /*collector_index*/, size_t epoch_index) {
  std::unique_lock lock(mutex_);
  EpochState& epoch = epochs_[epoch_index];
  if (!epoch.is_complete || epoch.observed.queryable_us) return;
  lock.unlock();
  client.search_flows(deployment_.timing.get_epoch(start_us_) + epoch_index);
  lock.lock();
  if (!epoch.observed.queryable_us) epoch.observed.queryable_us = get_time_us();
}

void ApiMonitor::poll_leader(ResultClient& client, size_t /*collector_index*/, size_t epoch_index) {
  const TimeSpan upcoming = {get_time_us(), get_time_us() + kPollLeadUs};
  const auto needs_leader = [&](const Scenario::Fault& fault) {
    return fault.process == kLeaderProcess && upcoming.contains(fault.span.begin_us);
  };
  if (epoch_index != 0 || std::ranges::none_of(scenario_.faults, needs_leader)) return;
  const std::optional<ResultClient::Leader> leader = client.read_leader();
  const std::lock_guard lock(mutex_);
  if (leader > leader_) leader_ = *leader;
}

void ApiMonitor::read_report(ResultClient& client, size_t collector_index, size_t epoch_index,
                             Listing listing) {
  const Epoch epoch_number = deployment_.timing.get_epoch(start_us_) + epoch_index;
  const std::span<const RouterId> egresses = egress_samples_[epoch_index].get_routers();
  std::optional<ObservedReport> report =
      listing == Listing::kNone || egresses.empty()
          ? client.read_report(epoch_number, listing, options_.keeps_json)
          : client.read_egress_paths(epoch_number, egresses);
  const int64_t age_us = get_time_us() - scenario_.get_epoch_span(epoch_index).end_us;

  const std::lock_guard lock(mutex_);
  EpochState& epoch = epochs_[epoch_index];
  CollectorView& view = epoch.views[collector_index];
  if (!report) {
    const bool is_expired = !view.revision.empty() && age_us > kReportDeadlineUs;
    if (is_expired) view.next_poll_us = INT64_MAX;
    return;
  }
  subtract_start_time(start_us_, *report);
  view.revision = report->revision;
  if (report->is_final) {
    view.next_poll_us =
        report->received_us + std::max(kMaxPollIntervalUs, age_us / kAgePerFinalPollInterval);
  }
  if (!epoch.is_complete && is_report_complete(scenario_, epoch_index, *report)) {
    epoch.is_complete = true;
    const int64_t delay_us = report->received_us - scenario_.get_epoch_span(epoch_index).end_us;
    log_info("epoch {}/{}: complete report after {:.2f} s, with {} gaps", epoch_index + 1,
             epochs_.size(), convert_to_seconds(delay_us), report->gaps.size());
  }
  std::vector<ObservedReport>& reports = epoch.observed.reports;
  const auto known = std::ranges::find(reports, report->revision, &ObservedReport::revision);
  if (known == reports.end()) {
    reports.push_back(std::move(*report));
  } else if (known->listing < listing) {
    report->received_us = std::min(report->received_us, known->received_us);
    *known = std::move(*report);
  }
  std::ranges::stable_sort(reports, {}, &ObservedReport::received_us);
}

// Requests run concurrently, so a slow answer with an earlier revision can arrive after the final
// revision. That one is then listed again, with the time of this read.
void ApiMonitor::read_final_report(ResultClient& client, size_t collector_index,
                                   size_t epoch_index) {
  read_report(client, collector_index, epoch_index, Listing::kAllPaths);
  EpochState& epoch = epochs_[epoch_index];
  std::vector<ObservedReport>& reports = epoch.observed.reports;
  const auto report =
      std::ranges::find(reports, epoch.views[collector_index].revision, &ObservedReport::revision);
  if (reports.end() - report > 1) reports.emplace_back(*report).received_us = get_time_us();
  if (reports.empty() || reports.back().flood_prefixes.empty()) return;
  std::optional<ObservedReport>& others = epoch.observed.report_without_floods;
  others = client.read_paths_without_floods(deployment_.timing.get_epoch(start_us_) + epoch_index,
                                            egress_samples_[epoch_index].get_routers());
  if (others) subtract_start_time(start_us_, *others);
}

uint16_t ApiMonitor::get_leader_index() const {
  const std::lock_guard lock(mutex_);
  return leader_.index;
}

bool ApiMonitor::is_settled() const {
  if (!options_.observes_reports) return true;
  const std::lock_guard lock(mutex_);
  for (size_t index = 0; index < epochs_.size(); ++index) {
    const ObservedEpoch& epoch = epochs_[index].observed;
    if (!epoch.queryable_us || !is_report_settled(scenario_, index, epoch.reports.back())) {
      return false;
    }
  }
  return true;
}

void ApiMonitor::stop_threads() {
  for (std::jthread& thread : threads_) thread.request_stop();
  threads_.clear();
}

// The byte coverage follows the merge. It stays null if a router's counters are unknown.
void ApiMonitor::wait_for_byte_coverage(ResultClient& client, size_t epoch_index,
                                        int64_t deadline_us) const {
  const Epoch epoch = deployment_.timing.get_epoch(start_us_) + epoch_index;
  for (; get_time_us() < deadline_us; usleep(kPollIntervalUs)) {
    const auto report = client.read_report(epoch, Listing::kNone, /*keeps_json=*/false);
    if (!report || report->figures.byte_coverage) return;
  }
}

std::optional<double> ApiMonitor::read_min_steady_coverage(ResultClient& client,
                                                           const RouteTimeline& routes,
                                                           size_t epoch_index) const {
  const TimeSpan span = scenario_.get_epoch_span(epoch_index);
  const Epoch epoch = deployment_.timing.get_epoch(start_us_) + epoch_index;
  double minimum = 1;
  const auto visit_path = [&](std::span<const RouterId> path, double coverage) {
    if (coverage < minimum && routes.is_routed_throughout(span, path)) minimum = coverage;
  };
  for (const size_t limit : kWorstPathLimits) {
    const auto report = client.read_worst_paths(epoch, limit, visit_path);
    if (!report || !report->is_history_complete) return std::nullopt;
    if (minimum < 1 || report->claims.size() < limit) return minimum;
  }
  if (options_.egress_count > 0) return std::nullopt;
  client.read_report(epoch, Listing::kIncompletePaths, /*keeps_json=*/false, visit_path);
  return minimum;
}

std::vector<ObservedEpoch> ApiMonitor::collect_epochs(const RouteTimeline& routes) {
  stop_threads();
  std::vector<ObservedEpoch> results(epochs_.size());
  const int64_t deadline_us = get_time_us() + kByteCoverageTimeoutUs;
  const size_t collector_count = deployment_.collectors.size();
  run_tasks(epochs_.size(), {collector_count}, [&](size_t index, size_t /*thread_index*/) {
    for (size_t attempt = 0; attempt < collector_count; ++attempt) {
      const size_t collector = (index + attempt) % collector_count;
      ResultClient client(deployment_, collector, kPollTimeoutUs);
      const auto read_epoch = [&] {
        wait_for_byte_coverage(client, index, deadline_us);
        read_final_report(client, collector, index);
        epochs_[index].observed.min_steady_coverage =
            read_min_steady_coverage(client, routes, index);
      };
      if (try_request(read_epoch)) break;
    }
    results[index] = std::move(epochs_[index].observed);
  });
  return results;
}

std::set<std::string> ApiMonitor::get_failures() const {
  const std::lock_guard lock(mutex_);
  return failures_;
}

}  // namespace flowstitch::testbed
