#pragma once

#include "testbed/oracle/result_client.h"
#include "testbed/traffic/traffic.h"

namespace flowstitch::testbed {

// Reads the results of an ended run from whichever collector answers. A method throws
// UnavailableError if none does for two minutes. Thread-safe.
class ClusterReader {
 public:
  // `start_us` is the Unix time of the first epoch. Readers with different values of `worker_index`
  // prefer different collectors. The references must outlive the reader.
  ClusterReader(const Scenario& scenario, const Deployment& deployment, int64_t start_us,
                size_t worker_index)
      : scenario_(scenario),
        deployment_(deployment),
        start_us_(start_us),
        worker_index_(worker_index) {}

  // The report of each epoch, without paths, once it is settled or scenario time `deadline_us` has
  // passed.
  std::vector<ObservedEpoch> wait_for_reports(int64_t deadline_us) const;
  // The versions stored since Unix time `from_us`.
  std::map<uint32_t, ObservedVersion> read_versions(int64_t from_us) const;
  // Also throws UnavailableError if a response ends after some rows.
  void read_rows(FlowSample sample, size_t epoch_index, RowKind kind,
                 const FlowRowHandler& handle_rows) const;
  // By epoch index. See ResultClient::read_row_revision.
  std::vector<std::string> read_row_revisions() const;
  // These fill the member of that name in each of `epochs`.
  void read_record_counts(std::span<ObservedEpoch> epochs) const;
  void read_timelines(std::span<ObservedEpoch> epochs) const;

 private:
  Epoch get_epoch(size_t index) const { return deployment_.timing.get_epoch(start_us_) + index; }
  // Tries one collector after another while `can_retry` is true.
  void call_collector(size_t epoch_index, const std::function<void(ResultClient&)>& send_request,
                      const bool& can_retry = true) const;
  void call_for_each_epoch(const std::function<void(ResultClient&, size_t)>& send_request) const;

  const Scenario& scenario_;
  const Deployment& deployment_;
  int64_t start_us_;
  size_t worker_index_;
};

}  // namespace flowstitch::testbed
