#include "collector/node/future_totals.h"

#include <vector>

#include "collector/billing/billing_object.h"
#include "collector/replication/local_store.h"
#include "collector/totals/totals_store.h"

namespace flowstitch::collector {
namespace {

struct DayObjects {
  Epoch partition = 0;
  std::vector<ObjectRecord> past_records;
  size_t future_count = 0;
};

// Those of billing and of the long-term totals.
std::array<Epoch, 3> list_present_partitions(int64_t now_us) {
  const auto day = static_cast<Epoch>(now_us / kDayUs);
  return {day, get_totals_partition(kFiveMinutes, day), get_totals_partition(kHourly, day)};
}

// The last epoch that `object` sums, or 0.
Epoch read_last_summed_epoch(const StoredObject& object) {
  if (object.id.kind == ObjectKind::kLongTermTotals) return parse_totals(object).last_epoch();
  return object.id.kind == ObjectKind::kBillingTotals
             ? parse_object<pb::EpochTotals>(object).epoch()
             : 0;
}

DayObjects read_day_objects(Disk& disk, Epoch partition, Epoch open_epoch) {
  DayObjects objects{partition};
  LocalStore store(disk);
  for (const ObjectId& id : store.read_inventory(objects.partition).second) {
    std::optional<ObjectRecord> record = store.read_verified_object(id);
    if (!record) continue;
    if (read_last_summed_epoch({id, record->content}) >= open_epoch) {
      ++objects.future_count;
    } else {
      objects.past_records.push_back(*std::move(record));
    }
  }
  if (const std::string error = store.find_read_error(objects.partition, objects.partition);
      !error.empty()) {
    throw Error("{}", error);
  }
  return objects;
}

}  // namespace

size_t count_future_totals(Disk& disk, const Timing& timing, int64_t now_us) {
  size_t count = 0;
  for (const Epoch partition : list_present_partitions(now_us)) {
    count += read_day_objects(disk, partition, timing.get_epoch(now_us)).future_count;
  }
  return count;
}

// The former segments go last, so that an interruption loses no totals.
void remove_future_totals(Disk& disk, const Timing& timing, int64_t now_us) {
  for (const Epoch partition : list_present_partitions(now_us)) {
    DayObjects objects = read_day_objects(disk, partition, timing.get_epoch(now_us));
    if (objects.future_count == 0) continue;
    const std::string directory = get_epoch_directory(objects.partition);
    const std::vector<std::string> former_names = disk.list_directory(directory);
    LocalStore(disk).write_objects(std::move(objects.past_records));
    for (const std::string& name : former_names) disk.remove_path(directory + "/" + name);
  }
}

}  // namespace flowstitch::collector
