#include "router/meter_output.h"

#include <fmt/compile.h>

#include <numeric>
#include <random>

#include "base/error.h"
#include "base/log.h"
#include "capture/capture_file.h"
#include "flow/address.h"

namespace flowstitch {
namespace {

constexpr size_t kFileReadPacketCount = 256;
constexpr size_t kWriteBufferSize = size_t{64} << 10;
constexpr size_t kMaxRowSize = 512;
constexpr std::string_view kCsvHeader =
    "epoch,src_addr,dst_addr,src_port,dst_port,protocol,packets,bytes,first_us,last_us,tcp_flags\n";

class RowWriter {
 public:
  RowWriter(MeterFormat format, FILE* output)
      : format_(format), output_(output), buffer_(kWriteBufferSize + kMaxRowSize) {
    if (format == MeterFormat::kCsv) size_ = kCsvHeader.copy(buffer_.data(), buffer_.size());
  }

  void write_row(Epoch epoch, const FlowRecord& record) {
    if (format_ == MeterFormat::kCsv) {
      append_row(FMT_COMPILE("{},{},{},{},{},{},{},{},{},{},{}\n"), epoch, record);
    } else {
      append_row(FMT_COMPILE(R"({{"epoch":{},"src_addr":"{}","dst_addr":"{}","src_port":{},)"
                             R"("dst_port":{},"protocol":{},"packets":{},"bytes":{},)"
                             R"("first_us":{},"last_us":{},"tcp_flags":{}}})"
                             "\n"),
                 epoch, record);
    }
    ++row_count_;
    ip_byte_count_ += record.parts[0].bytes;
    if (size_ >= kWriteBufferSize) flush_rows();
  }

  void flush_rows() {
    if (size_ == 0) return;
    if (fwrite(buffer_.data(), 1, size_, output_) != size_ || fflush(output_) != 0) {
      throw Error("cannot write the rows: {}", strerror(errno));
    }
    size_ = 0;
  }

  uint64_t get_row_count() const { return row_count_; }
  uint64_t get_ip_byte_count() const { return ip_byte_count_; }

 private:
  template <typename Format>
  void append_row(const Format& format, Epoch epoch, const FlowRecord& record) {
    const FlowKey& key = record.key;
    const Counters& counters = record.parts[0];
    std::array<char, kIpAddressTextCapacity> source;
    std::array<char, kIpAddressTextCapacity> destination;
    const auto write_text = [&](auto& text, const IpAddress& address) {
      return std::string_view(text.data(), write_ip_address(text.data(), address, key.ip_version));
    };
    const char* end =
        fmt::format_to(buffer_.data() + size_, format, epoch, write_text(source, key.src_addr),
                       write_text(destination, key.dst_addr), key.src_port, key.dst_port,
                       unsigned{key.protocol}, counters.packets, counters.bytes, counters.first_us,
                       counters.last_us, unsigned{record.tcp_flags});
    size_ = end - buffer_.data();
  }

  MeterFormat format_;
  FILE* output_;
  std::vector<char> buffer_;
  size_t size_ = 0;
  uint64_t row_count_ = 0;
  uint64_t ip_byte_count_ = 0;
};

// The output does not depend on the key. A random one keeps a crafted capture from colliding.
HashKey generate_hash_key() {
  std::random_device device;
  HashKey key;
  std::ranges::generate(key, [&] { return static_cast<uint8_t>(device()); });
  return key;
}

void log_totals(const ParseStatusCounts& counts, const RowWriter& writer) {
  std::string text;
  for (size_t index = 0; index < counts.size(); ++index) {
    text += fmt::format(" {}={}", kParseStatusNames[index], counts[index]);
  }
  log_info("frames={}{} ip_bytes={} rows={}", std::reduce(counts.begin(), counts.end()), text,
           writer.get_ip_byte_count(), writer.get_row_count());
}

}  // namespace

void meter_capture(const std::string& path, const MeterOptions& options, MeterFormat format,
                   FILE* output) {
  CaptureFile file(path);
  RowWriter writer(format, output);
  Meter meter(options, generate_hash_key(),
              [&](Epoch epoch, const FlowRecord& record) { writer.write_row(epoch, record); });
  std::exception_ptr read_error;
  try {
    std::array<Packet, kFileReadPacketCount> packets;
    while (const size_t count = file.read_packets(packets)) {
      meter.process_packets({packets.data(), count});
      writer.flush_rows();
    }
  } catch (const InputError&) {
    read_error = std::current_exception();
  }
  meter.emit_remaining_epochs();
  writer.flush_rows();
  log_totals(meter.get_parse_counts(), writer);
  if (read_error) std::rethrow_exception(read_error);
}

}  // namespace flowstitch
