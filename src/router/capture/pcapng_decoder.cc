#include <optional>
#include <vector>

#include "common/base/error.h"
#include "common/base/time.h"
#include "router/capture/capture_decoder.h"

namespace flowstitch::router {
namespace {

constexpr uint32_t kSectionHeaderBlock = 0x0A0D0D0A;
constexpr uint32_t kInterfaceBlock = 1;
constexpr uint32_t kObsoletePacketBlock = 2;
constexpr uint32_t kSimplePacketBlock = 3;
constexpr uint32_t kEnhancedPacketBlock = 6;
constexpr uint32_t kByteOrderMagic = 0x1A2B3C4D;
constexpr uint16_t kResolutionOption = 9;
constexpr uint16_t kTimeOffsetOption = 14;

constexpr size_t kBlockHeaderSize = 8;
constexpr size_t kEmptyBlockSize = 12;  // The type, and the length before and after the body.
constexpr size_t kMaxInterfaceCount = 65536;
constexpr int64_t kMaxTimeUs = 253'402'300'799 * kSecondUs;  // The end of the year 9999.

struct Interface {
  uint16_t link_type = 0;
  uint32_t snap_length = 0;  // 0 for no limit.
  __int128 ticks_per_second = kSecondUs;
  int64_t offset_seconds = 0;

  int64_t convert_ticks(uint64_t ticks) const {
    const __int128 elapsed_us =
        ticks_per_second == kSecondUs ? ticks : __int128{ticks} * kSecondUs / ticks_per_second;
    const __int128 time_us = elapsed_us + __int128{offset_seconds} * kSecondUs;
    return static_cast<int64_t>(std::clamp<__int128>(time_us, 0, kMaxTimeUs));
  }
};

// The top bit of `resolution` selects base 2 or 10, and the rest is the negated exponent.
__int128 get_ticks_per_second(uint8_t resolution) {
  const int base = (resolution & 0x80) != 0 ? 2 : 10;
  __int128 ticks = 1;
  for (int exponent = resolution & 0x7F; exponent > 0; --exponent) {
    ticks *= base;
    if (ticks > UINT64_MAX) throw InputError("if_tsresol {} is out of range", resolution);
  }
  return ticks;
}

void require_body_size(ByteView body, size_t size) {
  if (body.size() < size) {
    throw InputError("the block body has {} bytes, its fields need {}", body.size(), size);
  }
}

class PcapngDecoder : public CaptureDecoder {
 public:
  DecodeProgress decode_records(ByteView bytes, std::span<Packet> packets) override {
    DecodeProgress progress{.required_byte_count = kEmptyBlockSize};
    try {
      while (progress.packet_count < packets.size() && bytes.size() >= kEmptyBlockSize) {
        const size_t block_size = read_block_size(bytes);
        if (block_size > bytes.size()) {
          progress.required_byte_count = block_size;
          break;
        }
        if (const auto packet = decode_block(bytes.first(block_size))) {
          packets[progress.packet_count++] = *packet;
        }
        progress.consumed_byte_count += block_size;
        bytes = bytes.subspan(block_size);
      }
    } catch (const InputError&) {
      // Otherwise the next call starts at the corrupt block and reports it.
      if (progress.consumed_byte_count == 0) throw;
    }
    return progress;
  }

 private:
  // A section header sets the byte order, which applies to its own length too.
  size_t read_block_size(ByteView bytes) {
    if (order_.read_integer<uint32_t>(bytes, 0) == kSectionHeaderBlock) {
      const auto magic = FileByteOrder{}.read_integer<uint32_t>(bytes, kBlockHeaderSize);
      order_.is_swapped = magic != kByteOrderMagic;
      if (order_.read_integer<uint32_t>(bytes, kBlockHeaderSize) != kByteOrderMagic) {
        throw InputError("the section header has the byte-order magic {:#010x}", magic);
      }
    }
    const size_t size = order_.read_integer<uint32_t>(bytes, 4);
    if (size < kEmptyBlockSize || size % 4 != 0) throw InputError("invalid block length {}", size);
    return size;
  }

