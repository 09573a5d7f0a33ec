#include "router/capture/capture_file.h"

#include "common/base/error.h"

namespace flowstitch::router {

CaptureFile::CaptureFile(const std::string& path) : input_(path) {
  if (!input_.fill_to(kCaptureMagicSize)) {
    throw InputError("{} is not a pcap or pcapng file: it has only {} bytes", input_.get_name(),
                     input_.get_bytes().size());
  }
  const ByteView bytes = input_.get_bytes();
  decoder_ = create_pcap_decoder(bytes);
  if (!decoder_) decoder_ = create_pcapng_decoder(bytes);
  if (!decoder_) {
    throw InputError(
        "{} is not a pcap or pcapng file: it starts with {:04x}{:04x}. If it is compressed, "
        "decompress it to standard input",
        input_.get_name(), read_big_endian_16(bytes, 0), read_big_endian_16(bytes, 2));
  }
}

size_t CaptureFile::read_packets(std::span<Packet> packets) {
  try {
    return packets.empty() ? 0 : decode_packets(packets);
  } catch (const InputError& error) {
    throw InputError("{}, offset {}: {}", input_.get_name(), input_.get_offset(), error.what());
  }
}

size_t CaptureFile::decode_packets(std::span<Packet> packets) {
  while (true) {
    const DecodeProgress progress = decoder_->decode_records(input_.get_bytes(), packets);
    input_.consume_bytes(progress.consumed_byte_count);
    if (progress.packet_count > 0) return progress.packet_count;
    if (progress.consumed_byte_count > 0) continue;
    if (progress.required_byte_count > kMaxCaptureRecordBytes) {
      throw InputError("the record declares {} bytes, the limit is {}",
                       progress.required_byte_count, kMaxCaptureRecordBytes);
    }
    if (input_.fill_to(progress.required_byte_count)) continue;
    if (input_.get_bytes().empty()) return 0;
    throw InputError("the file is truncated: the last record has {} of {} bytes",
                     input_.get_bytes().size(), progress.required_byte_count);
  }
}

}  // namespace flowstitch::router
