#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/file_descriptor.h"
#include "router/live/port_counter_maps.h"

namespace flowstitch::router {

// The name of a router's directory in --pin-directory starts with this.
inline constexpr std::string_view kPinDirectoryPrefix = "flowstitch-router-";

// An eBPF hash map. Its descriptor must outlive it. The functions throw Error.
class UntypedBpfMap {
 public:
  UntypedBpfMap(int descriptor, bool is_per_cpu);

 protected:
  bool read_element(const void* key, void* values) const;
  void write_element(const void* key, const void* values) const;
  void erase_element(const void* key) const;
  bool read_next_key(const void* key, void* next_key) const;

  int descriptor_;
  size_t value_count_;
};

template <typename Key, typename Value>
class BpfMap : UntypedBpfMap {
 public:
  using UntypedBpfMap::UntypedBpfMap;

  // One value, or one for each CPU. Empty if `key` is absent.
  std::vector<Value> read_values(const Key& key) const {
    std::vector<Value> values(value_count_);
    if (!read_element(&key, values.data())) values.clear();
    return values;
  }
  std::optional<Value> find_value(const Key& key) const {
    const std::vector<Value> values = read_values(key);
    return values.empty() ? std::nullopt : std::optional(values.front());
  }
  void write_value(const Key& key, const Value& value) const {
    write_values(key, std::vector(value_count_, value));
  }
  // `values` must have the size of a result of read_values.
  void write_values(const Key& key, const std::vector<Value>& values) const {
    write_element(&key, values.data());
  }
  void erase_key(const Key& key) const { erase_element(&key); }
  std::vector<Key> list_keys() const {
    std::vector<Key> keys;
    for (Key key{}; read_next_key(keys.empty() ? nullptr : &keys.back(), &key);)
      keys.push_back(key);
    return keys;
  }
};

// The maps, programs and tracepoint links of port_counters.bpf.c, pinned in a directory.
class PortProgram {
 public:
  struct ValueSizes {
    size_t history;
    size_t device_check;
  };

  // Adopts the objects in `directory` if their namespace and epoch length are those of
  // `initial_state`, and otherwise replaces them. Of format version 1, it keeps the counts and
  // replaces the programs. If it cannot pin, it logs a warning. Throws Error.
  PortProgram(const std::string& directory, const PortCounterState& initial_state,
              ValueSizes sizes);

  int get_descriptor(const std::string& name) const { return descriptors_.at(name).get(); }
  PortCounterState& get_state() const { return *reinterpret_cast<PortCounterState*>(state_.get()); }
  // Empty if the objects end with the process.
  std::string get_pin_path(const std::string& name) const {
    return directory_.empty() ? "" : directory_ + "/" + name;
  }

 private:
  bool open_pinned_objects(std::span<const char* const> names);
  // Reuses the maps that descriptors_ has.
  void create_objects(const PortCounterState& initial_state, ValueSizes sizes);
  void upgrade_objects(PortCounterState& old_state, ValueSizes sizes);
  void pin_objects();

  std::string directory_;
  std::map<std::string, FileDescriptor> descriptors_;
  std::shared_ptr<uint8_t> state_;
};

// The programs reuse a binding and an epoch for one timer tick. Returns once it has ended.
void wait_for_port_cache_expiry();

// If `directory` is absent, and a sibling has the counters of `router_key` in this network
// namespace, renames that sibling to `directory`. Throws Error.
void adopt_renamed_port_counters(const std::string& directory, uint64_t router_key);

// Stops and deletes the port counters that are pinned in `directory`, if there are any. Throws
// Error.
void remove_port_counters(const std::string& directory);

}  // namespace flowstitch::router
