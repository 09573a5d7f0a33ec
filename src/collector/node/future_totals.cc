#include "collector/node/future_totals.h"

#include <vector>

#include "collector/billing/billing_object.h"
#include "collector/replication/local_store.h"

namespace flowstitch::collector {
namespace {

struct DayObjects {
  Epoch day = 0;
  std::vector<ObjectRecord> past_records;
  size_t future_count = 0;
};

DayObjects read_day_objects(Disk& disk, const Timing& timing, int64_t now_us) {
  DayObjects objects{static_cast<Epoch>(now_us / kDayUs)};
  LocalStore store(disk);
  for (const ObjectId& id : store.read_inventory(objects.day).second) {
    std::optional<ObjectRecord> record = store.read_verified_object(id);
    if (!record) continue;
    if (id.kind == ObjectKind::kBillingTotals &&
        parse_object<pb::EpochTotals>({id, record->content}).epoch() >= timing.get_epoch(now_us)) {
      ++objects.future_count;
    } else {
      objects.past_records.push_back(*std::move(record));
    }
  }
  if (const std::string error = store.find_read_error(objects.day, objects.day); !error.empty()) {
    throw Error("{}", error);
  }
  return objects;
}

}  // namespace

size_t count_future_totals(Disk& disk, const Timing& timing, int64_t now_us) {
  return read_day_objects(disk, timing, now_us).future_count;
}

// The former segments go last, so that an interruption loses no totals.
void remove_future_totals(Disk& disk, const Timing& timing, int64_t now_us) {
  DayObjects objects = read_day_objects(disk, timing, now_us);
  if (objects.future_count == 0) return;
  const std::string directory = get_epoch_directory(objects.day);
  const std::vector<std::string> former_names = disk.list_directory(directory);
  LocalStore(disk).write_objects(std::move(objects.past_records));
  for (const std::string& name : former_names) disk.remove_path(directory + "/" + name);
}

}  // namespace flowstitch::collector
