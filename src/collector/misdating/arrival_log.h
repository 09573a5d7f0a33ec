// What one collector has observed of its clock and of the routers' uploads. It is the
// evidence that tells a wrong recording from a right one.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/protocol/object.h"

namespace flowstitch::collector {

using RouterProcess = std::pair<uint16_t, uint64_t>;  // The router and its incarnation.

inline bool is_recorded_by_router(const ObjectId& id) {
  return id.kind == ObjectKind::kBatch || id.kind == ObjectKind::kManifest;
}

// The last ended epochs, whose uploads may be under way.
inline constexpr Epoch kUploadEpochCount = 2;

class ArrivalLog {
 public:
  ArrivalLog() = default;
  // Continues the log of a former process. See docs/formats/arrival-log.md. Throws Error.
  explicit ArrivalLog(std::string_view encoded);
  std::string encode_log() const;

  // Must precede the other methods that change the log, with `has_stepped` true in the first call.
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
    uint64_t segment_index = 0;
  };

  std::optional<size_t> find_segment_index(const RouterProcess& process, Epoch epoch) const;

  bool is_resuming_ = false;  // The last segment is that of a former process.
  std::vector<ClockSegment> segments_;
  std::map<RouterProcess, std::vector<TimelyRange>> timely_ranges_;
};

}  // namespace flowstitch::collector
