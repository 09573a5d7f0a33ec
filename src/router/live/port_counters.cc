#include "router/live/port_counters.h"

#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstring>
#include <thread>
#include <utility>

#include "common/base/error.h"
#include "common/base/log.h"
#include "router/live/bpf_objects.h"

namespace flowstitch::router {
namespace {

// Checks are a second apart unless the process is down or paused.
constexpr int64_t kMaxCheckIntervalUs = 5 * kSecondUs;

PortCounterState make_initial_state(const Timing& timing, const CaptureClock& clock) {
  const int64_t now_us = clock.read_time_us();
  return {kPortFormatVersion,
          read_namespace_cookie(),
          static_cast<uint64_t>(timing.epoch_us),
          clock.get_origin_us(),
          now_us,
          timing.get_epoch(now_us),
          0,
          0};
}

}  // namespace

PortCounters::PortCounters(PortCounterOptions options)
    : options_(std::move(options)),
      program_(options_.directory, make_initial_state(options_.timing, options_.clock),
               {sizeof(PortHistories::History), sizeof(CounterComparison)}),
      state_(program_.get_state()),
      device_map_(program_.get_descriptor("devices"), true),
      check_map_(program_.get_descriptor("device_checks"), false),
      binding_map_(program_.get_descriptor("bindings"), false),
      bound_interface_map_(program_.get_descriptor("bound_interfaces"), false),
      macvlan_map_(program_.get_descriptor("macvlan_addresses"), false),
      local_address_map_(program_.get_descriptor("local_addresses"), false),
      interface_name_map_(program_.get_descriptor("interface_names"), false),
      unlisted_interface_map_(program_.get_descriptor("unlisted_interfaces"), false),
      histories_(program_, options_.timing, options_.clock) {
  state_.router_key = options_.router_key;
  for (const PortKey& key : binding_map_.list_keys()) {
    bindings_[key] = {*binding_map_.find_value(key),
                      bound_interface_map_.find_value(key).value_or(PortInterface{})};
  }
  for (const PortMacvlanKey& key : macvlan_map_.list_keys())
    macvlans_[key] = *macvlan_map_.find_value(key) != 0;
  for (const PortIpv6Address& address : local_address_map_.list_keys())
    local_addresses_.insert(address);
  for (const int index : interface_name_map_.list_keys())
    interface_names_[index] = interface_name_map_.find_value(index)->text;
  for (const PortKey& key : device_map_.list_keys())
    devices_[key].comparison = check_map_.find_value(key).value_or(CounterComparison{});
  const int64_t now_us = options_.clock.read_time_us();
  histories_.update_ports(options_.interfaces.port_names, get_first_unsaved_epoch(), now_us);
  start_check(list_kernel_interfaces(), now_us, true);
  if (has_unseen_frames()) std::this_thread::sleep_for(std::chrono::microseconds(kMaxHookDelayUs));
  finish_check();
}

void PortCounters::start_check(const KernelInterfaces& interfaces, int64_t listed_us,
                               bool has_change) {
  update_clock();
  const bool is_after_outage = std::exchange(is_first_check_, false) ||
                               std::abs(listed_us - state_.checked_us) > kMaxCheckIntervalUs;
  const PortLayout layout =
      compute_port_layout(options_.interfaces, interfaces, find_flowtable_interfaces);
  std::set<uint64_t> miscounted_port_ids;
  update_interface_names(interfaces);
  report_unlisted_interfaces(interfaces, miscounted_port_ids);
  update_devices(layout);
  release_bindings(layout, interfaces, is_after_outage, miscounted_port_ids);
  update_macvlans(layout, miscounted_port_ids);
  update_bindings(layout);
  if (is_after_outage && !miscounted_port_ids.empty()) {
    const int64_t begin_us = std::min<int64_t>(state_.checked_us, listed_us);
    histories_.discard_counts(miscounted_port_ids, options_.timing.get_epoch(begin_us));
  }
  report_uncounted_ports(layout, is_after_outage);
  update_local_addresses();
  for (auto& [key, device] : devices_) {
    const KernelInterface& interface = interfaces.at(static_cast<int>(key.interface_index));
    DriverCounts driver;
    driver.add_interface(interface, key.direction == kPortTransmits);
    const uint64_t seen_count = count_seen_frames(key);
    device.comparison.add_sample({listed_us, options_.clock.read_time_us()}, seen_count, driver);
    if (key.direction == kPortReceives &&
        (has_change || !device.filter || !device.attach_error.empty()))
      maintain_filter(key, interface, device);
  }
  state_.checked_us = listed_us;
}

// After a change of the clock's origin, the programs may have counted packets in another epoch.
void PortCounters::update_clock() {
  const Timing& timing = options_.timing;
  const int64_t boot_us = options_.clock.get_origin_us();
  const int64_t step_us = boot_us - state_.boot_us;
  if (std::abs(step_us) < kMillisecondUs) return;
  if (std::abs(step_us) <= timing.clock_error_us)
    return std::atomic_ref(state_.boot_us).store(boot_us);
  // After a step back, the epochs from now on must not add two passes through the same time.
  const int64_t now_us = options_.clock.read_time_us();
  const Epoch epoch = timing.get_epoch(now_us);
  const int64_t resume_us = step_us < 0 && histories_.has_counts(epoch)
                                ? std::min(now_us - step_us, timing.get_end_us(epoch))
                                : now_us;
  std::atomic_ref(state_.boot_us).store(boot_us);
  std::atomic_ref(state_.resume_us).store(resume_us);
  if (step_us < 0) {
    histories_.discard_future(now_us);
    if (get_first_unsaved_epoch() > epoch) mark_epoch_saved(epoch - 1);
  }
  for (const uint64_t port_id : histories_.list_port_ids()) {
    histories_.add_gap(port_id, std::min<int64_t>(state_.checked_us, now_us),
                       std::max(resume_us, options_.clock.read_time_us() + 1));
  }
  state_.checked_us = std::min<int64_t>(state_.checked_us, now_us);
}

void PortCounters::update_devices(const PortLayout& layout) {
  for (auto& entry : devices_) entry.second.port_ids.clear();
  for (const auto& [key, binding] : layout.bindings) {
    const PortKey device_key{key.interface_index, key.direction};
    if (!devices_.contains(device_key)) device_map_.write_value(device_key, {});
    devices_[device_key].port_ids.insert(binding.value.port_id);
  }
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

// Handles the keys that leave their port. If only the interface map has changed, the counts are
// right, because a new map applies from this check on.
void PortCounters::release_bindings(const PortLayout& layout, const KernelInterfaces& interfaces,
                                    bool is_after_outage, std::set<uint64_t>& miscounted_port_ids) {
  std::erase_if(bindings_, [&](const auto& entry) {
    const auto& [key, binding] = entry;
    const uint64_t port_id = binding.value.port_id;
    const auto successor = layout.bindings.find(key);
    const bool has_successor = successor != layout.bindings.end();
    if (has_successor && successor->second.value.port_id == port_id) return false;
    // A fault that this check finds on the device has affected the former port too.
    const auto device = devices_.find({key.interface_index, key.direction});
    if (device != devices_.end()) device->second.port_ids.insert(port_id);
    const auto interface = interfaces.find(binding.interface.index);
    const bool is_renamed =
        interface != interfaces.end() && interface->second.name != binding.interface.name.text;
    // The index is 0 after an upgrade from format version 1.
    const bool is_replaced = has_successor && binding.interface.index != 0 &&
                             successor->second.interface.index != binding.interface.index;
    const bool is_miscounted = is_renamed || is_replaced || layout.shared_keys.contains(key);
    if (is_miscounted) miscounted_port_ids.insert(port_id);
    const bool is_unverifiable = interface == interfaces.end() || device == devices_.end();
    if (is_miscounted || (is_after_outage && is_unverifiable)) add_gap_since_check(port_id);
    if (has_successor) return true;
    binding_map_.erase_key(key);
    bound_interface_map_.erase_key(key);
    return true;
  });
}

void PortCounters::update_macvlans(const PortLayout& layout,
                                   std::set<uint64_t>& miscounted_port_ids) {
  std::erase_if(macvlans_, [&](const auto& entry) {
    if (layout.macvlans.contains(entry.first)) return false;
    macvlan_map_.erase_key(entry.first);
    return true;
  });
  for (const auto& [key, macvlan] : layout.macvlans) {
    const auto previous = macvlans_.find(key);
    if (previous != macvlans_.end() && previous->second == macvlan.belongs_to_port) continue;
    macvlans_[key] = macvlan.belongs_to_port;
    macvlan_map_.write_value(key, macvlan.belongs_to_port ? 1 : 0);
    // update_bindings adds the gap of a new binding, which has counted nothing.
    const auto binding = bindings_.find(key.binding_key);
    if (!macvlan.may_have_traffic || binding == bindings_.end()) continue;
    add_gap_since_check(binding->second.value.port_id);
    if (!macvlan.belongs_to_port) miscounted_port_ids.insert(binding->second.value.port_id);
  }
}

void PortCounters::update_bindings(const PortLayout& layout) {
  std::set<uint64_t> uncounted_port_ids;
  bool has_replaced_binding = false;
  for (const auto& [key, binding] : layout.bindings) {
    const PortLayout::Binding previous = std::exchange(bindings_[key], binding);
    if (std::memcmp(&previous.interface, &binding.interface, sizeof(PortInterface)) != 0)
      bound_interface_map_.write_value(key, binding.interface);
    const bool is_new = previous.value.port_id != binding.value.port_id;
    const uint64_t changed_flags = previous.value.flags ^ binding.value.flags;
    if (!is_new && changed_flags == 0) continue;
    has_replaced_binding = has_replaced_binding || binding_map_.find_value(key).has_value();
    binding_map_.write_value(key, binding.value);
    if (binding.may_have_traffic && (is_new || (changed_flags & kPortAcceptsOtherHosts) != 0))
      uncounted_port_ids.insert(binding.value.port_id);
  }
  if (has_replaced_binding) wait_for_port_cache_expiry();
  for (const uint64_t port_id : uncounted_port_ids) add_gap_since_check(port_id);
}

void PortCounters::update_interface_names(const KernelInterfaces& interfaces) {
  std::erase_if(interface_names_, [&](const auto& entry) {
    const auto interface = interfaces.find(entry.first);
    if (interface != interfaces.end() && interface->second.name == entry.second) return false;
    interface_name_map_.erase_key(entry.first);
    return true;
  });
  for (const auto& [index, interface] : interfaces) {
    if (interface_names_.size() == kMaxPortMapSize) break;
    if (interface_names_.try_emplace(index, interface.name).second)
      interface_name_map_.write_value(index, make_interface_name(interface.name));
  }
}

// Handles the names under which an interface has carried a frame, and which no check has listed.
void PortCounters::report_unlisted_interfaces(const KernelInterfaces& interfaces,
                                              std::set<uint64_t>& miscounted_port_ids) {
  const InterfaceMap& map = options_.interfaces;
  for (const PortInterface& unlisted : unlisted_interface_map_.list_keys()) {
    unlisted_interface_map_.erase_key(unlisted);
    const auto interface = interfaces.find(unlisted.index);
    if (interface != interfaces.end() && interface->second.name == unlisted.name.text) continue;
    const auto binding = std::ranges::find(
        bindings_, unlisted.index, [](const auto& entry) { return entry.second.interface.index; });
    const PortIndex port = map.find_role(unlisted.name.text).port;
    const uint64_t port_id = port == kNoPort ? 0 : compute_port_id(map.port_names[port]);
    if (binding != bindings_.end()) {
      const uint64_t bound_port_id = binding->second.value.port_id;
      if (bound_port_id == port_id) continue;
      miscounted_port_ids.insert(bound_port_id);
      add_gap_since_check(bound_port_id);
    }
    if (port != kNoPort) add_gap_since_check(port_id);
  }
}

// Adds a gap to each port that may have had an interface without a binding.
void PortCounters::report_uncounted_ports(const PortLayout& layout, bool is_after_outage) {
  const InterfaceMap& map = options_.interfaces;
  // A cause that has ended did so after the previous check.
  std::set<uint64_t> port_ids = std::exchange(uncounted_port_ids_, layout.uncounted_port_ids);
  port_ids.insert(uncounted_port_ids_.begin(), uncounted_port_ids_.end());
  if (is_after_outage) {
    std::set<uint64_t> unbound_port_ids;
    for (size_t port = 1; port < map.port_names.size(); ++port)
      unbound_port_ids.insert(compute_port_id(map.port_names[port]));
    for (const auto& entry : bindings_) unbound_port_ids.erase(entry.second.value.port_id);
    port_ids.merge(unbound_port_ids);
  }
  for (const uint64_t port_id : port_ids) add_gap_since_check(port_id);
}

void PortCounters::update_local_addresses() {
  std::set<PortIpv6Address> addresses;
  for (const std::string& bytes : list_routable_addresses()) {
    PortIpv6Address address{};
    if (bytes.size() != sizeof(address.bytes) || addresses.size() == kMaxPortMapSize) continue;
    std::memcpy(address.bytes, bytes.data(), bytes.size());
    addresses.insert(address);
  }
  for (const PortIpv6Address& address : local_addresses_) {
    if (!addresses.contains(address)) local_address_map_.erase_key(address);
  }
  for (const PortIpv6Address& address : addresses) {
    if (!local_addresses_.contains(address)) local_address_map_.write_value(address, 0);
  }
  local_addresses_ = std::move(addresses);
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
      for (const uint64_t port_id : device.port_ids)
        histories_.add_gap(port_id, begin_us, state_.checked_us);
    }
    check_map_.write_value(key, device.comparison);
  }
}

void PortCounters::add_gap_since_check(uint64_t port_id) {
  const int64_t now_us = options_.clock.read_time_us();
  const int64_t checked_us = state_.checked_us;
  histories_.add_gap(port_id, std::min(checked_us, now_us), std::max(checked_us, now_us) + 1);
}

Epoch PortCounters::get_first_unsaved_epoch() const {
  return std::max<Epoch>(std::atomic_ref(state_.first_unsaved_epoch).load(),
                         histories_.get_oldest_epoch());
}

void PortCounters::mark_epoch_saved(Epoch epoch) {
  std::atomic_ref(state_.first_unsaved_epoch).store(epoch + 1);
}

}  // namespace flowstitch::router
