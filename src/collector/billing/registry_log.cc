#include "collector/billing/registry_log.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <utility>

#include "collector/billing/billing_object.h"
#include "collector/billing/blob_store.h"
#include "collector/billing/log_consensus.h"
#include "common/protocol/object_ids.h"

namespace flowstitch::collector {
namespace {

// An accepted entry that the store then refused would block the log.
constexpr size_t kMaxLogEntryBytes = size_t{48} << 20;

// `object` without frozen bills, and with the entry that describes it.
std::string encode_registration_entry(const StoredObject& object) {
  auto registration = parse_object<pb::Registration>(object);
  const std::string id = encode_object_id(object.id);
  for (pb::ClosedPeriod& period : *registration.mutable_closed_periods()) period.clear_bills();
  pb::RegistrationEntry& entry = *registration.add_entries();
  entry.set_id(XXH3_64bits(id.data(), id.size()));
  entry.set_prefix_assignment_count(registration.prefix_assignments_size());
  *entry.mutable_predecessor_ids() = registration.predecessor_ids();
  return registration.SerializeAsString();
}

bool has_sequence_gap(const std::vector<StoredObject>& entries) {
  uint32_t next_index = 0;
  for (const StoredObject& entry : entries) {
    if (entry.id.sequence > next_index) return true;
    next_index = entry.id.sequence + 1;
  }
  return false;
}

}  // namespace

RegistryLog::RegistryLog(ObjectStore& store, uint16_t collector_index,
                         std::function<int64_t()> get_time_us)
    : store_(store), collector_index_(collector_index), get_time_us_(std::move(get_time_us)) {}

bool RegistryLog::try_append_entry(const Registry& base, pb::Registration entry) {
  const auto state = read_state();
  if (state->registry->get_entry_count() != base.get_entry_count()) return false;
  const std::vector<uint64_t>& head_ids = base.get_version().head_ids;
  entry.set_format_version(kBillingFormatVersion);
  entry.mutable_predecessor_ids()->Assign(head_ids.begin(), head_ids.end());
  const std::string proposal = entry.SerializeAsString();
  if (proposal.size() > kMaxLogEntryBytes) {
    throw InputError("the changes take {} bytes, and the limit is {}; divide them among tables",
                     proposal.size(), kMaxLogEntryBytes);
  }
  return decide_log_entry(store_, state->next_index, make_proposer_id(), proposal).content.view() ==
         proposal;
}

void RegistryLog::recover_entry() {
  const auto state = read_state();
  if (state->digest == recovered_digest_) return;
  if (has_accepted_proposal(store_, state->next_index)) try_append_entry(*state->registry, {});
  recovered_digest_ = state->digest;
}

pb::Registration RegistryLog::make_closing_entry(const EpochRange& range,
                                                 const std::string& bills) {
  pb::Registration entry;
  pb::ClosedPeriod& period = *entry.add_closed_periods();
  period.set_first_epoch(range.first);
  period.set_last_epoch(range.last);
  if (bills.size() <= kMaxBlobPartBytes) {
    period.set_bills(bills);
  } else {
    *period.mutable_large_bills() = write_blob(store_, bills);
  }
  return entry;
}

std::optional<std::string> RegistryLog::find_closed_bills(const EpochRange& range) {
  for (const StoredObject& object : read_entries()) {
    const auto registration = parse_object<pb::Registration>(object);
    for (const pb::ClosedPeriod& period : registration.closed_periods()) {
      if (EpochRange{period.first_epoch(), period.last_epoch()} != range) continue;
      return period.has_large_bills() ? read_blob(store_, period.large_bills()) : period.bills();
    }
  }
  return std::nullopt;
}

std::shared_ptr<const RegistryLog::State> RegistryLog::read_state() {
  const auto digests = store_.read_quorum_digests(kPermanentEpoch, kPermanentEpoch);
  State state{.digest = digests.empty() ? 0 : digests[0].digest};
  std::unique_lock lock(mutex_);
  if (state_ && state_->digest == state.digest) return state_;
  lock.unlock();
  const std::vector<StoredObject> entries = read_entries();
  state.next_index = get_next_sequence(entries);
  for (const StoredObject& entry : entries) state.entry_ids.push_back(entry.id);
  lock.lock();
  if (state_ && state_->entry_ids == state.entry_ids) {
    state.registry = state_->registry;
  } else {
    std::string registrations;
    for (const StoredObject& entry : entries) registrations += encode_registration_entry(entry);
    state.registry = std::make_shared<const Registry>(SharedBytes(std::move(registrations)));
  }
  return state_ = std::make_shared<const State>(std::move(state));
}

std::vector<StoredObject> RegistryLog::read_entries() {
  // Releases up to 0.5.0 could give several entries one index. The object id orders those.
  const auto read_sorted_entries = [&] {
    auto entries = store_.read_quorum_objects(kPermanentEpoch, {ObjectKind::kCustomer});
    std::ranges::sort(entries, {}, [](const StoredObject& entry) {
      return std::pair(entry.id.sequence, entry.id);
    });
    return entries;
  };
  std::vector<StoredObject> entries = read_sorted_entries();
  // A read that overlaps two appends may return only the second. The next read has both.
  size_t previous_count = 0;
  while (has_sequence_gap(entries) && entries.size() > previous_count) {
    previous_count = entries.size();
    entries = read_sorted_entries();
  }
  return entries;
}

// The time tells the processes of one collector apart.
uint64_t RegistryLog::make_proposer_id() {
  const std::array<uint64_t, 3> words{collector_index_, static_cast<uint64_t>(get_time_us_()),
                                      proposal_count_++};
  return XXH3_64bits(words.data(), sizeof words);
}

}  // namespace flowstitch::collector
