#include "collector/index/run_directory.h"

#include <unistd.h>

#include "common/base/log.h"

namespace flowstitch::collector {
namespace {

OpenRun open_run(ObjectStore& store, const Timing& timing, std::string path, bool is_saved,
                 std::vector<EpochIdentity>& epochs) {
  OpenRun result{.path = std::move(path), .is_saved = is_saved};
  PageRepairer repair_page;
  if (is_saved) repair_page = std::bind_front(&ObjectStore::repair_run_page, &store, result.path);
  try {
    RunFilePointer file = open_run_file(result.path, std::move(repair_page));
    if (!file) return result;
    result.run = std::make_shared<const Run>(std::move(file));
  } catch (const CorruptDataError& error) {
    result.handle_damage(error);
    return result;
  }
  std::erase_if(epochs, [&](const EpochIdentity& identity) {
    const RunEpoch* stored = result.run->find_epoch(identity.epoch);
    const bool is_described =
        stored != nullptr && stored->identity == identity && stored->has_current_merge(timing);
    if (is_described) result.epochs.push_back(identity.epoch);
    return is_described;
  });
  return result;
}

}  // namespace

void OpenRun::handle_damage(const CorruptDataError& error) const {
  log_warning("{} {}: {}", is_saved ? "cannot read" : "deleting", path, error.what());
  if (!is_saved) unlink(path.c_str());
}

OpenRun open_derived_run(ObjectStore& store, const Timing& timing, const IndexLocation& location,
                         std::vector<EpochIdentity>& epochs) {
  return open_run(store, timing, location.get_path(store), /*is_saved=*/false, epochs);
}

std::vector<OpenRun> open_saved_runs(ObjectStore& store, const Timing& timing,
                                     std::vector<EpochIdentity>& epochs) {
  std::vector<OpenRun> runs;
  if (epochs.empty()) return runs;
  for (std::string& path : store.list_saved_runs(epochs.front().epoch, epochs.back().epoch)) {
    OpenRun run = open_run(store, timing, std::move(path), /*is_saved=*/true, epochs);
    if (!run.epochs.empty()) runs.push_back(std::move(run));
  }
  return runs;
}

std::vector<OpenRun> open_runs(ObjectStore& store, const Timing& timing,
                               std::vector<EpochIdentity>& epochs) {
  std::vector<OpenRun> runs;
  const auto add_run = [&](OpenRun run) {
    if (!run.epochs.empty()) runs.push_back(std::move(run));
  };
  const auto add_saved_runs = [&] {
    for (OpenRun& run : open_saved_runs(store, timing, epochs)) add_run(std::move(run));
  };
  const auto add_hour_run = [&] {
    if (!epochs.empty())
      add_run(open_derived_run(store, timing, locate_hour_run(epochs.front().epoch), epochs));
  };
  add_saved_runs();
  add_hour_run();
  for (const EpochIdentity& identity : std::vector(epochs))
    add_run(open_derived_run(store, timing, locate_epoch_run(identity.epoch), epochs));
  // A run's successor may have replaced it meanwhile.
  add_hour_run();
  add_saved_runs();
  return runs;
}

}  // namespace flowstitch::collector
