#include "collector/query/scan/flow_copies.h"

#include "collector/merge/overlay_format.h"

namespace flowstitch::collector {

void visit_flows_as_batches(std::span<const FlowRow> flows,
                            const std::function<void(MergedBatch& batch)>& visit) {
  while (!flows.empty()) {
    const BatchInfo info{.epoch = flows[0].epoch, .router = flows[0].context.router};
    std::vector<FlowRecord> records;
    std::vector<uint32_t> states;
    std::vector<FlowOverride> overrides;
    for (const FlowRow& flow : flows) {
      if (flow.context.router != info.router || records.size() == kMaxBatchRecordCount) break;
      if (flow.unproven_bytes > 0) {
        const auto row = static_cast<uint32_t>(records.size());
        overrides.push_back({flow.counters, row, flow.tcp_flags, flow.unproven_bytes});
      }
      records.push_back(
          {flow.key, flow.context, flow.tcp_flags, flow.version, {RecordPart{flow.counters}}});
      states.push_back(RecordState{flow.status}.pack());
    }
    flows = flows.subspan(records.size());
    SectionWriter overlay_writer(kOverlayFormat);
    overlay_writer.get_output() += encode_batch_overlay(states, std::move(overrides));
    overlay_writer.end_section();
    const std::string overlay = overlay_writer.finish_file();
    const SectionReader overlay_file(overlay, kOverlayFormat);
    const std::string batch_bytes = encode_batch(info, records);
    MergedBatch batch(BatchReader(batch_bytes), overlay_file, 0, RowKind::kFlows);
    visit(batch);
  }
}

}  // namespace flowstitch::collector
