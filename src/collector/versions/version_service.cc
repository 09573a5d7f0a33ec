#include "collector/versions/version_service.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "collector/versions/recent_versions.h"
#include "common/base/elapsed.h"
#include "common/base/log.h"
#include "common/protocol/control.h"
#include "common/protocol/fence.h"

namespace flowstitch::collector {
namespace {

constexpr int64_t kLeaderTimeoutUs = 5 * kSecondUs;
// Bounds how long the late fences delay the answers to routers.
constexpr Epoch kMaxMissedEpochCount = 64;

void save_fences(ObjectStore& store, const std::vector<ObjectId>& ids) {
  for (const ObjectId& id : ids) store.write_quorum({id, SharedBytes(std::string(kFenceContent))});
}

}  // namespace

VersionService::VersionService(const Timing& timing, Transport& transport, ObjectStore& store,
                               TaskExecutor& executor)
    : timing_(timing), transport_(transport), store_(store), executor_(executor) {}

void VersionService::handle_message(int64_t now_us, NodeId source, const Message& message) {
  if (message.channel == Channel::kVersion) {
    if (source.role != Role::kRouter) throw InputError("only a router may request a version");
    requests_[source.index] =
        parse_proto<pb::VersionRequest>(message.header.view()).router_incarnation();
  } else if (message.channel == Channel::kStatus) {
    if (source.role != Role::kController) throw InputError("only a controller may send a status");
    handle_status(now_us, source, parse_proto<pb::ControllerStatus>(message.header.view()));
  }
}

void VersionService::handle_status(int64_t now_us, NodeId leader, pb::ControllerStatus status) {
  const auto get_order = [](const pb::ControllerStatus& candidate) {
    return std::pair(candidate.leader_term(), candidate.sequence());
  };
  const std::scoped_lock lock(status_mutex_);
  // Terms start again if etcd is rebuilt, so any status replaces one that has timed out.
  const bool has_leader = leader_status_ && leader_status_->is_current;
  if (has_leader && get_order(status) <= get_order(leader_status_->status)) return;
  // A new leader must not learn of an outdated read.
  if (!has_leader || status.leader_term() != leader_status_->status.leader_term()) recent_.reset();
  if (recent_) {
    const uint32_t known_version =
        status.versions().empty() ? 0 : status.versions().rbegin()->version();
    pb::StoreSummary summary = recent_->summary;
    for (const VersionPointer& version : recent_->active) {
      if (version->get_number() <= known_version) continue;
      summary.add_newer_versions(version->content.data(), version->content.size());
    }
    transport_.send_message(leader, make_message(Channel::kStatus, summary));
  }
  if (!status.versions().empty()) {
    const int64_t time_us = status.deactivation_us() != 0 ? status.deactivation_us()
                                                          : std::max(now_us, status.time_us());
    has_outdated_fences_ |= set_oldest_version(now_us, status.versions(0), time_us);
  }
  leader_status_ = LeaderStatus{std::move(status), now_us, true};
}

bool VersionService::set_oldest_version(int64_t now_us, const pb::VersionInfo& info,
                                        int64_t time_us) {
  // While this replica was cut off, a router may have returned and been fenced again.
  if (has_elapsed(now_us, std::exchange(last_fence_update_us_, now_us), timing_.epoch_us) &&
      info.version() > fences_.get_oldest_version()) {
    fences_ = FenceTracker(timing_);
  }
  return fences_.set_oldest_version(info, time_us);
}

void VersionService::handle_tick(int64_t now_us) {
  {
    const std::scoped_lock lock(status_mutex_);
    if (leader_status_ && has_elapsed(now_us, leader_status_->received_us, kLeaderTimeoutUs)) {
      leader_status_->is_current = false;
    }
  }
  if (is_reading_) return;
  const int64_t idle_us = std::abs(now_us - last_read_us_);
  const int64_t retry_interval_us = get_report_interval_us(timing_);
  // The periodic read waits for the middle of the epoch, when the uploads of the last one are over.
  const Epoch due_epoch = timing_.get_epoch(now_us - timing_.epoch_us / 2);
  if (copied_epoch_ > due_epoch + 1) copied_epoch_ = 0;  // The clock was set back.
  const bool is_repeat_due = has_outdated_fences_ && copied_epoch_ == timing_.get_epoch(now_us);
  const bool is_copy_due =
      (copied_epoch_ < due_epoch || is_repeat_due) && idle_us >= retry_interval_us;
  const bool is_answer_due = (!recent_ || !requests_.empty()) && idle_us >= retry_interval_us / 4;
  if (is_copy_due || is_answer_due) start_read(now_us, is_copy_due);
}

void VersionService::start_read(int64_t now_us, bool should_copy) {
  struct Result {
    std::shared_ptr<const RecentVersions> recent;
    bool has_copied = false;
    std::string error;
  };
  const auto result = std::make_shared<Result>();
  const Epoch epoch = timing_.get_epoch(now_us);
  const bool has_versions = leader_status_ && !leader_status_->status.versions().empty();
  const uint32_t oldest_version = has_versions ? leader_status_->status.versions(0).version() : 0;
  const Epoch first_missed_epoch =
      std::max(first_missed_epoch_, epoch - std::min(epoch, kMaxMissedEpochCount));
  is_reading_ = true;
  if (should_copy) has_outdated_fences_ = false;
  executor_.submit_task(
      [&store = store_, result, epoch, oldest_version, should_copy, first_missed_epoch,
       fences = fences_] {
        try {
          result->recent =
              std::make_shared<RecentVersions>(read_recent_versions(store, epoch, oldest_version));
          if (!should_copy) return;
          const std::vector<VersionPointer>& active = result->recent->active;
          save_fences(store, fences.list_fences(active, epoch));
          copy_versions(store, active, epoch);
          result->has_copied = true;
          const Epoch first_epoch = std::max(first_missed_epoch, store.get_first_served_epoch());
          for (Epoch missed_epoch = first_epoch; missed_epoch < epoch; ++missed_epoch)
            save_fences(store, fences.list_past_fences(active, missed_epoch));
        } catch (const Error& error) {
          result->error = error.what();
        }
      },
      [this, result, epoch, should_copy, requests = std::exchange(requests_, {})](int64_t end_us) {
        is_reading_ = false;
        last_read_us_ = end_us;
        const bool has_failed = !result->error.empty();
        if (!std::exchange(has_failed_, has_failed) && has_failed) {
          log_warning("cannot read or copy the current version: {}", result->error);
        }
        if (should_copy && !has_failed) copied_epoch_ = epoch;
        if (should_copy)
          first_missed_epoch_ =
              result->has_copied ? UINT64_MAX : std::min(first_missed_epoch_, epoch);
        has_outdated_fences_ |= should_copy && has_failed;
        if (!result->recent) return;
        recent_ = result->recent;
        if (!recent_->active.empty()) {
          // The leader's status or the newest version named the oldest one. This clock may be slow.
          const int64_t time_us =
              std::max({end_us, leader_status_ ? leader_status_->status.time_us() : 0,
                        recent_->active.back()->get_info().commit_us()});
          set_oldest_version(end_us, recent_->active.front()->get_info(), time_us);
        }
        answer_requests(requests);
      });
}

void VersionService::answer_requests(const Requests& requests) {
  if (recent_->active.empty()) return;
  for (const auto& [router, incarnation] : requests) {
    transport_.send_message(
        {Role::kRouter, router},
        make_message(Channel::kVersion, make_assignment(recent_->active, router, incarnation)));
    ++confirmation_count_;
  }
}

void VersionService::collect_metrics(Metrics& metrics) const {
  const std::scoped_lock lock(status_mutex_);
  metrics.push_back({"collector_has_leader", "1 if a leading controller has reported recently.",
                     leader_status_ && leader_status_->is_current ? 1.0 : 0.0});
  metrics.push_back({"collector_version_confirmations_total",
                     "Answers to routers that asked for the current version.",
                     static_cast<double>(confirmation_count_)});
}

std::optional<LeaderStatus> VersionService::get_leader_status() const {
  const std::scoped_lock lock(status_mutex_);
  return leader_status_;
}

std::vector<pb::VersionInfo> VersionService::list_versions(
    Epoch first, Epoch last, const std::stop_token& cancellation) const {
  std::vector<pb::VersionInfo> infos = read_version_infos(store_, first, last, cancellation);
  const std::scoped_lock lock(status_mutex_);
  if (infos.empty() || !leader_status_) return infos;
  for (const pb::VersionInfo& active : leader_status_->status.versions()) {
    if (active.version() == infos.back().version()) infos.back() = active;
  }
  apply_timelines(leader_status_->status.timelines(), infos);
  return infos;
}

}  // namespace flowstitch::collector
