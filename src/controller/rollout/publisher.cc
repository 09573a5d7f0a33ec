#include "controller/rollout/publisher.h"

#include <algorithm>
#include <utility>

#include "common/base/invariant.h"
#include "common/base/log.h"

namespace flowstitch::controller {
namespace {

// Planning continues while this many versions are on their way to etcd and the collectors.
constexpr size_t kMaxUnsentVersionCount = 2;
// A shard that takes longer to answer a status or to save a version counts as unavailable.
constexpr int64_t kShardTimeoutUs = 3 * kSecondUs;
// After the first summary, a new leader waits this long for those of the other shards.
constexpr int64_t kSummaryWaitUs = 500 * kMillisecondUs;

// `previous` is null for the oldest active version, which has been sent unless it is the first.
bool needs_every_shard(const Version* previous, const Version& version) {
  if (previous == nullptr) return version.header.oldest_version() == version.get_number();
  const pb::VersionInfo& info = version.get_info();
  return !std::ranges::equal(previous->get_info().fenced_routers(), info.fenced_routers()) ||
         std::ranges::count(info.takeover_versions(), info.version()) > 0 ||
         schedules_rotation(previous->get_info(), info);
}

}  // namespace

bool schedules_rotation(const pb::VersionInfo& previous, const pb::VersionInfo& next) {
  const Epoch epoch = next.hash_keys().next_key_epoch();
  return epoch != 0 && epoch != previous.hash_keys().next_key_epoch();
}

Publisher::Publisher(const ControllerConfig& config, const RouterTracker& routers,
                     Election& election, ObjectSaver& saver, Rollout& rollout,
                     TimelineTracker& timelines, const std::vector<VersionPointer>& committed)
    : config_(config),
      routers_(routers),
      election_(election),
      saver_(saver),
      rollout_(rollout),
      timelines_(timelines),
      newest_version_(committed.empty() ? nullptr : committed.back()),
      committed_number_(committed.empty() ? 0 : committed.back()->get_number()),
      inherited_versions_(committed) {
  remove_withdrawn_versions(inherited_versions_);
  unsent_versions_.assign(inherited_versions_.begin(), inherited_versions_.end());
}

Publisher::~Publisher() {
  for (const auto& [number, save] : saves_) saver_.forget_object(save.id);
}

std::vector<VersionPointer> Publisher::list_active_versions() const {
  std::vector<VersionPointer> versions = rollout_.get_versions();
  versions.insert(versions.end(), unsent_versions_.begin(), unsent_versions_.end());
  return versions;
}

bool Publisher::have_all_shards_answered(int64_t now_us) const {
  const uint16_t shard_count = config_.shards.get_shard_count(config_.timing.get_epoch(now_us));
  for (uint16_t shard = 0; shard < shard_count; ++shard) {
    const auto entry = summary_times_us_.lower_bound(shard * kReplicaCount);
    if (entry == summary_times_us_.end() || entry->first / kReplicaCount != shard) return false;
  }
  return true;
}

bool Publisher::accepts_version(int64_t now_us) const {
  // The collectors have later versions if etcd was restored or has lost its data.
  const bool has_waited = newest_version_ && first_summary_us_ &&
                          has_elapsed(now_us, *first_summary_us_, kSummaryWaitUs);
  if (!has_waited && !have_all_shards_answered(now_us)) return false;
  if (unsent_versions_.empty()) return true;
  const std::vector<VersionPointer>& sent = rollout_.get_versions();
  return !sent.empty() && unsent_versions_.size() <= kMaxUnsentVersionCount &&
         std::ranges::none_of(unsent_versions_, [&](const VersionPointer& version) {
           return needs_every_shard(sent.back().get(), *version);
         });
}

bool Publisher::may_lack_numbers(int64_t now_us) const {
  return first_own_number_ == 0 && !have_all_shards_answered(now_us);
}

uint32_t Publisher::get_next_number() const {
  return get_last_number() + (first_own_number_ == 0 && newest_version_ ? 2 : 1);
}

bool Publisher::may_lack_active_version() const {
  const std::vector<VersionPointer>& sent = rollout_.get_versions();
  return !sent.empty() &&
         (first_own_number_ == 0 || sent.front()->get_number() < first_own_number_);
}

bool Publisher::has_unavailable_shard(int64_t now_us) const {
  std::vector<int> replica_counts(config_.shards.get_shard_count(config_.timing.get_epoch(now_us)));
  if (replica_counts.size() == 1) return false;
  for (const auto& [collector, time_us] : summary_times_us_) {
    const size_t shard = collector / kReplicaCount;
    if (shard < replica_counts.size() && !has_elapsed(now_us, time_us, kShardTimeoutUs)) {
      ++replica_counts[shard];
    }
  }
  return withdrawn_number_ != 0 || std::ranges::min(replica_counts) < kQuorumSize ||
         std::ranges::any_of(saves_, [&](const auto& entry) {
           return has_elapsed(now_us, entry.second.start_us, kShardTimeoutUs);
         });
}

void Publisher::publish_version(const VersionPointer& version) {
  if (first_own_number_ == 0) first_own_number_ = version->get_number();
  commit_version(version);
}

void Publisher::commit_version(const VersionPointer& version) {
  CHECK_INVARIANT(!newest_version_ || version->get_number() > newest_version_->get_number(),
                  "version {} is published after version {}", version->get_number(),
                  newest_version_->get_number());
  withdrawn_number_ = 0;
  newest_version_ = version;
  unsent_versions_.push_back(version);
  election_.commit_version(version, [this, version](int64_t now_us) {
    committed_number_ = version->get_number();
    timelines_.handle_commit(now_us, committed_number_);
    if (committed_number_ != early_number_) start_save(now_us, version);
  });
}

// Only the leader that chose a committed number uses the next one before its commit, so no number
// has two contents. The next leader needs to know every change of a fence, a key or a withdrawal.
bool Publisher::may_precede_commit(const Version& version) const {
  const std::set<uint16_t>& controllers = election_.get_requests().skipping_controllers;
  const bool do_all_skip =
      std::distance(controllers.begin(), controllers.lower_bound(config_.controller_count)) ==
      config_.controller_count;
  const std::vector<VersionPointer>& sent = rollout_.get_versions();
  return do_all_skip && first_own_number_ != 0 && committed_number_ >= first_own_number_ &&
         version.get_number() == committed_number_ + 1 && !sent.empty() &&
         !needs_every_shard(sent.back().get(), version) &&
         version.get_info().withdrawn_version() == 0 &&
         version.get_info().hash_keys().next_key_epoch() == 0;
}

void Publisher::handle_summary(int64_t now_us, uint16_t collector,
                               const pb::StoreSummary& summary) {
  for (const std::string& content : summary.newer_versions()) {
    const uint32_t number = parse_stored_version(content).info().version();
    if (number <= get_last_number()) continue;
    log_warning("etcd lacks version {}; committing the collectors' copy", number);
    commit_version(decode_version(content));
  }
  summary_times_us_[collector] = now_us;
  first_summary_us_ = first_summary_us_.value_or(now_us);
  // A shard that was stopped for longer than its retention has lost the versions.
  if (newest_version_ && unsent_versions_.empty() && summary.epoch() > save_epoch_ + 2 &&
      summary.newest_version() < newest_version_->get_number()) {
    for (const VersionPointer& version : rollout_.get_versions()) start_save(now_us, version);
  }
}

void Publisher::start_save(int64_t now_us, const VersionPointer& version) {
  const auto [entry, is_new] = saves_.try_emplace(version->get_number(), Save{version, {}, now_us});
  if (!is_new) saver_.forget_object(entry->second.id);
  save_epoch_ = config_.timing.get_epoch(now_us);
  entry->second.id = saver_.save_object(now_us, save_epoch_, ObjectKind::kVersion,
                                        version->get_number(), version->content);
}

void Publisher::update_saves(int64_t now_us) {
  for (const VersionPointer& version : std::exchange(inherited_versions_, {})) {
    start_save(now_us, version);
  }
  for (const VersionPointer& version : unsent_versions_) {
    if (version->get_number() <= early_number_ || !may_precede_commit(*version)) continue;
    early_number_ = version->get_number();
    start_save(now_us, version);
  }
  const std::vector<VersionPointer>& sent = rollout_.get_versions();
  for (auto entry = saves_.begin(); entry != saves_.end();) {
    const auto& [number, save] = *entry;
    // The version services look for the current version in the recent epochs only.
    if (config_.timing.get_epoch(now_us) > save.id.epoch + 1) start_save(now_us, save.version);
    if (saver_.is_saved(save.id) || (!sent.empty() && number < sent.front()->get_number())) {
      saver_.forget_object(save.id);
      entry = saves_.erase(entry);
    } else {
      ++entry;
    }
  }
}

bool Publisher::can_send(const Version& version) const {
  if (version.get_number() > std::max(committed_number_, early_number_)) return false;
  const auto save = saves_.find(version.get_number());
  if (save == saves_.end()) return true;
  const std::vector<VersionPointer>& sent = rollout_.get_versions();
  if (!needs_every_shard(sent.empty() ? nullptr : sent.back().get(), version) &&
      saver_.is_saved_on_any_shard(save->second.id)) {
    return true;
  }
  // A former leader has sent it. For an own version, later numbers only show a later leader.
  const bool is_inherited = first_own_number_ == 0 || version.get_number() < first_own_number_;
  return is_inherited &&
         2 * routers_.count_routers_with_version(version.get_number()) > config_.get_router_count();
}

// It is the only unsent version, because none is accepted behind one that waits for every shard.
// Some shard has saved it, so later versions could be sent.
void Publisher::withdraw_stalled_version(int64_t now_us) {
  const std::vector<VersionPointer>& sent = rollout_.get_versions();
  if (sent.empty() || unsent_versions_.size() != 1) return;
  const auto save = saves_.find(newest_version_->get_number());
  if (save == saves_.end() || !has_elapsed(now_us, save->second.start_us, kShardTimeoutUs) ||
      !saver_.is_saved_on_any_shard(save->second.id)) {
    return;
  }
  withdrawn_number_ = save->first;
  log_warning("withdrawing version {}, because a shard has not saved it", withdrawn_number_);
  timelines_.remove_version(withdrawn_number_);
  saver_.forget_object(save->second.id);
  saves_.erase(save);
  unsent_versions_.clear();
  newest_version_ = sent.back();
}

void Publisher::advance_versions(int64_t now_us) {
  update_saves(now_us);
  for (; has_unsent_versions() && can_send(*unsent_versions_.front());
       unsent_versions_.pop_front()) {
    const VersionPointer& version = unsent_versions_.front();
    rollout_.add_version(now_us, version);
    timelines_.handle_send(now_us, version->get_number());
    log_info("sending version {}, {:.3f} s after its cause", version->get_number(),
             convert_to_seconds(now_us - version->get_info().cause_us()));
  }
  withdraw_stalled_version(now_us);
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
