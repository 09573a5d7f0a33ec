#include "feed/sources.h"

#include <poll.h>
#include <unistd.h>

#include <array>
#include <future>
#include <utility>

#include "common/base/elapsed.h"
#include "common/base/log.h"
#include "common/igp/frr_reader.h"
#include "common/igp/vty_client.h"
#include "feed/event_lines.h"
#include "feed/igp_tracker.h"

namespace flowstitch::feed {
namespace {

constexpr size_t kMaxBytesPerTick = size_t{1} << 20;
constexpr int64_t kIntervalPerListingCost = 125;  // 0.8% of a core.
constexpr int64_t kMaxPollIntervalUs = 5 * kSecondUs;

// Appends available bytes to `buffer`. Returns false at the end of the stream and after an error.
bool read_available_bytes(int descriptor, std::string& buffer) {
  std::array<char, 16384> chunk;
  const size_t max_size = buffer.size() + kMaxBytesPerTick;
  for (pollfd request{descriptor, POLLIN}; buffer.size() < max_size && poll(&request, 1, 0) > 0;) {
    const ssize_t size = read(descriptor, chunk.data(), chunk.size());
    if (size <= 0) return size < 0 && (errno == EAGAIN || errno == EINTR);
    buffer.append(chunk.data(), size);
  }
  return true;
}

class EventLineSource : public FeedSource {
 public:
  EventLineSource(int descriptor, const FeedEnvironment& environment)
      : descriptor_(descriptor),
        feed_(environment.options, environment.initial_topology, environment.transport,
              environment.handle_history),
        parser_(environment.options.timing, feed_) {}

  void set_nodes(const Topology& initial_topology, uint16_t controller_count) override {
    feed_.set_nodes(initial_topology.router_names, controller_count);
    parser_.set_initial_topology(initial_topology);
  }

  void handle_message(int64_t /*now_us*/, NodeId /*source*/, const Message& /*message*/) override {}

  void handle_tick(int64_t now_us) override {
    if (is_open_) read_input(now_us);
    feed_.handle_tick(now_us);
  }

  void collect_metrics(Metrics& metrics) const override { feed_.collect_metrics(metrics); }

 private:
  void read_input(int64_t now_us) {
    std::string bytes;
    is_open_ = read_available_bytes(descriptor_, bytes);
    parser_.add_bytes(now_us, bytes);
    if (is_open_) return;
    parser_.add_bytes(now_us, "\n");
    feed_.invalidate_state();
    log_warning("the input has ended; routing history is incomplete until the feed restarts");
  }

  const int descriptor_;
  Feed feed_;
  EventLineParser parser_;
  bool is_open_ = true;
};

// Each poll runs on a thread of its own, which alone uses client_ and reader_ until it ends.
class FrrSource : public FeedSource {
 public:
  FrrSource(const FrrOptions& options, const FeedEnvironment& environment)
      : options_(options),
        tracker_(options.igp, options.timing, environment.options, environment.initial_topology,
                 read_routers(environment.initial_topology), environment.transport,
                 environment.handle_history),
        client_(options.socket_path) {}

  ~FrrSource() override { stop_.request_stop(); }

  void set_nodes(const Topology& initial_topology, uint16_t controller_count) override {
    tracker_.set_nodes(initial_topology, read_routers(initial_topology), controller_count);
  }

  void handle_message(int64_t /*now_us*/, NodeId /*source*/, const Message& /*message*/) override {}

  void handle_tick(int64_t now_us) override {
    if (is_poll_finished_) {
      is_poll_finished_ = false;
      finish_poll(now_us);
    } else if (poll_.valid()) {
      // The next tick takes the result, so that its time is later than every reply.
      is_poll_finished_ = poll_.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
    } else if (has_elapsed(now_us, request_us_, interval_us_)) {
      request_us_ = now_us;
      poll_ = std::async(std::launch::async, &FrrSource::read_database, this);
    }
    // Without heartbeats, the controllers follow another feed, or keep the last state.
    if (error_text_.empty() &&
        !has_elapsed(now_us, request_us_, tracker_.get_timing().get_max_window_us())) {
      tracker_.handle_tick(now_us);
    }
  }

  void collect_metrics(Metrics& metrics) const override {
    tracker_.collect_metrics(metrics);
    metrics.push_back({fmt::format("feed_{}_poll_failures_total", get_igp_keyword(options_.igp)),
                       "Failed reads of the routing daemon's database",
                       static_cast<double>(failure_count_)});
  }

 private:
  IgpRouterMap read_routers(const Topology& topology) const {
    return read_router_map(options_.igp, options_.routers_path, topology.router_names);
  }

  LinkStateDatabase read_database() {
    if (!reader_) reader_ = make_frr_reader(options_.igp);
    return reader_->read_database([this](const std::string& command) {
      return client_.run_command(command, stop_.get_token());
    });
  }

  void choose_interval() {
    const int64_t step_us = options_.timing.poll_interval_us;
    const int64_t wait_us = reader_->get_listing_cost_us() * kIntervalPerListingCost;
    interval_us_ = std::min((wait_us / step_us + 1) * step_us, kMaxPollIntervalUs);
    if (interval_us_ <= tracker_.get_timing().poll_interval_us) return;
    log_info("polls may be {} s apart, to spare the daemon", convert_to_seconds(interval_us_));
    tracker_.set_poll_interval(interval_us_);
  }

  void finish_poll(int64_t now_us) {
    try {
      LinkStateDatabase database = poll_.get();
      if (options_.limits_daemon_load) choose_interval();
      tracker_.add_snapshot(request_us_, now_us, std::move(database));
      error_text_.clear();
    } catch (const Error& error) {
      if (std::exchange(error_text_, error.what()) != error.what()) {
        log_error("cannot read the {} database from {}: {}", get_igp_name(options_.igp),
                  options_.socket_path, error.what());
      }
      ++failure_count_;
      reader_.reset();
    }
  }

  const FrrOptions options_;
  IgpTracker tracker_;
  VtyClient client_;
  std::unique_ptr<FrrReader> reader_;
  std::stop_source stop_;
  int64_t request_us_ = 0;
  int64_t interval_us_ = options_.timing.poll_interval_us;  // Until the next poll.
  bool is_poll_finished_ = false;
  std::string error_text_;  // Logged once while it repeats.
  uint64_t failure_count_ = 0;
  std::future<LinkStateDatabase> poll_;  // Last, because its destructor waits for the thread.
};

}  // namespace

std::unique_ptr<FeedSource> make_event_line_source(int descriptor,
                                                   const FeedEnvironment& environment) {
  return std::make_unique<EventLineSource>(descriptor, environment);
}

std::unique_ptr<FeedSource> make_frr_source(const FrrOptions& options,
                                            const FeedEnvironment& environment) {
  return std::make_unique<FrrSource>(options, environment);
}

}  // namespace flowstitch::feed
