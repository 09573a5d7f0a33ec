#include "testbed/traffic/ground_truth.h"

#include <fmt/core.h>

#include "common/flow/address.h"

namespace flowstitch::testbed {

GroundTruth::GroundTruth(Scenario scenario)
    : scenario_(std::move(scenario)),
      traffic_(scenario_.capture_path.empty() ? make_synthetic_traffic(scenario_)
                                              : load_capture_traffic(scenario_)),
      routes_(scenario_) {}

template <typename Visitor>
void GroundTruth::visit_periods(const TrafficFlow& flow, size_t epoch_index,
                                const Visitor& visit) const {
  const TimeSpan epoch = scenario_.get_epoch_span(epoch_index);
  const Counters total = traffic_->count_packets(flow.id, epoch);
  if (total.packets == 0) return;
  for (const RoutePeriod& period : routes_.get_periods_from(total.first_us)) {
    if (period.get_span().begin_us > total.last_us) return;
    if (!period.has_route(flow.selector)) continue;
    if (period.get_span().contains(total.first_us) && period.get_span().contains(total.last_us)) {
      return visit(period, total);
    }
    const Counters counters = traffic_->count_packets(flow.id, period.get_span().intersect(epoch));
    if (counters.packets > 0) visit(period, counters);
  }
}

Counters GroundTruth::count_packets(const TrafficFlow& flow, size_t epoch_index) const {
  Counters total;
  visit_periods(flow, epoch_index, [&](const RoutePeriod& /*period*/, const Counters& counters) {
    append_counters(total, counters);
  });
  return total;
}

std::vector<RouterPath> GroundTruth::list_paths(const TrafficFlow& flow, size_t first_index,
                                                size_t last_index) const {
  std::vector<RouterPath> paths;
  for (size_t epoch_index = first_index; epoch_index <= last_index; ++epoch_index) {
    visit_periods(flow, epoch_index, [&](const RoutePeriod& period, const Counters& /*counters*/) {
      RouterPath path;
      period.visit_routers(flow.selector, [&](RouterId router) { path.push_back(router); });
      if (std::ranges::count(paths, path) == 0) paths.push_back(std::move(path));
    });
  }
  return paths;
}

void GroundTruth::hash_paths(const TrafficFlow& flow, size_t epoch_index,
                             std::vector<uint64_t>& hashes) const {
  hashes.clear();
  visit_periods(flow, epoch_index, [&](const RoutePeriod& period, const Counters& /*counters*/) {
    uint64_t hash = 0;
    period.visit_routers(flow.selector,
                         [&](RouterId router) { hash = extend_path_hash(hash, router); });
    if (std::ranges::count(hashes, hash) == 0) hashes.push_back(hash);
  });
}

bool GroundTruth::is_counted(const Counters& counters, size_t epoch_index) const {
  const TimeSpan epoch = scenario_.get_epoch_span(epoch_index);
  const TimeSpan interior = {epoch.begin_us + scenario_.clock_skew_us + 1,
                             epoch.end_us - scenario_.clock_skew_us};
  return interior.contains(counters.first_us) || interior.contains(counters.last_us);
}

std::string describe_flow_key(const FlowKey& key) {
  return fmt::format("{}:{} > {}:{} protocol {}", format_ip_address(key.src_addr, key.ip_version),
                     key.src_port, format_ip_address(key.dst_addr, key.ip_version), key.dst_port,
                     key.protocol);
}

}  // namespace flowstitch::testbed
