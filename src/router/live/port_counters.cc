#include "router/live/port_counters.h"

#include <chrono>
#include <filesystem>
#include <thread>
#include <utility>

#include "common/base/error.h"
#include "common/base/log.h"

namespace flowstitch::router {

PortCounters::PortCounters(PortCounterOptions options)
    : options_(std::move(options)), start_us_(options_.clock.read_time_us()) {
  adopt_renamed_port_counters(options_.directory, options_.router_key);
  std::error_code error;
  if (std::filesystem::exists(options_.directory, error) ||
      options_.interfaces.resolve_roles(list_kernel_interfaces()).port_names.size() > 1) {
    counters_.emplace(options_, start_us_);
    const int64_t listed_us = options_.clock.read_time_us();
    check_counters(list_kernel_interfaces(), listed_us, true);
  }
  if (!counters_ || counters_->has_ports()) return;
  counters_.reset();
  remove_port_counters(options_.directory);
}

void PortCounters::check_counters(const KernelInterfaces& interfaces, int64_t listed_us,
                                  bool has_change, std::optional<InterfaceMap> new_map) {
  std::unique_lock lock(mutex_);
  if (new_map) options_.interfaces = std::move(*new_map);
  const InterfaceMap map = options_.interfaces.resolve_roles(interfaces);
  if (!counters_ && map.port_names.size() > 1) open_first_counters(interfaces, listed_us);
  if (!counters_) return;
  counters_->start_check(map, interfaces, listed_us, has_change);
  finish_check(lock);
}

// Releases `lock` while frames may be on their way to a hook.
void PortCounters::finish_check(std::unique_lock<std::mutex>& lock) {
  constexpr auto kPollInterval = std::chrono::milliseconds(5);
  const int64_t deadline_us = read_clock_us(CLOCK_MONOTONIC) + kMaxHookDelayUs;
  while (counters_->has_unseen_frames() && read_clock_us(CLOCK_MONOTONIC) < deadline_us) {
    lock.unlock();
    std::this_thread::sleep_for(kPollInterval);
    lock.lock();
  }
  counters_->finish_check();
}

// The first check has no ports, so that the next one adds them as it does any later one.
void PortCounters::open_first_counters(const KernelInterfaces& interfaces, int64_t listed_us) {
  try {
    counters_.emplace(options_, start_us_).start_check({}, interfaces, listed_us, true);
  } catch (const Error& error) {
    counters_.reset();
    if (std::exchange(open_error_, error.what()) != error.what())
      log_error("cannot start the port counters: {}", error.what());
  }
}

bool PortCounters::has_ports() const {
  const std::scoped_lock lock(mutex_);
  return counters_ && counters_->has_ports();
}

std::vector<PortReading> PortCounters::read_epoch(Epoch epoch) const {
  const std::scoped_lock lock(mutex_);
  return counters_ ? counters_->read_epoch(epoch) : std::vector<PortReading>{};
}

Epoch PortCounters::get_first_unsaved_epoch() const {
  const std::scoped_lock lock(mutex_);
  return counters_ ? counters_->get_first_unsaved_epoch()
                   : options_.timing.get_epoch(options_.clock.read_time_us());
}

void PortCounters::mark_epoch_saved(Epoch epoch) {
  const std::scoped_lock lock(mutex_);
  if (counters_) counters_->mark_epoch_saved(epoch);
}

}  // namespace flowstitch::router
