#pragma once

#include <deque>
#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <optional>

#include "collector/coverage/epoch_report.h"
#include "collector/history/earlier_history.h"
#include "collector/history/history_builder.h"
#include "common/base/metrics.h"

namespace flowstitch::collector {

// Publishes and revises the reports of one collector. An epoch's report is published after the
// epoch's end, once all of its inputs are saved or a timeout has passed. Every report derives from
// a quorum read. Thread-safe; the getters block and throw UnavailableError without a quorum.
class ReportService {
 public:
  using ReportHandler = std::function<void(Epoch, bool has_all_manifests)>;

  ReportService(const CoverageConfig& config, ObjectStore& store, HistoryBuilder& history_builder,
                std::function<int64_t()> get_time_us);

  // `handler` is called after each computed report, on its thread. Set it before any other call.
  void set_report_handler(ReportHandler handler) { handle_report_ = std::move(handler); }

  // Blocks while another replica's clock may have passed a publication time that this one has not:
  // at most twice the clock error. Afterwards, the getters return what any replica has published.
  void wait_for_publication_time() const;

  // Both return nullptr until the report is published. The result reflects every object of
  // `snapshot`. It may reflect later ones, except within a SnapshotScope, whose scan omits those.
  EpochReportPointer get_report(Epoch epoch);
  EpochReportPointer publish_report(EpochSnapshotPointer snapshot);

  // The newest of the recently computed summaries whose inputs are all in `snapshot`, if its bounds
  // hold for that. Computes nothing.
  std::optional<pb::CoverageSummary> find_earlier_summary(const EpochSnapshot& snapshot) const;

  // A quorum read, which gives an empty snapshot for an epoch without objects.
  EpochSnapshotPointer read_epoch(Epoch epoch);
  // Whether this replica has all manifests of `epoch`. Makes no quorum read.
  bool is_locally_settled(Epoch epoch) const;
  // Whether `summary` was computed by this release, for this deployment's configuration, with the
  // present external evidence.
  bool has_current_rules(const pb::CoverageSummary& summary) const;
  // Whether it also reflects the objects of `snapshot`.
  bool is_current(const pb::CoverageSummary& summary, const EpochSnapshotPointer& snapshot);

  ExternalEvidence& get_evidence() { return evidence_; }
  const Timing& get_timing() const { return config_.timing; }
  int64_t get_time_us() const { return get_time_us_(); }
  Epoch get_open_epoch() const { return config_.timing.get_epoch(get_time_us()); }

  // Does not block.
  void collect_metrics(Metrics& metrics) const;

 private:
  struct CachedReport {
    Epoch epoch = 0;
    std::mutex mutex;  // Held while the report is computed.
    EpochReportPointer report;
    size_t object_count = 0;
    int64_t next_revision_us = 0;
  };

  struct Revision {
    pb::CoverageSummary summary;
    std::vector<ObjectId> input_ids;  // Ascending.
  };

  int64_t find_publication_time_us(const EpochSnapshot& snapshot) const;
  EpochSnapshotPointer wait_for_inputs(EpochSnapshotPointer snapshot, int64_t idle_us);
  // Whether a report of `epoch` may wait for further uploads.
  bool is_arriving(Epoch epoch) const;
  // Updates `digest` to that of this replica's objects. True if it differed and they are settled.
  bool has_become_settled(Epoch epoch, uint64_t& digest) const;
  // A configuration whose report ends with an exception once the epoch is settled.
  CoverageConfig add_cancellation(const EpochSnapshot& snapshot) const;
  EpochReportPointer compute_report(const CoverageConfig& config,
                                    const EpochSnapshotPointer& snapshot,
                                    EpochReportPointer previous);
  std::shared_ptr<CachedReport> get_cached_report(Epoch epoch);

  const CoverageConfig config_;
  ObjectStore& store_;
  HistoryBuilder& history_builder_;
  const std::function<int64_t()> get_time_us_;
  ReportHandler handle_report_;
  EarlierHistoryCache earlier_histories_{store_};
  ExternalEvidence evidence_{config_.timing, store_, config_.is_router_active};

  mutable std::mutex mutex_;
  std::list<std::shared_ptr<CachedReport>> reports_;       // Most recently used first.
  std::deque<std::shared_ptr<const Revision>> revisions_;  // Newest first.
  uint64_t report_count_ = 0;
  int64_t total_compute_us_ = 0;
};

}  // namespace flowstitch::collector
