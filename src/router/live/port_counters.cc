#include "router/live/port_counters.h"

#include <xxhash.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <thread>
#include <utility>

#include "common/base/error.h"
#include "common/base/log.h"
#include "router/live/bpf_objects.h"
#include "router/live/clock_origin.h"

namespace flowstitch::router {
namespace {

PortCounterState make_initial_state(const Timing& timing) {
  const int64_t now_us = read_clock_us();
  return {kPortFormatVersion,
          read_namespace_cookie(),
          static_cast<uint64_t>(timing.epoch_us),
          read_clock_origin_us(CLOCK_BOOTTIME),
          now_us,
          timing.get_epoch(now_us)};
}

// A port is counted beneath its VLAN interfaces, which a flowtable bypasses. It is also counted
// beneath a bond for transmission, because the members have the queues.
std::vector<PortKey> list_port_keys(const KernelInterfaces& interfaces, int interface_index) {
  constexpr int kVlanIdBitCount = 12;
  uint32_t vlan_ids = 0;
  for (int shift = 0; shift < 2 * kVlanIdBitCount; shift += kVlanIdBitCount) {
    const KernelInterface& interface = interfaces.at(interface_index);
    if (interface.vlan_id == 0 || !interfaces.contains(interface.vlan_parent_index)) break;
    vlan_ids |= uint32_t{interface.vlan_id} << shift;
    interface_index = interface.vlan_parent_index;
  }
  std::vector<PortKey> keys = {{static_cast<uint32_t>(interface_index), kPortReceives, vlan_ids}};
  if (interfaces.at(interface_index).kind != "bond") {
    keys.push_back({static_cast<uint32_t>(interface_index), kPortTransmits, vlan_ids});
    return keys;
  }
  for (const auto& [index, interface] : interfaces) {
    if (interface.master_index == interface_index)
      keys.push_back({static_cast<uint32_t>(index), kPortTransmits, vlan_ids});
  }
  return keys;
}

void add_traffic(const PortTraffic& part, PortTraffic& total) {
  total.packet_count += part.packet_count;
  total.byte_count += part.byte_count;
}

}  // namespace

PortCounters::PortCounters(PortCounterOptions options)
    : options_(std::move(options)),
      program_(options_.directory, make_initial_state(options_.timing),
               {sizeof(History), sizeof(CounterComparison)}),
      state_(program_.get_state()),
      device_map_(program_.get_descriptor("devices"), true),
      check_map_(program_.get_descriptor("device_checks"), false),
      binding_map_(program_.get_descriptor("bindings"), false),
      counter_map_(program_.get_descriptor("counters"), true),
      history_map_(program_.get_descriptor("histories"), false) {
  for (const PortKey& key : binding_map_.list_keys())
    bindings_[key] = *binding_map_.find_value(key);
  for (const PortKey& key : device_map_.list_keys())
    devices_[key].comparison = check_map_.find_value(key).value_or(CounterComparison{});
  const int64_t now_us = read_clock_us();
  update_ports(now_us);
  start_check(list_kernel_interfaces(), now_us, true);
  if (has_unseen_frames()) std::this_thread::sleep_for(std::chrono::microseconds(kMaxHookDelayUs));
  finish_check();
}

void PortCounters::update_ports(int64_t now_us) {
  const std::vector<std::string>& names = options_.interfaces.port_names;
  for (size_t index = 1; index < names.size(); ++index) {
    const uint64_t port_id = XXH3_64bits(names[index].data(), names[index].size());
    port_ids_.push_back(port_id);
    if (history_map_.find_value(port_id)) continue;
    counter_map_.write_value(port_id, {});
    history_map_.write_value(port_id, {now_us});
  }
  for (const uint64_t port_id : counter_map_.list_keys()) {
    if (std::ranges::count(port_ids_, port_id) > 0) continue;
    history_map_.erase_key(port_id);
    counter_map_.erase_key(port_id);
  }
}

void PortCounters::start_check(const KernelInterfaces& interfaces, int64_t listed_us,
                               bool has_change) {
  update_clock();
  update_bindings(interfaces);
  for (auto& [key, device] : devices_) {
    const KernelInterface& interface = interfaces.at(static_cast<int>(key.interface_index));
    DriverCounts driver;
    driver.add_interface(interface, key.direction == kPortTransmits);
    const uint64_t seen_count = count_seen_frames(key);
    device.comparison.add_sample({listed_us, read_clock_us()}, seen_count, driver);
    if (key.direction == kPortReceives &&
        (has_change || !device.filter || !device.attach_error.empty()))
      maintain_filter(key, interface, device);
  }
  state_.checked_us = listed_us;
}

// After a step of the wall clock, the programs may have counted packets in another epoch.
void PortCounters::update_clock() {
  const int64_t boot_us = read_clock_origin_us(CLOCK_BOOTTIME);
  const int64_t step_us = std::abs(boot_us - state_.boot_us);
  if (step_us < kMillisecondUs) return;
  std::atomic_ref(state_.boot_us).store(boot_us);
  if (step_us <= options_.timing.clock_error_us) return;
  for (const uint64_t port_id : port_ids_) add_gap_since_check(port_id);
}

void PortCounters::update_bindings(const KernelInterfaces& interfaces) {
  for (auto& entry : devices_) entry.second.port_ids.clear();
  std::set<PortKey> keys;
  for (const auto& [index, interface] : interfaces) {
    const PortIndex port = options_.interfaces.find_kernel_role(interface).port;
    if (port != kNoPort) bind_port(interfaces, index, port_ids_[port - 1], keys);
  }
  std::erase_if(bindings_, [&](const auto& entry) {
    if (keys.contains(entry.first)) return false;
    binding_map_.erase_key(entry.first);
    return true;
  });
  for (auto& [key, device] : devices_) {
    if (!device.port_ids.empty()) continue;
    const int index = static_cast<int>(key.interface_index);
    if (key.direction == kPortReceives) {
      unlink(program_.get_pin_path(fmt::format("filter-{}", index)).c_str());
      detach_classic_filter({index, false, kPortFilterHandle});
    }
    check_map_.erase_key(key);
    device_map_.erase_key(key);
  }
  std::erase_if(devices_, [](const auto& entry) { return entry.second.port_ids.empty(); });
}

// Adds the keys of the interface to `keys`.
void PortCounters::bind_port(const KernelInterfaces& interfaces, int interface_index,
                             uint64_t port_id, std::set<PortKey>& keys) {
  const KernelInterface& interface = interfaces.at(interface_index);
  const auto master = interfaces.find(interface.master_index);
  const bool is_bridged = master != interfaces.end() && master->second.kind == "bridge";
  for (const PortKey& key : list_port_keys(interfaces, interface_index)) {
    const PortKey device_key{key.interface_index, key.direction};
    if (!devices_.contains(device_key)) device_map_.write_value(device_key, {});
    devices_[device_key].port_ids.insert(port_id);
    const KernelInterface& device = interfaces.at(static_cast<int>(key.interface_index));
    const PortBinding binding{port_id, is_bridged || interface.link_address != device.link_address};
    // An 802.1Q and an 802.1ad interface of one parent can have the same key.
    if (keys.insert(key).second) {
      const PortBinding previous = std::exchange(bindings_[key], binding);
      if (previous.port_id == port_id &&
          previous.accepts_other_hosts == binding.accepts_other_hosts)
        continue;
      binding_map_.write_value(key, binding);
    }
    if (interface.may_have_traffic()) add_gap_since_check(port_id);
  }
}

void PortCounters::maintain_filter(const PortKey& key, const KernelInterface& interface,
                                   Device& device) {
  const int index = static_cast<int>(key.interface_index);
  if (!device.filter) {
    device.filter.emplace(
        FilterLocation{index, false, kPortFilterHandle},
        program_.get_descriptor(interface.is_ethernet ? "count_ethernet" : "count_layer3"),
        program_.get_pin_path(fmt::format("filter-{}", index)));
  }
  if (device.filter->is_attached()) return;
  try {
    device.filter->attach_filter(options_.uses_classic_tc);
    device.attach_error.clear();
  } catch (const Error& error) {
    if (std::exchange(device.attach_error, error.what()) != error.what())
      log_error("cannot count the ports of interface {}: {}", interface.name, error.what());
  }
  device.comparison = {};
  if (!interface.may_have_traffic()) return;
  for (const uint64_t port_id : device.port_ids) add_gap_since_check(port_id);
}

uint64_t PortCounters::count_seen_frames(const PortKey& key) const {
  uint64_t frame_count = 0;
  for (const PortDevice& device : device_map_.read_values(key)) frame_count += device.frame_count;
  return frame_count;
}

bool PortCounters::has_unseen_frames() const {
  return std::ranges::any_of(devices_, [this](const auto& entry) {
    return entry.second.comparison.count_unseen_frames(count_seen_frames(entry.first)) > 0;
  });
}

void PortCounters::finish_check() {
  for (auto& [key, device] : devices_) {
    const uint64_t seen_count = count_seen_frames(key);
    if (device.comparison.count_unseen_frames(seen_count) > 0) {
      const int64_t begin_us = device.comparison.accept_loss(seen_count);
      for (const uint64_t port_id : device.port_ids) add_gap(port_id, begin_us, state_.checked_us);
    }
    check_map_.write_value(key, device.comparison);
  }
}

void PortCounters::add_gap_since_check(uint64_t port_id) {
  const int64_t now_us = read_clock_us();
  const int64_t checked_us = state_.checked_us;
  add_gap(port_id, std::min(checked_us, now_us), std::max(checked_us, now_us) + 1);
}

void PortCounters::add_gap(uint64_t port_id, int64_t begin_us, int64_t end_us) {
  const Timing& timing = options_.timing;
  History history = history_map_.find_value(port_id).value();
  const Epoch oldest_epoch = get_oldest_epoch();
  for (Epoch epoch = std::max(timing.get_epoch(begin_us), oldest_epoch);
       epoch < oldest_epoch + kPortEpochCount && timing.get_start_us(epoch) < end_us; ++epoch) {
    Gap& gap = history.gaps[epoch % kPortEpochCount];
    if (gap.epoch != epoch) gap = {epoch, begin_us, end_us};
    gap = {epoch, std::min(gap.begin_us, begin_us), std::max(gap.end_us, end_us)};
  }
  history_map_.write_value(port_id, history);
}

std::vector<PortReading> PortCounters::read_epoch(Epoch epoch) const {
  const int64_t start_us = options_.timing.get_start_us(epoch);
  const int64_t end_us = std::clamp(read_clock_us(), start_us, options_.timing.get_end_us(epoch));
  std::vector<PortReading> readings;
  for (const uint64_t port_id : port_ids_) {
    const History history = history_map_.find_value(port_id).value();
    PortReading reading{.name = options_.interfaces.port_names[readings.size() + 1],
                        .begin_us = std::clamp(history.created_us, start_us, end_us),
                        .end_us = end_us};
    bool is_exact = epoch >= get_oldest_epoch();
    for (const PortEpochCounters& cpu : counter_map_.read_values(port_id)) {
      const PortEpochCounter& counter = cpu.epochs[epoch % kPortEpochCount];
      if (counter.epoch != epoch) continue;
      add_traffic(counter.traffic[kPortReceives], reading.received);
      add_traffic(counter.traffic[kPortTransmits], reading.transmitted);
      is_exact = is_exact && counter.unsized_packet_count == 0;
    }
    const Gap& gap = history.gaps[epoch % kPortEpochCount];
    const int64_t gap_us = std::min(gap.end_us, end_us) - std::max(gap.begin_us, reading.begin_us);
    if (is_exact) reading.counted_us = end_us - reading.begin_us - std::max<int64_t>(gap_us, 0);
    readings.push_back(std::move(reading));
  }
  return readings;
}

// The programs may be about to overwrite the epoch before it.
Epoch PortCounters::get_oldest_epoch() const {
  return options_.timing.get_epoch(read_clock_us()) + 2 - kPortEpochCount;
}

Epoch PortCounters::get_first_unsaved_epoch() const {
  return std::max<Epoch>(std::atomic_ref(state_.first_unsaved_epoch).load(), get_oldest_epoch());
}

void PortCounters::mark_epoch_saved(Epoch epoch) {
  std::atomic_ref(state_.first_unsaved_epoch).store(epoch + 1);
}

}  // namespace flowstitch::router
