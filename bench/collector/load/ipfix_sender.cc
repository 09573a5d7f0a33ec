#include "bench/collector/load/ipfix_sender.h"

#include <arpa/inet.h>

#include <thread>

#include "common/base/error.h"
#include "common/base/time.h"

namespace flowstitch::collector {
namespace {

constexpr uint16_t kIpfixVersion = 10;
constexpr uint16_t kTemplateSetId = 2;
constexpr uint16_t kFirstTemplateId = 256;  // Plus the IP version.
constexpr uint16_t kFieldCount = 12;
constexpr size_t kMessageHeaderSize = 16;
constexpr size_t kSetHeaderSize = 4;
constexpr size_t kFullSetSize = 1360;
constexpr std::chrono::microseconds kPausePerRecord(1);
constexpr uint32_t kRecordsPerPause = 500;

std::string encode_integer(uint64_t value, size_t size) {
  value = htobe64(value);
  return {reinterpret_cast<const char*>(&value + 1) - size, size};
}

// Each field's information element id and its value.
std::array<std::pair<uint16_t, std::string>, kFieldCount> encode_fields(const FlowRecord& record) {
  const FlowKey& key = record.key;
  const Counters& counters = record.parts[0];
  const bool is_ipv4 = key.ip_version == 4;
  const auto encode_address = [&](const IpAddress& address) {
    return std::string(address.begin(), is_ipv4 ? address.begin() + 4 : address.end());
  };
  return {{{is_ipv4 ? 8 : 27, encode_address(key.src_addr)},
           {is_ipv4 ? 12 : 28, encode_address(key.dst_addr)},
           {7, encode_integer(key.src_port, 2)},
           {11, encode_integer(key.dst_port, 2)},
           {4, encode_integer(key.protocol, 1)},
           {6, encode_integer(record.tcp_flags, 1)},
           {10, encode_integer(record.context.previous, 4)},
           {14, encode_integer(record.context.next, 4)},
           {2, encode_integer(counters.packets, 8)},
           {1, encode_integer(counters.bytes, 8)},
           {152, encode_integer(counters.first_us / kMillisecondUs, 8)},
           {153, encode_integer(counters.last_us / kMillisecondUs, 8)}}};
}

}  // namespace

IpfixSender::IpfixSender(uint16_t port) : socket_(socket(AF_INET, SOCK_DGRAM, 0)) {
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  if (connect(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    throw Error("cannot connect to UDP port {}", port);
  }
  for (const uint8_t ip_version : {4, 6}) {
    std::string content =
        encode_integer(kFirstTemplateId + ip_version, 2) + encode_integer(kFieldCount, 2);
    for (const auto& [id, value] : encode_fields({.key = {.ip_version = ip_version}})) {
      content += encode_integer(id, 2) + encode_integer(value.size(), 2);
    }
    send_set(kTemplateSetId, content, 0);
  }
}

void IpfixSender::send_records(std::span<const FlowRecord> records) {
  for (const uint8_t ip_version : {4, 6}) {
    std::string content;
    uint32_t record_count = 0;
    for (const FlowRecord& record : records) {
      if (record.key.ip_version != ip_version) continue;
      if (content.size() >= kFullSetSize) {
        send_set(kFirstTemplateId + ip_version, std::exchange(content, {}),
                 std::exchange(record_count, 0));
      }
      for (const auto& [id, value] : encode_fields(record)) content += value;
      if ((sent_count_ + ++record_count) % kRecordsPerPause == 0) {
        std::this_thread::sleep_for(kPausePerRecord * kRecordsPerPause);
      }
    }
    if (record_count > 0) send_set(kFirstTemplateId + ip_version, content, record_count);
  }
}

void IpfixSender::send_set(uint16_t set_id, const std::string& content, uint32_t record_count) {
  const size_t set_size = kSetHeaderSize + content.size();
  const std::string message =
      encode_integer(kIpfixVersion, 2) + encode_integer(kMessageHeaderSize + set_size, 2) +
      encode_integer(read_clock_us() / kSecondUs, 4) + encode_integer(sent_count_, 4) +
      encode_integer(1, 4) + encode_integer(set_id, 2) + encode_integer(set_size, 2) + content;
  if (send(socket_.get(), message.data(), message.size(), 0) < 0)
    throw Error("cannot send an IPFIX message");
  sent_count_ += record_count;
}

}  // namespace flowstitch::collector
