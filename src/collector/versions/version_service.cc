#include "collector/versions/version_service.h"

#include <algorithm>
#include <array>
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

void save_fences(ObjectStore& store, const std::vector<StoredObject>& fences) {
  for (const StoredObject& fence : fences) store.write_quorum(fence);
}

}  // namespace

// One quorum read, and the writes that follow from it.
struct VersionService::ReadTask {
  Epoch epoch = 0;
  uint32_t oldest_version = 0;  // As a leader has named it, or 0.
  bool should_copy = false;
  Epoch first_missed_epoch = 0;
  FenceTracker fences;
  std::optional<std::vector<uint32_t>> required_versions;
  std::vector<std::string> learned_versions;
  Requests requests;
  uint64_t status_session = 0;

  std::shared_ptr<const RecentVersions> recent;  // Null if the read has failed.
  bool is_current = false;                       // The shard has missed no active version.
  bool has_saved_fences = false;
  std::string error;

  void run(ObjectStore& store) {
    for (const std::string& content : learned_versions) {
      copy_versions(store, std::array{decode_version(content)}, epoch);
    }
    recent = std::make_shared<RecentVersions>(read_recent_versions(store, epoch, oldest_version));
    const std::vector<VersionPointer>& active = recent->active;
    is_current =
        required_versions && std::ranges::all_of(*required_versions, [&](uint32_t number) {
          return !active.empty() && (number < active.front()->get_number() ||
                                     std::ranges::count(active, number, &Version::get_number) > 0);
        });
    if (!should_copy) return;
    const std::vector<StoredObject> open_fences = fences.list_fences(active, epoch);
    if (is_current) save_fences(store, open_fences);
    copy_versions(store, active, epoch);
    // No shard misses the start of a fence.
    has_saved_fences = is_current || (!active.empty() && open_fences.empty());
    if (!is_current) return;
    const Epoch first_epoch = std::max(first_missed_epoch, store.get_first_served_epoch());
    for (Epoch missed_epoch = first_epoch; missed_epoch < epoch; ++missed_epoch) {
      save_fences(store, fences.list_past_fences(active, missed_epoch));
    }
  }
};

VersionService::VersionService(const Timing& timing, Transport& transport, ObjectStore& store,
                               TaskExecutor& executor)
    : timing_(timing), transport_(transport), store_(store), executor_(executor) {}

void VersionService::handle_message(int64_t now_us, NodeId source, const Message& message) {
  if (message.channel == Channel::kVersion && source.role == Role::kCollector) {
    const auto versions = parse_proto<pb::ShardVersions>(message.header.view());
    if (versions.is_answer()) return exchange_.handle_answer(source, versions);
    requests_.collectors[source] = versions;
  } else if (message.channel == Channel::kVersion) {
    if (source.role != Role::kRouter)
      throw InputError("only a router or a collector may request a version");
    requests_.routers[source.index] =
        parse_proto<pb::VersionRequest>(message.header.view()).router_incarnation();
  } else if (message.channel == Channel::kStatus) {
    if (source.role != Role::kController) throw InputError("only a controller may send a status");
    handle_status(now_us, parse_proto<pb::ControllerStatus>(message.header.view()));
  }
}

void VersionService::handle_status(int64_t now_us, pb::ControllerStatus status) {
  const auto get_order = [](const pb::ControllerStatus& candidate) {
    return std::pair(candidate.leader_term(), candidate.sequence());
  };
  const std::scoped_lock lock(status_mutex_);
  // Terms start again if etcd is rebuilt, so any status replaces one that has timed out.
  const bool has_leader = leader_status_ && leader_status_->is_current;
  if (has_leader && get_order(status) <= get_order(leader_status_->status)) return;
  // A new leader must not learn of an outdated read.
  if (!has_leader || status.leader_term() != leader_status_->status.leader_term()) {
    recent_.reset();
    ++status_session_;
    if (leader_status_) former_timelines_ = leader_status_->status.timelines();
  }
  if (!status.versions().empty()) {
    const int64_t time_us = status.deactivation_us() != 0 ? status.deactivation_us()
                                                          : std::max(now_us, status.time_us());
    has_outdated_fences_ |= set_oldest_version(now_us, status.versions(0), time_us);
  }
  leader_status_ = LeaderStatus{std::move(status), now_us, true};
  if (recent_) send_summary();
}

