#include "collector/capacity/traffic_rollup.h"

#include <algorithm>

#include "collector/capacity/traffic_loads.h"
#include "collector/capacity/traffic_matrix.h"

namespace flowstitch::collector {
namespace {

void combine_traffic_values(const SortKey& key, std::span<const std::string_view> values,
                            std::string& output) {
  if (values.size() == 1) {  // Always so in the tables of epochs.
    output += values[0];
  } else if (get_traffic_table(key) == TrafficTable::kPairs) {
    combine_pair_values(values, output);
  } else {
    combine_load_values(key, values, output);
  }
}

}  // namespace

const IndexKind kTrafficRollup{
    .name = "traffic.rollup", .version = 2, .combine_values = combine_traffic_values};

void list_traffic_entries(const Deployment& deployment, const EpochSnapshot& snapshot,
                          TrafficTable last_table, const TrafficEntryHandler& handle_entry) {
  const size_t router_count = count_epoch_routers(snapshot, deployment.routers.size());
  const std::vector<RouterCounters> routers =
      read_router_counters(deployment.timing, snapshot, router_count);
  list_load_entries(snapshot.epoch, routers, handle_entry);
  if (last_table < TrafficTable::kSampledEpochs) return;
  const AuditSample sample(deployment.timing, snapshot, router_count);
  list_matrix_entries(snapshot.epoch, sample.get_flows(), routers, handle_entry);
}

IndexBuilder make_traffic_rollup_builder(
    const Deployment& deployment, ObjectStore& store,
    const std::function<EpochSnapshotPointer(const EpochIdentity&)>& read_snapshot) {
  const auto write_rollup = [&deployment, read_snapshot](const IndexMetadata& metadata,
                                                         const std::string& path,
                                                         const std::stop_token& /*stop*/) {
    SortedFileWriter writer(path);
    list_traffic_entries(deployment, *read_snapshot(metadata.epochs[0]), TrafficTable::kPairs,
                         std::bind_front(&SortedFileWriter::add_entry, &writer));
    writer.finish_file(encode_index_metadata(kTrafficRollup, metadata));
  };
  return {store, kTrafficRollup, deployment.timing.epoch_us, write_rollup,
          pack_timing_bounds(deployment.timing)};
}

}  // namespace flowstitch::collector
