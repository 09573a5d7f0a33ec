#include "router/live/port_histories.h"

#include <algorithm>
#include <map>
#include <optional>
#include <utility>

#include "router/live/port_layout.h"

namespace flowstitch::router {
namespace {

void add_traffic(const PortTraffic& part, PortTraffic& total) {
  total.packet_count += part.packet_count;
  total.byte_count += part.byte_count;
}

}  // namespace

PortHistories::PortHistories(const PortProgram& program, const Timing& timing, CaptureClock clock)
    : timing_(timing),
      clock_(std::move(clock)),
      counter_map_(program.get_descriptor("counters"), true),
      history_map_(program.get_descriptor("histories"), false),
      name_map_(program.get_descriptor("port_names"), false) {
  // Format version 1 has no names. Neither has a port whose creation a crash has interrupted.
  for (const uint64_t port_id : counter_map_.list_keys()) {
    if (history_map_.find_value(port_id))
      ports_.push_back({port_id, name_map_.find_value(port_id).value_or(PortName{})});
    else
      counter_map_.erase_key(port_id);
  }
}

std::set<uint64_t> PortHistories::add_ports(const std::vector<std::string>& names,
                                            int64_t created_us) {
  std::map<uint64_t, PortName> other_ports;
  for (const Port& port : std::exchange(ports_, {})) other_ports.emplace(port.id, port.name);
  std::set<uint64_t> added_ids;
  for (size_t index = 1; index < names.size(); ++index) {
    Port& port = ports_.emplace_back(Port{compute_port_id(names[index])});
    names[index].copy(port.name.text, sizeof(port.name.text) - 1);
    const auto known = other_ports.extract(port.id);
    if (known && known.mapped().removed_us == 0 && known.mapped().text[0] != 0) continue;
    if (!known) {
      counter_map_.write_value(port.id, {});
      history_map_.write_value(port.id, {created_us});
      added_ids.insert(port.id);
    } else if (const int64_t removed_us = known.mapped().removed_us;
               removed_us != 0 && removed_us < created_us) {
      add_gap(port.id, removed_us, created_us);
    }
    name_map_.write_value(port.id, port.name);
  }
  for (const auto& [port_id, name] : other_ports) ports_.push_back({port_id, name});
  return added_ids;
}

void PortHistories::remove_other_ports(const std::vector<std::string>& names,
                                       Epoch first_unsaved_epoch, int64_t removed_us) {
  for (auto port = ports_.begin() + (std::ssize(names) - 1); port != ports_.end();) {
    const bool has_name = port->name.text[0] != 0;
    if (has_name && port->name.removed_us == 0) {
      port->name.removed_us = removed_us;
      name_map_.write_value(port->id, port->name);
    }
    if (has_name && port->name.removed_us > timing_.get_start_us(first_unsaved_epoch)) {
      ++port;
      continue;
    }
    name_map_.erase_key(port->id);
    history_map_.erase_key(port->id);
    counter_map_.erase_key(port->id);
    port = ports_.erase(port);
  }
}

std::set<uint64_t> PortHistories::list_port_ids() const {
  std::set<uint64_t> port_ids;
  for (const Port& port : ports_) port_ids.insert(port.id);
  return port_ids;
}

void PortHistories::add_gap(uint64_t port_id, int64_t begin_us, int64_t end_us) {
  std::optional<History> history = history_map_.find_value(port_id);
  if (!history) return;
  const Epoch oldest_epoch = get_oldest_epoch();
  for (Epoch epoch = std::max(timing_.get_epoch(begin_us), oldest_epoch);
       epoch < oldest_epoch + kPortEpochCount && timing_.get_start_us(epoch) < end_us; ++epoch) {
    Gap& gap = history->gaps[epoch % kPortEpochCount];
    if (gap.epoch != epoch) gap = {epoch, begin_us, end_us};
    gap = {epoch, std::min(gap.begin_us, begin_us), std::max(gap.end_us, end_us)};
  }
  history_map_.write_value(port_id, *history);
}

void PortHistories::add_gap_since_creation(uint64_t port_id) {
  add_gap(port_id, history_map_.find_value(port_id).value().created_us, clock_.read_time_us() + 1);
}

void PortHistories::discard_counts(const std::set<uint64_t>& port_ids, Epoch first_epoch) {
  wait_for_port_cache_expiry();
  for (const uint64_t port_id : port_ids) {
    clear_counters(port_id, first_epoch);
    add_gap(port_id, timing_.get_start_us(first_epoch), clock_.read_time_us() + 1);
  }
}

void PortHistories::discard_future(int64_t now_us) {
  wait_for_port_cache_expiry();
  const Epoch first_epoch = timing_.get_epoch(now_us) + 1;
  for (Port& port : ports_) {
    clear_counters(port.id, first_epoch);
    History history = history_map_.find_value(port.id).value();
    history.created_us = std::min(history.created_us, now_us);
    for (Gap& gap : history.gaps) {
      if (gap.epoch >= first_epoch) gap = {};
    }
    history_map_.write_value(port.id, history);
    port.name.removed_us = std::min<int64_t>(port.name.removed_us, now_us);
    name_map_.write_value(port.id, port.name);
  }
}

void PortHistories::clear_counters(uint64_t port_id, Epoch first_epoch) {
  std::vector<PortEpochCounters> cpus = counter_map_.read_values(port_id);
  if (cpus.empty()) return;
  for (PortEpochCounters& cpu : cpus) {
    for (PortEpochCounter& counter : cpu.epochs) {
      if (counter.epoch >= first_epoch) counter = {};
    }
  }
  counter_map_.write_values(port_id, cpus);
}

bool PortHistories::has_counts(Epoch epoch) const {
  for (const Port& port : ports_) {
    for (const PortEpochCounters& cpu : counter_map_.read_values(port.id)) {
      if (cpu.epochs[epoch % kPortEpochCount].epoch == epoch) return true;
    }
  }
  return false;
}

std::vector<PortReading> PortHistories::read_epoch(Epoch epoch) const {
  const int64_t start_us = timing_.get_start_us(epoch);
  const int64_t limit_us = std::clamp(clock_.read_time_us(), start_us, timing_.get_end_us(epoch));
  std::vector<PortReading> readings;
  for (const Port& port : ports_) {
    const int64_t end_us =
        port.name.removed_us == 0 ? limit_us : std::min<int64_t>(port.name.removed_us, limit_us);
    if (port.name.removed_us != 0 && port.name.removed_us <= start_us) continue;
    const History history = history_map_.find_value(port.id).value();
    PortReading reading{.name = port.name.text,
                        .begin_us = std::clamp(history.created_us, start_us, end_us),
                        .end_us = end_us};
    bool is_exact = epoch >= get_oldest_epoch();
    for (const PortEpochCounters& cpu : counter_map_.read_values(port.id)) {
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
Epoch PortHistories::get_oldest_epoch() const {
  return timing_.get_epoch(clock_.read_time_us()) + 2 - kPortEpochCount;
}

}  // namespace flowstitch::router
