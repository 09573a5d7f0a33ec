#include "bench/controller/control/flow_network.h"

#include <algorithm>
#include <numeric>

#include "bench/controller/control/steady_coverage.h"

namespace flowstitch::controller {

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
    const testbed::PacketTrain train = model_.make_train(cohort, flow_id, epoch_index);
    flows_.push_back(
        {{flow_id, cohort.flood_index.has_value()}, model_.select_route(cohort, flow_id), train});
    for (uint32_t index = 0; index < train.packet_count; ++index) {
      packets_.push_back({start_us_ + train.get_time_us(index), flow_index,
                          index == 0 ? train.first_length : train.length});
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
        full_slot_share * (budget - static_cast<double>(table.records.size()));
    result.ingress_only_missing_share +=
        flow_share * std::max(ingress_counts[router] - budget, 0.0);
    for (const ModelRecord& record : table.records) {
      Flow& flow = *std::ranges::lower_bound(flows_, record.flow_id, {}, &Flow::id);
      if (flow.is_recorded()) {
        result.extra_record_share += flow_share;
        result.duplicate_slot_share += full_slot_share;
      }
      flow.first_recorded_us = std::min(flow.first_recorded_us, record.first_us);
      flow.last_recorded_us = std::max(flow.last_recorded_us, record.last_us);
    }
  }
  measure_losses(result);
}

std::optional<double> FlowNetwork::find_retained_share(const Flow& flow, int64_t time_us) {
  const uint32_t position = compute_hash_position(flow);
  std::optional<double> share;
  forwarding_.trace_packet(flow.selector, time_us - start_us_, hops_);
  for (const testbed::PacketHop& hop : hops_) {
    for (const Claim& claim : std::ranges::equal_range(
             tables_[hop.context.router].get_closed_table().claims,
             pack_hops(hop.context.previous, hop.context.next), {}, &Claim::hops)) {
      if (claim.range.begin <= position && position < claim.range.end &&
          claim.begin_us <= time_us && time_us < claim.end_us) {
        share = std::max(share.value_or(0), claim.retained_share);
      }
    }
  }
  return share;
}

void FlowNetwork::measure_losses(EpochResult& result) {
  double flow_count = 0;
  double byte_count = 0;
  for (const Flow& flow : flows_) {
    if (flow.is_flood) continue;
    ++flow_count;
    double missing_byte_count = 0;
    int64_t missing_us = 0;
    for (uint32_t index = 0; index < flow.train.packet_count; ++index) {
      const int64_t time_us = start_us_ + flow.train.get_time_us(index);
      const uint16_t length = index == 0 ? flow.train.first_length : flow.train.length;
      byte_count += length;
      if (flow.first_recorded_us <= time_us && time_us <= flow.last_recorded_us) continue;
      missing_byte_count += length;
      missing_us = time_us;
    }
    if (missing_byte_count == 0) continue;
    const std::optional<double> share = find_retained_share(flow, missing_us);
    result.missing_bytes.add_loss(missing_byte_count, share);
    if (!flow.is_recorded()) result.missing_flows.add_loss(1, share);
  }
  result.missing_flows.divide_by(flow_count);
  result.missing_bytes.divide_by(byte_count);
}

void FlowNetwork::advance_time(int64_t now_us) {
  now_us_ = now_us;
  for (; !packets_.empty() && packets_.back().time_us < now_us; packets_.pop_back()) {
    const auto [time_us, flow_index, length] = packets_.back();
    forwarding_.trace_packet(flows_[flow_index].selector, time_us - start_us_, hops_);
    for (const testbed::PacketHop& hop : hops_)
      tables_[hop.context.router].add_packet(time_us, flows_[flow_index], length, hop.context);
  }
  for (ModelTable& table : tables_) table.process_packets(now_us);
  if (results_.size() == scenario_.epoch_count ||
      now_us - start_us_ < scenario_.get_epoch_span(results_.size()).end_us)
    return;
  close_epoch();
  if (results_.size() < scenario_.epoch_count) open_epoch();
}

}  // namespace flowstitch::controller
