#include "client/watch/watcher.h"

#include <csignal>
#include <filesystem>
#include <thread>

#include "client/follow/stop_signal.h"
#include "client/watch/alert_queue.h"
#include "client/watch/collector_selector.h"
#include "client/watch/hunt_runner.h"
#include "client/watch/retry.h"
#include "client/watch/threshold_tracker.h"
#include "common/api/json_text.h"
#include "common/base/file.h"
#include "common/base/log.h"
#include "common/base/sleep.h"
#include "common/protocol/object.h"

namespace flowstitch::client {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kWatchPollInterval{400};  // For the files and the epochs.
constexpr milliseconds kTopTimeout{1500};

// A value that one thread replaces and others read.
template <typename Value>
class SharedValue {
 public:
  Value get_value() const {
    const std::lock_guard lock(mutex_);
    return value_;
  }
  void set_value(Value value) {
    const std::lock_guard lock(mutex_);
    value_ = std::move(value);
  }

 private:
  mutable std::mutex mutex_;
  Value value_{};
};

// Thresholds, hunts, look-backs and each sink have a thread, so that none delays another.
class Watcher {
 public:
  Watcher(const WatchClients& clients, const WatchOptions& options)
      : clients_(clients),
        options_(options),
        rule_file_(options.rules_path),
        unchecked_rules_(rule_file_.read_rules()),
        state_(options.follow.state_directory, "watch"),
        look_back_state_(state_.get_directory()),
        tracker_(read_firing_alerts()) {
    const std::string& directory = state_.get_directory();
    queues_.emplace_back(make_standard_output_sink(), directory);
    for (size_t number = 0; const std::string& url : options.webhook_urls) {
      queues_.emplace_back(make_webhook_sink(url, ++number), directory);
    }
    for (size_t number = 0; const std::string& url : options.alertmanager_urls) {
      queues_.emplace_back(make_alertmanager_sink(url, ++number), directory);
    }
    for (AlertQueue& queue : queues_) {
      queue.set_firing_alerts(tracker_.list_firing_alerts());
      senders_.emplace_back(std::bind_front(&Watcher::deliver_alerts, this, std::ref(queue)));
    }
    // The first thresholds do not wait until a collector has checked the hunts.
    set_thresholds(unchecked_rules_.value().thresholds);
    for (const auto step : {&Watcher::poll_thresholds, &Watcher::poll_hunts, &Watcher::look_back}) {
      producers_.emplace_back(std::bind_front(&Watcher::repeat_step, this, step));
    }
  }

  ~Watcher() {
    for (std::vector<std::jthread>* threads : {&producers_, &senders_}) {
      for (std::jthread& thread : *threads) thread.request_stop();
      threads->clear();
    }
  }

  // Throws InterruptedError after a stop signal, and the other threads' fatal errors.
  void reload_rules() {
    for (;; std::this_thread::sleep_for(kWatchPollInterval)) {
      check_stop_signal();
      if (const std::exception_ptr error = fatal_error_.get_value()) std::rethrow_exception(error);
      try {
        if (rule_file_.has_stable_change()) unchecked_rules_ = rule_file_.read_rules();
        if (unchecked_rules_) adopt_rules();
      } catch (const TokenRefusedError&) {
        throw;
      } catch (const InputError& error) {
        if (!rules_.get_value()) throw;
        unchecked_rules_.reset();
        log_error("{}; the former rules stay in force", error.what());
      } catch (const Error& error) {
        reload_warnings_.log_limited_warning(
            fmt::format("cannot check the hunts: {}", error.what()));
      }
    }
  }

 private:
  using RulePointer = std::shared_ptr<const RuleSet>;
  using Step = void (Watcher::*)(const std::stop_token&);

  // The epochs after `last_epoch` are searched with `rules` or later ones.
  struct LookBackJob {
    RulePointer rules;
    Epoch last_epoch = 0;
    int64_t epoch_us = 0;
  };

  struct Thresholds {
    std::vector<ThresholdRule> rules;
    ApiRequest request;
  };

  void set_thresholds(const std::vector<ThresholdRule>& rules) {
    thresholds_.set_value(
        std::make_shared<const Thresholds>(Thresholds{rules, make_top_request(rules)}));
  }

  void adopt_rules() {
    RuleSet& rules = unchecked_rules_.value();
    HuntRunner{clients_.cluster}.check_hunts(rules.hunts);
    log_info("watching {} threshold rules and {} hunts", rules.thresholds.size(),
             rules.hunts.size());
    set_thresholds(rules.thresholds);
    rules_.set_value(std::make_shared<const RuleSet>(std::move(rules)));
    unchecked_rules_.reset();
  }

