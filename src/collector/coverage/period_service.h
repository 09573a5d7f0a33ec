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
  CoveragePeriod read_period(EpochRange range, const MergeWait& wait = {kReportMergeWait});

  // If `period` starts after `requested_first` because the deployment did, records that in it.
  void mark_deployment_start(Epoch requested_first, CoveragePeriod& period);

  // Implements PeerSummaryFunction. Computes nothing and needs no quorum.
  pb::CoverageSummaryList list_cached_summaries(const EpochRange& range, SummaryUnit unit);

  // Sums and saves some of the blocks that have no file, newest first. Call it periodically, from
  // one thread, so that no request needs to.
  void prepare_blocks();

 private:
  class Reader;
  using Digests = std::span<const EpochDigest>;

  struct Block {
    uint64_t digest = 0;
    bool is_prepared = false;  // prepare_blocks has nothing to do for it.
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
  Epoch next_prepared_epoch_ = UINT64_MAX;  // prepare_blocks continues at or before it.

  std::mutex mutex_;
  std::map<Epoch, BlockPointer> blocks_;  // By their first possible epoch.
};

}  // namespace flowstitch::collector
