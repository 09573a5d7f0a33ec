#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

namespace flowstitch::client {

// Fits one UDP datagram at an MTU of 1,500 bytes.
inline constexpr size_t kMaxIpfixMessageBytes = 1452;

// The end of a regular file.
struct FilePosition {
  std::string path;  // Absolute.
  uint64_t inode = 0;
  uint64_t size = 0;
};

// One IPFIX transport session.
class Destination {
 public:
  virtual ~Destination() = default;

  // Throws UnavailableError if the collector is not reachable, and Error if a file write fails.
  virtual void send_message(std::string_view message) = 0;
  virtual size_t get_max_message_bytes() const { return kMaxIpfixMessageBytes; }
  // Throws UnavailableError if the kernel learns that a sent message did not arrive, and
  // InterruptedError if a stop signal ends the wait for one.
  virtual void confirm_delivery() {}
  // The target for later sessions, if this one has found its receiver among several addresses.
  virtual std::optional<std::string> get_confirmed_target() const { return std::nullopt; }
  // Waits until a power loss of this host cannot discard a sent message. If the destination is a
  // file, returns its end. Throws Error.
  virtual std::optional<FilePosition> sync_messages() { return std::nullopt; }
  // True if the destination is a file that was renamed, deleted or truncated since it was opened.
  virtual bool is_rotated() const { return false; }
  // Continues in the file that has the destination's path now. Throws Error.
  virtual void reopen_file() {}
};

// `target` is udp://HOST:PORT, tcp://HOST:PORT, "-" for standard output, or a file to append to
// (RFC 5655). UDP has no flow control, so it sends at most `datagrams_per_second`.
std::unique_ptr<Destination> open_destination(const std::string& target,
                                              double datagrams_per_second);

}  // namespace flowstitch::client
