#include "common/net/node_runtime.h"

#include <future>

#include "common/base/descriptor_limit.h"
#include "common/base/log.h"
#include "common/config/certificate.h"
#include "common/net/metrics_server.h"
#include "common/net/tls_transport.h"

#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>

namespace flowstitch {
namespace {

constexpr auto kHealthTimeout = std::chrono::seconds(3);

NodeId check_node_exists(const Deployment& deployment, NodeId node) {
  if (!deployment.parse_node_id(format_node_id(node))) {
    throw InputError("{} has no {}", deployment.get_config_path(), format_node_id(node));
  }
  return node;
}

}  // namespace

// As a Transport, it passes messages through the Host to the TLS transport.
class NodeRuntime::Implementation final : public Transport {
 public:
  Implementation(const Deployment& deployment, NodeId self, const RuntimeOptions& options)
      : self_(self),
        options_(options),
        connection_threads_(options.connection_thread_count),
        transport_(io_context_, connection_threads_, deployment,
                   check_node_exists(deployment, self),
                   std::bind_front(&Implementation::deliver_message, this)) {
    raise_open_file_limit();  // A server holds one socket per router.
    update_certificate_expiry(deployment);
  }

  void apply_deployment(const Deployment& deployment) {
    transport_.apply_deployment(deployment);
    update_certificate_expiry(deployment);
  }

  void update_certificate_expiry(const Deployment& deployment) {
    const TlsFiles files = deployment.get_tls_files(self_);
    certificate_expiry_seconds_ = std::min(read_certificate_expiry(files.certificate_path),
                                           read_certificate_expiry(files.authority_path));
  }

  void send_message(NodeId destination, Message message) override {
    if (!is_partitioned()) options_.host->send_message(transport_, destination, std::move(message));
  }

  void send_to_collectors(const Message& message) {
    for (size_t index = 0; index < transport_.get_deployment().collectors.size(); ++index) {
      const NodeId collector{Role::kCollector, static_cast<uint16_t>(index)};
      if (collector != self_) send_message(collector, message);
    }
  }

  size_t get_queued_bytes(NodeId destination) const override {
    return transport_.get_queued_bytes(destination);
  }

  std::optional<Release> get_peer_release(NodeId peer) const override {
    return transport_.get_peer_release(peer);
  }

  bool has_peer_closed(NodeId peer) const override { return transport_.has_peer_closed(peer); }

  void run(const std::vector<StateMachine*>& machines, int64_t tick_interval_us) {
    machines_ = machines;
    std::optional<MetricsServer> metrics_server;
    if (options_.metrics_address) {
      metrics_server.emplace(*options_.metrics_address, [this] { return request_metrics(); });
    }
    signals_.cancel();  // The wait of a run that stop() has ended would end the next run too.
    signals_.async_wait([this](ErrorCode error, int) {
      if (!error) io_context_.stop();
    });
    deliver_tick(tick_interval_us);
    while (io_context_.run_one() > 0) {
      if (!std::exchange(is_tick_due_, false)) continue;
      run_ready_handlers();
      asio::post(io_context_, [this, tick_interval_us] { deliver_tick(tick_interval_us); });
    }
    io_context_.restart();
  }

  asio::io_context& get_io_context() { return io_context_; }
  void set_clock(std::function<int64_t()> read_time_us) { read_time_us_ = std::move(read_time_us); }
  int64_t get_time_us() const { return read_time_us_(); }
  bool is_partitioned() const { return options_.host->is_partitioned(); }

 private:
  void deliver_message(NodeId source, const Message& message) {
    if (is_partitioned()) return;
    try {
      for (StateMachine* machine : machines_) {
        machine->handle_message(get_time_us(), source, message);
      }
    } catch (const InputError& error) {
      ++invalid_message_count_;
      const int64_t now_us = read_clock_us(CLOCK_MONOTONIC);
      if (now_us - last_invalid_message_log_us_ < kSecondUs) return;
      last_invalid_message_log_us_ = now_us;
      log_warning("discarded a message from {}: {}",
                  transport_.get_deployment().get_node_name(source), error.what());
    }
  }

