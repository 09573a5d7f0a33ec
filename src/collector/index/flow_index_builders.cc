#include "collector/index/flow_index_builders.h"

#include <algorithm>

#include "collector/index/address_rollup.h"
#include "collector/index/flow_rollup.h"

namespace flowstitch::collector {
namespace {

bool has_stated_bounds(const RunInput& input) {
  return std::ranges::all_of(input.epochs, [&](Epoch epoch) {
    return input.run->find_epoch(epoch)->timing_bounds == kStatedTimingBounds;
  });
}

}  // namespace

std::vector<IndexBuilder> make_flow_index_builders(const RunBuilder& runs) {
  const auto write_flows = [runs](const IndexMetadata& metadata, const std::string& path,
                                  const std::stop_token& stop) {
    SortedFileWriter writer(path);
    const MergedEpochPointer epoch = runs.open_epoch(metadata.epochs[0]);
    write_flow_rollup(*epoch, runs.options.threads, stop, writer);
    writer.finish_file(encode_index_metadata(
        kFlowRollup, {metadata.epoch_us, metadata.epochs, epoch->get_named_bounds(runs.timing)}));
  };
  const auto write_addresses = [runs](const IndexMetadata& metadata, const std::string& path,
                                      const std::stop_token& stop) {
    runs.read_runs(metadata.epochs, [&](std::span<const RunInput> inputs) {
      IndexMetadata named = metadata;
      if (std::ranges::all_of(inputs, has_stated_bounds)) named.timing_bounds = kStatedTimingBounds;
      write_address_rollup(inputs, named, {runs.options.threads, runs.options.memory_bytes, stop},
                           path);
    });
  };
  const uint64_t timing_bounds = pack_timing_bounds(runs.timing);
  return {{runs.store, kFlowRollup, runs.timing.epoch_us, write_flows, timing_bounds},
          {runs.store, kAddressRollup, runs.timing.epoch_us, write_addresses, timing_bounds}};
}

}  // namespace flowstitch::collector
