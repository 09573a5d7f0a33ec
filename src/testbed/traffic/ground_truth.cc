#include "testbed/traffic/ground_truth.h"

#include <fmt/core.h>

#include <numeric>

#include "common/flow/address.h"

namespace flowstitch::testbed {

uint64_t hash_path(std::span<const RouterId> path) {
  return std::accumulate(path.begin(), path.end(), uint64_t{0}, extend_path_hash);
}

GroundTruth::GroundTruth(Scenario scenario)
    : scenario_(std::move(scenario)),
      traffic_(scenario_.capture_path.empty() ? make_synthetic_traffic(scenario_)
                                              : load_capture_traffic(scenario_)),
      routes_(scenario_),
      forwarding_(scenario_, routes_) {}

template <typename Visitor>
void GroundTruth::visit_paths(const TrafficFlow& flow, size_t epoch_index,
                              const Visitor& visit) const {
  thread_local std::vector<PacketHop> hops;
  thread_local RouterPath path;
  for (Counters remaining = count_packets(flow, epoch_index); remaining.packets > 0;) {
    const int64_t end_us = forwarding_.trace_packet(flow.selector, remaining.first_us, hops);
    path.clear();
    for (const PacketHop& hop : hops) {
      if (hop.context.previous == kNoRouter && !path.empty()) path.push_back(kNoRouter);
      path.push_back(hop.context.router);
    }
    if (hops.back().context.next == kDiscardHop) path.push_back(kDiscardHop);
    visit(path, TimeSpan{remaining.first_us, std::min(end_us, remaining.last_us + 1)});
    if (end_us > remaining.last_us) return;
    remaining = traffic_->count_packets(flow.id, {end_us, remaining.last_us + 1});
  }
}

Counters GroundTruth::count_packets(const TrafficFlow& flow, size_t epoch_index) const {
  return traffic_->count_packets(flow.id, scenario_.get_epoch_span(epoch_index));
}

std::vector<RouterPath> GroundTruth::list_paths(const TrafficFlow& flow, size_t first_index,
                                                size_t last_index) const {
  std::vector<RouterPath> paths;
  for (size_t epoch_index = first_index; epoch_index <= last_index; ++epoch_index) {
    visit_paths(flow, epoch_index, [&](const RouterPath& path, TimeSpan /*span*/) {
      if (std::ranges::count(paths, path) == 0) paths.push_back(path);
    });
  }
  return paths;
}

bool GroundTruth::is_off_route(const RouterPath& path, int64_t time_us) const {
  const TimeSpan instant = {time_us, time_us + 1};
  if (forwarding_.find_stable_period(instant) != nullptr) return false;
  const int64_t margin_us = 2 * scenario_.epoch_us;
  return !routes_.is_routed_during(instant, path) &&
         routes_.is_routed_during({time_us - margin_us, time_us + margin_us}, path);
}

std::vector<TimeSpan> GroundTruth::list_off_route_spans(const TrafficFlow& flow, size_t epoch_index,
                                                        const RouterPath& path) const {
  std::vector<TimeSpan> spans;
  bool is_always_off_route = true;
  visit_paths(flow, epoch_index, [&](const RouterPath& packet_path, TimeSpan span) {
    if (packet_path != path) return;
    is_always_off_route = is_always_off_route && is_off_route(path, span.begin_us);
    if (is_always_off_route) spans.push_back(span);
  });
  if (!is_always_off_route) spans.clear();
  return spans;
}

uint64_t GroundTruth::hash_path_set(const TrafficFlow& flow, size_t epoch_index) const {
  thread_local std::vector<uint64_t> hashes;
  hashes.clear();
  visit_paths(flow, epoch_index, [&](const RouterPath& path, TimeSpan span) {
    uint64_t hash = hash_path(path);
    if (is_off_route(path, span.begin_us)) hash = derive_random(hash, flow.id);
    if (std::ranges::count(hashes, hash) == 0) hashes.push_back(hash);
  });
  return std::reduce(hashes.begin(), hashes.end());
}

bool GroundTruth::is_counted(const Counters& counters, size_t epoch_index) const {
  const TimeSpan epoch = scenario_.get_epoch_span(epoch_index);
  const TimeSpan interior = {epoch.begin_us + scenario_.clock_skew_us + 1,
                             epoch.end_us - scenario_.clock_skew_us - scenario_.path_delay_us};
  return interior.contains(counters.first_us) || interior.contains(counters.last_us);
}

std::string describe_flow_key(const FlowKey& key) {
  return fmt::format("{}:{} > {}:{} protocol {}", format_ip_address(key.src_addr, key.ip_version),
                     key.src_port, format_ip_address(key.dst_addr, key.ip_version), key.dst_port,
                     key.protocol);
}

}  // namespace flowstitch::testbed
