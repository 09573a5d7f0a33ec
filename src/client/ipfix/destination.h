#pragma once

#include <memory>
#include <string>
#include <string_view>

namespace flowstitch::client {

// One IPFIX transport session.
class Destination {
 public:
  virtual ~Destination() = default;

  // Throws UnavailableError if the collector is not reachable, and Error if a file write fails.
  virtual void send_message(std::string_view message) = 0;
  // Makes the sent messages durable, if the destination is a file. Throws Error.
  virtual void sync_messages() {}
};

// `target` is udp://HOST:PORT, tcp://HOST:PORT, "-" for standard output, or a file to append to
// (RFC 5655). UDP has no flow control, so it sends at most `datagrams_per_second`.
std::unique_ptr<Destination> open_destination(const std::string& target,
                                              double datagrams_per_second);

}  // namespace flowstitch::client
