#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "controller/rollout/election.h"
#include "controller/rollout/object_saver.h"
#include "controller/rollout/rollout.h"
#include "controller/rollout/timeline_tracker.h"

namespace flowstitch::controller {

bool schedules_rotation(const pb::VersionInfo& previous, const pb::VersionInfo& next);

// Takes each version through its three steps: committed in etcd, saved on the collectors, sent.
// Commits each deactivation before it is sent.
//
// The commit takes two or three round trips, so one version may be saved and sent during its own
// commit: that with the number after this leader's last committed one. If the commit then fails,
// routers may hold a version that the next leader does not know. That one skips the number.
//
// One shard's quorum suffices for sending, and the saves on the others continue. The first version,
// and one that changes a fence or schedules a key rotation, wait for every shard. If a shard
// does not save the latter kind in time, it is withdrawn, and the next version states that.
class Publisher {
 public:
  // `committed` are the versions that the term inherits. They may never have been saved.
  Publisher(const ControllerConfig& config, const RouterTracker& routers, Election& election,
            ObjectSaver& saver, Rollout& rollout, TimelineTracker& timelines,
            const std::vector<VersionPointer>& committed);
  ~Publisher();

  void publish_version(const VersionPointer& version);
  void handle_summary(int64_t now_us, uint16_t collector, const pb::StoreSummary& summary);
  void advance_versions(int64_t now_us);

  // The newest version at any step; null if there is none.
  const VersionPointer& get_newest_version() const { return newest_version_; }
  // The version that the next one must name as withdrawn, or 0.
  uint32_t get_withdrawn_number() const { return withdrawn_number_; }
  uint32_t get_last_number() const {
    return std::max(withdrawn_number_, newest_version_ ? newest_version_->get_number() : 0);
  }
  // The least number that no former leader has used, unless may_lack_numbers holds.
  uint32_t get_next_number() const;
  // True if routers may hold a version that a former leader sent, but did not commit.
  bool may_lack_active_version() const;
  // Those at any step that are not deactivated, ascending.
  std::vector<VersionPointer> list_active_versions() const;
  bool has_unsent_versions() const { return !unsent_versions_.empty(); }
  // Whether a further version may be planned now.
  bool accepts_version(int64_t now_us) const;
  // True if a shard that this leader has not heard from may hold numbers that etcd has lost.
  bool may_lack_numbers(int64_t now_us) const;
  // True if a version that waits for every shard would delay those that the others could save.
  bool has_unavailable_shard(int64_t now_us) const;

 private:
  struct Save {
    VersionPointer version;
    ObjectId id;
    int64_t start_us = 0;
  };

  void commit_version(const VersionPointer& version);
  bool may_precede_commit(const Version& version) const;
  void start_save(int64_t now_us, const VersionPointer& version);
  void update_saves(int64_t now_us);
  bool can_send(const Version& version) const;
  bool have_all_shards_answered(int64_t now_us) const;
  void withdraw_stalled_version(int64_t now_us);
  void deactivate_versions(int64_t now_us);

  const ControllerConfig& config_;
  const RouterTracker& routers_;
  Election& election_;
  ObjectSaver& saver_;
  Rollout& rollout_;
  TimelineTracker& timelines_;

  VersionPointer newest_version_;
  std::deque<VersionPointer> unsent_versions_;  // Ascending.
  uint32_t withdrawn_number_ = 0;
  uint32_t committed_number_ = 0;  // Of the newest version in etcd.
  uint32_t first_own_number_ = 0;  // The first that this leader has chosen.
  uint32_t early_number_ = 0;      // Of the newest version whose save preceded its commit.
  std::vector<VersionPointer> inherited_versions_;  // Until their saves start.
  std::map<uint32_t, Save> saves_;  // By number: the active versions that some shard may lack.
  Epoch save_epoch_ = 0;            // Of the last save.
  std::map<uint16_t, int64_t> summary_times_us_;  // Of each collector's last summary.
  std::optional<int64_t> first_summary_us_;
  bool is_deactivating_ = false;
};

}  // namespace flowstitch::controller