  std::optional<Packet> decode_block(ByteView block) {
    const size_t trailing_size = order_.read_integer<uint32_t>(block, block.size() - 4);
    if (trailing_size != block.size()) {
      throw InputError("the block has the lengths {} and {}", block.size(), trailing_size);
    }
    const ByteView body = block.subspan(kBlockHeaderSize, block.size() - kEmptyBlockSize);
    switch (order_.read_integer<uint32_t>(block, 0)) {
      case kSectionHeaderBlock:
        interfaces_.clear();
        return std::nullopt;
      case kInterfaceBlock:
        add_interface(body);
        return std::nullopt;
      case kEnhancedPacketBlock:
        return decode_packet<uint32_t>(body);
      case kObsoletePacketBlock:
        return decode_packet<uint16_t>(body);
      case kSimplePacketBlock:
        return decode_simple_packet(body);
      default:
        return std::nullopt;
    }
  }

  void add_interface(ByteView body) {
    constexpr size_t kFixedSize = 8;
    constexpr size_t kOptionHeaderSize = 4;
    require_body_size(body, kFixedSize);
    if (interfaces_.size() == kMaxInterfaceCount) {
      throw InputError("the section has more than {} interfaces", kMaxInterfaceCount);
    }
    Interface interface;
    interface.link_type = order_.read_integer<uint16_t>(body, 0);
    interface.snap_length = order_.read_integer<uint32_t>(body, 4);
    for (ByteView options = body.subspan(kFixedSize); options.size() >= kOptionHeaderSize;) {
      const auto code = order_.read_integer<uint16_t>(options, 0);
      const size_t size = order_.read_integer<uint16_t>(options, 2);
      options = options.subspan(kOptionHeaderSize);
      require_body_size(options, size);
      if (code == kResolutionOption && size == 1) {
        interface.ticks_per_second = get_ticks_per_second(options[0]);
      } else if (code == kTimeOffsetOption && size == 8) {
        interface.offset_seconds = order_.read_integer<int64_t>(options, 0);
      }
      options = skip_bytes(options, (size + 3) / 4 * 4);
    }
    interfaces_.push_back(interface);
  }

  const Interface& get_interface(size_t index) const {
    if (index >= interfaces_.size()) {
      throw InputError("the packet names interface {} of {}", index, interfaces_.size());
    }
    return interfaces_[index];
  }

  template <typename InterfaceIndex>
  Packet decode_packet(ByteView body) {
    constexpr size_t kFixedSize = 20;
    require_body_size(body, kFixedSize);
    const Interface& interface = get_interface(order_.read_integer<InterfaceIndex>(body, 0));
    const size_t frame_size = order_.read_integer<uint32_t>(body, 12);
    require_body_size(body, kFixedSize + frame_size);
    const uint64_t upper_ticks = order_.read_integer<uint32_t>(body, 4);
    time_us_ = interface.convert_ticks(upper_ticks << 32 | order_.read_integer<uint32_t>(body, 8));
    return make_captured_packet(time_us_, body.subspan(kFixedSize, frame_size),
                                order_.read_integer<uint32_t>(body, 16), interface.link_type);
  }

  // The block has no timestamp, so the packet takes that of its predecessor.
  Packet decode_simple_packet(ByteView body) const {
    constexpr size_t kFixedSize = 4;
    require_body_size(body, kFixedSize);
    const Interface& interface = get_interface(0);
    const auto original_size = order_.read_integer<uint32_t>(body, 0);
    size_t frame_size = std::min<size_t>(original_size, body.size() - kFixedSize);
    // The rest of the body is padding.
    if (interface.snap_length != 0)
      frame_size = std::min<size_t>(frame_size, interface.snap_length);
    return make_captured_packet(time_us_, body.subspan(kFixedSize, frame_size), original_size,
                                interface.link_type);
  }

  FileByteOrder order_;
  std::vector<Interface> interfaces_;
  int64_t time_us_ = 0;
};

}  // namespace

std::unique_ptr<CaptureDecoder> create_pcapng_decoder(ByteView bytes) {
  if (FileByteOrder{}.read_integer<uint32_t>(bytes, 0) != kSectionHeaderBlock) return nullptr;
  return std::make_unique<PcapngDecoder>();
}

}  // namespace flowstitch::router
