#include "controller/rollout/publisher.h"

#include <utility>

#include "common/base/invariant.h"
#include "common/base/log.h"

namespace flowstitch::controller {

Publisher::Publisher(const ControllerConfig& config, Election& election, ObjectSaver& saver,
                     Rollout& rollout, TimelineTracker& timelines,
                     std::vector<VersionPointer> committed)
    : config_(config),
      election_(election),
      saver_(saver),
      rollout_(rollout),
      timelines_(timelines),
      newest_version_(committed.empty() ? nullptr : committed.back()),
      unsaved_versions_(std::move(committed)) {}

Publisher::~Publisher() { forget_saves(); }

bool Publisher::is_idle() const {
  const std::vector<VersionPointer>& sent = rollout_.get_versions();
  // The collectors have later versions if etcd was restored or has lost its data.
  return has_summary_ && (!newest_version_ || (!sent.empty() && sent.back() == newest_version_));
}

void Publisher::publish_version(const VersionPointer& version) {
  CHECK_INVARIANT(!newest_version_ || version->get_number() > newest_version_->get_number(),
                  "version {} is published after version {}", version->get_number(),
                  newest_version_->get_number());
  newest_version_ = version;
  election_.commit_version(version, [this, version](int64_t now_us) {
    timelines_.handle_commit(now_us, version->get_number());
    unsaved_versions_.push_back(version);
    start_saving(now_us);
  });
}

void Publisher::handle_summary(int64_t now_us, uint16_t shard, const pb::StoreSummary& summary) {
  for (const std::string& content : summary.newer_versions()) {
    const uint32_t number = parse_stored_version(content).info().version();
    if (newest_version_ && number <= newest_version_->get_number()) continue;
    log_warning("etcd lacks version {}; committing the collectors' copy", number);
    publish_version(decode_version(content));
  }
  // An added shard lacks the versions from before its first epoch.
  has_summary_ = has_summary_ || shard == 0;
  // A shard that was stopped for longer than its retention has lost the versions.
  if (newest_version_ && is_idle() && unsaved_versions_.empty() &&
      summary.epoch() > save_epoch_ + 2 &&
      summary.newest_version() < newest_version_->get_number()) {
    unsaved_versions_ = rollout_.get_versions();
    start_saving(now_us);
  }
}

void Publisher::start_saving(int64_t now_us) {
  forget_saves();
  save_epoch_ = config_.timing.get_epoch(now_us);
  for (const VersionPointer& version : unsaved_versions_) {
    saving_ids_.push_back(saver_.save_object(now_us, save_epoch_, ObjectKind::kVersion,
                                             version->get_number(), version->content));
  }
}

void Publisher::forget_saves() {
  for (const ObjectId& id : std::exchange(saving_ids_, {})) saver_.forget_object(id);
}

void Publisher::advance_versions(int64_t now_us) {
  // The version services look for the current version in the recent epochs only.
  const bool is_stale = config_.timing.get_epoch(now_us) > save_epoch_ + 1;
  if (!unsaved_versions_.empty() && (saving_ids_.empty() || is_stale)) start_saving(now_us);

  if (std::ranges::all_of(saving_ids_, [&](const ObjectId& id) { return saver_.is_saved(id); })) {
    forget_saves();
    for (const VersionPointer& version : std::exchange(unsaved_versions_, {})) {
      const std::vector<VersionPointer>& sent = rollout_.get_versions();
      if (!sent.empty() && sent.back()->get_number() >= version->get_number()) continue;
      rollout_.add_version(now_us, version);
      timelines_.handle_send(now_us, version->get_number());
      log_info("sending version {}, {:.3f} s after its cause", version->get_number(),
               convert_to_seconds(now_us - version->get_info().cause_us()));
    }
  }
  deactivate_versions(now_us);
  if (rollout_.send_assignments(now_us, election_.get_passed_check())) election_.request_check();
}

void Publisher::deactivate_versions(int64_t now_us) {
  const std::optional<Rollout::Deactivation> deactivation =
      is_deactivating_ ? std::nullopt : rollout_.find_deactivation(now_us);
  if (!deactivation) return;
  is_deactivating_ = true;
  election_.deactivate_versions_before(deactivation->version, [this, deactivation = *deactivation](
                                                                  int64_t commit_us) {
    is_deactivating_ = false;
    rollout_.deactivate_versions_before(deactivation.version, deactivation.time_us);
    log_info("deactivated the versions before {}, {:.3f} s after it was sent", deactivation.version,
             convert_to_seconds(commit_us - rollout_.get_send_us(deactivation.version)));
  });
}

}  // namespace flowstitch::controller
