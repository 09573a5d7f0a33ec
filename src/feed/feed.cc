#include "feed/feed.h"

#include <algorithm>
#include <utility>

#include "common/base/elapsed.h"
#include "common/base/log.h"
#include "common/protocol/link_states.h"

namespace flowstitch::feed {
namespace {

// Also the time after which a lost update is replaced.
constexpr int64_t kHeartbeatIntervalUs = 250 * kMillisecondUs;
constexpr size_t kMaxQueuedBytes = size_t{1} << 20;

}  // namespace

Feed::Feed(const FeedOptions& options, Topology initial_topology, Transport& transport,
           HistoryHandler handle_history)
    : options_(options),
      transport_(transport),
      recorder_(options.timing, options.time_error_us, options.area, std::move(handle_history)),
      topology_(std::move(initial_topology)),
      incarnation_(options.incarnation) {}

void Feed::set_state(int64_t now_us, int64_t time_us, std::vector<Link> links,
                     std::optional<uint64_t> event_count) {
  check_clock(now_us);
  const bool is_changed = links != topology_.links;
  if (is_observing() && !is_changed && event_count == event_count_) {
    advance_watermark(time_us);
    return;
  }
  const uint64_t new_event_count = event_count.value_or(event_count_ + (is_changed ? 1 : 0));
  // Controllers ignore an update unless (incarnation, event_count) has increased.
  if (new_event_count < event_count_ || (new_event_count == event_count_ && is_changed)) {
    ++incarnation_;
  }
  event_count_ = new_event_count;
  if (is_changed) last_event_us_ = time_us;
  topology_.links = std::move(links);
  restart_observation(time_us);
  send_update(now_us);
}

void Feed::add_event(int64_t now_us, int64_t time_us, std::vector<Link> links) {
  check_clock(now_us);
  for (const Link& link : links) topology_.set_link(link);
  ++event_count_;
  last_event_us_ = time_us;
  if (is_observing() && time_us <= recorder_.get_confirmed_us()) {
    log_error("event {} has time_us {}, but the source had confirmed every event up to {}",
              event_count_, time_us, recorder_.get_confirmed_us());
    restart_observation(time_us);
  } else {
    recorder_.add_event({event_count_, time_us, std::move(links)});
  }
  send_update(now_us);
}

void Feed::invalidate_state() {
  if (is_observing()) ++gap_count_;
  recorder_.end_observation();
}

void Feed::invalidate_state_since(int64_t time_us) {
  invalidate_state();
  recorder_.retract_histories(time_us);
}

void Feed::restart_observation(int64_t begin_us) {
  invalidate_state();
  recorder_.begin_observation(std::max(begin_us, recorder_.get_confirmed_us()), topology_.links);
}

void Feed::handle_message(int64_t /*now_us*/, NodeId /*source*/, const Message& /*message*/) {}

// After a backward step, no history would be recorded until the clock had caught up.
void Feed::check_clock(int64_t now_us) {
  const int64_t lead_us = recorder_.get_confirmed_us() - now_us;
  if (lead_us <= options_.timing.epoch_us + kSecondUs) return;  // A source may lead a little.
  log_warning("the clock stepped back by {} s; routing history starts again", lead_us / kSecondUs);
  const bool was_observing = is_observing();
  recorder_.discard_observation();
  if (!was_observing) return;
  ++gap_count_;
  recorder_.begin_observation(now_us, topology_.links);
}

void Feed::handle_tick(int64_t now_us) {
  check_clock(now_us);
  if (last_update_us_ && has_elapsed(now_us, *last_update_us_, kHeartbeatIntervalUs)) {
    send_update(now_us);
  }
}

void Feed::send_update(int64_t now_us) {
  pb::TopologyUpdate update;
  update.set_incarnation(incarnation_);
  update.set_event_count(event_count_);
  update.set_last_event_us(last_event_us_);
  update.set_time_us(now_us);
  update.set_area(options_.area);
  update.set_is_unobserved(!is_observing());
  encode_links(topology_.links, *update.mutable_links());
  const Message message = make_message(Channel::kTopology, update);
  for (uint16_t index = 0; index < options_.controller_count; ++index) {
    const NodeId controller{Role::kController, index};
    if (transport_.get_queued_bytes(controller) <= kMaxQueuedBytes) {
      transport_.send_message(controller, message);
    }
  }
  last_update_us_ = now_us;
}

void FeedStatus::collect_metrics(Metrics& metrics) const {
  metrics.push_back(
      {"feed_event_count", "Number of the latest link event", static_cast<double>(event_count)});
  metrics.push_back({"feed_observing", "1 while the feed knows the whole link state, otherwise 0",
                     is_observing ? 1.0 : 0.0});
  metrics.push_back({"feed_watermark_seconds", "Unix time up to which every link event is known",
                     convert_to_seconds(confirmed_us)});
  metrics.push_back({"feed_history_gaps_total", "Times that a link event may have been missed",
                     static_cast<double>(gap_count)});
}

}  // namespace flowstitch::feed
