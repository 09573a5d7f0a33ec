#include "collector/billing/billing_store.h"

#include <algorithm>
#include <random>

#include "collector/billing/registry.h"
#include "common/protocol/message.h"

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

}  // namespace

std::vector<EpochRange> split_by_day(const EpochRange& range, const Timing& timing) {
  std::vector<EpochRange> days;
  for (Epoch first = range.first; first <= range.last; first = days.back().last + 1) {
    days.push_back(
        {first, std::min(range.last, get_last_epoch_of_day(timing, get_day(timing, first)))});
  }
  return days;
}

pb::Registration BillingStore::read_registrations() const {
  pb::Registration combined;
  for (const StoredObject& object : read_in_sequence(kPermanentEpoch, ObjectKind::kCustomer)) {
    combined.MergeFrom(parse_object<pb::Registration>(object));
  }
  return combined;
}

void BillingStore::append_registration(const pb::Registration& registration) const {
  write_object(kPermanentEpoch, ObjectKind::kCustomer,
               get_next_sequence(read_in_sequence(kPermanentEpoch, ObjectKind::kCustomer)),
               registration.SerializeAsString());
}

SavedTotals BillingStore::read_totals(const EpochRange& range) const {
  const auto objects = read_in_sequence(get_day(timing_, range.first), ObjectKind::kBillingTotals);
  SavedTotals saved{.next_sequence = get_next_sequence(objects)};
  for (const StoredObject& object : objects) {
    auto totals = parse_object<pb::EpochTotals>(object);
    const Epoch epoch = totals.epoch();
    if (epoch >= range.first && epoch <= range.last) saved.by_epoch[epoch] = std::move(totals);
  }
  return saved;
}

void BillingStore::write_totals(const pb::EpochTotals& totals, uint32_t sequence) const {
  write_object(get_day(timing_, totals.epoch()), ObjectKind::kBillingTotals, sequence,
               totals.SerializeAsString());
}

EpochRange BillingStore::get_totals_range() const {
  const auto days = store_.list_local_epochs(kPermanentEpoch + 1, kFirstTimedEpoch - 1);
  if (days.empty()) return {1, 0};
  return {get_last_epoch_of_day(timing_, days.front().epoch - 1) + 1,
          get_last_epoch_of_day(timing_, days.back().epoch)};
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

void BillingStore::write_object(Epoch partition, ObjectKind kind, uint32_t sequence,
                                std::string content) const {
  std::random_device random;
  const uint64_t write_id = std::uniform_int_distribution<uint64_t>()(random);
  store_.write_quorum(
      {{partition, kind, collector_index_, write_id, sequence}, SharedBytes(std::move(content))});
}

}  // namespace flowstitch::collector
