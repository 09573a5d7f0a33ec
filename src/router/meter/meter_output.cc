#include "router/meter/meter_output.h"

#include <cstring>
#include <numeric>
#include <random>

#include "common/base/error.h"
#include "common/base/log.h"
#include "router/capture/capture_file.h"

namespace flowstitch::router {
namespace {

constexpr size_t kFileReadPacketCount = 256;
constexpr size_t kWriteBufferSize = size_t{256} << 10;

class RowWriter {
 public:
  RowWriter(ResultFormat format, FILE* output)
      : formatter_({format,
                    {Field::kEpoch, Field::kSrcAddr, Field::kDstAddr, Field::kSrcPort,
                     Field::kDstPort, Field::kProtocol, Field::kPackets, Field::kBytes,
                     Field::kFirstUs, Field::kLastUs, Field::kTcpFlags}}),
        output_(output),
        buffer_(kWriteBufferSize + formatter_.get_max_row_size()),
        size_(formatter_.get_header().copy(buffer_.data(), buffer_.size())) {}

  void write_row(Epoch epoch, const FlowRecord& record) {
    const FlowRow row{.key = record.key,
                      .counters = record.parts[0],
                      .epoch = epoch,
                      .tcp_flags = record.tcp_flags};
    size_ = formatter_.write_row(row, {}, buffer_.data() + size_) - buffer_.data();
    ++row_count_;
    ip_byte_count_ += record.parts[0].bytes;
    // Writes of whole, aligned blocks let the kernel allocate its page cache in larger units.
    if (size_ >= kWriteBufferSize) write_prefix(kWriteBufferSize);
  }

  void flush_rows() {
    if (size_ > 0) write_prefix(size_);
  }

  uint64_t get_row_count() const { return row_count_; }
  uint64_t get_ip_byte_count() const { return ip_byte_count_; }

 private:
  void write_prefix(size_t byte_count) {
    if (fwrite(buffer_.data(), 1, byte_count, output_) != byte_count || fflush(output_) != 0) {
      throw Error("cannot write the rows: {}", strerror(errno));
    }
    size_ -= byte_count;
    memmove(buffer_.data(), buffer_.data() + byte_count, size_);
  }

  RowFormatter formatter_;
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

void meter_capture(const std::string& path, const MeterOptions& options, ResultFormat format,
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

}  // namespace flowstitch::router
