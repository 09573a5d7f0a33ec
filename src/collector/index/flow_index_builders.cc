#include "collector/index/flow_index_builders.h"

#include "collector/index/flow_rollup.h"

namespace flowstitch::collector {

std::vector<IndexBuilder> make_flow_index_builders(ObjectStore& store, const Timing& timing,
                                                   const MergedEpochOpener& open_epoch,
                                                   const AddressIndexOptions& options) {
  const auto write_rollup = [=](const IndexMetadata& metadata, const std::string& path,
                                const std::stop_token& stop) {
    SortedFileWriter writer(path);
    write_flow_rollup(*open_epoch(metadata.epochs[0]), stop, writer);
    writer.finish_file(encode_index_metadata(kFlowRollup, metadata));
  };
  const auto write_index = [=](const IndexMetadata& metadata, const std::string& path,
                               const std::stop_token& stop) {
    write_address_index(*open_epoch(metadata.epochs[0]), metadata, options, path, stop);
  };
  return {{store, kFlowRollup, timing.epoch_us, write_rollup, pack_timing_bounds(timing)},
          {store, kAddressIndex, timing.epoch_us, write_index, pack_timing_bounds(timing)}};
}

}  // namespace flowstitch::collector
