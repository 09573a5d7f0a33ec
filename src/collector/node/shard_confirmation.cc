#include "collector/node/shard_confirmation.h"

#include <algorithm>

namespace flowstitch::collector {

void ShardConfirmation::handle_tick(int64_t /*now_us*/) {
  is_confirmed_ = is_confirmed_ || is_first_epoch_published() || has_files_of_older_collector();
  if (is_confirmed_) replica_.confirm_shard();
}

bool ShardConfirmation::is_first_epoch_published() const {
  const auto revision = revisions_.get_revision();
  if (!revision) return false;
  const auto& collectors = revision->get_deployment().collectors;
  return collector_index_ < collectors.size() &&
         collectors[collector_index_].first_epoch == first_epoch_;
}

// For files that were copied instead of published. A collector of shard 0 never accepts another
// first_epoch for a shard that it has applied.
bool ShardConfirmation::has_files_of_older_collector() const {
  const auto reports = revisions_.get_reports();
  const auto own_report = reports.find({Role::kCollector, collector_index_});
  if (own_report == reports.end() || own_report->second.report.files_digest().empty()) return false;
  return std::ranges::any_of(reports, [&](const auto& entry) {
    return entry.first.role == Role::kCollector && entry.first.index < kReplicaCount &&
           entry.second.report.files_digest() == own_report->second.report.files_digest();
  });
}

}  // namespace flowstitch::collector
