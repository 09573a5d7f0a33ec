#include <algorithm>
#include <utility>

#include "common/base/error.h"
#include "common/base/time.h"
#include "router/capture/capture_decoder.h"

namespace flowstitch::router {
namespace {

constexpr uint32_t kMicrosecondMagic = 0xA1B2C3D4;
constexpr uint32_t kNanosecondMagic = 0xA1B23C4D;
constexpr size_t kFileHeaderSize = 24;
constexpr size_t kPcapMinorVersionOffset = 6;
constexpr size_t kPcapSnapshotLengthOffset = 16;
constexpr size_t kLinkTypeOffset = 20;
constexpr size_t kRecordHeaderSize = 16;
constexpr size_t kCapturedLengthOffset = 8;
constexpr size_t kOriginalLengthOffset = 12;

class PcapDecoder : public CaptureDecoder {
 public:
  PcapDecoder(FileByteOrder order, bool has_nanoseconds)
      : order_(order), has_nanoseconds_(has_nanoseconds) {}

  DecodeProgress decode_records(ByteView bytes, std::span<Packet> packets) override {
    if (!has_file_header_) return decode_file_header(bytes);
    DecodeProgress progress{.required_byte_count = kRecordHeaderSize};
    while (progress.packet_count < packets.size() && bytes.size() >= kRecordHeaderSize) {
      auto frame_size = order_.read_integer<uint32_t>(bytes, kCapturedLengthOffset);
      auto original_size = order_.read_integer<uint32_t>(bytes, kOriginalLengthOffset);
      if (may_swap_lengths_ && frame_size > original_size) std::swap(frame_size, original_size);
      const bool is_zeroed =
          (frame_size | original_size) == 0 && order_.read_integer<uint64_t>(bytes, 0) == 0;
      // Some writers understate one of the two limits, so only exceeding both is an error.
      if (frame_size > std::max(original_size, snapshot_size_) || is_zeroed) {
        if (progress.packet_count > 0) break;
        throw InputError("the record is corrupt: it declares {} captured bytes of a packet of {}",
                         frame_size, original_size);
      }
      const size_t record_size = kRecordHeaderSize + frame_size;
      if (record_size > bytes.size()) {
        progress.required_byte_count = record_size;
        break;
      }
      const auto fraction = order_.read_integer<uint32_t>(bytes, 4);
      const int64_t time_us = order_.read_integer<uint32_t>(bytes, 0) * kSecondUs +
                              (has_nanoseconds_ ? fraction / 1000 : fraction);
      packets[progress.packet_count++] = make_captured_packet(
          time_us, bytes.subspan(kRecordHeaderSize, frame_size), original_size, link_type_);
      progress.consumed_byte_count += record_size;
      bytes = bytes.subspan(record_size);
    }
    return progress;
  }

 private:
  DecodeProgress decode_file_header(ByteView bytes) {
    if (bytes.size() < kFileHeaderSize) return {.required_byte_count = kFileHeaderSize};
    // The upper half of the field describes the frame check sequence.
    link_type_ = static_cast<uint16_t>(order_.read_integer<uint32_t>(bytes, kLinkTypeOffset));
    // Before version 2.4 the two lengths of a record may be in either order.
    may_swap_lengths_ = order_.read_integer<uint16_t>(bytes, kPcapMinorVersionOffset) < 4;
    const auto snapshot_size = order_.read_integer<uint32_t>(bytes, kPcapSnapshotLengthOffset);
    if (snapshot_size > 0) snapshot_size_ = snapshot_size;
    has_file_header_ = true;
    return {.consumed_byte_count = kFileHeaderSize};
  }

  FileByteOrder order_;
  bool has_nanoseconds_;
  bool has_file_header_ = false;
  bool may_swap_lengths_ = false;
  uint16_t link_type_ = 0;
  uint32_t snapshot_size_ = UINT32_MAX;
};

}  // namespace

std::unique_ptr<CaptureDecoder> create_pcap_decoder(ByteView bytes) {
  for (const FileByteOrder order : {FileByteOrder{false}, FileByteOrder{true}}) {
    const auto magic = order.read_integer<uint32_t>(bytes, 0);
    if (magic == kMicrosecondMagic || magic == kNanosecondMagic) {
      return std::make_unique<PcapDecoder>(order, magic == kNanosecondMagic);
    }
  }
  return nullptr;
}

}  // namespace flowstitch::router
