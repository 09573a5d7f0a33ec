#include "bench/controller/control/flow_network.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "bench/controller/control/steady_coverage.h"
#include "testbed/scenario/random.h"

namespace flowstitch::controller {
namespace {

// A larger flow is thinned to this many evenly spaced packets per epoch.
constexpr uint32_t kMaxModelPacketCount = 12;

}  // namespace

FlowNetwork::FlowNetwork(const testbed::Scenario& scenario, int64_t start_us)
    : scenario_(scenario),
      start_us_(start_us),
      model_(scenario),
      routes_(scenario),
      forwarding_(scenario, routes_) {
  for (const uint32_t budget : scenario.record_budgets)
    tables_.emplace_back(scenario.get_timing(), budget);
  open_epoch();
}

void FlowNetwork::open_epoch() {
  const size_t epoch_index = results_.size();
  std::vector<Flow> previous_flows = std::exchange(flows_, {});
  auto previous = previous_flows.begin();
  visit_epoch_flows(model_, epoch_index, [&](const auto& cohort, uint64_t flow_id) {
    const auto flow_index = static_cast<uint32_t>(flows_.size());
    flows_.push_back({flow_id, model_.select_route(cohort, flow_id)});
    while (previous != previous_flows.end() && previous->id < flow_id) ++previous;
    if (previous != previous_flows.end() && previous->id == flow_id) {
      flows_.back().previous_routers = std::move(previous->routers);
    }
    const testbed::PacketTrain train = model_.make_train(cohort, flow_id, epoch_index);
    const uint64_t hash = testbed::derive_random(scenario_.seed, flow_id);
    const uint32_t packet_count = std::min(train.packet_count, kMaxModelPacketCount);
    for (uint32_t index = 0; index < packet_count; ++index) {
      packets_.push_back({start_us_ + train.get_time_us(index * train.packet_count / packet_count),
                          flow_index, static_cast<uint32_t>(hash),
                          static_cast<uint32_t>(hash >> 32)});
    }
  });
  std::ranges::sort(packets_, std::greater{}, &ModelPacket::time_us);
}

void FlowNetwork::forward_packet(const ModelPacket& packet) {
  Flow& flow = flows_[packet.flow_index];
  forwarding_.trace_packet(flow.selector, packet.time_us - start_us_, hops_);
  flow.routers.reserve(hops_.size());
  for (const testbed::PacketHop& hop : hops_) {
    const auto [previous, router, next] = hop.context;
    const bool is_first = std::ranges::find(flow.routers, router) == flow.routers.end();
    if (is_first) flow.routers.push_back(router);
    flow.is_offered |= tables_[router].add_packet(
        packet, pack_hops(previous, next), is_first,
        is_first && std::ranges::count(flow.previous_routers, router) == 0);
  }
}

void FlowNetwork::close_epoch() {
  const double flow_share = 1 / static_cast<double>(flows_.size());
  const size_t epoch_index = results_.size();
  EpochResult& result = results_.emplace_back();
  result.min_steady_coverage = estimate_min_steady_coverage(
      scenario_, routes_, epoch_index, start_us_ + scenario_.get_epoch_span(epoch_index).begin_us,
      tables_);
  std::vector<bool> is_recorded(flows_.size());
  std::vector<double> ingress_counts(tables_.size());
  for (const Flow& flow : flows_) ++ingress_counts[flow.selector.source];
  // Of a flow's records, those in full tables count as the duplicates.
  std::vector<RouterId> routers(tables_.size());
  std::iota(routers.begin(), routers.end(), 0);
  std::ranges::partition(routers,
                         [&](RouterId router) { return !tables_[router].has_overflowed(); });
  for (const RouterId router : routers) {
    const double budget = scenario_.record_budgets[router];
    const double full_slot_share = tables_[router].has_overflowed() ? flow_share : 0;
    const std::vector<uint32_t> flow_indexes = tables_[router].close_epoch();
    result.free_slot_share += full_slot_share * (budget - static_cast<double>(flow_indexes.size()));
    result.ingress_only_missing_share +=
        flow_share * std::max(ingress_counts[router] - budget, 0.0);
    for (const uint32_t flow_index : flow_indexes) {
      if (is_recorded[flow_index]) {
        result.extra_record_share += flow_share;
        result.duplicate_slot_share += full_slot_share;
      }
      is_recorded[flow_index] = true;
    }
  }
  for (size_t index = 0; index < flows_.size(); ++index) {
    if (!is_recorded[index]) result.missing_share += flow_share;
    if (!flows_[index].is_offered) result.unowned_share += flow_share;
  }
}

void FlowNetwork::advance_time(int64_t now_us) {
  now_us_ = now_us;
  if (results_.size() == scenario_.epoch_count) return;
  for (; !packets_.empty() && packets_.back().time_us < now_us; packets_.pop_back()) {
    forward_packet(packets_.back());
  }
  for (ModelTable& table : tables_) table.start_due_versions(now_us);
  if (now_us - start_us_ < scenario_.get_epoch_span(results_.size()).end_us) return;
  close_epoch();
  if (results_.size() < scenario_.epoch_count) open_epoch();
}

}  // namespace flowstitch::controller
