// The records of some epochs of one shard, with the results of merge, sorted by address and stored
// in columns. See docs/internals/indexes.md and docs/formats/run.md.
#pragma once

#include <array>
#include <memory>
#include <span>
#include <vector>

#include "collector/merge/epoch_identity.h"
#include "collector/runs/stripe.h"
#include "common/batch/address_range.h"
#include "common/batch/batch_encoder.h"
#include "common/protocol/format_versions.h"

namespace flowstitch::collector {

// The first and the last epoch of a run differ by less than this.
inline constexpr Epoch kMaxRunEpochSpan = 1 << 16;

struct RunEpoch {
  EpochIdentity identity;
  // These three are those of the merge whose results the run has.
  uint64_t revision = 0;
  uint64_t timing_bounds = 0;  // See kStatedTimingBounds.
  uint64_t merge_rules_version = 0;
  uint64_t record_count = 0;
  uint64_t flow_count = 0;
  uint64_t flow_bytes = 0;  // The sum over its merged flows.
  uint64_t batch_count = 0;

  // The merges of the adjacent epochs assume the current bounds and rules for this one, so any
  // other result could count a packet that they count too.
  bool has_current_merge(const Timing& timing) const {
    return are_bounds_current(timing_bounds, pack_timing_bounds(timing)) &&
           merge_rules_version == kMergeRulesVersion;
  }
};

// Adds what determines the rows of `epoch` to `hash`, for a RunTag.
uint64_t hash_run_epoch(uint64_t hash, const RunEpoch& epoch);

struct RunBatch {
  BatchInfo info;
  uint64_t record_hash = 0;  // The sum of hash_batch_record over its records.
  uint64_t size = 0;         // Of its content.
  uint32_t record_count = 0;
  // 0 for batch format 1. Merge has other rules for it, so a restored batch cannot replace it.
  uint32_t has_ttls = 0;

  ObjectId get_id() const {
    return {info.epoch, ObjectKind::kBatch, info.router, info.incarnation, info.sequence};
  }
};

// `repeat_count` earlier rows of the batch have the same key.
uint64_t hash_batch_record(const FlowRecord& record, uint64_t repeat_count);

// A stripe that may have rows whose leading address is in some of the searched ranges.
struct StripeMatch {
  StripeEntry entry;
  bool is_inside_range = false;  // If true, all of its rows do.
};

// Immutable and thread-safe. Functions throw CorruptDataError.
class Run {
 public:
  // Reads the last pages of `file`.
  explicit Run(RunFilePointer file);

  const RunFile& get_file() const { return *file_; }
  // Equal for two runs exactly if all of their bytes are.
  uint64_t get_content_checksum() const { return content_checksum_; }
  const EpochScale& get_scale() const { return header_.scale; }
  // Ascending, and not empty.
  const std::vector<RunEpoch>& get_epochs() const { return epochs_; }
  // Null if the run lacks `epoch`.
  const RunEpoch* find_epoch(Epoch epoch) const;
  // Ascending by id. Empty if the run lacks `epoch`.
  std::vector<RunBatch> list_batches(Epoch epoch) const;
  // By epoch offset, whether it is one of `epochs`. Has kMaxRunEpochSpan elements.
  std::vector<uint8_t> mark_epochs(std::span<const Epoch> epochs) const;

  uint64_t get_row_count(RunOrder order) const { return get_index(order).row_count; }
  uint64_t get_stripe_count(RunOrder order) const { return get_index(order).stripe_count; }
  // Up to `count` entries, from stripe `first` on.
  std::vector<StripeEntry> list_stripes(RunOrder order, uint64_t first = 0,
                                        uint64_t count = UINT64_MAX) const;
  // `ranges` are ascending and disjoint.
  std::vector<StripeMatch> find_stripes(RunOrder order, std::span<const AddressRange> ranges) const;

 private:
  friend class RunFooterWriter;

  struct OrderIndex {
    uint64_t offset = 0;  // Of its StripeEntry array.
    uint64_t stripe_count = 0;
    uint64_t row_count = 0;
  };
  struct Header {
    EpochScale scale;
    uint64_t epoch_count = 0;
    uint64_t batch_offset = 0;
    std::array<OrderIndex, kRunOrders.size()> indexes;
  };

  const OrderIndex& get_index(RunOrder order) const {
    return header_.indexes[static_cast<size_t>(order)];
  }

  RunFilePointer file_;
  uint64_t content_checksum_ = 0;
  Header header_;
  std::vector<RunEpoch> epochs_;
  // By order, the first address of each segment of its index.
  std::array<std::vector<NumericAddress>, kRunOrders.size()> segment_addresses_;
};

using RunPointer = std::shared_ptr<const Run>;

// Collects what follows the stripes of a run.
class RunFooterWriter {
 public:
  void add_stripe(RunOrder order, const StripeEntry& entry) {
    stripes_[static_cast<size_t>(order)].push_back(entry);
  }
  // Epochs must ascend.
  void add_epoch(RunEpoch epoch, std::span<const RunBatch> batches);
  // Completes the last page, and returns Run::get_content_checksum.
  uint64_t write_footer(const EpochScale& scale, PageWriter& writer) const;

 private:
  std::array<std::vector<StripeEntry>, kRunOrders.size()> stripes_;
  std::vector<RunEpoch> epochs_;
  std::vector<RunBatch> batches_;
};

}  // namespace flowstitch::collector
