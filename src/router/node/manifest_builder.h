#pragma once

#include <map>
#include <span>
#include <vector>

#include "common/base/time.h"
#include "common/protocol/manifest.pb.h"
#include "router/capture/packet_source.h"
#include "router/node/checkpoint.pb.h"
#include "router/sampling/claim_ledger.h"
#include "router/sampling/sampler.h"

namespace flowstitch::router {

// Sets the measurement of the checkpoint's manifest.
void write_measurement(const TrafficMeter& meter, const RecordStore& records,
                       pb::EpochCheckpoint& checkpoint);
void write_link_readings(std::span<const LinkReading> links, pb::LinkReadings& readings);
// Sets the counts of refusals and the flood prefixes that have been shed, and lowers the retained
// shares of the claims to that of the table.
void write_overflow(const RecordStore& records, pb::Manifest& manifest);

// Collects the conditions under which a router recorded, and divides them among epochs.
class ManifestBuilder {
 public:
  ManifestBuilder(const Timing& timing, uint32_t record_budget)
      : timing_(timing), record_budget_(record_budget) {}

  void set_record_budget(uint32_t record_budget) { record_budget_ = record_budget; }

  // The first epoch continues the one that `earlier` describes.
  void resume_epoch(pb::Manifest earlier) { earlier_ = std::move(earlier); }

  void add_drop(const CaptureDrop& drop);
  // Applies to every unfinished epoch through `last_epoch`.
  void add_clock_error(Epoch last_epoch, int64_t error_us);

  // Rises whenever a drop or the clock error changes.
  uint64_t get_revision() const { return revision_; }
  // Returns the manifest without batches and with only the settings of the measurement, as if the
  // claims that have not ended lasted until the end of the epoch.
  pb::Manifest describe_epoch(Epoch epoch, const Sampler& sampler, const ClaimLedger& claims,
                              uint32_t hash_key_id) const;
  // Forgets what only concerns this or earlier epochs.
  void forget_epoch(Epoch epoch);

 private:
  void write_drops(Epoch epoch, pb::Manifest& manifest) const;

  Timing timing_;
  uint32_t record_budget_;
  pb::Manifest earlier_;
  uint64_t revision_ = 0;
  std::vector<CaptureDrop> drops_;
  std::map<Epoch, int64_t> clock_errors_us_;
};

}  // namespace flowstitch::router