void VersionService::send_summary() {
  const pb::ControllerStatus& status = leader_status_->status;
  const uint32_t known_version =
      status.versions().empty() ? 0 : status.versions().rbegin()->version();
  pb::StoreSummary summary = recent_->summary;
  *summary.mutable_former_timelines() = std::exchange(former_timelines_, {});
  for (const VersionPointer& version : recent_->active) {
    if (version->get_number() <= known_version) continue;
    summary.add_newer_versions(version->content.data(), version->content.size());
  }
  transport_.send_message({Role::kController, static_cast<uint16_t>(status.leader_index())},
                          make_message(Channel::kStatus, summary));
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
  const bool is_answer_due =
      (!recent_ || !requests_.is_empty()) && idle_us >= retry_interval_us / 4;
  if (is_copy_due || is_answer_due) start_read(now_us, is_copy_due);
}

std::optional<std::vector<uint32_t>> VersionService::list_required_versions(int64_t now_us) const {
  std::vector<uint32_t> numbers;
  if (exchange_.has_all_answers(now_us)) return numbers;
  // A status that has waited in a queue proves nothing, so its own time counts.
  if (!leader_status_ || leader_status_->status.versions().empty() ||
      has_elapsed(now_us, leader_status_->status.time_us(), kMaxVersionEvidenceAgeUs)) {
    return std::nullopt;
  }
  for (const pb::VersionInfo& info : leader_status_->status.versions()) {
    numbers.push_back(info.version());
  }
  return numbers;
}

void VersionService::start_read(int64_t now_us, bool should_copy) {
  const Epoch epoch = timing_.get_epoch(now_us);
  const bool has_versions = leader_status_ && !leader_status_->status.versions().empty();
  const auto task = std::make_shared<ReadTask>(
      ReadTask{.epoch = epoch,
               .oldest_version = has_versions ? leader_status_->status.versions(0).version() : 0,
               .should_copy = should_copy,
               .first_missed_epoch =
                   std::max(first_missed_epoch_, epoch - std::min(epoch, kMaxMissedEpochCount)),
               .fences = fences_,
               .required_versions = list_required_versions(now_us),
               .learned_versions = exchange_.list_learned_versions(now_us),
               .requests = std::exchange(requests_, {}),
               .status_session = status_session_});
  is_reading_ = true;
  if (should_copy) has_outdated_fences_ = false;
  executor_.submit_task(
      [&store = store_, task] {
        try {
          task->run(store);
        } catch (const Error& error) {
          task->error = error.what();
        }
      },
      [this, task](int64_t end_us) { finish_read(end_us, *task); });
}

void VersionService::finish_read(int64_t now_us, const ReadTask& task) {
  is_reading_ = false;
  last_read_us_ = now_us;
  const bool has_failed = !task.error.empty();
  if (!std::exchange(has_failed_, has_failed) && has_failed) {
    log_warning("cannot read or copy the current version: {}", task.error);
  }
  if (task.should_copy) {
    if (!has_failed) copied_epoch_ = task.epoch;
    first_missed_epoch_ =
        task.has_saved_fences ? UINT64_MAX : std::min(first_missed_epoch_, task.epoch);
    has_outdated_fences_ |= has_failed || !task.has_saved_fences;
  }
  if (!task.recent) return;
  const std::vector<VersionPointer>& active = task.recent->active;
  // A new leader must not learn of a read that began before its term, and it waits for this one.
  if (task.status_session == status_session_ && !std::exchange(recent_, task.recent) &&
      leader_status_) {
    send_summary();
  }
  for (const auto& [collector, request] : task.requests.collectors) {
    exchange_.send_answer(collector, request, active);
  }
  if (!task.is_current) {
    // Routers repeat their requests.
    if (!task.requests.routers.empty() || (task.should_copy && !task.has_saved_fences)) {
      exchange_.send_requests(now_us, active);
    }
    return;
  }
  if (active.empty()) return;
  // The leader's status or the newest version named the oldest one. This clock may be slow.
  const int64_t time_us = std::max({now_us, leader_status_ ? leader_status_->status.time_us() : 0,
                                    active.back()->get_info().commit_us()});
  set_oldest_version(now_us, active.front()->get_info(), time_us);
  for (const auto& [router, incarnation] : task.requests.routers) {
    transport_.send_message(
        {Role::kRouter, router},
        make_message(Channel::kVersion, make_assignment(active, router, incarnation)));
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
