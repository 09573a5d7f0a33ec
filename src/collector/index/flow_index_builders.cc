#include "collector/index/flow_index_builders.h"

#include "collector/index/address_rollup.h"
#include "collector/index/flow_rollup.h"

namespace flowstitch::collector {

std::vector<IndexBuilder> make_flow_index_builders(const RunBuilder& runs) {
  const auto write_flows = [runs](const IndexMetadata& metadata, const std::string& path,
                                  const std::stop_token& stop) {
    SortedFileWriter writer(path);
    write_flow_rollup(*runs.open_epoch(metadata.epochs[0]), runs.options.threads, stop, writer);
    writer.finish_file(encode_index_metadata(kFlowRollup, metadata));
  };
  const auto write_addresses = [runs](const IndexMetadata& metadata, const std::string& path,
                                      const std::stop_token& stop) {
    runs.read_runs(metadata.epochs, [&](std::span<const RunInput> inputs) {
      write_address_rollup(inputs, metadata,
                           {runs.options.threads, runs.options.memory_bytes, stop}, path);
    });
  };
  const uint64_t timing_bounds = pack_timing_bounds(runs.timing);
  return {{runs.store, kFlowRollup, runs.timing.epoch_us, write_flows, timing_bounds},
          {runs.store, kAddressRollup, runs.timing.epoch_us, write_addresses, timing_bounds}};
}

}  // namespace flowstitch::collector
