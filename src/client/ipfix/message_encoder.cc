#include "client/ipfix/message_encoder.h"

#include <endian.h>

#include <cstring>

namespace flowstitch::client {
namespace {

constexpr uint16_t kIpfixVersion = 10;
constexpr size_t kHeaderBytes = 16;
constexpr size_t kSetHeaderBytes = 4;
constexpr size_t kMaxTemplateMessageBytes = 512;
constexpr size_t kMaxRecordBytes = 96;

// Values of forwardingStatus (RFC 7270), without a reason.
constexpr uint8_t kForwarded = 64;
constexpr uint8_t kDropped = 128;

enum SetId : uint16_t {
  kTemplateSet = 2,
  kIpv4Template = 256,
  kIpv6Template = 257,
};

// Identifiers of the IANA registry.
enum Element : uint16_t {
  kOctetDeltaCount = 1,
  kPacketDeltaCount = 2,
  kProtocolIdentifier = 4,
  kTcpControlBits = 6,
  kSourceTransportPort = 7,
  kSourceIpv4Address = 8,
  kIngressInterface = 10,
  kDestinationTransportPort = 11,
  kDestinationIpv4Address = 12,
  kEgressInterface = 14,
  kSourceIpv6Address = 27,
  kDestinationIpv6Address = 28,
  kSamplingInterval = 34,
  kForwardingStatus = 89,
  kFlowStartMilliseconds = 152,
  kFlowEndMilliseconds = 153,
  kOriginalObservationDomainId = 405,
};

// Writes in network byte order and advances `output`.
template <typename Value>
void write_value(char*& output, const Value& value) {
  if constexpr (std::is_same_v<Value, IpAddress> || std::is_same_v<Value, std::array<uint8_t, 4>>) {
    std::memcpy(output, &value, sizeof(Value));
  } else {
    const uint64_t bytes = htobe64(static_cast<uint64_t>(value) << (64 - 8 * sizeof(Value)));
    std::memcpy(output, &bytes, sizeof(Value));
  }
  output += sizeof(Value);
}

void write_words(char*& output, std::initializer_list<size_t> words) {
  for (const size_t word : words) write_value(output, static_cast<uint16_t>(word));
}

template <typename WriteContent>
void write_set(char*& output, SetId id, WriteContent write_content) {
  char* start = output;
  output += kSetHeaderBytes;
  write_content();
  write_words(start, {id, static_cast<size_t>(output - start)});
}

SetId get_template_id(const FlowRow& row) {
  return row.key.ip_version == 4 ? kIpv4Template : kIpv6Template;
}

// Calls visit(element, value) for each field. This defines both the templates and the records.
template <typename Visit>
void visit_fields(const FlowRow& row, Visit visit) {
  const FlowKey& key = row.key;
  if (key.ip_version == 4) {
    const auto truncate = [](const IpAddress& bytes) {
      return std::array{bytes[0], bytes[1], bytes[2], bytes[3]};
    };
    visit(kSourceIpv4Address, truncate(key.src_addr));
    visit(kDestinationIpv4Address, truncate(key.dst_addr));
  } else {
    visit(kSourceIpv6Address, key.src_addr);
    visit(kDestinationIpv6Address, key.dst_addr);
  }
  visit(kSourceTransportPort, key.src_port);
  visit(kDestinationTransportPort, key.dst_port);
  visit(kProtocolIdentifier, key.protocol);
  visit(kTcpControlBits, row.tcp_flags);
  visit(kPacketDeltaCount, row.counters.packets);
  visit(kOctetDeltaCount, row.counters.bytes);
  visit(kFlowStartMilliseconds, row.counters.first_us / kMillisecondUs);
  visit(kFlowEndMilliseconds, row.counters.last_us / kMillisecondUs);
  visit(kIngressInterface, get_interface_index(row.context.previous));
  visit(kEgressInterface, get_interface_index(row.context.next));
  visit(kOriginalObservationDomainId, row.context.router + 1U);
  visit(kForwardingStatus, row.context.next == kDiscardHop ? kDropped : kForwarded);
  // Akvorado needs a sampling rate. An options record could state it, but must advance the sequence
  // number, which nfcapd then reports as a lost message.
  visit(kSamplingInterval, uint8_t{1});
}

void write_template(char*& output, uint8_t ip_version) {
  const FlowRow row{.key = {.ip_version = ip_version}};
  size_t field_count = 0;
  visit_fields(row, [&](Element, const auto&) { ++field_count; });
  write_words(output, {get_template_id(row), field_count});
  visit_fields(row, [&](Element id, const auto& value) {
    write_words(output, {id, sizeof value});
  });
}

}  // namespace

std::string IpfixEncoder::encode_templates(int64_t now_us) {
  std::string message(kMaxTemplateMessageBytes, '\0');
  char* output = message.data() + kHeaderBytes;
  write_set(output, kTemplateSet, [&] {
    write_template(output, 4);
    write_template(output, 6);
  });
  message.resize(output - message.data());
  write_header(message, now_us, 0);
  return message;
}

size_t IpfixEncoder::encode_rows(std::span<const FlowRow> rows, int64_t now_us,
                                 size_t max_message_bytes, std::string& message) {
  message.resize(max_message_bytes);
  char* output = message.data() + kHeaderBytes;
  const char* last_start = message.data() + max_message_bytes - kMaxRecordBytes;
  size_t index = 0;
  while (index < rows.size() && output + kSetHeaderBytes <= last_start) {
    const SetId id = get_template_id(rows[index]);
    write_set(output, id, [&] {
      while (index < rows.size() && output <= last_start && get_template_id(rows[index]) == id) {
        visit_fields(rows[index++],
                     [&](Element, const auto& value) { write_value(output, value); });
      }
    });
  }
  message.resize(output - message.data());
  write_header(message, now_us, index);
  return index;
}

void IpfixEncoder::write_header(std::string& message, int64_t now_us, size_t record_count) {
  char* output = message.data();
  write_words(output, {kIpfixVersion, message.size()});
  write_value(output, static_cast<uint32_t>(now_us / kSecondUs));
  write_value(output, sequence_number_);
  write_value(output, observation_domain_id_);
  sequence_number_ += static_cast<uint32_t>(record_count);
}

}  // namespace flowstitch::client
