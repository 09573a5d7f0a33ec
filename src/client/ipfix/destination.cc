#include "client/ipfix/destination.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>
#include <thread>
#include <utility>

#include <boost/asio/connect.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ip/udp.hpp>

#include "client/follow/output_file.h"
#include "common/base/error.h"
#include "common/base/file_descriptor.h"
#include "common/config/deployment.h"

namespace flowstitch::client {
namespace {

namespace asio = boost::asio;

using Clock = std::chrono::steady_clock;

// Datagrams go out in bursts of this duration, which a default receive buffer holds.
constexpr std::chrono::microseconds kBurstDuration(500);
// Sends to a stopped collector succeed until its ICMP error or TCP reset arrives. The first message
// after an idle period holds only templates, and the records wait this long for that error.
constexpr std::chrono::milliseconds kRefusalTimeout(300);
constexpr std::chrono::seconds kMinIdleDuration(1);

template <typename Protocol>
class SocketDestination : public Destination {
 public:
  explicit SocketDestination(const std::string& target) : target_(target) {
    const Address address = parse_address(target.substr(target.find("//") + 2));
    boost::system::error_code error;
    const auto endpoints = typename Protocol::resolver(io_context_)
                               .resolve(address.host, std::to_string(address.port), error);
    if (!error) asio::connect(socket_, endpoints, error);
    check_error(error);
  }

  void send_message(std::string_view message) override {
    const bool was_idle = Clock::now() - last_send_time_ >= kMinIdleDuration;
    boost::system::error_code error;
    while (!message.empty() && !error) {
      message.remove_prefix(socket_.send(asio::buffer(message), 0, error));
    }
    check_error(error);
    if (was_idle) std::this_thread::sleep_for(kRefusalTimeout);
    last_send_time_ = Clock::now();
  }

 private:
  void check_error(boost::system::error_code error) const {
    if (error) throw UnavailableError("cannot send to {}: {}", target_, error.message());
  }

  std::string target_;
  asio::io_context io_context_;
  typename Protocol::socket socket_{io_context_};
  Clock::time_point last_send_time_;
};

class UdpDestination final : public SocketDestination<asio::ip::udp> {
 public:
  UdpDestination(const std::string& target, double datagrams_per_second)
      : SocketDestination(target), interval_(std::llround(1e9 / datagrams_per_second)) {}

  void send_message(std::string_view message) override {
    const Clock::time_point now = Clock::now();
    if (next_send_time_ > now + kBurstDuration) std::this_thread::sleep_until(next_send_time_);
    SocketDestination::send_message(message);
    next_send_time_ = std::max(next_send_time_, now - kBurstDuration) + interval_;
  }

 private:
  std::chrono::nanoseconds interval_;
  Clock::time_point next_send_time_;
};

class FileDestination final : public Destination {
 public:
  explicit FileDestination(const std::string& path) : path_(path), file_(path) { locate_end(); }

  void send_message(std::string_view message) override {
    file_.append_bytes(message);
    if (end_) end_->size += message.size();
  }

  std::optional<FilePosition> sync_messages() override {
    file_.sync_file();
    if (!end_) return std::nullopt;
    return FilePosition{end_->path, end_->inode, static_cast<uint64_t>(read_status().st_size)};
  }

  bool is_rotated() const override {
    if (!end_) return false;
    struct stat status {};
    if (stat(path_.c_str(), &status) != 0) return errno == ENOENT;
    return status.st_ino != end_->inode || static_cast<uint64_t>(status.st_size) < end_->size;
  }

  void reopen_file() override {
    file_ = OutputFile(path_);
    locate_end();
  }

 private:
  struct stat read_status() const {
    struct stat status {};
    if (fstat(file_.get_descriptor(), &status) != 0) {
      throw Error("cannot read the status of {}: {}", path_, strerror(errno));
    }
    return status;
  }

  // Also makes the directory entry of a new file durable.
  void locate_end() {
    end_.reset();
    const struct stat status = read_status();
    if (path_ == "-" || !S_ISREG(status.st_mode)) return;
    const std::filesystem::path path =
        std::filesystem::absolute(std::filesystem::weakly_canonical(path_));
    end_ = FilePosition{path, status.st_ino, static_cast<uint64_t>(status.st_size)};
    const FileDescriptor directory(open(path.parent_path().c_str(), O_RDONLY));
    if (fsync(directory.get()) != 0) {
      throw Error("cannot sync the directory of {}: {}", path_, strerror(errno));
    }
  }

  std::string path_;
  OutputFile file_;
  // After this process's last write. Empty for standard output, a pipe or a device.
  std::optional<FilePosition> end_;
};

}  // namespace

std::unique_ptr<Destination> open_destination(const std::string& target,
                                              double datagrams_per_second) {
  if (target.starts_with("udp://")) {
    return std::make_unique<UdpDestination>(target, datagrams_per_second);
  }
  if (target.starts_with("tcp://")) {
    return std::make_unique<SocketDestination<asio::ip::tcp>>(target);
  }
  if (target.find("://") != std::string::npos) {
    throw InputError("destination '{}' must start with udp:// or tcp://, or be a file", target);
  }
  return std::make_unique<FileDestination>(target);
}

}  // namespace flowstitch::client
