#include "router/meter/meter_output.h"

#include <fmt/compile.h>

#include <numeric>
#include <random>

#include "common/base/error.h"
#include "common/base/log.h"
#include "common/flow/address.h"
#include "router/capture/capture_file.h"

namespace flowstitch::router {
namespace {

constexpr size_t kFileReadPacketCount = 256;
constexpr size_t kWriteBufferSize = size_t{256} << 10;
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
    format_ == MeterFormat::kCsv ? append_row<MeterFormat::kCsv>(epoch, record)
                                 : append_row<MeterFormat::kJsonLines>(epoch, record);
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

  // A compiled fmt format calls a function for each literal and copies each address twice.
  template <MeterFormat kFormat>
  [[gnu::flatten]] void append_row(Epoch epoch, const FlowRecord& record) {
    const FlowKey& key = record.key;
    const Counters& counters = record.parts[0];
    char* end = buffer_.data() + size_;
    const auto append_separator = [&](std::string_view json, std::string_view csv = ",") {
      end += (kFormat == MeterFormat::kCsv ? csv : json).copy(end, kMaxRowSize);
    };
    const auto append_address = [&](std::string_view json_prefix, const IpAddress& address) {
      append_separator(json_prefix);
      end = write_ip_address(end, address, key.ip_version);
    };
    const auto append_number = [&](std::string_view json_prefix, auto value,
                                   std::string_view csv_prefix = ",") {
      append_separator(json_prefix, csv_prefix);
      end = fmt::format_to(end, FMT_COMPILE("{}"), value);
    };
    append_number(R"({"epoch":)", epoch, "");
    append_address(R"(,"src_addr":")", key.src_addr);
    append_address(R"(","dst_addr":")", key.dst_addr);
    append_number(R"(","src_port":)", key.src_port);
    append_number(R"(,"dst_port":)", key.dst_port);
    append_number(R"(,"protocol":)", unsigned{key.protocol});
    append_number(R"(,"packets":)", counters.packets);
    append_number(R"(,"bytes":)", counters.bytes);
    append_number(R"(,"first_us":)", counters.first_us);
    append_number(R"(,"last_us":)", counters.last_us);
    append_number(R"(,"tcp_flags":)", unsigned{record.tcp_flags});
    append_separator("}\n", "\n");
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

}  // namespace flowstitch::router
