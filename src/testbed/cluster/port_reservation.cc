#include "testbed/cluster/port_reservation.h"

#include <netinet/in.h>
#include <sys/socket.h>

#include <cerrno>
#include <cstring>

#include "common/base/error.h"

namespace flowstitch::testbed {

Address PortReservation::reserve_address() {
  const int descriptor = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (descriptor < 0) throw Error("cannot create a socket: {}", strerror(errno));
  descriptors_.emplace_back(descriptor);
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t address_size = sizeof(address);
  const int is_enabled = 1;
  // The options follow bind, so that the kernel selects a port that no other socket has.
  if (bind(descriptor, reinterpret_cast<sockaddr*>(&address), address_size) != 0 ||
      getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &address_size) != 0 ||
      setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled)) != 0 ||
      setsockopt(descriptor, SOL_SOCKET, SO_REUSEPORT, &is_enabled, sizeof(is_enabled)) != 0) {
    throw Error("cannot reserve a loopback port: {}", strerror(errno));
  }
  return {"127.0.0.1", ntohs(address.sin_port)};
}

}  // namespace flowstitch::testbed
