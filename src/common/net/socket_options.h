// Internal to net/. The TCP settings of the connections between nodes.
#pragma once

#include <cstdint>

#include "common/base/time.h"

namespace flowstitch {

// The kernel of a live peer sends some segment within this time, even if its process is paused: an
// acknowledgement, a keepalive probe, or the reply to one.
inline constexpr int64_t kSilenceTimeoutUs = 8 * kSecondUs;

void configure_socket(int descriptor);
// While it is set, only full segments are sent.
void set_socket_cork(int descriptor, bool is_corked);
// Wraps around.
uint32_t count_received_segments(int descriptor);

}  // namespace flowstitch
