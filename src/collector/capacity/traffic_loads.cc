#include "collector/capacity/traffic_loads.h"

#include <algorithm>

#include "collector/index/varint.h"

namespace flowstitch::collector {
namespace {

TrafficLoad make_epoch_load(Epoch epoch, const TrafficCount& count, bool is_complete) {
  return {count, is_complete ? count.bytes : 0, is_complete, count.bytes, epoch};
}

void append_load(const TrafficLoad& load, std::string& output) {
  for (const uint64_t value : {load.traffic.packets, load.traffic.bytes, load.complete_bytes,
                               load.complete_epoch_count, load.peak_bytes, load.peak_epoch}) {
    append_varint(value, output);
  }
}

TrafficLoad read_load(ByteCursor& cursor) {
  const auto read_next = [&] { return read_varint(cursor); };
  return {{read_next(), read_next()}, read_next(), read_next(), read_next(), read_next()};
}

void append_port_loads(const TrafficLoads::LoadsByPort& ports, std::string& output) {
  for (const auto& [name, load] : ports) {
    append_varint(name.size(), output);
    output += name;
    append_load(load.ingress, output);
    append_load(load.egress, output);
  }
}

void add_port_loads(std::string_view value, TrafficLoads::LoadsByPort& ports) {
  for (ByteCursor cursor(value); cursor.get_remaining_size() > 0;) {
    const size_t name_size = read_varint(cursor);
    PortLoad& load = ports[std::string(cursor.read_bytes(name_size), name_size)];
    load.ingress.add_load(read_load(cursor));
    load.egress.add_load(read_load(cursor));
  }
}

void add_link_load(std::string_view value, TrafficLoad& load) {
  ByteCursor cursor(value);
  load.add_load(read_load(cursor));
}

void list_link_entries(Epoch epoch, std::span<const RouterCounters> routers,
                       const TrafficEntryHandler& handle_entry) {
  // Whether the router counted completely, and for how long.
  const auto get_completeness = [&](RouterId router) {
    return router < routers.size()
               ? std::pair(routers[router].is_complete, routers[router].counted_us)
               : std::pair<bool, int64_t>();
  };
  const auto is_counted_by_target = [&](RouterId source, RouterId target) {
    return get_completeness(target) > get_completeness(source);
  };
  std::map<std::pair<RouterId, RouterId>, TrafficCount> counts;
  for (size_t index = 0; index < routers.size(); ++index) {
    const auto router = static_cast<RouterId>(index);
    for (const auto& [neighbor, count] : get_link_counts(routers[router])) {
      if (!is_counted_by_target(router, neighbor)) counts[{router, neighbor}] += count.sent;
      if (is_counted_by_target(neighbor, router)) counts[{neighbor, router}] += count.received;
    }
  }
  for (const auto& [link, count] : counts) {
    if (count.packets == 0) continue;
    const bool is_complete =
        get_completeness(link.first).first || get_completeness(link.second).first;
    std::string value;
    append_load(make_epoch_load(epoch, count, is_complete), value);
    handle_entry(make_traffic_key(TrafficTable::kLinks, pack_hops(link.first, link.second)), value);
  }
}

}  // namespace

void TrafficLoad::add_load(const TrafficLoad& other) {
  traffic += other.traffic;
  complete_bytes += other.complete_bytes;
  complete_epoch_count += other.complete_epoch_count;
  if (std::pair(other.peak_bytes, peak_epoch) > std::pair(peak_bytes, other.peak_epoch)) {
    peak_bytes = other.peak_bytes;
    peak_epoch = other.peak_epoch;
  }
}

void list_load_entries(Epoch epoch, std::span<const RouterCounters> routers,
                       const TrafficEntryHandler& handle_entry) {
  const auto has_counters = [](const RouterCounters& router) {
    return router.counted_us > 0 || !router.contexts.empty() || !router.ports.empty();
  };
  if (std::ranges::none_of(routers, has_counters)) return;
  std::string is_complete;
  for (const RouterCounters& counters : routers)
    is_complete.push_back(counters.is_complete ? 1 : 0);
  handle_entry(make_traffic_key(TrafficTable::kCountedEpochs, epoch), is_complete);
  list_link_entries(epoch, routers, handle_entry);
  for (size_t router = 0; router < routers.size(); ++router) {
    TrafficLoads::LoadsByPort ports;
    for (const auto& [name, count] : routers[router].ports) {
      ports[name] = {make_epoch_load(epoch, count.ingress, count.is_complete),
                     make_epoch_load(epoch, count.egress, count.is_complete)};
    }
    std::string value;
    append_port_loads(ports, value);
    if (!ports.empty()) handle_entry(make_traffic_key(TrafficTable::kPorts, router), value);
  }
}

void combine_load_values(const SortKey& key, std::span<const std::string_view> values,
                         std::string& output) {
  if (get_traffic_table(key) == TrafficTable::kLinks) {
    TrafficLoad load;
    for (const std::string_view value : values) add_link_load(value, load);
    return append_load(load, output);
  }
  TrafficLoads::LoadsByPort ports;
  for (const std::string_view value : values) add_port_loads(value, ports);
  append_port_loads(ports, output);
}

void TrafficLoads::add_entry(const SortKey& key, std::string_view value) {
  const uint64_t id = get_traffic_id(key);
  const TrafficTable table = get_traffic_table(key);
  if (table == TrafficTable::kCountedEpochs) ++epoch_counts_[std::string(value)];
  if (table == TrafficTable::kLinks) add_link_load(value, links_[{id >> 16, id & UINT16_MAX}]);
  if (table == TrafficTable::kPorts) add_port_loads(value, ports_[id]);
}

// Manifests do not list a link in the epochs in which it was idle, so those are counted here.
TrafficLoads::LoadsByLink TrafficLoads::list_links() const {
  LoadsByLink loads = links_;
  for (auto& [link, load] : loads) {
    uint64_t source_count = 0;
    uint64_t target_count = 0;
    for (const auto& entry : epoch_counts_) {
      const auto is_complete = [&](RouterId router) {
        return router < entry.first.size() && entry.first[router] != 0;
      };
      if (is_complete(link.first)) {
        source_count += entry.second;
      } else if (is_complete(link.second)) {
        target_count += entry.second;
      }
    }
    load.complete_epoch_count = source_count + target_count;
    load.inexact_epoch_count = source_count > 0 ? target_count : 0;
  }
  return loads;
}

}  // namespace flowstitch::collector
