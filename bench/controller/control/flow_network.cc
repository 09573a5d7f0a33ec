#include "bench/controller/control/flow_network.h"

#include <algorithm>
#include <numeric>

#include "bench/controller/control/steady_coverage.h"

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
    tables_.emplace_back(scenario.get_timing(), budget,
                         scenario.epoch_us * (start_us / scenario.epoch_us - 1));
  open_epoch();
}

void FlowNetwork::open_epoch() {
  const size_t epoch_index = results_.size();
  flows_.clear();
  visit_epoch_flows(model_, epoch_index, [&](const auto& cohort, uint64_t flow_id) {
    const auto flow_index = static_cast<uint32_t>(flows_.size());
    flows_.push_back({flow_id, model_.select_route(cohort, flow_id)});
    const testbed::PacketTrain train = model_.make_train(cohort, flow_id, epoch_index);
    const uint32_t packet_count = std::min(train.packet_count, kMaxModelPacketCount);
    for (uint32_t index = 0; index < packet_count; ++index) {
      packets_.push_back(
          {start_us_ + train.get_time_us(index * train.packet_count / packet_count), flow_index});
    }
  });
  std::ranges::sort(packets_, std::greater{}, &ModelPacket::time_us);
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
  std::ranges::partition(
      routers, [&](RouterId router) { return !tables_[router].get_closed_table().has_refused; });
  for (const RouterId router : routers) {
    const ClosedTable& table = tables_[router].get_closed_table();
    const double budget = scenario_.record_budgets[router];
    const double full_slot_share = table.has_refused ? flow_share : 0;
    result.free_slot_share +=
        full_slot_share * (budget - static_cast<double>(table.flow_ids.size()));
    result.ingress_only_missing_share +=
        flow_share * std::max(ingress_counts[router] - budget, 0.0);
    for (const uint64_t flow_id : table.flow_ids) {
      const auto flow_index =
          std::ranges::lower_bound(flows_, flow_id, {}, &Flow::id) - flows_.begin();
      if (is_recorded[flow_index]) {
        result.extra_record_share += flow_share;
        result.duplicate_slot_share += full_slot_share;
      }
      is_recorded[flow_index] = true;
    }
  }
  result.missing_share = flow_share * static_cast<double>(std::ranges::count(is_recorded, false));
}

void FlowNetwork::advance_time(int64_t now_us) {
  now_us_ = now_us;
  for (; !packets_.empty() && packets_.back().time_us < now_us; packets_.pop_back()) {
    const auto [time_us, flow_index] = packets_.back();
    forwarding_.trace_packet(flows_[flow_index].selector, time_us - start_us_, hops_);
    for (const testbed::PacketHop& hop : hops_)
      tables_[hop.context.router].add_packet(time_us, flows_[flow_index].id, hop.context);
  }
  for (ModelTable& table : tables_) table.process_packets(now_us);
  if (results_.size() == scenario_.epoch_count ||
      now_us - start_us_ < scenario_.get_epoch_span(results_.size()).end_us)
    return;
  close_epoch();
  if (results_.size() < scenario_.epoch_count) open_epoch();
}

}  // namespace flowstitch::controller
