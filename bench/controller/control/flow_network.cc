#include "bench/controller/control/flow_network.h"

#include <algorithm>
#include <utility>

#include "controller/planner/experiment.h"
#include "testbed/oracle/table_space.cc"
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
      forwarding_(scenario, routes_),
      tables_(scenario.record_budgets.begin(), scenario.record_budgets.end()) {
  for (ModelTable& table : tables_) table.record_counts = &record_counts_;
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
  record_counts_.assign(flows_.size(), 0);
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
  std::vector<bool> is_recorded(flows_.size());
  std::vector<double> ingress_counts(tables_.size());
  for (const Flow& flow : flows_) ++ingress_counts[flow.selector.source];
  double record_count = 0;
  double ingress_overflow_count = 0;
  double free_count = 0;
  double duplicate_count = 0;
  for (size_t router = 0; router < tables_.size(); ++router) {
    const bool was_full = tables_[router].was_full();
    if (was_full) free_count += scenario_.record_budgets[router];
    for (const uint32_t flow_index : tables_[router].close_epoch()) {
      free_count -= was_full;
      if (was_full && record_counts_[flow_index] > 1) {
        --record_counts_[flow_index];
        ++duplicate_count;
      }
      is_recorded[flow_index] = true;
      ++record_count;
    }
    ingress_overflow_count +=
        std::max(ingress_counts[router] - scenario_.record_budgets[router], 0.0);
  }
  const auto flow_count = static_cast<double>(flows_.size());
  if (EXPERIMENT(BOUND, 0)) {
    testbed::FlowCountsByRouters counts;
    for (Flow& flow : flows_) {
      std::ranges::sort(flow.routers);
      ++counts[flow.routers];
    }
    return results_.push_back(
        {1 - testbed::count_recordable_flows(counts, scenario_.record_budgets) / flow_count});
  }
  const auto recorded_count =
      static_cast<double>(std::count(is_recorded.begin(), is_recorded.end(), true));
  results_.push_back(
      {1 - recorded_count / flow_count, (record_count - recorded_count) / flow_count,
       ingress_overflow_count / flow_count,
       static_cast<double>(std::ranges::count(flows_, false, &Flow::is_offered)) / flow_count,
       free_count / flow_count, duplicate_count / flow_count});
}

void FlowNetwork::advance_time(int64_t now_us) {
  now_us_ = now_us;
  if (results_.size() == scenario_.epoch_count) return;
  for (; !packets_.empty() && packets_.back().time_us < now_us; packets_.pop_back()) {
    forward_packet(packets_.back());
  }
  if (now_us - start_us_ < scenario_.get_epoch_span(results_.size()).end_us) return;
  close_epoch();
  if (results_.size() < scenario_.epoch_count) open_epoch();
}

}  // namespace flowstitch::controller
