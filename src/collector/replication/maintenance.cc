#include "collector/replication/maintenance.h"

#include "common/base/error.h"
#include "common/base/log.h"

namespace flowstitch::collector {

void Maintenance::handle_tick(int64_t now_us, const ShardClock& clock, bool has_write_error) {
  // The schedule moves with a clock that is set back.
  const int64_t step_us = now_us - std::exchange(last_tick_us_, now_us);
  for (int64_t* time_us : {&next_retention_us_, &next_scrub_us_, &scrub_start_us_}) {
    if (step_us < 0 && *time_us != INT64_MAX) *time_us += step_us;
  }
  if (next_retention_us_ != INT64_MAX && retention_.can_resume_deletion()) next_retention_us_ = 0;
  if (now_us >= next_retention_us_) start_retention(clock, has_write_error);
  if (retention_.get_expiry_boundary() != submitted_expiry_boundary_) start_boundary_write();
  if (now_us >= next_scrub_us_) start_scrub(now_us);
}

void Maintenance::raise_latest_epoch(Epoch epoch) {
  if (epoch <= latest_epoch_) return;
  latest_epoch_ = epoch;
  write_executor_.submit_task(
      [this, epoch] {
        try {
          write_latest_epoch(store_.get_disk(), epoch);
        } catch (const Error& error) {
          log_error("cannot save the latest epoch: {}", error.what());
        }
      },
      [](int64_t /*end_us*/) {});
}

void Maintenance::start_boundary_write() {
  submitted_expiry_boundary_ = retention_.get_expiry_boundary();
  write_executor_.submit_task([this] { save_expiry_boundary(); }, [](int64_t /*end_us*/) {});
}

// Each retention run repeats a failed write.
void Maintenance::save_expiry_boundary() {
  try {
    store_.save_expiry_boundary(retention_.get_expiry_boundary());
  } catch (const Error& error) {
    log_error("cannot save the first unexpired epoch: {}", error.what());
  }
}

void Maintenance::start_retention(const ShardClock& clock, bool has_write_error) {
  next_retention_us_ = INT64_MAX;
  write_executor_.submit_task(
      [this, clock, has_write_error] {
        try {
          store_.retry_unreadable_epochs();
          retention_.apply_limits(clock, has_write_error);
          store_.write_index_files();
        } catch (const Error& error) {
          log_error("store maintenance failed: {}", error.what());
        }
        save_expiry_boundary();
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
  next_scrub_us_ = INT64_MAX;
  scrub_executor_.submit_task([this, byte_count] { *byte_count = scrubber_.verify_next_objects(); },
                              [this, byte_count](int64_t end_us) {
                                scrubbed_bytes_ += *byte_count;
                                restore_omitted_objects();
                                next_scrub_us_ =
                                    end_us + static_cast<int64_t>(*byte_count * kSecondUs /
                                                                  options_.scrub_bytes_per_second);
                              });
}

}  // namespace flowstitch::collector
