#pragma once

#include <optional>
#include <vector>

#include "controller/rollout/election.h"
#include "controller/rollout/object_saver.h"
#include "controller/rollout/rollout.h"
#include "controller/rollout/timeline_tracker.h"

namespace flowstitch::controller {

// Takes each version through its three steps: committed in etcd, saved on the collectors, sent.
// Commits each deactivation before it is sent.
class Publisher {
 public:
  // `committed` are the versions that the term inherits. They may never have been saved.
  Publisher(const ControllerConfig& config, Election& election, ObjectSaver& saver,
            Rollout& rollout, TimelineTracker& timelines, std::vector<VersionPointer> committed);
  ~Publisher();

  void publish_version(const VersionPointer& version);
  void handle_summary(int64_t now_us, uint16_t shard, const pb::StoreSummary& summary);
  void advance_versions(int64_t now_us);

  // The newest version at any step; null if there is none.
  const VersionPointer& get_newest_version() const { return newest_version_; }
  // False while a version has not been sent yet, and until the first shard has sent a summary.
  bool is_idle() const;

 private:
  void start_saving(int64_t now_us);
  void forget_saves();
  void deactivate_versions(int64_t now_us);

  const ControllerConfig& config_;
  Election& election_;
  ObjectSaver& saver_;
  Rollout& rollout_;
  TimelineTracker& timelines_;

  VersionPointer newest_version_;
  std::vector<VersionPointer> unsaved_versions_;  // Committed, ascending.
  std::vector<ObjectId> saving_ids_;
  Epoch save_epoch_ = 0;
  bool has_summary_ = false;
  bool is_deactivating_ = false;
};

}  // namespace flowstitch::controller
