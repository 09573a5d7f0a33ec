#include "router/live/pinned_port_counters.h"

#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstring>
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

PinnedPortCounters::PinnedPortCounters(PortCounterOptions options, int64_t process_start_us)
    : options_(std::move(options)),
      process_start_us_(process_start_us),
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
}

void PinnedPortCounters::start_check(const InterfaceMap& map, const KernelInterfaces& interfaces,
                                     int64_t listed_us, bool has_change) {
  const Timing& timing = options_.timing;
  update_clock();
  const bool is_first = std::exchange(is_first_check_, false);
  Changes changes{is_first || std::abs(listed_us - state_.checked_us) > kMaxCheckIntervalUs};
  // A port that is added has had no interface so far, and one that is removed has none from now on.
  // So both are counted for the whole epoch, unless another process may have had them in it.
  const int64_t epoch_start_us = timing.get_start_us(timing.get_epoch(listed_us));
  changes.added_port_ids = histories_.add_ports(
      map.port_names, is_first ? listed_us : std::max(epoch_start_us, process_start_us_));
  const PortLayout layout = compute_port_layout(map, interfaces, find_flowtable_interfaces);
  update_interface_names(interfaces);
  report_unlisted_interfaces(map, interfaces, changes);
  update_devices(layout);
  release_bindings(layout, interfaces, changes);
  update_macvlans(layout, changes);
  update_bindings(layout, changes);
  if (changes.is_after_outage && !changes.miscounted_port_ids.empty()) {
    const int64_t begin_us = std::min<int64_t>(state_.checked_us, listed_us);
    histories_.discard_counts(changes.miscounted_port_ids, timing.get_epoch(begin_us));
  }
  const int64_t now_us = options_.clock.read_time_us();
  histories_.remove_other_ports(map.port_names, get_first_unsaved_epoch(),
                                is_first ? now_us : timing.get_end_us(timing.get_epoch(now_us)));
  report_uncounted_ports(map, layout, changes);
  update_local_addresses();
  for (auto& [key, device] : devices_) {
    DriverCounts driver;
    driver.add_interface(interfaces.at(static_cast<int>(key.interface_index)),
                         key.direction == kPortTransmits);
    const uint64_t seen_count = count_seen_frames(key);
    device.comparison.add_sample({listed_us, options_.clock.read_time_us()}, seen_count, driver);
  }
  maintain_filters(interfaces, has_change);
  report_unchecked_keys(changes);
  state_.checked_us = listed_us;
}

// After a change of the clock's origin, the programs may have counted packets in another epoch.
void PinnedPortCounters::update_clock() {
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

void PinnedPortCounters::update_devices(const PortLayout& layout) {
  for (auto& [key, device] : devices_) {
    device.port_ids.clear();
    device.is_new = false;
  }
  for (const auto& [key, binding] : layout.bindings) {
    const PortKey device_key{key.interface_index, key.direction};
    if (!devices_.contains(device_key)) {
      device_map_.write_value(device_key, {});
      devices_[device_key].is_new = true;
    }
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
void PinnedPortCounters::release_bindings(const PortLayout& layout,
                                          const KernelInterfaces& interfaces, Changes& changes) {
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
    if (is_miscounted) changes.miscounted_port_ids.insert(port_id);
    const bool is_unverifiable = interface == interfaces.end() || device == devices_.end();
    if (is_miscounted || (changes.is_after_outage && is_unverifiable)) add_gap_since_check(port_id);
    if (has_successor && !is_miscounted && !changes.is_after_outage &&
        successor->second.value.flags == binding.value.flags)
      changes.moved_keys.insert(key);
    if (has_successor) return true;
    binding_map_.erase_key(key);
    bound_interface_map_.erase_key(key);
    return true;
  });
}

void PinnedPortCounters::update_macvlans(const PortLayout& layout, Changes& changes) {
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
    if (!macvlan.belongs_to_port) changes.miscounted_port_ids.insert(binding->second.value.port_id);
  }
}

void PinnedPortCounters::update_bindings(const PortLayout& layout, Changes& changes) {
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
    if (is_new ? !changes.moved_keys.contains(key) : (changed_flags & kPortAcceptsOtherHosts) != 0)
      changes.unchecked_keys.insert(key);
  }
  if (has_replaced_binding) wait_for_port_cache_expiry();
}

// An interface that is still unused now that its port is counted has lost nothing.
void PinnedPortCounters::report_unchecked_keys(const Changes& changes) {
  if (changes.unchecked_keys.empty()) return;
  const KernelInterfaces interfaces = list_kernel_interfaces();
  for (const PortKey& key : changes.unchecked_keys) {
    const PortLayout::Binding& binding = bindings_.at(key);
    const auto interface = interfaces.find(binding.interface.index);
    if (!binding.may_have_traffic && interface != interfaces.end() &&
        !interface->second.may_have_traffic())
      continue;
    const uint64_t port_id = binding.value.port_id;
    add_gap_since_check(port_id);
    if (changes.added_port_ids.contains(port_id)) histories_.add_gap_since_creation(port_id);
  }
}

