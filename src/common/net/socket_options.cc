#include "common/net/socket_options.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <array>
#include <string_view>

namespace flowstitch {
namespace {

void set_socket_option(int descriptor, int level, int option, int value) {
  setsockopt(descriptor, level, option, &value, sizeof(value));
}

}  // namespace

void configure_socket(int descriptor) {
  set_socket_option(descriptor, IPPROTO_TCP, TCP_NODELAY, 1);
  set_socket_option(descriptor, SOL_SOCKET, SO_KEEPALIVE, 1);
  // Leaves time for three probes within kSilenceTimeoutUs.
  set_socket_option(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, /*seconds*/ 5);
  set_socket_option(descriptor, IPPROTO_TCP, TCP_KEEPINTVL, /*seconds*/ 1);
  // The other algorithms begin each epoch's upload in slow start. Routers have CAP_NET_ADMIN, which
  // loads and permits this one. A process without it may keep the host's default.
  constexpr std::string_view kAlgorithm = "bbr";
  setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, kAlgorithm.data(), kAlgorithm.size());
}

void set_socket_cork(int descriptor, bool is_corked) {
  set_socket_option(descriptor, IPPROTO_TCP, TCP_CORK, is_corked ? 1 : 0);
}

// The C library's tcp_info lacks tcpi_segs_in, and the kernel's header conflicts with Asio's.
uint32_t count_received_segments(int descriptor) {
  constexpr size_t kSegmentsInOffset = 140;
  std::array<uint32_t, kSegmentsInOffset / sizeof(uint32_t) + 1> fields{};
  socklen_t size = sizeof(fields);
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, fields.data(), &size);
  return fields.back();
}

}  // namespace flowstitch
