#include "collector/replication/maintenance.h"

#include "common/base/error.h"
#include "common/base/log.h"

namespace flowstitch::collector {
namespace {

constexpr int64_t kMaxScrubLagUs = 100 * kMillisecondUs;

}  // namespace

void Maintenance::handle_tick(int64_t now_us) {
  if (store_.get_first_retained_epoch() != removal_end_) start_removal(timing_.get_epoch(now_us));
  if (now_us >= next_retention_us_) start_retention(timing_.get_epoch(now_us));
  if (now_us >= next_scrub_us_) start_scrub(now_us);
}

void Maintenance::start_removal(Epoch open_epoch) {
  removal_end_ = store_.get_first_retained_epoch();
  write_executor_.submit_task(
      [this, open_epoch] {
        try {
          retention_.remove_expired_epochs(open_epoch);
        } catch (const Error& error) {
          log_error("cannot save the expiry of epochs: {}", error.what());
        }
      },
      [](int64_t /*end_us*/) {});
}

void Maintenance::start_retention(Epoch open_epoch) {
  next_retention_us_ = INT64_MAX;
  start_removal(open_epoch);  // Repeats one that has failed or was interrupted.
  write_executor_.submit_task(
      [this, open_epoch] {
        try {
          store_.retry_unreadable_epochs();
          retention_.update_vote(open_epoch);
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

void Maintenance::restore_omitted_objects() {
  std::vector<ObjectRecord> records = scrubber_.take_omitted_objects();
  if (records.empty()) return;
  log_warning("restoring {} objects that the index of epoch {} omits", records.size(),
              records.front().info.id.epoch);
  write_executor_.submit_task(
      [this, records = std::move(records)] {
        try {
          store_.write_objects(records);
        } catch (const Error& error) {
          log_error("{}; the next scrub tries again", error.what());
        }
      },
      [](int64_t /*end_us*/) {});
}

void Maintenance::start_scrub(int64_t now_us) {
  if (!scrubber_.has_unfinished_pass()) {
    if (now_us - scrub_start_us_ < options_.scrub_interval_us) return;
    scrub_start_us_ = now_us;
    scrubber_.start_pass();
  }
  const auto byte_count = std::make_shared<uint64_t>();
  // A tick is late by up to its period, so the steps keep their own schedule.
  const int64_t start_us =
      std::max(std::exchange(next_scrub_us_, INT64_MAX), now_us - kMaxScrubLagUs);
  scrub_executor_.submit_task(
      [this, byte_count] { *byte_count = scrubber_.verify_next_objects(); },
      [this, byte_count, start_us](int64_t end_us) {
        scrubbed_bytes_ += *byte_count;
        restore_omitted_objects();
        next_scrub_us_ = start_us + std::max(convert_to_scrub_us(*byte_count), kMillisecondUs);
        if (end_us >= next_scrub_us_) start_scrub(end_us);
      });
}

// By default, a pass takes at most about half of the interval.
int64_t Maintenance::convert_to_scrub_us(uint64_t byte_count) const {
  const auto needed_rate = static_cast<uint64_t>(2 * static_cast<double>(store_.get_used_bytes()) /
                                                 convert_to_seconds(options_.scrub_interval_us));
  const uint64_t rate = options_.scrub_bytes_per_second.value_or(
      std::max(needed_rate, options_.min_scrub_bytes_per_second));
  return static_cast<int64_t>(byte_count * kSecondUs / rate);
}

}  // namespace flowstitch::collector
