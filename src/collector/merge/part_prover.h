// Proves that two record parts of one flow share no packet. The rules are in
// docs/internals/merge.md.
#pragma once

#include <cstdint>
#include <functional>

#include "common/base/time.h"
#include "common/flow/record.h"

namespace flowstitch::collector {

// A part, and where it was counted.
struct MergePart : RecordPart {
  Context context;
  uint64_t incarnation = 0;
  int64_t clock_error_us = 0;  // As its router reported it.
  // The results of PartSelector::select_parts.
  int64_t held_until_us = 0;  // A router may have held its packets for so long, by a delay record.
  bool has_single_arrivals = false;  // Its process has recorded each arrival of a packet once.
  bool is_dropped = false;           // Its packets are discarded, and cannot have left.
  bool has_unreliable_ttl = false;   // A router may have raised the TTL before or after it.
  bool is_counted = false;
  bool is_translated = false;  // Its packets may have entered the network with another key.
};

// As RouteProof::may_share_path.
using PathPredicate = std::function<bool(const Context& first, const Context& second)>;

class PartProver {
 public:
  // Uses times and TTLs if `legacy_paths` is empty. Otherwise it applies the rules of release
  // 0.3.0, which use times and routes, so that the epochs that it stored keep their rows.
  PartProver(const Timing& timing, Epoch epoch, PathPredicate legacy_paths);

  bool is_legacy() const { return static_cast<bool>(legacy_paths_); }

  // Whether a clock with this error can put a packet two epochs away from another router's copy.
  // Such a router's parts never count.
  bool is_clock_unusable(int64_t clock_error_us) const;

  bool are_disjoint(const MergePart& first, const MergePart& second) const;
  // Whether `part` may hold a packet of the translation record that has the part `translation`.
  bool may_follow_translation(const MergePart& translation, const MergePart& part) const;
  // Whether `part` may have counted a packet of the delay record's part `delay` before it left.
  bool may_precede_delay(const MergePart& part, const MergePart& delay) const;
  // Two parts with these exact TTLs and clock errors are disjoint if the gap from `earlier` to
  // `later` exceeds the result, unless the flow has a translation or delay record.
  int64_t get_max_transit_us(TtlRange earlier, TtlRange later, int64_t earlier_error_us,
                             int64_t later_error_us) const;

 private:
  int64_t sum_clock_errors_us(const MergePart& first, const MergePart& second) const;
  bool are_disjoint_by_ttls(const MergePart& first, const MergePart& second) const;
  bool are_disjoint_by_routes(const MergePart& first, const MergePart& second) const;
  bool is_overlap_within_history(const MergePart& first, const MergePart& second) const;

  Timing timing_;
  Epoch epoch_;
  PathPredicate legacy_paths_;
};

}  // namespace flowstitch::collector
