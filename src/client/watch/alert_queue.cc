#include "client/watch/alert_queue.h"

#include <unistd.h>

#include <cstring>
#include <filesystem>
#include <set>

#include "client/follow/output_file.h"
#include "client/watch/retry.h"
#include "common/api/json_text.h"
#include "common/base/error.h"
#include "common/base/file.h"
#include "common/base/log.h"
#include "common/base/time.h"

namespace flowstitch::client {
namespace {

constexpr size_t kMaxBatchAlertCount = 500;
constexpr int64_t kRefreshIntervalUs = 30 * kSecondUs;
constexpr const char* kUrgentExtension = ".threshold";
constexpr const char* kOrdinaryExtension = ".hunt";

// Empty if the file is corrupt, or has been deleted to free space.
Alerts read_saved_alerts(const std::string& path) {
  try {
    return Alert::parse(read_file(path)).get<Alerts>();
  } catch (const std::exception& error) {
    log_error("{} is unreadable, and its alerts are skipped: {}", path, error.what());
    return {};
  }
}

}  // namespace

AlertQueue::AlertQueue(AlertSink sink, const std::string& state_directory)
    : sink_(std::move(sink)),
      directory_(state_directory.empty() ? "" : state_directory + '/' + sink_.name) {
  if (directory_.empty()) return;
  std::filesystem::create_directories(directory_);
  const std::set<std::filesystem::path> paths(std::filesystem::directory_iterator(directory_), {});
  for (const std::filesystem::path& path : paths) {
    if (path.extension() != kUrgentExtension && path.extension() != kOrdinaryExtension) continue;
    (path.extension() == kUrgentExtension ? urgent_batches_ : batches_).push_back({path});
    next_number_ = std::max<uint64_t>(next_number_, strtoull(path.stem().c_str(), nullptr, 10) + 1);
  }
}

void AlertQueue::add_alerts(const Alerts& alerts, const std::stop_token& stop) {
  add_batches(alerts, /*is_urgent=*/false, stop);
}

void AlertQueue::add_urgent_alerts(const Alerts& alerts) {
  add_batches(alerts, /*is_urgent=*/true, {});
}

void AlertQueue::add_batches(const Alerts& alerts, bool is_urgent, const std::stop_token& stop) {
  for (auto begin = alerts.begin(); begin != alerts.end();) {
    const auto end = begin + std::min<ptrdiff_t>(kMaxBatchAlertCount, alerts.end() - begin);
    Batch batch{.alerts = Alerts(std::exchange(begin, end), end)};
    std::unique_lock lock(mutex_);
    const uint64_t number = next_number_++;
    lock.unlock();
    if (!directory_.empty()) {
      const std::string path = fmt::format("{}/{:020}{}", directory_, number,
                                           is_urgent ? kUrgentExtension : kOrdinaryExtension);
      const auto save_batch = [&] { write_file(path, format_json(*batch.alerts), 0600); };
      try {
        is_urgent ? save_batch() : retry_write(stop, save_batch);
        batch = {path};
      } catch (const std::exception& error) {
        if (!is_urgent) throw;
        log_error("{}; these alerts are kept in memory", error.what());
      }
    }
    lock.lock();
    (is_urgent ? urgent_batches_ : batches_).push_back(std::move(batch));
    has_batch_.notify_one();
  }
}

void AlertQueue::set_firing_alerts(Alerts alerts) {
  const std::lock_guard lock(mutex_);
  firing_alerts_ = std::move(alerts);
}

// A refused batch is halved, because it may be too large, or have only one unacceptable alert.
void AlertQueue::deliver_or_set_aside(const Alerts& alerts) {
  try {
    sink_.deliver_alerts(alerts);
  } catch (const InputError& error) {
    if (alerts.size() > 1) {
      const auto middle = alerts.begin() + std::ssize(alerts) / 2;
      deliver_or_set_aside({alerts.begin(), middle});
      return deliver_or_set_aside({middle, alerts.end()});
    }
    const std::string line = format_json(alerts.at(0));
    log_error("{}; the alert is {}", error.what(), line);
    if (directory_.empty()) return;
    try {
      OutputFile file(directory_ + "/refused.jsonl");
      file.append_bytes(line + '\n');
      file.sync_file();
    } catch (const Error& write_error) {
      log_error("{}", write_error.what());
    }
  }
}

// An alert leaves firing_alerts_ before its resolution is queued, so this never revives one.
void AlertQueue::refresh_firing_alerts() {
  const int64_t now_us = read_clock_us(CLOCK_MONOTONIC);
  std::unique_lock lock(mutex_);
  if (!sink_.needs_refresh || firing_alerts_.empty() || !urgent_batches_.empty() ||
      now_us < refresh_us_) {
    return;
  }
  const Alerts alerts = firing_alerts_;
  lock.unlock();
  deliver_or_set_aside(alerts);
  refresh_us_ = now_us + kRefreshIntervalUs;
}

bool AlertQueue::deliver_batch(const std::stop_token& stop) {
  refresh_firing_alerts();
  std::unique_lock lock(mutex_);
  if (!has_batch_.wait_for(lock, stop, std::chrono::seconds(1),
                           [&] { return !urgent_batches_.empty() || !batches_.empty(); })) {
    return false;
  }
  std::deque<Batch>& batches = urgent_batches_.empty() ? batches_ : urgent_batches_;
  const Batch batch = batches.front();
  lock.unlock();
  if (batch.alerts) {
    deliver_or_set_aside(*batch.alerts);
  } else if (const Alerts saved = read_saved_alerts(batch.path); !saved.empty()) {
    deliver_or_set_aside(saved);
    if (unlink(batch.path.c_str()) != 0 && errno != ENOENT) {
      log_error("cannot delete {}: {}", batch.path, strerror(errno));
    }
  }
  lock.lock();
  batches.pop_front();
  return true;
}

}  // namespace flowstitch::client
