// Registrations and totals as replicated objects. See docs/formats/billing.md.
#pragma once

#include <map>

#include "collector/billing/billing.pb.h"
#include "common/api/time_range.h"
#include "common/protocol/object_store.h"

namespace flowstitch::collector {

inline constexpr int64_t kDayUs = 86'400 * kSecondUs;

// Splits `range` into the epochs that start on the same UTC day, ascending.
std::vector<EpochRange> split_by_day(const EpochRange& range, const Timing& timing);

struct SavedTotals {
  std::map<Epoch, pb::EpochTotals> by_epoch;  // The newest totals of each epoch.
  uint32_t next_sequence = 0;                 // A write with this number replaces them.
};

// Thread-safe. Every call uses a quorum and may throw UnavailableError.
class BillingStore {
 public:
  BillingStore(ObjectStore& store, const Timing& timing, uint16_t collector_index)
      : store_(store), timing_(timing), collector_index_(collector_index) {}

  // The assignments of all registrations, in the order in which they were saved.
  pb::Registration read_registrations() const;
  void append_registration(const pb::Registration& registration) const;

  // `range` must lie within one day.
  SavedTotals read_totals(const EpochRange& range) const;
  void write_totals(const pb::EpochTotals& totals, uint32_t sequence) const;

  // The epochs of the days that have totals on this replica. Empty if there are none.
  EpochRange get_totals_range() const;

 private:
  std::vector<StoredObject> read_in_sequence(Epoch partition, ObjectKind kind) const;
  void write_object(Epoch partition, ObjectKind kind, uint32_t sequence, std::string content) const;

  ObjectStore& store_;
  Timing timing_;
  uint16_t collector_index_;
};

}  // namespace flowstitch::collector
