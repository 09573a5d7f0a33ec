// Totals as replicated objects. See docs/formats/billing.md.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "collector/billing/registry.h"
#include "common/api/time_range.h"
#include "common/protocol/object_store.h"

namespace flowstitch::collector {

inline constexpr int64_t kDayUs = 86'400 * kSecondUs;

// Splits `range` into the epochs that start on the same UTC day, ascending.
std::vector<EpochRange> split_by_day(const EpochRange& range, const Timing& timing);

// The fields of EpochTotals that tell whether they are outdated.
struct TotalsHeader {
  Epoch epoch = 0;
  uint64_t digest = 0;
  uint64_t previous_digest = 0;
  uint64_t object_count = 0;
  uint64_t prefix_digest = 0;  // For dense totals, the sum of their keys.
  uint64_t port_digest = 0;
  uint32_t merge_rules_version = 0;
  bool is_dense = false;
  bool awaits_byte_coverage = false;
  uint32_t router_count = 0;
  std::string witness_id;
  bool has_unlisted_port = false;  // A registered port has no count.
  bool replaces_other_recording = false;
};

struct StoredTotals {
  TotalsHeader header;
  SharedBytes content;  // A serialized EpochTotals.
  uint64_t content_hash = 0;
};

struct SavedTotals {
  std::map<Epoch, StoredTotals> by_epoch;  // The newest totals of each epoch.
  uint32_t next_sequence = 0;              // A write with this number replaces them.
};

// The SavedTotals of one day without their contents.
struct DayHeaders {
  uint64_t digest = 0;  // Of the day's partition.
  uint32_t next_sequence = 0;
  std::map<Epoch, TotalsHeader> by_epoch;
};

// Thread-safe. Every read and write uses a quorum and may throw UnavailableError.
class BillingStore {
 public:
  BillingStore(ObjectStore& store, const Timing& timing) : store_(store), timing_(timing) {}

  // `range` must lie within one day. Parses only objects whose headers are not cached.
  SavedTotals read_totals(const EpochRange& range);
  // Also the replaced ones, ascending by epoch. `range` must lie within one day.
  std::vector<StoredTotals> read_totals_history(const EpochRange& range);
  // Changes with every write of totals for the day of `epoch`.
  uint64_t read_day_digest(Epoch epoch) const;
  // For the day of `epoch`. Maps no file while that day's totals are unchanged.
  std::shared_ptr<const DayHeaders> read_day_headers(Epoch epoch);
  void write_totals(const pb::EpochTotals& totals, uint32_t sequence);
  // Discards the cached headers of the days before that of `epoch`.
  void evict_headers_before(Epoch epoch);
  // For a SnapshotScope, within which the totals of `range` need no further round trip.
  std::shared_ptr<PinnedSnapshot> pin_totals(const EpochRange& range);

  // The first epoch that has totals.
  std::optional<Epoch> find_first_billed_epoch();

 private:
  std::vector<StoredObject> read_in_sequence(Epoch partition, ObjectKind kind) const;
  TotalsHeader read_header(const StoredObject& object);

  ObjectStore& store_;
  const Timing timing_;
  std::mutex header_mutex_;
  std::map<ObjectId, TotalsHeader> headers_;
  std::map<Epoch, std::shared_ptr<const DayHeaders>> day_headers_;  // By partition.
};

}  // namespace flowstitch::collector
