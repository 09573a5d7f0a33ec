#include "common/clock/clock_agreement.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "common/base/log.h"

namespace flowstitch {
namespace {

// A slower answer would agree with too many clocks.
constexpr int64_t kMaxVoteRoundTripUs = 2 * kSecondUs;
// It doubles with each request. Otherwise thousands of routers that start together send more
// requests than a collector answers within kMaxVoteRoundTripUs, and none is ever admitted.
constexpr int64_t kMinAdmissionIntervalUs = 100 * kMillisecondUs;
constexpr int64_t kHoldoverRequestIntervalUs = kSecondUs;
constexpr int64_t kOffsetLifetimeUs = 3 * kHoldoverRequestIntervalUs;
constexpr int64_t kWaitLogIntervalUs = 10 * kSecondUs;
constexpr int64_t kMaxVoteValueUs = INT64_MAX / 16;  // Prevents overflows.

int64_t get_target_origin_us(const pb::ClockRecord& record) {
  return record.time_us() - record.slew_us() - record.boot_us();
}

}  // namespace

ClockAgreement::ClockAgreement(ClockAgreementOptions options, AdmittedClock& clock,
                               Transport& transport, TaskExecutor& executor)
    : options_(std::move(options)),
      clock_(clock),
      transport_(transport),
      executor_(executor),
      wait_log_boot_us_(clock.read_boot_us()) {}

void ClockAgreement::handle_message(int64_t /*now_us*/, NodeId source, const Message& message) {
  if (message.channel != Channel::kClock) return;
  const auto header = parse_proto<pb::ClockMessage>(message.header.view());
  if ((header.has_vote() ? source : options_.self).role != Role::kCollector) {
    throw InputError("only a collector may vote on the time");
  }
  if (header.has_request()) return answer_request(source, header.request());
  if (!header.has_vote() || !needs_votes()) return;
  add_vote(source.index, header.vote());
  count_votes(source.index / kReplicaCount);
  handle_clock_changes();
}

void ClockAgreement::handle_tick(int64_t /*now_us*/) {
  clock_.check_system_clock();
  const int64_t boot_us = clock_.read_boot_us();
  const int64_t interval_us =
      clock_.is_admitted() ? kHoldoverRequestIntervalUs : admission_interval_us_;
  if (!needs_votes()) {
    votes_.clear();
  } else if (!request_boot_us_ || boot_us - *request_boot_us_ >= interval_us) {
    // Collectors of release 0.6.0 count without an answer.
    for (uint16_t shard = 0; shard < options_.collector_count / kReplicaCount; ++shard) {
      if (!clock_.is_admitted()) count_votes(shard);
    }
    send_requests(boot_us);
  }
  handle_clock_changes();
}

void ClockAgreement::collect_metrics(Metrics& metrics) const {
  metrics.push_back({"clock_admitted", "0 while the node waits for collectors to confirm the time",
                     static_cast<double>(clock_.is_admitted())});
  metrics.push_back({"system_clock_offset_seconds",
                     "Offset of the system clock from the node's time; 0 while it is followed",
                     convert_to_seconds(clock_.get_system_offset_us())});
}

std::map<NodeId, int64_t> ClockAgreement::list_system_offsets_us() const {
  std::map<NodeId, int64_t> offsets_us;
  if (clock_.is_in_holdover()) offsets_us[options_.self] = clock_.get_system_offset_us();
  const int64_t min_boot_us = clock_.read_boot_us() - kOffsetLifetimeUs;
  const std::scoped_lock lock(offsets_mutex_);
  for (const auto& [node, reported] : reported_offsets_) {
    if (reported.arrival_boot_us >= min_boot_us) offsets_us[node] = reported.offset_us;
  }
  return offsets_us;
}

void ClockAgreement::send_requests(int64_t boot_us) {
  request_boot_us_ = boot_us;
  const int64_t max_interval_us = std::min(options_.timing.epoch_us / 20, kSecondUs);
  admission_interval_us_ =
      std::max(std::min(2 * admission_interval_us_, max_interval_us), kMinAdmissionIntervalUs);
  votes_.clear();
  pb::ClockMessage header;
  header.mutable_request()->set_send_boot_us(boot_us);
  header.mutable_request()->set_system_offset_us(clock_.get_system_offset_us());
  const Message message = make_message(Channel::kClock, header);
  for (NodeId node{Role::kCollector, 0}; node.index < options_.collector_count; ++node.index) {
    if (node != options_.self && transport_.get_queued_bytes(node) == 0) {
      transport_.send_message(node, message);
    }
  }
}

void ClockAgreement::answer_request(NodeId source, const pb::ClockRequest& request) {
  if (request.system_offset_us() != 0) {
    const std::scoped_lock lock(offsets_mutex_);
    reported_offsets_[source] = {request.system_offset_us(), clock_.read_boot_us()};
  }
  pb::ClockMessage header;
  *header.mutable_vote() = clock_.make_vote();
  header.mutable_vote()->set_request_boot_us(request.send_boot_us());
  transport_.send_message(source, make_message(Channel::kClock, header));
}

void ClockAgreement::add_vote(uint16_t collector_index, const pb::ClockVote& vote) {
  const auto [min_us, max_us] = std::minmax({vote.request_boot_us(), vote.target_us(),
                                             vote.slew_us(), vote.error_us(), vote.proposed_us()});
  if (min_us < 0 || max_us > kMaxVoteValueUs) {
    throw InputError("a clock vote has values from {} to {} us", min_us, max_us);
  }
  const int64_t round_trip_us = clock_.read_boot_us() - vote.request_boot_us();
  if (round_trip_us < 0 || round_trip_us > kMaxVoteRoundTripUs) return;
  const int64_t delay_us = (round_trip_us + 1) / 2;
  const auto estimate_origin = [&](int64_t time_us) {
    return OriginEstimate{time_us - (vote.request_boot_us() + delay_us), delay_us};
  };
  ReceivedVote& received =
      votes_[collector_index] = {.slew_us = vote.slew_us(), .error_us = vote.error_us() + delay_us};
  if (vote.has_target_us()) received.target = estimate_origin(vote.target_us());
  if (vote.has_proposed_us()) received.proposal = estimate_origin(vote.proposed_us());
}

bool ClockAgreement::is_near(const std::optional<OriginEstimate>& estimate,
                             int64_t origin_us) const {
  return estimate && std::abs(estimate->origin_us - origin_us) <=
                         clock_.get_tolerance_us() + estimate->delay_error_us;
}

bool ClockAgreement::supports_system_clock(uint16_t collector_index) const {
  const int64_t origin_us = clock_.get_system_origin_us();
  if (const auto entry = votes_.find(collector_index); entry != votes_.end()) {
    return is_near(entry->second.target, origin_us) || is_near(entry->second.proposal, origin_us);
  }
  // Release 0.6.0 does not vote, and its collectors are the first nodes to be upgraded.
  const NodeId collector{Role::kCollector, collector_index};
  return !clock_.is_admitted() && transport_.get_peer_release(collector) == Release::kVersion6;
}

void ClockAgreement::count_votes(uint16_t shard) {
  const NodeId self = options_.self;
  if (self.role == Role::kCollector) {
    const int64_t boot_us = clock_.read_boot_us();
    pb::ClockVote vote = clock_.make_vote();
    vote.set_request_boot_us(boot_us);
    add_vote(self.index, vote);
  }
  int support_count = 0;
  int64_t slew_us = 0;
  std::vector<ReceivedVote> admitted_votes;
  for (int replica = 0; replica < kReplicaCount; ++replica) {
    const auto index = static_cast<uint16_t>(shard * kReplicaCount + replica);
    support_count += supports_system_clock(index) ? 1 : 0;
    const auto entry = votes_.find(index);
    if (entry == votes_.end() || !entry->second.target) continue;
    admitted_votes.push_back(entry->second);
    if (is_near(entry->second.target, clock_.get_system_origin_us())) {
      slew_us = std::max(slew_us, entry->second.slew_us);
    }
  }
  if (support_count >= kQuorumSize) return clock_.follow_system_clock(slew_us);

  std::ranges::sort(admitted_votes, {}, &ReceivedVote::error_us);
  const auto has_quorum = [&](int64_t origin_us) {
    return std::ranges::count_if(admitted_votes, [&](const ReceivedVote& vote) {
             return is_near(vote.target, origin_us);
           }) >= kQuorumSize;
  };
  const auto best = std::ranges::find_if(
      admitted_votes, [&](const ReceivedVote& vote) { return has_quorum(vote.target->origin_us); });
  if (best == admitted_votes.end()) return;
  // Halving the error keeps a node from changing its target for each slightly faster answer.
  if (!clock_.is_admitted() || !has_quorum(clock_.get_target_origin_us()) ||
      2 * best->error_us < clock_.make_vote().error_us()) {
    clock_.set_holdover_target(best->target->origin_us, best->slew_us, best->error_us);
  }
}

void ClockAgreement::handle_clock_changes() {
  const int64_t boot_us = clock_.read_boot_us();
  log_state(boot_us);
  if (clock_.is_admitted() && !is_saving_) save_record(boot_us);
}

void ClockAgreement::log_state(int64_t boot_us) {
  if (!clock_.is_admitted() && boot_us - wait_log_boot_us_ >= kWaitLogIntervalUs) {
    wait_log_boot_us_ = boot_us;
    const int64_t lag_us = clock_.get_floor_us() - clock_.get_time_us();
    if (lag_us <= 0) {
      return log_warning("waiting for two collectors of one shard to agree on the time");
    }
    log_warning(
        "waiting: the system clock is {} s behind the time that this data directory has reached; "
        "correct the clock, or run `flowstitch reset-clock` if it is right",
        lag_us / kSecondUs);
  }
  if (std::exchange(was_in_holdover_, clock_.is_in_holdover()) == clock_.is_in_holdover()) return;
  if (!was_in_holdover_) return log_info("following the system clock again");
  log_warning(
      "the system clock differs by {:.3f} s from the admitted time, and is ignored until two "
      "collectors agree with it",
      convert_to_seconds(clock_.get_system_offset_us()));
}

void ClockAgreement::save_record(int64_t boot_us) {
  if (saved_record_ && boot_us - saved_record_->boot_us() < options_.timing.epoch_us &&
      get_target_origin_us(*saved_record_) == clock_.get_target_origin_us() &&
      saved_record_->has_holdover_error_us() == clock_.is_in_holdover() &&
      2 * saved_record_->system_error_us() >= clock_.get_system_error_us()) {
    return;
  }
  saved_record_ = clock_.make_record();
  is_saving_ = true;
  executor_.submit_task(
      [&save_record = options_.save_record, record = *saved_record_] {
        try {
          save_record(record);
        } catch (const Error& error) {
          log_error("cannot save the admitted time: {}", error.what());
        }
      },
      [this](int64_t /*now_us*/) { is_saving_ = false; });
}

}  // namespace flowstitch
