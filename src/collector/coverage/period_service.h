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

// The greatest range of one PeerSummaryFunction call.
inline constexpr Epoch kMaxFetchedSummaryCount = 1024;

// Returns the summaries that another replica of the shard has cached, or none if no replica
// answers.
using PeerSummaryFunction = std::function<pb::CoverageSummaryList(const EpochRange&)>;

// Gives the coverage of long periods. It keeps the sums of aligned blocks of epochs in memory, and
// copies missing summaries from another replica before it computes any. Thread-safe.
class PeriodService {
 public:
  PeriodService(ReportService& reports, SummaryService& summaries, ObjectStore& store,
                PeerSummaryFunction fetch_peer_summaries);

  // Omits the epochs that have no objects or no report yet. Throws UnavailableError.
  CoveragePeriod read_period(EpochRange range, const MergeWait& wait = {kReportMergeWait});

  // Implements PeerSummaryFunction. Computes nothing and needs no quorum.
  pb::CoverageSummaryList list_cached_summaries(const EpochRange& range);

  // Sums some of the blocks that are not in memory, newest first. Call it periodically, from one
  // thread, so that no request needs to.
  void prepare_blocks();

 private:
  class Reader;
  using Digests = std::span<const EpochDigest>;

  struct Block {
    uint64_t digest = 0;
    CoveragePeriod period;
  };

  uint64_t compute_block_digest(Digests epochs) const;
  std::shared_ptr<const Block> find_block(Digests epochs);

  ReportService& reports_;
  SummaryService& summaries_;
  ObjectStore& store_;
  const PeerSummaryFunction fetch_peer_summaries_;
  Epoch next_prepared_epoch_ = UINT64_MAX;  // prepare_blocks continues at or before it.

  std::mutex mutex_;
  std::map<Epoch, std::shared_ptr<const Block>> blocks_;  // By their first possible epoch.
};

}  // namespace flowstitch::collector
