#include "router/node/router_metrics.h"

#include "common/protocol/held_slices.h"

namespace flowstitch::router {
namespace {

void write_held_ranges(const ClaimLedger& claims, pb::RouterLoad& load) {
  const RangesByHops& held_ranges = claims.get_held_ranges();
  const std::map<uint32_t, double> time_shares = claims.compute_unheld_time_shares(load.time_us());
  for (const uint32_t hops : load.hops()) {
    const auto entry = held_ranges.find(hops);
    append_held_slices(entry == held_ranges.end() ? HashRanges() : entry->second, load);
    load.add_unheld_time_shares(
        time_shares.contains(hops) ? static_cast<float>(time_shares.at(hops)) : 1);
  }
}

}  // namespace

void ClosedEpochTotals::add_epoch(const Sampler& sampler) {
  ++epoch_count;
  record_count += sampler.get_record_count();
  refusals.flow_count += sampler.get_refusals().flow_count;
  refusals.packet_count += sampler.get_refusals().packet_count;
  refusals.byte_count += sampler.get_refusals().byte_count;
}

void collect_recorder_metrics(const Recorder& recorder, ClosedEpochTotals totals,
                              Metrics& metrics) {
  const auto add_metric = [&](const std::string& name, const char* help, auto value) -> Metric& {
    return metrics.emplace_back(Metric{"router_" + name, help, static_cast<double>(value)});
  };
  const auto add_discards = [&](std::string_view reason, uint64_t count) {
    add_metric("discarded_packets_total", "Frames that did not reach the range test", count)
        .labels.emplace_back("reason", reason);
  };
  const Sampler& sampler = recorder.get_sampler();
  const ParseStatusCounts& parse_counts = sampler.get_parse_counts();
  add_metric("packets_total", "IP packets parsed", parse_counts[0]);
  for (size_t index = 1; index < parse_counts.size(); ++index) {
    add_discards(kParseStatusNames[index], parse_counts[index]);
  }
  add_discards("capture_drop", recorder.get_dropped_packet_count());
  add_discards("late", sampler.get_late_packet_count());
  add_discards("context_limit", sampler.get_untracked_packet_count());
  add_metric("uncounted_packets_total",
             "Packets left out of their record because their TTL shows that they may be repeated",
             sampler.get_uncounted_packet_count());

  add_metric("records", "Records in the open epoch", sampler.get_record_count());
  add_metric("standby_entries", "Flows held in otherwise empty slots, which are not records",
             sampler.get_standby_count());
  add_metric("record_budget", "Capacity of the flow table", sampler.get_table().get_capacity());
  add_metric("retained_share", "Share of owned flows kept in the open epoch",
             sampler.get_retained_share());
  add_metric("flood_prefixes", "Flood prefixes in the open epoch",
             sampler.get_table().get_floods().size());
  add_metric("flood_flows_total", "Estimated flows of flood prefixes, owned or not",
             sampler.get_flood_flow_count());
  add_metric("closed_epochs_total", "Epochs closed", totals.epoch_count);
  add_metric("exported_records_total", "Records of closed epochs", totals.record_count);

  totals.add_epoch(sampler);
  add_metric("refused_flows_total", "Estimated flows shed by a full table",
             totals.refusals.flow_count);
  add_metric("refused_packets_total", "Packets of shed flows", totals.refusals.packet_count);
  add_metric("refused_bytes_total", "Bytes of shed flows", totals.refusals.byte_count);
}

pb::RouterLoad measure_load(const Recorder& recorder) {
  const ClaimLedger& claims = recorder.get_claims();
  const Sampler& sampler = recorder.get_sampler();
  pb::RouterLoad load;
  load.set_time_us(recorder.get_processed_us());
  const uint32_t record_count = sampler.get_record_count() - sampler.get_optional_record_count();
  load.set_flood_record_count(std::min(sampler.count_flood_records(), record_count));
  load.set_record_count(record_count - load.flood_record_count());
  load.set_flood_flow_count(std::llround(sampler.get_flood_flow_count()));
  load.set_record_budget(sampler.get_table().get_capacity());
  load.set_retained_share(sampler.get_retained_share());
  load.set_new_flow_weight(sampler.get_new_flow_weight());
  sampler.visit_contexts([&](uint32_t hops, const ContextTraffic& traffic) {
    if (traffic.flow_count == 0 && !traffic.is_observed) return;
    load.add_hops(hops);
    load.add_flow_counts(std::llround(traffic.flow_count));
    load.add_new_flow_counts(std::llround(traffic.new_flow_count));
    if (claims.has_started_holding())
      load.add_open_flow_counts(
          std::lround(std::max(traffic.flow_count - traffic.closed_flow_count, 0.0)));
  });
  if (claims.has_started_holding()) write_held_ranges(claims, load);
  return load;
}

}  // namespace flowstitch::router
