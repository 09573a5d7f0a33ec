// What one collector process has observed of its clock and of the routers' uploads. It is the
// evidence that tells a wrong recording from a right one.
#pragma once

#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "common/protocol/object.h"

namespace flowstitch::collector {

using RouterProcess = std::pair<uint16_t, uint64_t>;  // The router and its incarnation.

inline bool is_recorded_by_router(const ObjectId& id) {
  return id.kind == ObjectKind::kBatch || id.kind == ObjectKind::kManifest;
}

class ArrivalLog {
 public:
  // Must be called first, with `has_stepped` true.
  void set_open_epoch(Epoch open_epoch, bool has_stepped);
  // `epoch` is open or has just ended, and holds an object of `process`.
  void add_timely_arrival(const RouterProcess& process, Epoch epoch);
  void forget_epochs_before(Epoch epoch);

  // True if `reference` arrived on time for `epoch`, whereas `suspect` arrived late, or between two
  // steps of the collector's clock that left and rejoined the time of `reference`.
  bool shows_wrong_clock(Epoch epoch, const RouterProcess& suspect,
                         const RouterProcess& reference) const;

 private:
  // The open epochs between two clock steps.
  struct ClockSegment {
    Epoch first_epoch = 0;
    Epoch last_epoch = 0;
  };
  struct TimelyRange {
    Epoch first_epoch = 0;
    Epoch last_epoch = 0;
    size_t segment_index = 0;
  };

  std::optional<size_t> find_segment_index(const RouterProcess& process, Epoch epoch) const;

  std::vector<ClockSegment> segments_;
  std::map<RouterProcess, std::vector<TimelyRange>> timely_ranges_;
};

}  // namespace flowstitch::collector