  void repeat_step(Step step, const std::stop_token& stop) {
    for (WarningLimiter warnings; !stop.stop_requested();) {
      try {
        if (step == &Watcher::poll_thresholds || rules_.get_value()) {
          (this->*step)(stop);
        } else {
          sleep_unless_stopped(stop, milliseconds(10));
        }
      } catch (const TokenRefusedError&) {
        return fatal_error_.set_value(std::current_exception());
      } catch (const std::exception& error) {
        if (stop.stop_requested() || is_stopping()) return;
        warnings.wait_for_retry(error, stop);
      }
    }
  }

  // After a stop, it still delivers what the sink accepts without a retry.
  void deliver_alerts(AlertQueue& queue, const std::stop_token& stop) {
    for (WarningLimiter warnings;;) {
      try {
        if (!queue.deliver_batch(stop) && stop.stop_requested()) return;
      } catch (const UnavailableError& error) {
        if (!warnings.wait_for_retry(error, stop)) return;
      } catch (const std::exception&) {
        return fatal_error_.set_value(std::current_exception());
      }
    }
  }

  std::string get_firing_path() const { return state_.get_directory() + "/firing.json"; }

  ThresholdTracker read_firing_alerts() const {
    if (state_.get_directory().empty() || !std::filesystem::exists(get_firing_path())) {
      return ThresholdTracker();
    }
    try {
      return ThresholdTracker(Alert::parse(read_file(get_firing_path())).get<Alerts>());
    } catch (const Alert::exception& error) {
      throw InputError("{}: {}", get_firing_path(), error.what());
    }
  }

  // Waits for the next window of the live view, and tries each collector once.
  Alert fetch_live_view(ApiRequest request, const std::stop_token& stop) {
    for (size_t attempt_count = 1;; ++attempt_count) {
      std::stop_source cancellation;
      const std::stop_callback forward_stop(stop, [&] { cancellation.request_stop(); });
      const std::jthread timer([&](const std::stop_token& has_answer) {
        if (sleep_unless_stopped(has_answer, kTopTimeout)) cancellation.request_stop();
      });
      request.cancellation = cancellation.get_token();
      const size_t index = selector_.get_index();
      request.parameters.erase("after_us");
      if (view_end_us_) request.parameters.emplace("after_us", std::to_string(*view_end_us_));
      view_end_us_.reset();  // Another collector has another clock.
      try {
        Alert view = Alert::parse(clients_.collectors[index]->fetch(request));
        selector_.handle_view(view, read_clock_us(CLOCK_MONOTONIC));
        if (selector_.get_index() == index) view_end_us_ = view.at("end_us").get<int64_t>();
        return view;
      } catch (const Error&) {
        selector_.select_next_collector();
        tracker_.restart_quiet_periods();
        if (attempt_count == clients_.collectors.size() || stop.stop_requested()) throw;
      }
    }
  }

  void poll_thresholds(const std::stop_token& stop) {
    const std::shared_ptr<const Thresholds> thresholds = thresholds_.get_value();
    Alert view;
    if (thresholds->rules.empty()) {
      sleep_unless_stopped(stop, kWatchPollInterval);
    } else {
      view = fetch_live_view(thresholds->request, stop);
      if (view.at("destinations").at("is_truncated")) {
        view_warnings_.log_limited_warning(
            "too many destinations reach their thresholds, so only the heaviest can fire");
      }
    }
    const Alerts alerts = tracker_.update_alerts(thresholds->rules, view,
                                                 read_clock_us(CLOCK_MONOTONIC), read_clock_us());
    if (alerts.empty()) return;
    const Alerts firing_alerts = tracker_.list_firing_alerts();
    for (AlertQueue& queue : queues_) {
      queue.set_firing_alerts(firing_alerts);
      queue.add_urgent_alerts(alerts);
    }
    if (state_.get_directory().empty()) return;
    try {
      write_file(get_firing_path(), format_json(firing_alerts), 0600);
    } catch (const Error& error) {
      view_warnings_.log_limited_warning(error.what());
    }
  }

  // Sends those of `alerts` that the log of the epoch at `start_us` lacks. Requires a lock on
  // state_mutex_.
  void add_epoch_alerts(int64_t start_us, Alerts alerts, const std::stop_token& stop) {
    std::string log = state_.read_log(start_us);
    remove_logged_alerts(alerts, log);
    if (alerts.empty()) return;
    // Before the log, so that a crash repeats hits and omits none.
    for (AlertQueue& queue : queues_) queue.add_alerts(alerts, stop);
    retry_write(stop, [&] { state_.replace_log(start_us, log); });
  }

