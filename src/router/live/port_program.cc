#include "router/live/port_program.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mount.h>
#include <sys/vfs.h>

#include <array>
#include <cerrno>
#include <cstring>
#include <filesystem>

#include "common/base/error.h"
#include "common/base/log.h"
#include "router/live/bpf_objects.h"
#include "router/live/filter_attachment.h"
#include "router/live/kernel_interfaces.h"

namespace flowstitch::router {
namespace {

// In the order of pinning. The presence of the last one shows that the directory is complete.
constexpr std::array kPinnedNames = {
    "devices",        "bindings",     "counters",         "histories",          "device_checks",
    "count_ethernet", "count_layer3", "subtract_refusal", "count_transmission", "state"};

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

void UntypedBpfMap::write_element(const void* key, const void* values) const {
  if (bpf_map_update_elem(descriptor_, key, values, BPF_ANY) != 0)
    throw Error("cannot write a port counter map: {}", strerror(errno));
}

void UntypedBpfMap::erase_element(const void* key) const { bpf_map_delete_elem(descriptor_, key); }

bool UntypedBpfMap::read_next_key(const void* key, void* next_key) const {
  return bpf_map_get_next_key(descriptor_, key, next_key) == 0;
}

PortProgram::PortProgram(const std::string& directory, const PortCounterState& initial_state,
                         ValueSizes sizes)
    : directory_(directory) {
  if (adopt_objects(initial_state)) {
    log_info("continuing the port counters in {}", directory);
    return;
  }
  create_objects(initial_state, sizes);
  try {
    pin_objects();
  } catch (const std::exception& error) {
    directory_.clear();
    log_warning(
        "--pin-directory is unusable, so ports are not counted while this process is down: {}",
        error.what());
  }
}

bool PortProgram::adopt_objects(const PortCounterState& expected_state) {
  for (const char* name : kPinnedNames) {
    descriptors_[name] = FileDescriptor(bpf_obj_get(get_pin_path(name).c_str()));
    if (get_descriptor(name) < 0) return false;
  }
  state_ = map_bpf_array(get_descriptor("state"), 0, sizeof(PortCounterState));
  return get_state().format_version == expected_state.format_version &&
         get_state().namespace_cookie == expected_state.namespace_cookie &&
         get_state().epoch_us == expected_state.epoch_us;
}

void PortProgram::create_objects(const PortCounterState& initial_state, ValueSizes sizes) {
  const BpfObject object = open_port_counter_object();
  bpf_map__set_value_size(bpf_object__find_map_by_name(object.get(), "histories"), sizes.history);
  bpf_map__set_value_size(bpf_object__find_map_by_name(object.get(), "device_checks"),
                          sizes.device_check);
  load_bpf_object(*object);
  for (const char* name : kPinnedNames) descriptors_[name] = open_port_object(*object, name);
  state_ = map_bpf_array(get_descriptor("state"), 0, sizeof(PortCounterState));
  get_state() = initial_state;
}

void PortProgram::pin_objects() {
  mount_bpf_file_system(std::filesystem::path(directory_).parent_path());
  remove_port_counters(directory_);
  std::filesystem::create_directory(directory_);
  for (const char* name : kPinnedNames) {
    if (bpf_obj_pin(get_descriptor(name), get_pin_path(name).c_str()) != 0)
      throw Error("cannot pin {}: {}", get_pin_path(name), strerror(errno));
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
