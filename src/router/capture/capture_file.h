#pragma once

#include <memory>
#include <span>
#include <string>

#include "router/capture/capture_decoder.h"
#include "router/capture/input_buffer.h"
#include "router/capture/packet_source.h"

namespace flowstitch::router {

// Streams the packets of a pcap or pcapng file in file order, in constant memory.
class CaptureFile {
 public:
  // `path` may name a pipe, or be "-" for standard input. Throws InputError.
  explicit CaptureFile(const std::string& path);

  // Fills a prefix of `packets` and returns its length; 0 means the end of the file. Both hops are
  // kNoRouter. Packet data stays valid until the next call. Throws InputError for a corrupt or
  // cut-off record, once every packet before it has been returned.
  size_t read_packets(std::span<Packet> packets);

 private:
  size_t decode_packets(std::span<Packet> packets);

  InputBuffer input_;
  std::unique_ptr<CaptureDecoder> decoder_;
};

}  // namespace flowstitch::router
