#include "feed/history_recorder.h"

#include <algorithm>
#include <utility>

#include "common/protocol/link_states.h"
#include "common/protocol/routing_history.h"

namespace flowstitch::feed {
namespace {

// A source that confirms more epochs at once has had a clock step. They get no history.
constexpr Epoch kMaxConfirmedEpochCount = 120;
constexpr int64_t kMaxRetractionAgeUs = 3600 * kSecondUs;

}  // namespace

HistoryRecorder::HistoryRecorder(const Timing& timing, int64_t time_error_us, AreaId area,
                                 HistoryHandler handle_history)
    : timing_(timing),
      time_error_us_(time_error_us),
      margin_us_(timing.get_guard_us() + time_error_us),
      area_(area),
      handle_history_(std::move(handle_history)) {}

void HistoryRecorder::begin_observation(int64_t begin_us, std::vector<Link> links) {
  end_observation();
  is_observing_ = true;
  begin_us_ = confirmed_us_ = begin_us;
  next_epoch_ = timing_.get_epoch(begin_us);
  base_state_.links = std::move(links);
}

void HistoryRecorder::end_observation() {
  if (!is_observing_) return;
  while (std::max(begin_us_, timing_.get_start_us(next_epoch_)) < confirmed_us_)
    emit_next_history();
  events_.clear();
  is_observing_ = false;
}

void HistoryRecorder::discard_observation() {
  events_.clear();
  is_observing_ = false;
  confirmed_us_ = 0;
  complete_epochs_.clear();
}

void HistoryRecorder::retract_histories(int64_t time_us) {
  pb::RoutingHistory retraction;
  retraction.set_format_version(kAreaHistoryFormatVersion);
  retraction.set_area(area_);
  retraction.set_is_retraction(true);
  std::erase_if(complete_epochs_, [&](Epoch epoch) {
    if (timing_.get_end_us(epoch) + margin_us_ <= time_us) return false;
    handle_history_(epoch, retraction.SerializeAsString());
    return true;
  });
}

void HistoryRecorder::add_event(FeedEvent event) {
  if (!is_observing_) return;
  confirm_until(event.time_us - 1);
  events_.push_back(std::move(event));
}

void HistoryRecorder::confirm_until(int64_t time_us) {
  if (!is_observing_) return;
  if (time_us >= timing_.get_start_us(next_epoch_ + kMaxConfirmedEpochCount)) {
    Topology state = base_state_;
    for (const FeedEvent& event : events_) {
      for (const Link& link : event.links) state.set_link(link);
    }
    return begin_observation(time_us, std::move(state.links));
  }
  confirmed_us_ = std::max(confirmed_us_, time_us);
  while (timing_.get_end_us(next_epoch_) + margin_us_ <= confirmed_us_) emit_next_history();
}

void HistoryRecorder::emit_next_history() {
  const Epoch epoch = next_epoch_++;
  pb::RoutingHistory history;
  history.set_format_version(kAreaHistoryFormatVersion);
  history.set_area(area_);
  history.set_time_error_us(time_error_us_);
  history.set_begin_us(std::max(begin_us_, timing_.get_start_us(epoch) - margin_us_));
  history.set_end_us(std::min(confirmed_us_, timing_.get_end_us(epoch) + margin_us_));
  for (; !events_.empty() && events_.front().time_us <= history.begin_us(); events_.pop_front()) {
    for (const Link& link : events_.front().links) base_state_.set_link(link);
  }
  encode_links(base_state_.links, *history.mutable_initial_links());
  for (const FeedEvent& event : events_) {
    if (event.time_us > history.end_us()) break;
    pb::LinkEvent& encoded_event = *history.add_events();
    encoded_event.set_number(event.number);
    encoded_event.set_time_us(event.time_us);
    encode_links(event.links, *encoded_event.mutable_links());
  }
  handle_history_(epoch, history.SerializeAsString());
  if (history.end_us() - history.begin_us() < timing_.epoch_us + 2 * margin_us_) return;
  complete_epochs_.insert(epoch);
  while (timing_.get_start_us(*complete_epochs_.begin()) + kMaxRetractionAgeUs <
         timing_.get_start_us(epoch))
    complete_epochs_.erase(complete_epochs_.begin());
}

}  // namespace flowstitch::feed