  // An epoch that late records may revise is searched again, so its log must name these hits too.
  void add_look_back_alerts(Alerts alerts, const std::stop_token& stop) {
    const std::lock_guard lock(state_mutex_);
    std::map<int64_t, Alerts> alerts_by_open_epoch;
    Alerts other_alerts;
    for (Alert& alert : alerts) {
      const int64_t start_us = alert.at("start_us");
      const bool is_open = alert.contains("match") && !state_.is_final(start_us) &&
                           alert.at("end_us").get<int64_t>() > state_.get_open_start_us();
      (is_open ? alerts_by_open_epoch[start_us] : other_alerts).push_back(std::move(alert));
    }
    for (AlertQueue& queue : queues_) queue.add_alerts(other_alerts, stop);
    for (auto& [start_us, epoch_alerts] : alerts_by_open_epoch) {
      add_epoch_alerts(start_us, std::move(epoch_alerts), stop);
    }
  }

  void poll_hunts(const std::stop_token& stop) {
    const RulePointer rules = rules_.get_value();
    std::unique_lock lock(state_mutex_);
    const std::optional<int64_t> last_searched_us = state_.find_last_output_start_us();
    follower_.poll_epochs(read_clock_us(), [&](const EpochRevision& epoch) {
      Alerts alerts = HuntRunner{clients_.cluster, stop}.run_hunts(
          rules->hunts, {epoch.epoch, epoch.epoch}, epoch.get_end_us() - epoch.start_us);
      add_epoch_alerts(epoch.start_us, std::move(alerts), stop);
    });
    if (look_back_job_.get_value().rules != rules) {
      const int64_t epoch_us = source_.list_epochs({.parameters = {{"from", "now"}}}).epoch_us;
      const int64_t last_us =
          last_searched_us.value_or(state_.get_open_start_us().value_or(0) - epoch_us);
      look_back_job_.set_value(
          {rules, static_cast<Epoch>(std::max<int64_t>(last_us, 0) / epoch_us), epoch_us});
    }
    lock.unlock();
    sleep_unless_stopped(stop, kWatchPollInterval);
  }

  void look_back(const std::stop_token& stop) {
    const LookBackJob job = look_back_job_.get_value();
    if (job.rules == looked_back_rules_) {
      sleep_unless_stopped(stop, kWatchPollInterval);
      return;
    }
    std::map<int64_t, std::vector<HuntRule>> hunts_by_duration;
    for (HuntRule& rule : look_back_state_.list_pending_hunts(job.rules->hunts)) {
      hunts_by_duration[rule.look_back_us].push_back(std::move(rule));
    }
    Alerts alerts;
    for (const auto& [duration_us, hunts] : hunts_by_duration) {
      if (job.last_epoch < kFirstTimedEpoch) break;
      const Epoch epoch_count = (duration_us + job.epoch_us - 1) / job.epoch_us;
      const EpochRange range{
          job.last_epoch - std::min(epoch_count - 1, job.last_epoch - kFirstTimedEpoch),
          job.last_epoch};
      for (Alert& alert :
           HuntRunner{clients_.cluster, stop}.run_hunts(hunts, range, job.epoch_us)) {
        alerts.emplace_back(std::move(alert))["is_look_back"] = true;
      }
      log_info("{} hunts have looked back to {}", hunts.size(),
               format_time(static_cast<int64_t>(range.first) * job.epoch_us));
    }
    add_look_back_alerts(std::move(alerts), stop);
    retry_write(stop, [&] { look_back_state_.mark_searched(job.rules->hunts); });
    looked_back_rules_ = job.rules;
  }

  const WatchClients& clients_;
  const WatchOptions& options_;
  SharedValue<std::exception_ptr> fatal_error_;
  SharedValue<RulePointer> rules_;
  SharedValue<std::shared_ptr<const Thresholds>> thresholds_;
  SharedValue<LookBackJob> look_back_job_;
  std::deque<AlertQueue> queues_;

  // Of reload_rules.
  RuleFile rule_file_;
  std::optional<RuleSet> unchecked_rules_;
  WarningLimiter reload_warnings_;

  // Of poll_hunts and look_back. The others only read the directory's name.
  std::mutex state_mutex_;
  FollowState state_;
  ApiEpochSource source_{clients_.cluster, /*is_resumable=*/true};
  EpochFollower follower_{source_, state_, options_.follow};

  // Of look_back.
  LookBackState look_back_state_;
  RulePointer looked_back_rules_;

  // Of poll_thresholds.
  ThresholdTracker tracker_;
  CollectorSelector selector_{clients_.collectors.size()};
  std::optional<int64_t> view_end_us_;
  WarningLimiter view_warnings_;

  std::vector<std::jthread> senders_;
  std::vector<std::jthread> producers_;
};

}  // namespace

void watch_rules(const WatchClients& clients, const WatchOptions& options) {
  signal(SIGPIPE, SIG_IGN);  // A receiver may close its connection during a request.
  run_sessions(/*is_continuous=*/true, [&] { Watcher(clients, options).reload_rules(); });
}

}  // namespace flowstitch::client
