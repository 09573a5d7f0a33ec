#include "collector/replication/maintenance.h"

#include "common/base/error.h"
#include "common/base/log.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kScrubObjectsPerTask = 64;

}  // namespace

void Maintenance::handle_tick(int64_t now_us, const ShardClock& clock) {
  // The schedule moves with a clock that is set back.
  const int64_t step_us = now_us - std::exchange(last_tick_us_, now_us);
  for (int64_t* time_us : {&next_retention_us_, &next_scrub_us_, &scrub_start_us_}) {
    if (step_us < 0 && *time_us != INT64_MAX) *time_us += step_us;
  }
  if (now_us >= next_retention_us_) start_retention(clock);
  if (now_us >= next_scrub_us_) start_scrub(now_us);
}

void Maintenance::start_retention(const ShardClock& clock) {
  next_retention_us_ = INT64_MAX;
  write_executor_.submit_task(
      [this, clock] {
        try {
          retention_.apply_limits(clock);
          store_.write_index_files();
        } catch (const Error& error) {
          log_error("store maintenance failed: {}", error.what());
        }
      },
      // One run falls on each epoch's start, and so frees space before the uploads.
      [this, interval_us = timing_.epoch_us / 4](int64_t end_us) {
        next_retention_us_ = end_us - end_us % interval_us + interval_us;
      });
}

void Maintenance::start_scrub(int64_t now_us) {
  if (scrub_ids_.empty()) {
    if (scrub_end_ == 0) {
      if (now_us - scrub_start_us_ < options_.scrub_interval_us) return;
      scrub_start_us_ = now_us;
      scrub_end_ = UINT64_MAX;
    }
    const auto selections = store_.select_epochs(0, scrub_end_ - 1, 1);
    scrub_end_ = selections.empty() ? 0 : selections[0].epoch;
    scrub_ids_ = store_.read_inventory(scrub_end_).second;
  }
  const auto first_id =
      scrub_ids_.end() - std::min<ptrdiff_t>(std::ssize(scrub_ids_), kScrubObjectsPerTask);
  std::vector<ObjectId> ids(first_id, scrub_ids_.end());
  scrub_ids_.erase(first_id, scrub_ids_.end());
  const auto byte_count = std::make_shared<uint64_t>();
  next_scrub_us_ = INT64_MAX;
  scrub_executor_.submit_task(
      [&store = store_, ids = std::move(ids), byte_count] {
        for (const ObjectId& id : ids) {
          if (const auto record = store.read_verified_object(id)) *byte_count += record->info.size;
        }
      },
      [this, byte_count](int64_t end_us) {
        scrubbed_bytes_ += *byte_count;
        next_scrub_us_ = end_us + static_cast<int64_t>(*byte_count * kSecondUs /
                                                       options_.scrub_bytes_per_second);
      });
}

}  // namespace flowstitch::collector
