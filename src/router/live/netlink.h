// Requests to the kernel, and their attributes.
#pragma once

#include <linux/rtnetlink.h>

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "common/base/file_descriptor.h"

namespace flowstitch::router {

// Bytes that `bytes` lacks are 0.
template <typename Value>
Value read_netlink_value(std::string_view bytes) {
  Value value{};
  bytes.copy(reinterpret_cast<char*>(&value), sizeof(value));
  return value;
}

template <typename Value>
std::string encode_netlink_value(const Value& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

// Returns `bytes` up to the first null character.
std::string_view read_netlink_text(std::string_view bytes);

// Calls `visit_attribute` with the type and the payload of each.
void visit_attributes(std::string_view attributes, const auto& visit_attribute) {
  int size = static_cast<int>(attributes.size());
  for (const auto* entry = reinterpret_cast<const rtattr*>(attributes.data()); RTA_OK(entry, size);
       entry = RTA_NEXT(entry, size)) {
    visit_attribute(
        entry->rta_type & NLA_TYPE_MASK,
        std::string_view(static_cast<const char*>(RTA_DATA(entry)), RTA_PAYLOAD(entry)));
  }
}

// Returns the payload, which is empty if the attribute is absent.
std::string_view find_attribute(std::string_view attributes, int type);
std::string encode_attribute(int type, std::string_view payload);

// A socket in the caller's network namespace.
class NetlinkSocket {
 public:
  explicit NetlinkSocket(int protocol);

  // `flags` is NLM_F_DUMP or NLM_F_ACK. Calls `visit_reply` with the Header and the attributes of
  // each reply. Returns 0 or an errno value.
  template <typename Header>
  int send_request(uint16_t type, uint16_t flags, const Header& header,
                   const std::string& attributes, const auto& visit_reply) {
    return exchange_messages(
        type, flags, encode_netlink_value(header) + attributes, [&](std::string_view payload) {
          visit_reply(read_netlink_value<Header>(payload), payload.substr(sizeof(Header)));
        });
  }

 private:
  int exchange_messages(uint16_t type, uint16_t flags, const std::string& payload,
                        const std::function<void(std::string_view)>& visit_payload);

  FileDescriptor descriptor_;
  int open_error_;
  std::string buffer_;
};

}  // namespace flowstitch::router
