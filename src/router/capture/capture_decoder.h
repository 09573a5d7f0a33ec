// Decoders of the two capture file formats. libpcap is not used, because it rejects a pcapng file
// whose interfaces have different link types.
#pragma once

#include <algorithm>
#include <cstring>
#include <memory>

#include "router/capture/byte_view.h"
#include "router/capture/packet_source.h"

namespace flowstitch::router {

inline constexpr size_t kMaxCaptureRecordBytes = size_t{16} << 20;
inline constexpr size_t kCaptureMagicSize = 4;

struct DecodeProgress {
  size_t packet_count = 0;
  size_t consumed_byte_count = 0;
  size_t required_byte_count = 0;  // If nothing was consumed: the input size that allows progress.
};

class CaptureDecoder {
 public:
  virtual ~CaptureDecoder() = default;

  // Decodes whole records from the start of `bytes` into a prefix of the non-empty `packets`, which
  // then point into `bytes`. Throws InputError for a corrupt record only if it is the first.
  virtual DecodeProgress decode_records(ByteView bytes, std::span<Packet> packets) = 0;
};

// Each returns nullptr unless the first kCaptureMagicSize bytes of `bytes` denote its format.
std::unique_ptr<CaptureDecoder> create_pcap_decoder(ByteView bytes);
std::unique_ptr<CaptureDecoder> create_pcapng_decoder(ByteView bytes);

// Reads the integers of a file whose writer may have had the opposite byte order.
struct FileByteOrder {
  bool is_swapped = false;

  template <typename Integer>
  Integer read_integer(ByteView bytes, size_t offset) const {
    Integer value = 0;
    memcpy(&value, &bytes[offset], sizeof(value));
    if (!is_swapped) return value;
    return static_cast<Integer>(__builtin_bswap64(value) >> (64 - 8 * sizeof(value)));
  }
};

inline Packet make_captured_packet(int64_t time_us, ByteView frame, uint32_t original_size,
                                   uint16_t link_type) {
  const auto size = static_cast<uint16_t>(std::min<size_t>(frame.size(), UINT16_MAX));
  constexpr uint32_t kMaxOriginalSize = kMaxCaptureRecordBytes;
  return {.time_us = time_us,
          .data = frame.data(),
          .size = size,
          .link_type = link_type,
          .uncaptured_size = std::clamp<uint32_t>(original_size, size, kMaxOriginalSize) - size};
}

}  // namespace flowstitch::router
