#pragma once

#include <sys/socket.h>
#include <sys/un.h>

#include <stop_token>
#include <string>

#include "common/base/file_descriptor.h"

namespace flowstitch {

// Runs commands on an FRR daemon through the Unix socket that vtysh uses.
class VtyClient {
 public:
  // Throws InputError if `socket_path` is too long.
  explicit VtyClient(const std::string& socket_path);

  // Blocks, and connects if needed. Throws Error, also on a timeout or a stop request.
  std::string run_command(const std::string& command, const std::stop_token& stop);

 private:
  sockaddr_un address_{.sun_family = AF_UNIX};
  FileDescriptor socket_;
};

}  // namespace flowstitch
