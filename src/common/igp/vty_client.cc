#include "common/igp/vty_client.h"

#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <utility>

#include "common/base/error.h"
#include "common/base/time.h"
#include "common/formats/text.h"

namespace flowstitch {
namespace {

constexpr int64_t kReplyTimeoutUs = 10 * kSecondUs;
constexpr int kStopCheckIntervalMs = 100;
constexpr size_t kTrailerBytes = 4;

}  // namespace

VtyClient::VtyClient(const std::string& socket_path) {
  if (socket_path.size() >= sizeof(address_.sun_path)) {
    throw InputError("the socket path {} exceeds {} bytes", socket_path,
                     sizeof(address_.sun_path) - 1);
  }
  socket_path.copy(address_.sun_path, socket_path.size());
}

// A request is a command and a NUL. A reply is text, three NULs and a status byte.
std::string VtyClient::run_command(const std::string& command, const std::stop_token& stop) {
  FileDescriptor connection = std::exchange(socket_, FileDescriptor());  // An error closes it.
  if (connection.get() < 0) {
    connection = FileDescriptor(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    if (connect(connection.get(), reinterpret_cast<sockaddr*>(&address_), sizeof(address_)) != 0) {
      throw Error("connect failed: {}", strerror(errno));
    }
  }
  if (send(connection.get(), command.c_str(), command.size() + 1, MSG_NOSIGNAL) < 0) {
    throw Error("send failed: {}", strerror(errno));
  }
  const int64_t deadline_us = read_clock_us(CLOCK_MONOTONIC) + kReplyTimeoutUs;
  std::string reply;
  std::array<char, 65536> chunk;
  while (reply.size() < kTrailerBytes || reply[reply.size() - kTrailerBytes] != '\0') {
    if (stop.stop_requested() || read_clock_us(CLOCK_MONOTONIC) > deadline_us) {
      throw Error("no reply within {} s", convert_to_seconds(kReplyTimeoutUs));
    }
    pollfd request{connection.get(), POLLIN};
    if (poll(&request, 1, kStopCheckIntervalMs) <= 0) continue;
    const ssize_t size = read(connection.get(), chunk.data(), chunk.size());
    if (size <= 0) throw Error("the daemon closed the connection");
    reply.append(chunk.data(), size);
    if (reply.size() > kMaxInputFileBytes) {
      throw Error("the reply exceeds {} bytes", kMaxInputFileBytes);
    }
  }
  const int status = static_cast<unsigned char>(reply.back());
  reply.resize(reply.size() - kTrailerBytes);
  if (status != 0) throw Error("the daemon returned status {}: {}", status, quote_text(reply));
  socket_ = std::move(connection);
  return reply;
}

}  // namespace flowstitch
