#include "collector/query/route_rollup.h"

#include <unistd.h>

#include <algorithm>

#include "common/base/cancellation.h"
#include "common/base/log.h"
#include "common/protocol/link_states.h"
#include "common/protocol/message.h"
#include "common/protocol/routing_history.h"
#include "common/storage/object_file.h"

namespace flowstitch::collector {
namespace {

constexpr uint64_t kRouteEpochTable = uint64_t{1} << 56;
constexpr uint64_t kRouteStateTable = uint64_t{2} << 56;
constexpr size_t kLinksPerRouteEntry = 256;

// Adds the entries of `state`, and returns their hash.
uint64_t add_state_entries(const RoutingState& state, std::map<SortKey, std::string>& entries) {
  std::vector<std::string> values;
  uint64_t hash = 0;
  for (std::span<const Link> rest = state.get_links(); !rest.empty();) {
    const std::span links = rest.first(std::min(rest.size(), kLinksPerRouteEntry));
    rest = rest.subspan(links.size());
    pb::LinkEvent event;
    encode_links(links, *event.mutable_links());
    hash = mix_hash(hash, compute_checksum(values.emplace_back(event.SerializeAsString())));
  }
  for (uint64_t index = 0; index < values.size(); ++index)
    entries.try_emplace({kRouteStateTable, hash, index}, std::move(values[index]));
  return hash;
}

}  // namespace

const IndexKind kRouteRollup{
    .name = "route.rollup", .version = 1, .is_derived_from_runs = true, .has_epoch_files = false};

IndexBuilder make_route_rollup_builder(
    const ApiContext& context,
    const std::function<EpochSnapshotPointer(const EpochIdentity&)>& read_snapshot) {
  const auto write_rollup = [&context, read_snapshot](const IndexMetadata& metadata,
                                                      const std::string& path,
                                                      const std::stop_token& stop) {
    std::map<SortKey, std::string> entries;
    for (const EpochIdentity& identity : metadata.epochs) {
      check_not_cancelled(stop);
      const EpochHistoryPointer history =
          context.history_builder.build_history(*read_snapshot(identity));
      // Its states may depend on earlier epochs or on the deployment, which `identity` omits.
      if (!history->is_complete()) continue;
      std::string& hashes = entries[{kRouteEpochTable, static_cast<uint64_t>(identity.epoch)}];
      for (const RoutingStatePointer& state : history->states)
        append_value(add_state_entries(*state, entries), hashes);
    }
    SortedFileWriter writer(path);
    for (const auto& [key, value] : entries) writer.add_entry(key, value);
    writer.finish_file(encode_index_metadata(kRouteRollup, metadata));
  };
  const Timing& timing = context.deployment.timing;
  return {context.store, kRouteRollup, timing.epoch_us, write_rollup, pack_timing_bounds(timing)};
}

EpochHistoryPointer RouteRollupReader::find_history(Epoch epoch) {
  const std::lock_guard lock(mutex_);
  const auto get_path = [&] {
    return locate_hour_file(kRouteRollup, epoch).get_path(context_.store);
  };
  try {
    if (!std::exchange(is_opened_, true)) open_file(get_path());
    const auto hashes = state_hashes_.find(epoch);
    if (hashes == state_hashes_.end()) return nullptr;
    EpochHistoryPointer& history = histories_[hashes->second];
    if (!history) history = read_history(hashes->second);
    return history;
  } catch (const CorruptDataError& error) {
    log_warning("deleting {}: {}", get_path(), error.what());
    unlink(get_path().c_str());
    state_hashes_.clear();
  } catch (const InputError&) {
    return nullptr;  // The deployment has fewer routers than when the file was written.
  }
  return nullptr;
}

void RouteRollupReader::open_file(const std::string& path) {
  file_ = open_index_file(kRouteRollup, path);
  if (!file_) return;
  const std::vector<EpochIdentity> described = select_described_epochs(
      *file_, read_epoch_identities(context_.store, range_.first, range_.last),
      pack_timing_bounds(context_.deployment.timing));
  const SortKeyRange keys{{kRouteEpochTable}, {kRouteEpochTable, UINT64_MAX}};
  for (SortedFileCursor cursor(file_->get_entries(), {&keys, 1}); cursor.read_entry();) {
    const auto epoch = static_cast<Epoch>(cursor.get_key().middle);
    if (std::ranges::binary_search(described, epoch, {}, &EpochIdentity::epoch))
      state_hashes_[epoch] = cursor.get_value();
  }
}

EpochHistoryPointer RouteRollupReader::read_history(std::string_view state_hashes) const {
  auto history = std::make_shared<EpochHistory>();
  for (ByteCursor hashes(state_hashes); hashes.get_remaining_size() > 0;) {
    const auto hash = hashes.read_value<uint64_t>();
    const SortKeyRange keys{{kRouteStateTable, hash}, {kRouteStateTable, hash, UINT64_MAX}};
    Topology topology;
    for (SortedFileCursor cursor(file_->get_entries(), {&keys, 1}); cursor.read_entry();) {
      apply_links(parse_proto<pb::LinkEvent>(cursor.get_value()).links(),
                  context_.deployment.routers.size(), topology);
    }
    history->states.push_back(context_.history_builder.get_state(std::move(topology.links)));
  }
  return history;
}

}  // namespace flowstitch::collector
