#include "router/live/port_program.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mount.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <chrono>
#include <cstring>
#include <filesystem>
#include <thread>

#include "common/base/error.h"
#include "common/base/log.h"
#include "common/base/time.h"
#include "router/live/bpf_objects.h"
#include "router/live/filter_attachment.h"
#include "router/live/kernel_interfaces.h"

namespace flowstitch::router {
namespace {

// In the order of pinning. The presence of the last one shows that the directory is complete.
constexpr std::array kPinnedNames = {"devices",
                                     "bindings",
                                     "counters",
                                     "histories",
                                     "device_checks",
                                     "macvlan_addresses",
                                     "local_addresses",
                                     "interface_names",
                                     "unlisted_interfaces",
                                     "bound_interfaces",
                                     "port_names",
                                     "count_ethernet",
                                     "count_layer3",
                                     "subtract_refusal",
                                     "count_transmission",
                                     "state"};
// The maps that format version 1 has too.
constexpr auto kVersion1MapNames = std::span(kPinnedNames).first<5>();

// Returns nullptr if `directory` has no state. Fields that its version lacks are 0.
std::shared_ptr<PortCounterState> map_pinned_state(const std::string& directory) {
  const FileDescriptor descriptor(bpf_obj_get((directory + "/state").c_str()));
  if (descriptor.get() < 0) return nullptr;
  return std::reinterpret_pointer_cast<PortCounterState>(
      map_bpf_array(descriptor.get(), 0, sizeof(PortCounterState)));
}

bool is_on_bpf_file_system(const std::filesystem::path& path) {
  struct statfs status {};
  return statfs(path.c_str(), &status) == 0 && status.f_type == BPF_FS_MAGIC;
}

void mount_bpf_file_system(const std::filesystem::path& path) {
  if (is_on_bpf_file_system(path)) return;
  std::filesystem::create_directories(path);
  if (is_on_bpf_file_system(path)) return;
  if (!std::filesystem::is_empty(path))
    throw Error("{} is neither empty nor on a bpf file system", path.string());
  if (mount("bpf", path.c_str(), "bpf", 0, "mode=0700") != 0)
    throw Error("cannot mount a bpf file system on {}: {}", path.string(), strerror(errno));
}

// Returns a descriptor of the map or the filter program, or attaches the tracepoint program.
FileDescriptor open_port_object(bpf_object& object, const char* name) {
  const bpf_program* program = bpf_object__find_program_by_name(&object, name);
  const int source =
      program ? bpf_program__fd(program) : bpf_object__find_map_fd_by_name(&object, name);
  const bool is_tracepoint = program && bpf_program__type(program) == BPF_PROG_TYPE_TRACING;
  FileDescriptor descriptor(is_tracepoint ? bpf_raw_tracepoint_open(nullptr, source)
                                          : fcntl(source, F_DUPFD_CLOEXEC, 0));
  if (descriptor.get() < 0) throw Error("cannot use the eBPF object {}: {}", name, strerror(errno));
  return descriptor;
}

}  // namespace

UntypedBpfMap::UntypedBpfMap(int descriptor, bool is_per_cpu)
    : descriptor_(descriptor), value_count_(is_per_cpu ? libbpf_num_possible_cpus() : 1) {}

bool UntypedBpfMap::read_element(const void* key, void* values) const {
  if (bpf_map_lookup_elem(descriptor_, key, values) == 0) return true;
  if (errno != ENOENT) throw Error("cannot read a port counter map: {}", strerror(errno));
  return false;
}

// The kernel takes a new element from a small reserve, without waiting for memory. A worker refills
// that reserve, so many insertions in a row can fail on a host with plenty of memory.
void UntypedBpfMap::write_element(const void* key, const void* values) const {
  constexpr int64_t kRefillTimeoutUs = 10 * kSecondUs;
  const int64_t deadline_us = read_clock_us(CLOCK_MONOTONIC) + kRefillTimeoutUs;
  while (const int result = bpf_map_update_elem(descriptor_, key, values, BPF_ANY)) {
    if (result != -ENOMEM || read_clock_us(CLOCK_MONOTONIC) > deadline_us)
      throw Error("cannot write a port counter map: {}", strerror(-result));
    std::this_thread::sleep_for(std::chrono::microseconds(200));
  }
}

void UntypedBpfMap::erase_element(const void* key) const { bpf_map_delete_elem(descriptor_, key); }

bool UntypedBpfMap::read_next_key(const void* key, void* next_key) const {
  return bpf_map_get_next_key(descriptor_, key, next_key) == 0;
}

PortProgram::PortProgram(const std::string& directory, const PortCounterState& initial_state,
                         ValueSizes sizes)
    : directory_(directory) {
  const std::shared_ptr<PortCounterState> pinned = map_pinned_state(directory);
  const bool is_compatible = pinned && pinned->namespace_cookie == initial_state.namespace_cookie &&
                             pinned->epoch_us == initial_state.epoch_us;
  if (is_compatible && pinned->format_version == kPortFormatVersion &&
      open_pinned_objects(kPinnedNames)) {
    state_ = std::reinterpret_pointer_cast<uint8_t>(pinned);
    log_info("continuing the port counters in {}", directory);
    return;
  }
  if (is_compatible && pinned->format_version == 1 && open_pinned_objects(kVersion1MapNames)) {
    upgrade_objects(*pinned, sizes);
    log_info("continuing the port counters in {} with new programs", directory);
    return;
  }
  descriptors_.clear();
  create_objects(initial_state, sizes);
  try {
    mount_bpf_file_system(std::filesystem::path(directory_).parent_path());
    remove_port_counters(directory_);
    std::filesystem::create_directory(directory_);
    pin_objects();
  } catch (const std::exception& error) {
    directory_.clear();
    log_warning(
        "--pin-directory is unusable, so ports are not counted while this process is down: {}",
        error.what());
  }
}

bool PortProgram::open_pinned_objects(std::span<const char* const> names) {
  return std::ranges::all_of(names, [this](const char* name) {
    descriptors_[name] = FileDescriptor(bpf_obj_get(get_pin_path(name).c_str()));
    return get_descriptor(name) >= 0;
  });
}

void PortProgram::create_objects(const PortCounterState& initial_state, ValueSizes sizes) {
  const BpfObject object = open_port_counter_object();
  bpf_map__set_value_size(bpf_object__find_map_by_name(object.get(), "histories"), sizes.history);
  bpf_map__set_value_size(bpf_object__find_map_by_name(object.get(), "device_checks"),
                          sizes.device_check);
  for (const auto& [name, descriptor] : descriptors_) {
    bpf_map* map = bpf_object__find_map_by_name(object.get(), name.c_str());
    if (bpf_map__reuse_fd(map, descriptor.get()) != 0)
      throw Error("cannot reuse the eBPF map {}: {}", name, strerror(errno));
  }
  load_bpf_object(*object);
  for (const char* name : kPinnedNames) descriptors_[name] = open_port_object(*object, name);
  state_ = map_bpf_array(get_descriptor("state"), 0, sizeof(PortCounterState));
  get_state() = initial_state;
}

// Both versions count in the same maps, and each hook changes its program at once.
void PortProgram::upgrade_objects(PortCounterState& old_state, ValueSizes sizes) {
  PortCounterState new_state = old_state;
  new_state.format_version = kPortFormatVersion;
  new_state.namespace_cookie = 0;  // No interface has it, so the tracepoint programs do nothing.
  create_objects(new_state, sizes);
  for (const auto& [index, interface] : list_kernel_interfaces()) {
    const char* name = interface.is_ethernet ? "count_ethernet" : "count_layer3";
    const FilterLocation location{index, false, kPortFilterHandle};
    const std::string link_path = get_pin_path(fmt::format("filter-{}", index));
    const FileDescriptor old_program(bpf_obj_get(get_pin_path(name).c_str()));
    if (!FilterAttachment(location, old_program.get(), link_path).is_attached()) continue;
    const FileDescriptor link(bpf_obj_get(link_path.c_str()));
    if (link.get() < 0) {
      FilterAttachment(location, get_descriptor(name), link_path)
          .attach_filter(FilterHook::kOnlyClassic);
    } else if (bpf_link_update(link.get(), get_descriptor(name), nullptr) != 0) {
      throw Error("cannot replace the filter {}: {}", link_path, strerror(errno));
    }
  }
  std::atomic_ref(get_state().namespace_cookie)
      .store(std::atomic_ref(old_state.namespace_cookie).exchange(0));
  pin_objects();
}

void PortProgram::pin_objects() {
  for (const char* name : kPinnedNames) {
    unlink(get_pin_path(name).c_str());
    if (bpf_obj_pin(get_descriptor(name), get_pin_path(name).c_str()) != 0)
      throw Error("cannot pin {}: {}", get_pin_path(name), strerror(errno));
  }
}

void wait_for_port_cache_expiry() {
  // The coarse clock advances with the timer tick.
  for (const int64_t tick_us = read_clock_us(CLOCK_MONOTONIC_COARSE);
       read_clock_us(CLOCK_MONOTONIC_COARSE) == tick_us;) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

void adopt_renamed_port_counters(const std::string& directory, uint64_t router_key) {
  std::error_code error;
  if (std::filesystem::exists(directory, error)) return;
  const std::filesystem::path parent = std::filesystem::path(directory).parent_path();
  if (!is_on_bpf_file_system(parent)) return;
  for (const auto& entry : std::filesystem::directory_iterator(parent, error)) {
    if (!entry.path().filename().string().starts_with(kPinDirectoryPrefix)) continue;
    const std::shared_ptr<PortCounterState> state = map_pinned_state(entry.path());
    if (!state || state->router_key != router_key ||
        state->namespace_cookie != read_namespace_cookie())
      continue;
    std::filesystem::rename(entry.path(), directory, error);
    if (!error) return;
    throw Error("cannot rename {} to {}: {}", entry.path().string(), directory, error.message());
  }
}

void remove_port_counters(const std::string& directory) {
  if (!is_on_bpf_file_system(directory)) return;
  std::error_code error;
  std::filesystem::remove_all(directory, error);
  if (error) throw Error("cannot remove the port counters in {}: {}", directory, error.message());
  libbpf_set_print(nullptr);  // Most interfaces have no filter.
  for (const auto& entry : list_kernel_interfaces())
    detach_classic_filter({entry.first, false, kPortFilterHandle});
}

}  // namespace flowstitch::router
