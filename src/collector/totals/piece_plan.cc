#include "collector/totals/piece_plan.h"

#include <algorithm>

#include "collector/totals/step_summer.h"

namespace flowstitch::collector {
namespace {

// A previous digest of 0 may mean that this epoch has expired.
bool is_piece_current(const Piece& piece, std::span<const EpochIdentity> epochs) {
  return piece.digest == hash_epoch_digests(epochs) &&
         (epochs.front().previous_digest == 0 ||
          epochs.front().previous_digest == piece.previous_digest);
}

}  // namespace

// Weighted interval scheduling. The writer of the newest piece has checked the rest of its chain.
std::vector<Piece> select_pieces(std::vector<Piece> pieces) {
  std::ranges::sort(pieces, {}, [](const Piece& piece) {
    return std::tuple(piece.range.last, piece.range.first, piece.version, piece.id);
  });
  struct Chain {
    uint64_t epoch_count = 0;
    int64_t version = 0;    // The greatest since the last epoch boundary that no piece crosses.
    size_t end = 0;         // One more than the index of its last piece.
    size_t prefix_end = 0;  // The index of the chain that this piece extends.
  };
  // Element i is the best chain of the first i pieces.
  std::vector<Chain> chains(pieces.size() + 1);
  std::vector<Epoch> least_firsts(pieces.size() + 1, UINT64_MAX);  // Of the pieces from i on.
  for (size_t index = pieces.size(); index-- > 0;) {
    least_firsts[index] = std::min(least_firsts[index + 1], pieces[index].range.first);
  }
  for (size_t index = 0; index < pieces.size(); ++index) {
    const Piece& piece = pieces[index];
    if (index > 0 && pieces[index - 1].range.last < least_firsts[index]) chains[index].version = 0;
    const size_t prefix_end =
        std::ranges::partition_point(
            pieces, [&](const Piece& other) { return other.range.last < piece.range.first; }) -
        pieces.begin();
    const Chain& prefix = chains[prefix_end];
    const Chain chain{prefix.epoch_count + piece.range.get_epoch_count(),
                      std::max(prefix.version, piece.version), index + 1, prefix_end};
    const Chain& best = chains[index];
    const bool is_better =
        std::pair(chain.epoch_count, chain.version) >= std::pair(best.epoch_count, best.version);
    chains[index + 1] = is_better ? chain : best;
  }
  std::vector<Piece> selected;
  for (Chain chain = chains.back(); chain.end > 0; chain = chains[chain.prefix_end]) {
    selected.push_back(pieces[chain.end - 1]);
  }
  std::ranges::reverse(selected);
  return selected;
}

std::span<const EpochIdentity> select_identities(std::span<const EpochIdentity> epochs,
                                                 const EpochRange& range) {
  const auto begin = std::ranges::lower_bound(epochs, range.first, {}, &EpochIdentity::epoch);
  return {begin,
          std::ranges::upper_bound(begin, epochs.end(), range.last, {}, &EpochIdentity::epoch)};
}

std::vector<PlannedRange> plan_pieces(const Timing& timing, int64_t step_us,
                                      std::span<const Piece> pieces,
                                      std::span<const EpochIdentity> epochs,
                                      const EpochRange& served) {
  std::vector<PlannedRange> plan;
  Epoch next = served.first;
  const auto add_ranges_until = [&](Epoch last) {
    for (auto rest = select_identities(epochs, {next, last}); !rest.empty();) {
      const EpochRange step = get_step_epochs(timing, step_us, rest.front().epoch);
      const EpochRange range{std::max(step.first, next), std::min(step.last, last)};
      plan.push_back({range, select_identities(rest, range)});
      rest = rest.subspan(plan.back().epochs.size());
    }
  };
  for (const Piece& piece : pieces) {
    add_ranges_until(std::min(piece.range.first - 1, served.last));
    const auto inputs = select_identities(epochs, piece.range);
    const bool is_outdated = piece.range.first >= served.first && piece.range.last <= served.last &&
                             !inputs.empty() &&
                             (!is_piece_current(piece, inputs) ||
                              piece.next_digest != find_next_digest(epochs, piece.range));
    plan.push_back({piece.range, inputs, is_outdated ? nullptr : &piece, is_outdated});
    next = std::max(next, piece.range.last + 1);
  }
  add_ranges_until(served.last);
  return plan;
}

}  // namespace flowstitch::collector
