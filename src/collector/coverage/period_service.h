#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "collector/coverage/coverage_totals.h"
#include "collector/coverage/summary_service.h"

namespace flowstitch::collector {

inline constexpr Epoch kBlockEpochCount = 64;
// The greatest range of one PeerSummaryFunction call.
inline constexpr Epoch kMaxFetchedSummaryCount = 1024;

enum class MissingReports {
  kCompute,
  kRequest,  // From the pipeline. See SummaryService::find_summary.
};

enum class SummaryUnit { kEpoch, kBlock };

// Returns the summaries that another replica of the shard has cached, or none if no replica
// answers.
using PeerSummaryFunction = std::function<pb::CoverageSummaryList(const EpochRange&, SummaryUnit)>;

// Gives the coverage of long periods. It keeps the sums of aligned blocks of epochs in memory and
// on disk, and copies missing blocks and summaries from another replica before it computes any.
// Thread-safe.
class PeriodService {
 public:
  PeriodService(ReportService& reports, SummaryService& summaries, ObjectStore& store,
                PeerSummaryFunction fetch_peer_summaries);

  // Omits the epochs that have no objects or no report yet. For a long period, it computes missing
  // reports for only a few seconds, and counts the others as pending. Throws UnavailableError.
  CoveragePeriod read_period(EpochRange range, const MergeWait& wait = {kReportMergeWait},
                             MissingReports missing_reports = MissingReports::kCompute);

  // The deployment starts with the first epoch in which a router recorded. If that follows
  // `requested_first`, records it in `period`.
  void mark_deployment_start(Epoch requested_first, CoveragePeriod& period);

  // Implements PeerSummaryFunction. Computes nothing and needs no quorum.
  pb::CoverageSummaryList list_cached_summaries(const EpochRange& range, SummaryUnit unit);

  // The figures of those of the ascending `epochs` that have a current summary. Computes no report.
  std::vector<EpochFigures> list_cached_figures(std::span<const EpochDigest> epochs);
  ExternalEvidence& get_evidence() { return reports_.get_evidence(); }

  // Sums and saves the block that contains `epoch`, so that no request needs to. Returns false if
  // a summary is still incomplete.
  bool prepare_block(Epoch epoch, const std::stop_token& stop = {});
  // Frees the memory of the blocks and summaries that have expired.
  void evict_expired_epochs();

 private:
  class Reader;
  using Digests = std::span<const EpochDigest>;

  struct Block {
    uint64_t digest = 0;
    bool is_prepared = false;  // It has a file.
    CoveragePeriod period;
  };
  using BlockPointer = std::shared_ptr<const Block>;

  uint64_t compute_block_digest(Digests epochs) const;
  // From memory or from its file. Returns nullptr unless it describes exactly `epochs`.
  BlockPointer find_block(Digests epochs);
  // Keeps `message` in memory if it is a current block of `epochs`, and otherwise returns nullptr.
  BlockPointer adopt_block(Digests epochs, const pb::CoverageBlock& message, bool is_prepared);
  void keep_block(Digests epochs, const BlockPointer& block);

  ReportService& reports_;
  SummaryService& summaries_;
  ObjectStore& store_;
  const PeerSummaryFunction fetch_peer_summaries_;

  std::mutex mutex_;
  std::map<Epoch, BlockPointer> blocks_;  // By their first possible epoch.
};

}  // namespace flowstitch::collector
