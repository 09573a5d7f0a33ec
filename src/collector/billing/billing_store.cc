#include "collector/billing/billing_store.h"

#include <xxhash.h>

#include <algorithm>
#include <numeric>

#include "common/protocol/message.h"
#include "common/protocol/object_ids.h"

namespace flowstitch::collector {
namespace {

Epoch get_day(const Timing& timing, Epoch epoch) { return timing.get_start_us(epoch) / kDayUs; }

Epoch get_last_epoch_of_day(const Timing& timing, Epoch day) {
  return timing.get_epoch(static_cast<int64_t>(day + 1) * kDayUs - 1);
}

uint32_t get_next_sequence(const std::vector<StoredObject>& objects) {
  return objects.empty() ? 0 : objects.back().id.sequence + 1;
}

template <typename Proto>
Proto parse_object(const StoredObject& object) {
  auto proto = parse_proto<Proto>(object.content.view());
  if (proto.format_version() != kBillingFormatVersion) {
    throw Error("a stored {} has format version {}; this release reads version {}",
                proto.GetTypeName(), proto.format_version(), kBillingFormatVersion);
  }
  return proto;
}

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

TotalsHeader make_header(const pb::EpochTotals& totals) {
  const auto& dense_keys = totals.dense_keys();
  return {.epoch = totals.epoch(),
          .digest = totals.digest(),
          .previous_digest = totals.previous_digest(),
          .object_count = totals.object_count(),
          .prefix_digest = dense_keys.empty()
                               ? totals.prefix_digest()
                               : std::accumulate(dense_keys.begin(), dense_keys.end(), uint64_t{0}),
          .port_digest = totals.port_digest(),
          .merge_rules_version = totals.merge_rules_version(),
          .is_dense = !dense_keys.empty(),
          .awaits_byte_coverage = totals.awaits_byte_coverage()};
}

}  // namespace

std::vector<EpochRange> split_by_day(const EpochRange& range, const Timing& timing) {
  std::vector<EpochRange> days;
  for (Epoch first = range.first; first <= range.last; first = days.back().last + 1) {
    days.push_back(
        {first, std::min(range.last, get_last_epoch_of_day(timing, get_day(timing, first)))});
  }
  return days;
}

std::shared_ptr<const Registry> BillingStore::read_registry() {
  const auto objects = read_in_sequence(kPermanentEpoch, ObjectKind::kCustomer);
  const std::scoped_lock lock(registry_mutex_);
  if (registry_ && std::ranges::equal(objects, registration_ids_, {}, &StoredObject::id)) {
    return registry_;
  }
  std::string registrations;
  std::vector<ObjectId> ids;
  for (const StoredObject& object : objects) {
    registrations += encode_registration_entry(object);
    ids.push_back(object.id);
  }
  registry_ = std::make_shared<const Registry>(SharedBytes(std::move(registrations)));
  registration_ids_ = std::move(ids);
  return registry_;
}

void BillingStore::append_registration(const pb::Registration& registration) {
  std::string content = registration.SerializeAsString();
  const auto objects = read_in_sequence(kPermanentEpoch, ObjectKind::kCustomer);
  // A client that fails over may have sent this request to another collector too.
  if (!objects.empty() && objects.back().content.view() == content) return;
  write_object(kPermanentEpoch, ObjectKind::kCustomer, get_next_sequence(objects),
               std::move(content));
}

std::optional<std::string> BillingStore::find_closed_bills(const EpochRange& range) const {
  for (const StoredObject& object : read_in_sequence(kPermanentEpoch, ObjectKind::kCustomer)) {
    const auto registration = parse_object<pb::Registration>(object);
    for (const pb::ClosedPeriod& period : registration.closed_periods()) {
      if (EpochRange{period.first_epoch(), period.last_epoch()} == range) return period.bills();
    }
  }
  return std::nullopt;
}

std::shared_ptr<PinnedSnapshot> BillingStore::pin_totals(const EpochRange& range) {
  return store_.pin_epochs(get_day(timing_, range.first), get_day(timing_, range.last));
}

SavedTotals BillingStore::read_totals(const EpochRange& range) {
  const auto objects = read_in_sequence(get_day(timing_, range.first), ObjectKind::kBillingTotals);
  SavedTotals saved{.next_sequence = get_next_sequence(objects)};
  for (const StoredObject& object : objects) {
    const TotalsHeader header = read_header(object);
    if (header.epoch < range.first || header.epoch > range.last) continue;
    saved.by_epoch[header.epoch] = {header, object.content};
  }
  return saved;
}

std::shared_ptr<const DayHeaders> BillingStore::read_day_headers(Epoch epoch) {
  const Epoch day = get_day(timing_, epoch);
  const std::vector<EpochDigest> digests = store_.read_quorum_digests(day, day);
  const uint64_t digest = digests.empty() ? 0 : digests[0].digest;
  std::unique_lock lock(header_mutex_);
  const auto cached = day_headers_.find(day);
  if (cached != day_headers_.end() && cached->second->digest == digest) return cached->second;
  lock.unlock();
  const SavedTotals saved = read_totals(
      {get_last_epoch_of_day(timing_, day - 1) + 1, get_last_epoch_of_day(timing_, day)});
  const auto headers = std::make_shared<DayHeaders>(DayHeaders{digest, saved.next_sequence});
  for (const auto& [saved_epoch, totals] : saved.by_epoch) {
    headers->by_epoch[saved_epoch] = totals.header;
  }
  lock.lock();
  return day_headers_[day] = headers;
}

void BillingStore::write_totals(const pb::EpochTotals& totals, uint32_t sequence) {
  write_object(get_day(timing_, totals.epoch()), ObjectKind::kBillingTotals, sequence,
               totals.SerializeAsString());
}

void BillingStore::evict_headers_before(Epoch epoch) {
  const std::scoped_lock lock(header_mutex_);
  headers_.erase(headers_.begin(), headers_.lower_bound({get_day(timing_, epoch)}));
  // The oldest day stays for find_first_billed_epoch.
  const auto end = day_headers_.lower_bound(get_day(timing_, epoch));
  if (end != day_headers_.begin()) day_headers_.erase(std::next(day_headers_.begin()), end);
}

std::optional<Epoch> BillingStore::find_first_billed_epoch() {
  const auto local_days = store_.list_local_epochs(kPermanentEpoch + 1, kFirstTimedEpoch - 1);
  const auto days = store_.read_quorum_digests(
      kPermanentEpoch + 1, local_days.empty() ? kFirstTimedEpoch - 1 : local_days.front().epoch);
  if (days.empty()) return std::nullopt;
  const Epoch first = get_last_epoch_of_day(timing_, days.front().epoch - 1) + 1;
  const auto headers = read_day_headers(first);
  return headers->by_epoch.empty() ? first : headers->by_epoch.begin()->first;
}

// Concurrent writers may use one sequence number. The object id then decides, on every replica.
std::vector<StoredObject> BillingStore::read_in_sequence(Epoch partition, ObjectKind kind) const {
  std::vector<StoredObject> objects;
  for (const EpochSnapshotPointer& snapshot : store_.read_quorum(partition, partition)) {
    std::ranges::copy_if(snapshot->objects, std::back_inserter(objects),
                         [&](const StoredObject& object) { return object.id.kind == kind; });
  }
  std::ranges::stable_sort(objects, {}, [](const StoredObject& item) { return item.id.sequence; });
  return objects;
}

TotalsHeader BillingStore::read_header(const StoredObject& object) {
  {
    const std::scoped_lock lock(header_mutex_);
    if (const auto entry = headers_.find(object.id); entry != headers_.end()) return entry->second;
  }
  const TotalsHeader header = make_header(parse_object<pb::EpochTotals>(object));
  const std::scoped_lock lock(header_mutex_);
  return headers_[object.id] = header;
}

// The id does not name the writer, so replicas that write the same content at once store it once.
void BillingStore::write_object(Epoch partition, ObjectKind kind, uint32_t sequence,
                                std::string content) {
  const ObjectId id{partition, kind, 0, XXH3_64bits(content.data(), content.size()), sequence};
  store_.write_quorum({id, SharedBytes(std::move(content))});
}

}  // namespace flowstitch::collector
