// Encodes the same flows as IPFIX messages with IpfixEncoder and with libfixbuf.
#include <fixbuf/public.h>
#include <fmt/core.h>

#include <bit>
#include <random>
#include <utility>
#include <vector>

#include "client/ipfix/message_encoder.h"

namespace flowstitch::client {
namespace {

struct FixbufRecord {
  IpAddress ipv6_addresses[2];
  uint64_t counters[4];
  uint32_t ipv4_addresses[2];
  uint32_t hops[3];
  uint16_t ports[2];
  uint8_t protocol, tcp_flags, forwarding_status, sampling_interval;
};

using Fields = std::vector<std::pair<uint16_t, uint16_t>>;  // Element and length.

class FixbufEncoder {
 public:
  FixbufEncoder() {
    fbSessionSetDomain(session_, 1);
    add_template(true, 300,
                 {{27, 16},
                  {28, 16},
                  {2, 8},
                  {1, 8},
                  {152, 8},
                  {153, 8},
                  {8, 4},
                  {12, 4},
                  {10, 4},
                  {14, 4},
                  {405, 4},
                  {7, 2},
                  {11, 2},
                  {4, 1},
                  {6, 1},
                  {89, 1},
                  {34, 1}});
    Fields fields{{8, 4},   {12, 4},  {7, 2},  {11, 2}, {4, 1},   {6, 1},  {2, 8}, {1, 8},
                  {152, 8}, {153, 8}, {10, 4}, {14, 4}, {405, 4}, {89, 1}, {34, 1}};
    add_template(false, 256, fields);
    fields[0] = {27, 16};
    fields[1] = {28, 16};
    add_template(false, 257, fields);
    buffer_ = fBufAllocForExport(session_, exporter_);
    fBufSetAutomaticMode(buffer_, false);
    fBufSetInternalTemplate(buffer_, 300, &error_);
  }

  size_t encode_rows(std::span<const FlowRow> rows, int64_t now_us, std::string& message) {
    fBufSetExportTime(buffer_, now_us / kSecondUs);
    size_t count = 0;
    // A full buffer would allocate a GError, so this predicts it as IpfixEncoder does.
    size_t size = 16;
    for (uint8_t ip_version = 0; count < rows.size(); ++count) {
      const FlowRow& row = rows[count];
      const bool is_new_set = std::exchange(ip_version, row.key.ip_version) != row.key.ip_version;
      size += is_new_set ? 4 : 0;
      if (size > sizeof bytes_ - 96) break;
      size += ip_version == 4 ? 60 : 84;
      if (is_new_set) fBufSetExportTemplate(buffer_, ip_version == 4 ? 256 : 257, &error_);
      FixbufRecord record = make_record(row);
      if (!fBufAppend(buffer_, reinterpret_cast<uint8_t*>(&record), sizeof record, &error_)) {
        throw std::runtime_error(error_->message);
      }
    }
    fBufEmit(buffer_, &error_);
    message.assign(reinterpret_cast<char*>(bytes_), fbExporterGetMsgLen(exporter_));
    return count;
  }

 private:
  static FixbufRecord make_record(const FlowRow& row) {
    const auto get_ipv4 = [](const IpAddress& address) {
      return be32toh((std::bit_cast<std::array<uint32_t, 4>>(address)[0]));
    };
    return {{row.key.src_addr, row.key.dst_addr},
            {row.counters.packets, row.counters.bytes, row.counters.first_us / 1000UL,
             row.counters.last_us / 1000UL},
            {get_ipv4(row.key.src_addr), get_ipv4(row.key.dst_addr)},
            {get_interface_index(row.context.previous), get_interface_index(row.context.next),
             row.context.router + 1U},
            {row.key.src_port, row.key.dst_port},
            row.key.protocol,
            row.tcp_flags,
            64,
            1};
  }

  void add_template(bool is_internal, uint16_t id, const Fields& fields) {
    fbTemplate_t* definition = fbTemplateAlloc(model_);
    for (const auto& [element, length] : fields) {
      fbInfoElementSpec_t field{
          const_cast<char*>(fbInfoModelGetElementByID(model_, element, 0)->ref.name), length, 0};
      fbTemplateAppendSpec(definition, &field, 0, &error_);
    }
    fbSessionAddTemplate(session_, is_internal, id, definition, &error_);
  }

  uint8_t bytes_[1452] = {};
  fbInfoModel_t* model_ = fbInfoModelAlloc();
  fbSession_t* session_ = fbSessionAlloc(model_);
  fbExporter_t* exporter_ = fbExporterAllocBuffer(bytes_, sizeof bytes_);
  fBuf_t* buffer_ = nullptr;
  GError* error_ = nullptr;
};

// Returns the last message.
template <typename Encoder>
std::string measure_encoder(const char* name, Encoder&& encoder, std::span<const FlowRow> rows) {
  constexpr int kRepeatCount = 100;
  std::string message;
  const int64_t start_us = read_clock_us(CLOCK_PROCESS_CPUTIME_ID);
  for (int repeat = 0; repeat < kRepeatCount; ++repeat) {
    for (auto rest = rows; !rest.empty();) {
      rest = rest.subspan(encoder.encode_rows(rest, kSecondUs, message));
    }
  }
  const double seconds = convert_to_seconds(read_clock_us(CLOCK_PROCESS_CPUTIME_ID) - start_us);
  fmt::print("{}: {:.1f} ns per flow\n", name, seconds * 1e9 / kRepeatCount / rows.size());
  return message;
}

}  // namespace
}  // namespace flowstitch::client

int main() {
  using namespace flowstitch;
  std::mt19937_64 random(1);
  std::vector<FlowRow> rows(20'000);
  for (FlowRow& row : rows) {
    for (uint8_t& byte : row.key.src_addr) byte = random();
    row.key.ip_version = random() % 100 < 15 ? 6 : 4;
    row.counters = {random(), random(), 1'800'000'000'000'000, 1'800'000'001'000'000};
  }
  const std::string expected = client::measure_encoder("ours", client::IpfixEncoder(1), rows);
  return client::measure_encoder("libfixbuf", client::FixbufEncoder(), rows) == expected ? 0 : 1;
}
