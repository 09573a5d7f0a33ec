#pragma once

#include <map>
#include <span>
#include <vector>

#include "common/base/time.h"
#include "common/protocol/manifest.pb.h"
#include "router/capture/packet_source.h"
#include "router/node/checkpoint.pb.h"
#include "router/sampling/assignment.h"
#include "router/sampling/range_eviction.h"
#include "router/sampling/sampler.h"

namespace flowstitch::router {

// Sets the measurement of the checkpoint's manifest.
void write_measurement(const TrafficMeter& meter, const RecordStore& records,
                       pb::EpochCheckpoint& checkpoint);
void write_link_readings(std::span<const LinkReading> links, pb::LinkReadings& readings);
// Sets retained_share and the counts of refusals.
void write_overflow(const TableStatus& status, pb::Manifest& manifest);

// Collects the conditions under which a router recorded, and divides them among epochs.
class ManifestBuilder {
 public:
  ManifestBuilder(const Timing& timing, uint32_t record_budget)
      : timing_(timing), record_budget_(record_budget) {}

  void set_record_budget(uint32_t record_budget) { record_budget_ = record_budget; }

  // The first epoch continues the one that `earlier` describes.
  void resume_epoch(pb::Manifest earlier) { earlier_ = std::move(earlier); }

  // `version` must be newer than all earlier ones.
  void begin_period(int64_t time_us, RouterVersionPointer version);

  // Both need a version whose period has begun and not ended.
  int64_t get_begin_us(uint32_t version) const { return periods_.at(version).begin_us; }
  void end_period(int64_t time_us, uint32_t version);

  void end_all_periods(int64_t time_us);
  // The versions whose periods lie in the open epoch, ascending.
  std::vector<ReceivedVersion> list_versions() const;
  // Removes `ranges` from all periods of the open epoch. Returns all ranges that were so removed.
  const RangesByHops& evict_ranges(const RangesByHops& ranges);

  void add_drop(const CaptureDrop& drop);
  // Applies to every unfinished epoch through `last_epoch`.
  void add_clock_error(Epoch last_epoch, int64_t error_us);

  // Rises whenever a period, a drop or the clock error changes.
  uint64_t get_revision() const { return revision_; }
  // Returns the manifest without batches and with only the settings of the measurement, as if no
  // period ended before the epoch does.
  pb::Manifest describe_epoch(Epoch epoch, const Sampler& sampler, uint32_t hash_key_id) const;
  // The same, but forgets what only concerns this or earlier epochs.
  pb::Manifest finish_epoch(Epoch epoch, const Sampler& sampler, uint32_t hash_key_id);

 private:
  struct Period {
    RouterVersionPointer version;
    int64_t begin_us;
    int64_t end_us = INT64_MAX;
  };

  void write_periods(Epoch epoch, pb::Manifest& manifest) const;
  void write_drops(Epoch epoch, pb::Manifest& manifest) const;
  void forget_epoch(Epoch epoch);

  Timing timing_;
  uint32_t record_budget_;
  pb::Manifest earlier_;
  uint64_t revision_ = 0;
  int64_t recording_since_us_ = 0;
  std::map<uint32_t, Period> periods_;  // By version.
  RangesByHops evicted_ranges_;
  std::vector<CaptureDrop> drops_;
  std::map<Epoch, int64_t> clock_errors_us_;
};

}  // namespace flowstitch::router
