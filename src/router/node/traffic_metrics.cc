#include "router/node/traffic_metrics.h"

#include <fmt/core.h>

#include "router/live/port_counters.h"

namespace flowstitch::router {

TrafficMetrics::TrafficMetrics(const Timing& timing, const Sampler& sampler,
                               const PacketSource& source,
                               std::shared_ptr<const PortCounters> ports,
                               std::vector<std::string> router_names, int64_t now_us)
    : timing_(timing),
      sampler_(sampler),
      source_(source),
      ports_(std::move(ports)),
      router_names_(std::move(router_names)),
      first_open_epoch_(timing.get_epoch(now_us)),
      initial_link_totals_(sum_links()),
      initial_port_totals_(sum_ports()) {}

// An epoch's readings are final once it has ended by a guard interval.
void TrafficMetrics::handle_tick(int64_t now_us) {
  const Epoch open_epoch = timing_.get_epoch(now_us - timing_.get_guard_us());
  if (!ports_ || open_epoch <= first_open_epoch_) return;
  const Epoch oldest_held_epoch = open_epoch - std::min<Epoch>(open_epoch, kPortEpochCount);
  for (Epoch epoch = std::max(first_open_epoch_, oldest_held_epoch); epoch < open_epoch; ++epoch) {
    add_port_readings(epoch, closed_port_totals_);
  }
  first_open_epoch_ = open_epoch;
}

void TrafficMetrics::add_port_readings(Epoch epoch, Totals& totals) const {
  for (const PortReading& reading : ports_->read_epoch(epoch)) {
    auto& [received, sent] = totals[reading.name];
    received += TrafficCount{reading.received.packet_count, reading.received.byte_count};
    sent += TrafficCount{reading.transmitted.packet_count, reading.transmitted.byte_count};
  }
}

TrafficMetrics::Totals TrafficMetrics::sum_links() const {
  Totals totals;
  const auto add_count = [&](RouterId neighbor, bool is_sent, TrafficCount count) {
    if (neighbor < router_names_.size()) totals[router_names_[neighbor]][is_sent] += count;
  };
  if (const auto links = source_.get_link_totals()) {
    for (const auto& [neighbor, sent, received] : *links) {
      add_count(neighbor, false, TrafficCount{received.packet_count, received.byte_count});
      add_count(neighbor, true, TrafficCount{sent.packet_count, sent.byte_count});
    }
    return totals;
  }
  size_t index = 0;
  sampler_.visit_contexts([&](uint32_t hops, const ContextTraffic& /*traffic*/) {
    const Context context = unpack_hops(kNoRouter, hops);
    const TrafficCount count = sampler_.get_meter().sum_context(index++);
    add_count(context.previous, false, count);
    add_count(context.next, true, count);
  });
  return totals;
}

TrafficMetrics::Totals TrafficMetrics::sum_ports() const {
  Totals totals = closed_port_totals_;
  if (ports_) {
    add_port_readings(first_open_epoch_, totals);
    add_port_readings(first_open_epoch_ + 1, totals);
    return totals;
  }
  const std::vector<std::string> names = source_.get_port_names();
  for (size_t port = 1; port < names.size(); ++port) {
    totals[names[port]] = sampler_.get_meter().sum_port(port);
  }
  return totals;
}

void TrafficMetrics::collect_metrics(Metrics& metrics) const {
  const auto add_metrics = [&](std::string_view kind, const char* label, const Totals& totals,
                               const Totals& initial_totals) {
    for (const auto& [name, counts] : totals) {
      const auto initial = initial_totals.find(name);
      for (const bool is_sent : {false, true}) {
        TrafficCount count = counts[is_sent];
        if (initial != initial_totals.end()) count -= initial->second[is_sent];
        for (const auto& [unit, value] : {std::pair("packets", +count[0]), {"bytes", +count[1]}}) {
          metrics.push_back({fmt::format("router_{}_{}_total", kind, unit),
                             fmt::format("IP {} received and sent on each {}", unit, kind),
                             static_cast<double>(std::max<int64_t>(static_cast<int64_t>(value), 0)),
                             {{label, name}, {"direction", is_sent ? "egress" : "ingress"}}});
        }
      }
    }
  };
  add_metrics("link", "neighbor", sum_links(), initial_link_totals_);
  add_metrics("port", "port", sum_ports(), initial_port_totals_);
}

}  // namespace flowstitch::router
