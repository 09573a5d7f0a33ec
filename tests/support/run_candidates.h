// Derives the run of a period on any Disk, as a collector's pipeline does in its cache.
#pragma once

#include "collector/index/run_builder.h"
#include "collector/merge/epoch_merger.h"
#include "collector/replication/batch_restorer.h"
#include "collector/runs/run_writer.h"

namespace flowstitch::collector {

inline std::string get_test_candidate_path(Epoch first) {
  return get_epoch_directory(first) + "/cache/period.run";
}

// `inputs` ascend, and have the content of all batches.
inline std::string write_test_run(std::span<const MergeInput> inputs, const Timing& timing) {
  const RunWriterOptions options{.memory_bytes = size_t{1} << 20};
  std::string bytes;
  const RunSink sink = [&](std::string_view part) { bytes += part; };
  std::vector<RunInput> runs;
  for (const MergeInput& input : inputs) {
    const MergedEpoch merged(input, SharedBytes(merge_epoch(input, timing, {})));
    write_epoch_run(describe_epoch_rows(merged, timing), options, sink);
    runs.push_back(
        {std::make_shared<const Run>(make_memory_run_file(SharedBytes(std::exchange(bytes, {})))),
         {input.get_epoch()}});
  }
  merge_runs(runs, options, sink);
  return bytes;
}

// Of the epochs in [first, last] that `store` serves. Throws Error.
inline std::vector<MergeInput> read_test_inputs(LocalStore& store, Epoch first, Epoch last) {
  BatchRestorer restorer(store, {.repair_timeout_us = 0});
  const auto read_epoch = [&](Epoch epoch) {
    return restorer.load_batches(store.make_snapshot(store.read_inventory(epoch).first));
  };
  std::vector<MergeInput> inputs;
  for (const EpochDigest& epoch : store.list_served_epochs(first, last)) {
    inputs.push_back({read_epoch(epoch.epoch), read_epoch(epoch.epoch - 1)});
  }
  return inputs;
}

inline void save_test_candidate(Disk& disk, Epoch first, std::string_view bytes) {
  disk.remove_path(get_test_candidate_path(first));
  disk.append_to_file(get_test_candidate_path(first), {&bytes, 1});
}

}  // namespace flowstitch::collector
