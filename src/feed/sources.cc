#include "feed/sources.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <utility>

#include "common/base/file_descriptor.h"
#include "common/base/log.h"
#include "common/formats/text.h"
#include "feed/event_lines.h"

namespace flowstitch::feed {
namespace {

constexpr size_t kMaxBytesPerTick = size_t{1} << 20;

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
  EventLineSource(int descriptor, const Timing& timing, Feed& feed)
      : descriptor_(descriptor), parser_(timing, feed), feed_(feed) {}

  void set_initial_topology(const Topology& topology) override {
    parser_.set_initial_topology(topology);
  }

  void handle_message(int64_t /*now_us*/, NodeId /*source*/, const Message& /*message*/) override {}

  void handle_tick(int64_t now_us) override {
    if (!is_open_) return;
    std::string bytes;
    is_open_ = read_available_bytes(descriptor_, bytes);
    parser_.add_bytes(now_us, bytes);
    if (is_open_) return;
    parser_.add_bytes(now_us, "\n");
    feed_.invalidate_state();
    log_warning("the input has ended; routing history is incomplete until the feed restarts");
  }

 private:
  const int descriptor_;
  EventLineParser parser_;
  Feed& feed_;
  bool is_open_ = true;
};

// A request to an FRR daemon is a command and a NUL. A reply is text, three NULs and a status byte.
class FrrSource : public FeedSource {
 public:
  FrrSource(const std::string& socket_path, const OspfTiming& timing,
            const std::string& routers_path, Feed& feed)
      : poll_interval_us_(timing.poll_interval_us),
        routers_path_(routers_path),
        tracker_(timing, read_ospf_router_map(routers_path, feed.get_topology().router_names),
                 feed) {
    if (socket_path.size() >= sizeof(address_.sun_path)) {
      throw InputError("the socket path {} exceeds {} bytes", socket_path,
                       sizeof(address_.sun_path) - 1);
    }
    socket_path.copy(address_.sun_path, socket_path.size());
  }

  void set_initial_topology(const Topology& topology) override {
    tracker_.set_routers(read_ospf_router_map(routers_path_, topology.router_names),
                         topology.links);
  }

  void handle_message(int64_t /*now_us*/, NodeId /*source*/, const Message& /*message*/) override {}

  void handle_tick(int64_t now_us) override {
    try {
      advance_poll(now_us);
    } catch (const Error& error) {
      if (error_text_ != error.what()) {
        log_error("cannot read the OSPF database from {}: {}", address_.sun_path, error.what());
      }
      error_text_ = error.what();
      ++failure_count_;
      socket_ = FileDescriptor();
      phase_ = Phase::kIdle;
    }
  }

  void collect_metrics(Metrics& metrics) const override {
    metrics.push_back({"feed_ospf_poll_failures_total", "Failed reads of the OSPF database",
                       static_cast<double>(failure_count_)});
  }

 private:
  // kReceived lasts for one tick, so that the next `now_us` is later than both replies.
  enum class Phase { kIdle, kAwaitingRouters, kAwaitingNetworks, kReceived };

  static constexpr int64_t kReplyTimeoutUs = 10 * kSecondUs;
  static constexpr size_t kTrailerBytes = 4;

  void advance_poll(int64_t now_us) {
    const int64_t elapsed_us = std::abs(now_us - request_us_);
    if (phase_ == Phase::kIdle) {
      if (elapsed_us < poll_interval_us_) return;
      request_us_ = now_us;
      send_command("show ip ospf database router json");
      phase_ = Phase::kAwaitingRouters;
    } else if (phase_ == Phase::kReceived) {
      tracker_.add_snapshot(request_us_, now_us, parse_ospf_database(router_reply_, reply_));
      error_text_.clear();
      phase_ = Phase::kIdle;
    } else if (!receive_reply()) {
      if (elapsed_us > kReplyTimeoutUs) {
        throw Error("no reply within {} s", convert_to_seconds(kReplyTimeoutUs));
      }
    } else if (phase_ == Phase::kAwaitingRouters) {
      router_reply_.swap(reply_);
      send_command("show ip ospf database network json");
      phase_ = Phase::kAwaitingNetworks;
    } else {
      phase_ = Phase::kReceived;
    }
  }

  void send_command(const std::string& command) {
    if (socket_.get() < 0) {
      socket_ = FileDescriptor(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
      if (connect(socket_.get(), reinterpret_cast<sockaddr*>(&address_), sizeof(address_)) != 0) {
        throw Error("connect failed: {}", strerror(errno));
      }
    }
    reply_.clear();
    if (send(socket_.get(), command.c_str(), command.size() + 1, MSG_NOSIGNAL) < 0) {
      throw Error("send failed: {}", strerror(errno));
    }
  }

  // Returns true once reply_ holds the whole text of the reply.
  bool receive_reply() {
    if (!read_available_bytes(socket_.get(), reply_)) throw Error("ospfd closed the connection");
    if (reply_.size() > kMaxInputFileBytes) {
      throw Error("the reply exceeds {} bytes", kMaxInputFileBytes);
    }
    if (reply_.size() < kTrailerBytes || reply_[reply_.size() - kTrailerBytes] != '\0') {
      return false;
    }
    const int status = static_cast<unsigned char>(reply_.back());
    reply_.resize(reply_.size() - kTrailerBytes);
    if (status != 0) throw Error("ospfd returned status {}: {}", status, quote_text(reply_));
    return true;
  }

  const int64_t poll_interval_us_;
  const std::string routers_path_;
  sockaddr_un address_{.sun_family = AF_UNIX};
  OspfTracker tracker_;

  FileDescriptor socket_;
  Phase phase_ = Phase::kIdle;
  int64_t request_us_ = 0;
  std::string reply_;
  std::string router_reply_;
  std::string error_text_;  // Logged once while it repeats.
  uint64_t failure_count_ = 0;
};

}  // namespace

std::unique_ptr<FeedSource> make_event_line_source(int descriptor, const Timing& timing,
                                                   Feed& feed) {
  return std::make_unique<EventLineSource>(descriptor, timing, feed);
}

std::unique_ptr<FeedSource> make_frr_source(const std::string& socket_path,
                                            const OspfTiming& timing,
                                            const std::string& routers_path, Feed& feed) {
  return std::make_unique<FrrSource>(socket_path, timing, routers_path, feed);
}

}  // namespace flowstitch::feed
