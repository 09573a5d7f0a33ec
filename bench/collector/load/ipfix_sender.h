#pragma once

#include <span>
#include <string>

#include "common/base/file_descriptor.h"
#include "common/flow/record.h"

namespace flowstitch::collector {

// Sends records with 12 fields to a peer's collector on the loopback interface. It omits the
// further fields of `flowstitch export`, which would make the peer's files larger.
class IpfixSender {
 public:
  explicit IpfixSender(uint16_t port);

  void send_records(std::span<const FlowRecord> records);

 private:
  void send_set(uint16_t set_id, const std::string& content, uint32_t record_count);

  FileDescriptor socket_;
  uint32_t sent_count_ = 0;
};

}  // namespace flowstitch::collector
