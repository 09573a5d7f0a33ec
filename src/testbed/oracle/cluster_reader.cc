#include "testbed/oracle/cluster_reader.h"

#include <unistd.h>

#include "common/base/error.h"
#include "common/base/log.h"
#include "common/base/parallel.h"

namespace flowstitch::testbed {
namespace {

constexpr int64_t kReadTimeoutUs = 120 * kSecondUs;
constexpr int64_t kReadRetryIntervalUs = 500 * kMillisecondUs;
constexpr int64_t kTimelineTimeoutUs = 10 * kSecondUs;

}  // namespace

void ClusterReader::call_collector(size_t epoch_index,
                                   const std::function<void(ResultClient&)>& send_request,
                                   const bool& can_retry) const {
  const int64_t deadline_us = read_clock_us() + kReadTimeoutUs;
  const size_t collector_count = deployment_.collectors.size();
  for (size_t attempt = 0;; ++attempt, usleep(kReadRetryIntervalUs)) {
    ResultClient client(deployment_, (worker_index_ + epoch_index + attempt) % collector_count,
                        kReadTimeoutUs);
    try {
      return send_request(client);
    } catch (const UnavailableError&) {
      // One collector that does not answer takes the whole timeout.
      if (!can_retry || (attempt + 1 >= collector_count && read_clock_us() > deadline_us)) throw;
    }
  }
}

void ClusterReader::call_for_each_epoch(
    const std::function<void(ResultClient&, size_t)>& send_request) const {
  run_tasks(scenario_.epoch_count, {deployment_.collectors.size()},
            [&](size_t index, size_t /*thread_index*/) {
              call_collector(index, [&](ResultClient& client) { send_request(client, index); });
            });
}

std::vector<ObservedEpoch> ClusterReader::wait_for_reports(int64_t deadline_us) const {
  std::vector<ObservedEpoch> epochs(scenario_.epoch_count);
  call_for_each_epoch([&](ResultClient& client, size_t index) {
    for (;; usleep(kReadRetryIntervalUs)) {
      const auto report = client.read_report(get_epoch(index), ObservedReport::Listing::kNone,
                                             /*keeps_json=*/false);
      if (report) epochs[index].reports = {*report};
      if (report && is_report_settled(scenario_, index, *report)) return;
      if (read_clock_us() > start_us_ + deadline_us) return;
    }
  });
  return epochs;
}

std::map<uint32_t, ObservedVersion> ClusterReader::read_versions(int64_t from_us) const {
  std::map<uint32_t, ObservedVersion> versions;
  call_collector(
      0, [&](ResultClient& client) { versions = client.read_versions(from_us, start_us_); });
  return versions;
}

void ClusterReader::read_rows(FlowSample sample, size_t epoch_index, RowKind kind,
                              const FlowRowHandler& handle_rows) const {
  HttpParameters filters;
  if (sample.first_port > 0 || sample.last_port < UINT16_MAX) {
    filters.emplace_back("port", fmt::format("{}-{}", sample.first_port, sample.last_port));
  }
  bool can_retry = true;
  const auto handle_first_rows = [&](std::span<const FlowRow> rows) {
    can_retry = false;
    handle_rows(rows);
  };
  const auto send_request = [&](ResultClient& client) {
    client.read_rows(get_epoch(epoch_index), kind, handle_first_rows, filters);
  };
  call_collector(epoch_index, send_request, can_retry);
}

std::vector<std::string> ClusterReader::read_row_revisions() const {
  std::vector<std::string> revisions(scenario_.epoch_count);
  call_for_each_epoch([&](ResultClient& client, size_t index) {
    revisions[index] = client.read_row_revision(get_epoch(index));
  });
  return revisions;
}

void ClusterReader::read_record_counts(std::span<ObservedEpoch> epochs) const {
  call_for_each_epoch([&](ResultClient& client, size_t index) {
    epochs[index].record_counts = client.count_records(get_epoch(index));
  });
}

// A collector that had a fault knows the times of fewer nodes, so all collectors are asked.
void ClusterReader::read_timelines(std::span<ObservedEpoch> epochs) const {
  std::vector<std::map<Epoch, EpochTimeline>> answers(deployment_.collectors.size());
  run_tasks(answers.size(), {answers.size()}, [&](size_t index, size_t /*thread_index*/) {
    try {
      answers[index] = ResultClient(deployment_, index, kTimelineTimeoutUs)
                           .read_timelines({start_us_, start_us_ + scenario_.get_duration_us()});
    } catch (const UnavailableError& error) {
      log_warning("collector {} gave no timeline: {}", index, error.what());
    }
  });
  for (std::map<Epoch, EpochTimeline>& timelines : answers) {
    for (size_t index = 0; index < epochs.size(); ++index) {
      for (const auto& [phase, times] : timelines[get_epoch(index)]) {
        PhaseTimes& known_times = epochs[index].timeline[phase];
        if (times.node_count > known_times.node_count) known_times = times;
      }
    }
  }
}

}  // namespace flowstitch::testbed
