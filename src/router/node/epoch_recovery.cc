#include "router/node/epoch_recovery.h"

#include <algorithm>
#include <filesystem>

#include "common/base/error.h"
#include "common/base/log.h"
#include "router/node/manifest_builder.h"

namespace flowstitch::router {
namespace {

template <typename Period>
void end_periods_at(int64_t time_us, google::protobuf::RepeatedPtrField<Period>& periods) {
  for (int index = periods.size(); index-- > 0;) {
    Period& period = periods[index];
    period.set_end_us(std::min(period.end_us(), time_us));
    if (period.begin_us() >= time_us) periods.DeleteSubrange(index, 1);
  }
}

// Throws Error.
EpochState load_epoch(const EpochFiles& files) {
  EpochState state{files.load_checkpoint(), files};
  pb::Manifest& manifest = *state.checkpoint.mutable_manifest();
  for (const pb::BatchReference& batch : manifest.batches()) {
    state.batches.push_back(files.load_batch(batch.sequence()));
  }
  const bool is_closed = state.checkpoint.is_closed();
  if (is_closed && state.checkpoint.unencoded_slot_count() == 0) return state;

  state.records.emplace(files.get_table_path(), state.checkpoint.context_hops_size());
  if (is_closed) {
    state.records->release_slots_from(state.checkpoint.unencoded_slot_count());
    return state;
  }
  const TableStatus& status = state.records->get_status();
  end_periods_at(status.processed_us, *manifest.mutable_periods());
  end_periods_at(status.processed_us, *manifest.mutable_drops());
  write_overflow(status, manifest);
  return state;
}

}  // namespace

std::vector<EpochState> recover_epochs(const std::string& recovery_directory) {
  std::vector<EpochState> epochs;
  if (recovery_directory.empty()) return epochs;
  for (const auto& entry : std::filesystem::directory_iterator(recovery_directory)) {
    if (!entry.is_directory()) continue;
    EpochFiles files(entry.path());
    try {
      EpochState state = load_epoch(files);
      if (state.checkpoint.is_closed() || state.checkpoint.manifest().periods_size() > 0) {
        epochs.push_back(std::move(state));
        continue;
      }
    } catch (const Error& error) {
      log_warning("cannot recover {}: {}", entry.path().string(), error.what());
    }
    files.remove_all();
  }
  std::ranges::sort(epochs, {}, [](const EpochState& state) {
    return std::pair(state.checkpoint.epoch(), state.checkpoint.incarnation());
  });
  return epochs;
}

}  // namespace flowstitch::router