  // Each TLS record needs a handler, so ticks that are always due would let a connection send only
  // one record per tick. This never waits, and takes at most a quarter of the last tick's time.
  void run_ready_handlers() {
    const int64_t end_us = read_clock_us(CLOCK_MONOTONIC) + last_tick_duration_us_ / 4;
    while (read_clock_us(CLOCK_MONOTONIC) < end_us && io_context_.poll_one() > 0) continue;
  }

  void deliver_tick(int64_t interval_us) {
    const int64_t start_us = read_clock_us(CLOCK_MONOTONIC);
    // Ticks fall on multiples of the interval, so that one follows each epoch's end at once.
    tick_timer_.expires_after(std::chrono::microseconds(interval_us - get_time_us() % interval_us));
    for (StateMachine* machine : machines_) machine->handle_tick(get_time_us());
    options_.host->flush_messages(transport_);
    transport_.close_revoked_connections();
    transport_.close_silent_connections();
    last_tick_duration_us_ = read_clock_us(CLOCK_MONOTONIC) - start_us;
    tick_timer_.async_wait([this](ErrorCode error) { is_tick_due_ |= !error; });
  }

  // Runs on a thread of the metrics server.
  std::optional<Metrics> request_metrics() {
    const auto promise = std::make_shared<std::promise<Metrics>>();
    std::future<Metrics> result = promise->get_future();
    asio::post(io_context_, [this, promise] { promise->set_value(collect_metrics()); });
    if (result.wait_for(kHealthTimeout) != std::future_status::ready) return std::nullopt;
    return result.get();
  }

  Metrics collect_metrics() const {
    Metrics metrics{{"certificate_expiry_timestamp_seconds",
                     "Unix time at which this node's certificate or its authority expires",
                     static_cast<double>(certificate_expiry_seconds_)},
                    {"invalid_messages_total", "Messages discarded as malformed or unauthorized",
                     static_cast<double>(invalid_message_count_)}};
    transport_.collect_metrics(metrics);
    for (const StateMachine* machine : machines_) machine->collect_metrics(metrics);
    return metrics;
  }

  const NodeId self_;
  const RuntimeOptions options_;
  std::function<int64_t()> read_time_us_ = std::bind_front(&Host::read_time_us, options_.host);
  ConnectionThreads connection_threads_;
  asio::io_context io_context_{1};
  asio::signal_set signals_{io_context_, SIGINT, SIGTERM};
  asio::steady_timer tick_timer_{io_context_};
  TlsTransport transport_;
  std::vector<StateMachine*> machines_;
  int64_t certificate_expiry_seconds_ = 0;
  bool is_tick_due_ = false;
  int64_t last_tick_duration_us_ = 0;
  int64_t last_invalid_message_log_us_ = 0;
  uint64_t invalid_message_count_ = 0;
};

NodeRuntime::NodeRuntime(const Deployment& deployment, NodeId self, const RuntimeOptions& options)
    : implementation_(std::make_unique<Implementation>(deployment, self, options)) {}

NodeRuntime::~NodeRuntime() = default;

void NodeRuntime::set_clock(std::function<int64_t()> read_time_us) {
  implementation_->set_clock(std::move(read_time_us));
}

Transport& NodeRuntime::get_transport() { return *implementation_; }

void NodeRuntime::send_to_collectors(const Message& message) {
  implementation_->send_to_collectors(message);
}

void NodeRuntime::apply_deployment(const Deployment& deployment) {
  implementation_->apply_deployment(deployment);
}

void NodeRuntime::run(const std::vector<StateMachine*>& machines, int64_t tick_interval_us) {
  implementation_->run(machines, tick_interval_us);
}

void NodeRuntime::post_task(std::function<void()> task) {
  asio::post(implementation_->get_io_context(), std::move(task));
}

void NodeRuntime::stop() { implementation_->get_io_context().stop(); }

int64_t NodeRuntime::get_time_us() const { return implementation_->get_time_us(); }

bool NodeRuntime::is_partitioned() const { return implementation_->is_partitioned(); }

}  // namespace flowstitch
