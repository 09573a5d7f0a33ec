#include "common/http/server.h"

#include <poll.h>

#include <atomic>
#include <future>
#include <list>
#include <thread>

#include "common/base/error.h"
#include "common/base/file.h"
#include "common/base/log.h"
#include "common/base/sleep.h"
#include "common/http/host_lookup.h"
#include "common/http/server_session.h"

namespace flowstitch {
namespace {

// Limits the time without an authenticated request while another client waits for a slot.
constexpr int64_t kEvictionTimeoutUs = kSecondUs;
constexpr int64_t kShutdownTimeoutUs = 3 * kSecondUs;  // For the running requests.
constexpr std::chrono::milliseconds kSessionCheckInterval{20};
constexpr std::chrono::seconds kAcceptRetryInterval{1};

}  // namespace

class HttpServer::Implementation {
 public:
  Implementation(const HttpServerOptions& options, HttpHandler handler)
      : options_(options), handler_(std::move(handler)) {
    load_certificate();
    try {
      acceptors_ = open_acceptors(io_context_, options.address,
                                  /*is_authenticated=*/options.tls.has_value());
    } catch (const Error& error) {
      throw Error("cannot listen on {} address {}: {}", options.name,
                  format_address(options.address), error.what());
    }
    listener_ = std::jthread(std::bind_front(&Implementation::run_listener, this));
  }

  ~Implementation() {
    shutdown_deadline_us_ = read_clock_us(CLOCK_MONOTONIC) + kShutdownTimeoutUs;
    listener_.request_stop();
    for (const auto& acceptor : acceptors_) shutdown(acceptor->native_handle(), SHUT_RDWR);
  }

  uint16_t get_port() const { return acceptors_.front()->local_endpoint().port(); }

 private:
  struct RunningSession {
    explicit RunningSession(asio::ip::tcp::socket socket) : session{std::move(socket)} {}
    bool has_ended() const {
      return task.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
    }

    ServerSession session;
    std::future<void> task;
  };

  void run_listener(const std::stop_token& stop) {
    while (!stop.stop_requested() || !sessions_.empty()) {
      asio::ip::tcp::acceptor* acceptor = poll_sockets();
      expire_sessions(ServerSession::kNever);
      if (acceptor == nullptr) continue;
      if (stop.stop_requested() || sessions_.size() >= options_.max_connection_count) {
        expire_sessions(stop.stop_requested() ? 0 : kEvictionTimeoutUs);
        std::this_thread::sleep_for(kSessionCheckInterval);
        continue;
      }
      try {
        accept_session(*acceptor);
      } catch (const std::runtime_error& error) {
        log_error("cannot accept a connection on the {} address: {}", options_.name, error.what());
        sleep_unless_stopped(stop, kAcceptRetryInterval);
      }
    }
  }

  // Cancels the requests of disconnected clients. Returns an acceptor with a new client, or null.
  asio::ip::tcp::acceptor* poll_sockets() {
    std::vector<pollfd> entries;
    for (const auto& acceptor : acceptors_) entries.push_back({acceptor->native_handle(), POLLIN});
    for (auto& [session, task] : sessions_) {
      const bool is_connected = !session.disconnection.stop_requested();
      entries.push_back({is_connected ? session.socket.native_handle() : -1, POLLRDHUP});
    }
    poll(entries.data(), entries.size(),
         sessions_.empty() ? -1 : int{kSessionCheckInterval.count()});
    size_t index = acceptors_.size();
    for (auto& [session, task] : sessions_) {
      if (entries[index++].revents != 0) session.disconnection.request_stop();
    }
    for (index = 0; index < acceptors_.size(); ++index) {
      if (entries[index].revents != 0) return acceptors_[index].get();
    }
    return nullptr;
  }

  // The next poll reports a socket that was shut down, which cancels its request.
  void expire_sessions(int64_t idle_timeout_us) {
    const int64_t now_us = read_clock_us(CLOCK_MONOTONIC);
    for (auto& [session, task] : sessions_) {
      if (now_us >= session.deadline_us || now_us >= shutdown_deadline_us_ ||
          now_us - session.idle_since_us >= idle_timeout_us) {
        shutdown(session.socket.native_handle(), SHUT_RDWR);
      }
    }
    sessions_.remove_if(std::mem_fn(&RunningSession::has_ended));
  }

  // Throws InputError, but only once for each content of the certificate's file.
  void load_certificate() {
    if (!options_.tls) return;
    const std::string certificate = read_file(options_.tls->certificate_path);
    if (std::exchange(certificate_, certificate) == certificate && tls_context_) return;
    tls_context_ = std::make_shared<asio::ssl::context>(
        load_tls_context({"", options_.tls->certificate_path, options_.tls->key_path}));
  }

  void accept_session(asio::ip::tcp::acceptor& acceptor) {
    try {
      load_certificate();
    } catch (const InputError& error) {
      log_warning("the {} keeps its former certificate: {}", options_.name, error.what());
    }
    std::list<RunningSession> new_sessions;  // Joins `sessions_` once its thread has started.
    RunningSession& running = new_sessions.emplace_back(acceptor.accept());
    running.task = std::async(std::launch::async, [this, &running, context = tls_context_] {
      running.session.serve_requests(context.get(), handler_);
    });
    sessions_.splice(sessions_.end(), new_sessions);
  }

  const HttpServerOptions options_;
  const HttpHandler handler_;
  std::string certificate_;  // The last content of its file.
  std::shared_ptr<asio::ssl::context> tls_context_;
  asio::io_context io_context_;  // Never runs, because all operations block.
  Acceptors acceptors_;
  std::atomic<int64_t> shutdown_deadline_us_ = ServerSession::kNever;
  std::list<RunningSession> sessions_;
  std::jthread listener_;  // Last, because it uses the other members.
};

HttpServer::HttpServer(const HttpServerOptions& options, HttpHandler handler)
    : implementation_(std::make_unique<Implementation>(options, std::move(handler))) {}

HttpServer::~HttpServer() = default;

uint16_t HttpServer::get_port() const { return implementation_->get_port(); }

}  // namespace flowstitch
