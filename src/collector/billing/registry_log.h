// The ordered log of registrations and closings. See docs/formats/billing.md.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "collector/billing/registry.h"
#include "common/api/time_range.h"
#include "common/protocol/object_store.h"

namespace flowstitch::collector {

// Only on kRegistryShard. Thread-safe. Every call uses a quorum and may throw UnavailableError.
class RegistryLog {
 public:
  RegistryLog(ObjectStore& store, uint16_t collector_index, std::function<int64_t()> get_time_us);

  // Of all entries. Cheap while there is no new one.
  std::shared_ptr<const Registry> read_registry() { return read_state()->registry; }

  // Appends `entry` directly after the entries of `base`, or returns false if another entry has
  // that index. After an UnavailableError, `entry` may still take that index, but never a later
  // one. Throws InputError if it is too large.
  bool try_append_entry(const Registry& base, pb::Registration entry);
  // Completes an append whose outcome a failure has left open.
  void recover_entry();

  // Saves large `bills` at once. They have no effect until the result is appended.
  pb::Registration make_closing_entry(const EpochRange& range, const std::string& bills);
  // Those of the first ClosedPeriod with exactly this range.
  std::optional<std::string> find_closed_bills(const EpochRange& range);

 private:
  struct State {
    uint64_t digest = 0;  // Of the partition, before its entries were read.
    uint32_t next_index = 0;
    std::vector<ObjectId> entry_ids;
    std::shared_ptr<const Registry> registry;
  };

  std::shared_ptr<const State> read_state();
  std::vector<StoredObject> read_entries();
  uint64_t make_proposer_id();

  ObjectStore& store_;
  const uint16_t collector_index_;
  const std::function<int64_t()> get_time_us_;
  std::atomic<uint64_t> proposal_count_ = 0;
  std::atomic<uint64_t> recovered_digest_ = 0;  // That of the last state that needed no recovery.
  std::mutex mutex_;
  std::shared_ptr<const State> state_;
};

}  // namespace flowstitch::collector
