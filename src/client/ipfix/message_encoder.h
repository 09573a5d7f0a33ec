// Encodes merged flows as IPFIX messages (RFC 7011). docs/export.md lists the elements.
#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "common/flow/flow_row.h"

namespace flowstitch::client {

// The interface index that stands for a previous or next hop. Receivers read 0 as no interface.
inline uint32_t get_interface_index(RouterId hop) { return hop == kDiscardHop ? 0 : hop + 1U; }

class IpfixEncoder {
 public:
  explicit IpfixEncoder(uint32_t observation_domain_id)
      : observation_domain_id_(observation_domain_id) {}

  std::string encode_templates(int64_t now_us);

  // Replaces `message` by a message with a prefix of `rows`, and returns that prefix's length.
  size_t encode_rows(std::span<const FlowRow> rows, int64_t now_us, size_t max_message_bytes,
                     std::string& message);

 private:
  void write_header(std::string& message, int64_t now_us, size_t record_count);

  uint32_t observation_domain_id_;
  uint32_t sequence_number_ = 0;  // Data records before the next message, modulo 2^32.
};

}  // namespace flowstitch::client
