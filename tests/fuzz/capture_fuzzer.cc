// The input is a capture file.
#include <sys/mman.h>
#include <unistd.h>

#include "common/base/error.h"
#include "router/capture/capture_file.h"
#include "router/capture/packet_parser.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace flowstitch;
  static const int descriptor = memfd_create("capture", 0);
  if (ftruncate(descriptor, 0) != 0 || pwrite(descriptor, data, size, 0) < 0) abort();
  try {
    router::CaptureFile file(fmt::format("/proc/self/fd/{}", descriptor));
    std::array<router::Packet, 4> packets;
    size_t frame_byte_count = 0;
    while (const size_t count = file.read_packets(packets)) {
      for (const router::Packet& packet : std::span(packets).first(count)) {
        frame_byte_count += packet.size;
        if (packet.time_us < 0 || frame_byte_count > size) abort();
        router::ParsedPacket parsed;
        router::parse_packet(packet, parsed);
      }
    }
  } catch (const InputError&) {
    // The documented result for a corrupt file.
  }
  return 0;
}
