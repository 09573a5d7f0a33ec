// The routing states of an hour in one file, so that a long search opens no epoch for its ingress
// routers. See docs/formats/index-files.md.
#pragma once

#include <map>
#include <mutex>

#include "collector/api/api_context.h"
#include "collector/index/index_builder.h"

namespace flowstitch::collector {

extern const IndexKind kRouteRollup;

IndexBuilder make_route_rollup_builder(
    const ApiContext& context,
    const std::function<EpochSnapshotPointer(const EpochIdentity&)>& read_snapshot);

// Reads the file of one hour. Thread-safe.
class RouteRollupReader {
 public:
  // `range` lies within one hour.
  RouteRollupReader(const ApiContext& context, const EpochRange& range)
      : context_(context), range_(range) {}

  // The result has only EpochHistory::states. It is null if the file is absent, damaged or
  // outdated, or if the epoch's history is incomplete. Throws UnavailableError.
  EpochHistoryPointer find_history(Epoch epoch);

 private:
  void open_file(const std::string& path);
  EpochHistoryPointer read_history(std::string_view state_hashes) const;

  const ApiContext& context_;
  const EpochRange range_;
  std::mutex mutex_;
  bool is_opened_ = false;
  std::optional<IndexFile> file_;
  std::map<Epoch, std::string> state_hashes_;
  std::map<std::string, EpochHistoryPointer> histories_;  // By their state hashes.
};

}  // namespace flowstitch::collector
