// A piece is the saved totals of consecutive epochs within one step. It is usually the whole step.
// See docs/formats/totals.md.
#pragma once

#include <span>
#include <vector>

#include "collector/merge/epoch_identity.h"
#include "collector/totals/series.h"

namespace flowstitch::collector {

struct Piece {
  ObjectId id;
  EpochRange range;
  Epoch first_stored_epoch = 0;
  uint64_t digest = 0;
  uint64_t previous_digest = 0;
  uint64_t next_digest = 0;
  int64_t version = 0;
};

// The disjoint pieces that cover the most epochs, and among those the newest. Ascending.
std::vector<Piece> select_pieces(std::vector<Piece> pieces);

// Epochs within one step, with their piece or the need for one.
struct PlannedRange {
  EpochRange range;
  std::span<const EpochIdentity> epochs;  // The stored and served ones.
  const Piece* piece = nullptr;           // Null if `epochs`, which then has one, must be summed.
  bool is_replacement = false;            // An outdated piece has exactly `range`.
};

// Divides `epochs` and `pieces`, which ascend, into ascending ranges. `served` are the epochs that
// can be summed, and `epochs` reaches one further. A piece stays as it is once one of its epochs
// has expired.
std::vector<PlannedRange> plan_pieces(const Timing& timing, int64_t step_us,
                                      std::span<const Piece> pieces,
                                      std::span<const EpochIdentity> epochs,
                                      const EpochRange& served);

// Those of the ascending `epochs` in `range`.
std::span<const EpochIdentity> select_identities(std::span<const EpochIdentity> epochs,
                                                 const EpochRange& range);

// The digest of the epoch after `range`, or 0 if `epochs` lacks it.
inline uint64_t find_next_digest(std::span<const EpochIdentity> epochs, const EpochRange& range) {
  const auto next = select_identities(epochs, {range.last + 1, range.last + 1});
  return next.empty() ? 0 : next[0].digest;
}

// The epochs that start in the same step as `epoch`.
inline EpochRange get_step_epochs(const Timing& timing, int64_t step_us, Epoch epoch) {
  const int64_t start_us = timing.get_start_us(epoch) / step_us * step_us;
  return select_started_epochs(timing, start_us, start_us + step_us);
}

}  // namespace flowstitch::collector
