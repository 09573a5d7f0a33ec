#include "collector/billing/billing_store.h"

#include <algorithm>
#include <numeric>

#include "collector/billing/account_table.h"
#include "collector/billing/billing_object.h"

namespace flowstitch::collector {
namespace {

Epoch get_day(const Timing& timing, Epoch epoch) { return timing.get_start_us(epoch) / kDayUs; }

Epoch get_last_epoch_of_day(const Timing& timing, Epoch day) {
  return timing.get_epoch(static_cast<int64_t>(day + 1) * kDayUs - 1);
}

bool has_unlisted_port(const pb::EpochTotals& totals) {
  uint64_t listed_digest = 0;
  for (const pb::PortTotals& port : totals.ports()) {
    if (!port.has_missing_port()) listed_digest += hash_account_key(port.account_key());
  }
  return listed_digest != totals.port_digest();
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
          .awaits_byte_coverage = totals.awaits_byte_coverage(),
          .router_count = totals.router_count(),
          .witness_id = totals.witness_id(),
          .has_unlisted_port = has_unlisted_port(totals),
          .replaces_other_recording = totals.replaces_other_recording()};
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

std::shared_ptr<PinnedSnapshot> BillingStore::pin_totals(const EpochRange& range) {
  return store_.pin_epochs(get_day(timing_, range.first), get_day(timing_, range.last));
}

SavedTotals BillingStore::read_totals(const EpochRange& range) {
  const auto objects = read_in_sequence(get_day(timing_, range.first), ObjectKind::kBillingTotals);
  SavedTotals saved{.next_sequence = get_next_sequence(objects)};
  for (const StoredObject& object : objects) {
    const TotalsHeader header = read_header(object);
    if (header.epoch < range.first || header.epoch > range.last) continue;
    saved.by_epoch[header.epoch] = {header, object.content, object.id.incarnation};
  }
  return saved;
}

std::vector<StoredTotals> BillingStore::read_totals_history(const EpochRange& range) {
  std::vector<StoredTotals> history;
  for (const StoredObject& object :
       read_in_sequence(get_day(timing_, range.first), ObjectKind::kBillingTotals)) {
    const TotalsHeader header = read_header(object);
    if (header.epoch < range.first || header.epoch > range.last) continue;
    history.push_back({header, object.content, object.id.incarnation});
  }
  std::ranges::stable_sort(history, {}, [](const StoredTotals& item) { return item.header.epoch; });
  return history;
}

uint64_t BillingStore::read_day_digest(Epoch epoch) const {
  const Epoch day = get_day(timing_, epoch);
  const std::vector<EpochDigest> digests = store_.read_quorum_digests(day, day);
  return digests.empty() ? 0 : digests[0].digest;
}

std::shared_ptr<const DayHeaders> BillingStore::read_day_headers(Epoch epoch) {
  const Epoch day = get_day(timing_, epoch);
  const uint64_t digest = read_day_digest(epoch);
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
  // A request that has pinned `digest` must not get the headers of later totals.
  if (read_day_digest(epoch) != digest) return headers;
  lock.lock();
  return day_headers_[day] = headers;
}

void BillingStore::write_totals(const pb::EpochTotals& totals, uint32_t sequence) {
  store_.write_quorum(make_billing_object(get_day(timing_, totals.epoch()),
                                          ObjectKind::kBillingTotals, sequence,
                                          totals.SerializeAsString()));
}

void BillingStore::evict_headers_before(Epoch epoch) {
  const std::scoped_lock lock(header_mutex_);
  headers_.erase(headers_.begin(), headers_.lower_bound({get_day(timing_, epoch)}));
  // The oldest day stays for find_first_billed_epoch.
  const auto end = day_headers_.lower_bound(get_day(timing_, epoch));
  if (end != day_headers_.begin()) day_headers_.erase(std::next(day_headers_.begin()), end);
}

std::optional<Epoch> BillingStore::find_first_billed_epoch() {
  const auto local_days = store_.list_local_epochs(kPermanentEpoch + 1, kFirstTotalsPartition - 1);
  const auto days = store_.read_quorum_digests(kPermanentEpoch + 1, local_days.empty()
                                                                        ? kFirstTotalsPartition - 1
                                                                        : local_days.front().epoch);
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

}  // namespace flowstitch::collector
