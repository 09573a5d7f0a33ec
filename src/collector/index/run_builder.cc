#include "collector/index/run_builder.h"

#include <unistd.h>

#include "collector/index/partial_file.h"
#include "collector/merge/merged_batch.h"
#include "common/base/memory_limit.h"
#include "common/protocol/format_versions.h"

namespace flowstitch::collector {
namespace {

using RunProducer = std::function<void(const RunWriterOptions& options, const RunSink& sink)>;

// Each call of get_cache_directory makes retention measure the directory again.
void write_run_file(const RunBuilder& builder, const IndexLocation& location, bool is_synced,
                    const std::stop_token& stop, const RunProducer& write_run) {
  builder.store.get_cache_directory(location.directory_epoch);
  PartialFile file(location.get_path(builder.store));
  RunWriterOptions options = builder.options;
  options.cancellation = stop;
  write_run(options, std::bind_front(&PartialFile::append_bytes, &file));
  if (is_synced) file.sync_content();
  file.finish_file();
  builder.store.get_cache_directory(location.directory_epoch);
}

void write_missing_runs(const RunBuilder& builder, std::vector<EpochIdentity> epochs,
                        const std::stop_token& stop) {
  open_runs(builder.store, builder.timing, epochs);
  for (const EpochIdentity& identity : epochs) {
    const MergedEpochPointer epoch = builder.open_epoch(identity);
    write_run_file(builder, locate_epoch_run(identity.epoch), /*is_synced=*/false, stop,
                   std::bind_front(write_epoch_run, describe_epoch_rows(*epoch, builder.timing)));
  }
}

// Whether the hour needs no further run. Removes from `epochs` those that keep their own.
bool has_hour_run(const RunBuilder& builder, std::vector<EpochIdentity>& epochs) {
  std::vector<EpochIdentity> remaining = epochs;
  open_derived_run(builder.store, builder.timing, locate_hour_run(epochs.front().epoch), remaining);
  if (remaining.empty()) return true;
  std::vector<EpochIdentity> changed = epochs;
  if (open_saved_runs(builder.store, builder.timing, changed).empty() ||
      changed.size() >= kMinChangedEpochCount)
    return false;
  std::erase_if(epochs, [&](const EpochIdentity& identity) {
    return std::ranges::count(changed, identity) > 0;
  });
  return true;
}

}  // namespace

RunWriterOptions get_default_run_options() {
  return {{(get_usable_core_count(8) + 1) / 2},
          std::min<size_t>(size_t{4} << 30, read_memory_limit_bytes() / 8)};
}

EpochRows describe_epoch_rows(const MergedEpoch& epoch, const Timing& timing) {
  return {{epoch.get_identity(), epoch.get_revision(), epoch.get_named_bounds(timing),
           kMergeRulesVersion},
          timing.epoch_us,
          epoch.read_batches(),
          [&epoch](size_t batch_index, RowKind kind, const std::function<void(RowChunk&)>& visit) {
            epoch.visit_batch(batch_index, kind, visit);
          },
          [&epoch](size_t batch_index) {
            std::vector<uint32_t> rows;
            epoch.visit_batch(batch_index, RowKind::kRecords,
                              [&](MergedBatch& batch) { rows = batch.list_changed_rows(); });
            return rows;
          }};
}

void RunBuilder::read_runs(std::vector<EpochIdentity> epochs,
                           const std::function<void(std::span<const RunInput>)>& read) const {
  const std::vector<OpenRun> runs = open_runs(store, timing, epochs);
  if (!epochs.empty())
    throw UnavailableError("the run of epoch {} was deleted", epochs.front().epoch);
  try {
    read(std::vector<RunInput>(runs.begin(), runs.end()));
  } catch (const CorruptDataError& error) {
    for (const OpenRun& run : runs) {
      const RunFile& file = run.run->get_file();
      if (!find_damaged_pages(file, 0, file.get_page_count()).empty()) run.handle_damage(error);
    }
    throw;
  }
}

void RunBuilder::update_epoch(const EpochIdentity& identity, const std::stop_token& stop) const {
  write_missing_runs(*this, {identity}, stop);
}

void RunBuilder::update_hour(std::span<const EpochIdentity> epochs,
                             const std::stop_token& stop) const {
  std::vector<EpochIdentity> merged_epochs(epochs.begin(), epochs.end());
  write_missing_runs(*this, merged_epochs, stop);
  if (!has_hour_run(*this, merged_epochs)) {
    read_runs(merged_epochs, [&](std::span<const RunInput> inputs) {
      write_run_file(*this, locate_hour_run(epochs.front().epoch), /*is_synced=*/true, stop,
                     std::bind_front(merge_runs, inputs));
    });
  }
  for (const EpochIdentity& identity : merged_epochs) {
    if (unlink(locate_epoch_run(identity.epoch).get_path(store).c_str()) == 0)
      store.get_cache_directory(identity.epoch);
  }
}

}  // namespace flowstitch::collector
