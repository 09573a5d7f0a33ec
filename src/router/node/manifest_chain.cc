#include "router/node/manifest_chain.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <limits>
#include <optional>
#include <utility>

#include "common/base/error.h"
#include "common/base/log.h"
#include "common/protocol/manifest.h"
#include "common/storage/readable_memory.h"

namespace flowstitch::router {
namespace {

constexpr const char* kChainDirectory = "manifest-chain";
constexpr uint32_t kChainFormatVersion = 1;
constexpr int kMaxAbandonedIntervalCount = 8;
constexpr size_t kChecksumLength = 16;

std::string format_chain_checksum(std::string_view content) {
  return fmt::format("{:016x}", compute_checksum(content));
}

// The new file is durable before the older ones are removed.
void replace_chain_files(Disk& disk, const std::string& name, std::string_view content) {
  const std::string path = fmt::format("{}/{}", kChainDirectory, name);
  const std::string checksum = format_chain_checksum(content);
  try {
    disk.append_to_file(path, std::array<std::string_view, 2>{checksum, content});
    disk.sync_file(path);
    for (const std::string& other : disk.list_directory(kChainDirectory)) {
      if (other != name) disk.remove_path(fmt::format("{}/{}", kChainDirectory, other));
    }
  } catch (const Error& error) {
    log_warning("cannot save the chain of manifests: {}", error.what());
  }
}

std::optional<pb::ChainState> read_chain_file(Disk& disk, const std::string& name) {
  const SharedBytes file = disk.map_file(fmt::format("{}/{}", kChainDirectory, name));
  const std::string_view content = file.view().substr(std::min(kChecksumLength, file.size()));
  pb::ChainState state;
  const bool is_valid = is_memory_readable(file.view()) &&
                        file.view().starts_with(format_chain_checksum(content)) &&
                        state.ParseFromArray(content.data(), static_cast<int>(content.size())) &&
                        state.format_version() == kChainFormatVersion;
  return is_valid ? std::optional(std::move(state)) : std::nullopt;
}

auto get_chain_position(const auto& message) {
  return std::pair(message.epoch(), message.incarnation());
}

}  // namespace

ManifestChain::ManifestChain(const Timing& timing, uint64_t incarnation, Disk& disk,
                             TaskExecutor& executor)
    : timing_(timing), disk_(disk), executor_(executor), file_number_(incarnation) {
  state_.set_format_version(kChainFormatVersion);
  state_.mutable_next_link()->set_chain_id(incarnation);
  try {
    load_state();
  } catch (const Error& error) {
    log_warning("the chain of manifests may omit those of earlier processes: {}", error.what());
    state_.mutable_next_link()->set_last_unproven_epoch(std::numeric_limits<uint64_t>::max());
  }
}

// Loads the newest valid file, and throws Error if that is not the newest file.
void ManifestChain::load_state() {
  std::vector<std::string> names = disk_.list_directory(kChainDirectory);
  std::ranges::reverse(names);
  for (const std::string& name : names) {
    uint64_t number = 0;
    std::from_chars(name.data(), name.data() + name.size(), number);
    file_number_ = std::max(file_number_, number);
    if (auto state = read_chain_file(disk_, name)) {
      state_ = std::move(*state);
      if (name == names.front()) return;
      break;
    }
  }
  if (!names.empty()) throw Error("{}/{} is invalid", kChainDirectory, names.front());
}

void ManifestChain::save_state() {
  executor_.submit_task(
      [&disk = disk_, name = fmt::format("{:020}", ++file_number_),
       content = state_.SerializeAsString()] { replace_chain_files(disk, name, content); },
      [](int64_t /*now_us*/) {});
}

void ManifestChain::append_manifest(pb::EpochCheckpoint& checkpoint) {
  pb::ChainLink& link = *state_.mutable_next_link();
  const Epoch epoch = checkpoint.epoch();
  if (checkpoint.is_closed()) {
    const bool is_known = link.has_previous() &&
                          get_chain_position(checkpoint) <= get_chain_position(link.previous());
    if (is_known || !checkpoint.manifest().has_link()) return;
    link = checkpoint.manifest().link();
  } else {
    reopen_epoch(checkpoint);
    update_unproven_epoch(checkpoint);
    *checkpoint.mutable_manifest()->mutable_link() = link;
  }
  *state_.mutable_last_link() = link;
  link.clear_last_unproven_epoch();
  link.mutable_previous()->set_epoch(epoch);
  link.mutable_previous()->set_incarnation(checkpoint.incarnation());
  if (get_process_end_us(checkpoint.manifest()) == timing_.get_end_us(epoch)) {
    state_.set_open_epoch(epoch + 1);
  } else {
    state_.clear_open_epoch();
  }
  save_state();
}

// The stop record reveals a missing or stale chain file. No earlier process can have run in the
// checkpoint's epoch if the checkpoint begins with it.
void ManifestChain::update_unproven_epoch(const pb::EpochCheckpoint& checkpoint) {
  pb::ChainLink& link = *state_.mutable_next_link();
  Epoch epoch = checkpoint.epoch();
  if (link.previous().epoch() < previous_stop_epoch_ && previous_stop_epoch_ <= epoch)
    link.set_last_unproven_epoch(std::max<Epoch>(link.last_unproven_epoch(), previous_stop_epoch_));
  if (!link.has_last_unproven_epoch()) return;
  if (epoch > 0 && checkpoint.manifest().measurement().begin_us() == timing_.get_start_us(epoch))
    --epoch;
  link.set_last_unproven_epoch(std::min<Epoch>(link.last_unproven_epoch(), epoch));
}

// A process may have crashed after it saved the chain, and before it closed the checkpoint.
void ManifestChain::reopen_epoch(const pb::EpochCheckpoint& checkpoint) {
  if (state_.next_link().has_previous() &&
      get_chain_position(state_.next_link().previous()) == get_chain_position(checkpoint)) {
    *state_.mutable_next_link() = state_.last_link();
  }
  if (state_.has_open_epoch() && state_.open_epoch() < checkpoint.epoch())
    abandon_epochs(state_.open_epoch(), checkpoint.epoch() - 1);
}

void ManifestChain::start_process(Epoch epoch, const pb::EpochCheckpoint* resumed) {
  if (resumed != nullptr) {
    reopen_epoch(*resumed);
  } else if (state_.has_open_epoch()) {
    // The lost process may have run for any time without saving the chain.
    abandon_epochs(std::min<Epoch>(state_.open_epoch(), epoch), epoch);
  }
  state_.set_open_epoch(epoch);
  save_state();
}

// A manifest fails together with any of its batches.
void ManifestChain::handle_upload_result(const UploadResult& result) {
  if (result.is_saved || result.id.kind != ObjectKind::kManifest) return;
  abandon_epochs(result.id.epoch, result.id.epoch);
  save_state();
}

void ManifestChain::abandon_epochs(Epoch first, Epoch last) {
  auto& intervals = *state_.mutable_next_link()->mutable_abandoned_epochs();
  for (int index = intervals.size(); index-- > 0;) {
    if (intervals[index].first() > last + 1 || intervals[index].last() + 1 < first) continue;
    first = std::min<Epoch>(first, intervals[index].first());
    last = std::max<Epoch>(last, intervals[index].last());
    intervals.DeleteSubrange(index, 1);
  }
  if (intervals.size() == kMaxAbandonedIntervalCount) intervals.DeleteSubrange(0, 1);
  pb::AbandonedEpochs& interval = *intervals.Add();
  interval.set_first(first);
  interval.set_last(last);
}

}  // namespace flowstitch::router