void PinnedPortCounters::update_interface_names(const KernelInterfaces& interfaces) {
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
void PinnedPortCounters::report_unlisted_interfaces(const InterfaceMap& map,
                                                    const KernelInterfaces& interfaces,
                                                    Changes& changes) {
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
      changes.miscounted_port_ids.insert(bound_port_id);
      add_gap_since_check(bound_port_id);
    }
    if (port != kNoPort) add_gap_since_check(port_id);
  }
}

// Adds a gap to each port that may have had an interface without a binding.
void PinnedPortCounters::report_uncounted_ports(const InterfaceMap& map, const PortLayout& layout,
                                                const Changes& changes) {
  // A cause that has ended did so after the previous check.
  std::set<uint64_t> port_ids = std::exchange(uncounted_port_ids_, layout.uncounted_port_ids);
  port_ids.insert(uncounted_port_ids_.begin(), uncounted_port_ids_.end());
  if (changes.is_after_outage) {
    std::set<uint64_t> unbound_port_ids;
    for (size_t port = 1; port < map.port_names.size(); ++port)
      unbound_port_ids.insert(compute_port_id(map.port_names[port]));
    for (const auto& entry : bindings_) unbound_port_ids.erase(entry.second.value.port_id);
    port_ids.merge(unbound_port_ids);
  }
  for (const uint64_t port_id : port_ids) add_gap_since_check(port_id);
}

void PinnedPortCounters::update_local_addresses() {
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

void PinnedPortCounters::maintain_filters(const KernelInterfaces& interfaces, bool has_change) {
  std::vector<int> indexes;
  size_t tcx_count = 0;
  for (const auto& [key, device] : devices_) {
    if (key.direction != kPortReceives) continue;
    tcx_count += device.filter && device.filter->uses_tcx();
    if (has_change || !device.filter || !device.attach_error.empty())
      indexes.push_back(static_cast<int>(key.interface_index));
  }
  std::ranges::stable_sort(indexes, std::greater(),
                           [&](int index) { return interfaces.at(index).received_count; });
  for (const int index : indexes) {
    Device& device = devices_.at({static_cast<uint32_t>(index), kPortReceives});
    tcx_count -= device.filter && device.filter->uses_tcx();
    maintain_filter(index, interfaces.at(index), choose_hook(options_.uses_classic_tc, tcx_count),
                    device);
    tcx_count += device.filter && device.filter->uses_tcx();
  }
}

void PinnedPortCounters::maintain_filter(int index, const KernelInterface& interface,
                                         FilterHook hook, Device& device) {
  if (!device.filter) {
    device.filter.emplace(
        FilterLocation{index, false, kPortFilterHandle},
        program_.get_descriptor(interface.is_ethernet ? "count_ethernet" : "count_layer3"),
        program_.get_pin_path(fmt::format("filter-{}", index)));
  }
  if (device.filter->is_attached()) return;
  try {
    device.filter->attach_filter(hook);
    device.attach_error.clear();
  } catch (const Error& error) {
    if (std::exchange(device.attach_error, error.what()) != error.what())
      log_error("cannot count the ports of interface {}: {}", interface.name, error.what());
  }
  device.comparison = {};
  // report_unchecked_keys handles a new device, whose traffic may be that of other VLANs.
  if (!interface.may_have_traffic() || (device.is_new && device.attach_error.empty())) return;
  for (const uint64_t port_id : device.port_ids) add_gap_since_check(port_id);
}

uint64_t PinnedPortCounters::count_seen_frames(const PortKey& key) const {
  uint64_t frame_count = 0;
  for (const PortDevice& device : device_map_.read_values(key)) frame_count += device.frame_count;
  return frame_count;
}

bool PinnedPortCounters::has_unseen_frames() const {
  return std::ranges::any_of(devices_, [this](const auto& entry) {
    return entry.second.comparison.count_unseen_frames(count_seen_frames(entry.first)) > 0;
  });
}

void PinnedPortCounters::finish_check() {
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

void PinnedPortCounters::add_gap_since_check(uint64_t port_id) {
  const int64_t now_us = options_.clock.read_time_us();
  const int64_t checked_us = state_.checked_us;
  histories_.add_gap(port_id, std::min(checked_us, now_us), std::max(checked_us, now_us) + 1);
}

Epoch PinnedPortCounters::get_first_unsaved_epoch() const {
  return std::max<Epoch>(std::atomic_ref(state_.first_unsaved_epoch).load(),
                         histories_.get_oldest_epoch());
}

void PinnedPortCounters::mark_epoch_saved(Epoch epoch) {
  std::atomic_ref(state_.first_unsaved_epoch).store(epoch + 1);
}

}  // namespace flowstitch::router
