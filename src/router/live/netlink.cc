#include "router/live/netlink.h"

#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>

namespace flowstitch::router {
namespace {

constexpr size_t kMaxNetlinkDatagramSize = 64 << 10;

}  // namespace

std::string_view read_netlink_text(std::string_view bytes) {
  return bytes.substr(0, bytes.find('\0'));
}

std::string_view find_attribute(std::string_view attributes, int type) {
  std::string_view found;
  visit_attributes(attributes, [&](int entry_type, std::string_view payload) {
    if (entry_type == type && found.empty()) found = payload;
  });
  return found;
}

std::string encode_attribute(int type, std::string_view payload) {
  std::string bytes = encode_netlink_value(
      rtattr{static_cast<uint16_t>(RTA_LENGTH(payload.size())), static_cast<uint16_t>(type)});
  bytes += payload;
  bytes.resize(RTA_ALIGN(bytes.size()));
  return bytes;
}

NetlinkSocket::NetlinkSocket(int protocol)
    : descriptor_(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, protocol)),
      open_error_(descriptor_.get() < 0 ? errno : 0),
      buffer_(kMaxNetlinkDatagramSize, 0) {}

int NetlinkSocket::exchange_messages(uint16_t type, uint16_t flags, const std::string& payload,
                                     const std::function<void(std::string_view)>& visit_payload) {
  if (open_error_ != 0) return open_error_;
  const std::string request =
      encode_netlink_value(nlmsghdr{static_cast<uint32_t>(NLMSG_LENGTH(payload.size())), type,
                                    static_cast<uint16_t>(NLM_F_REQUEST | flags)}) +
      payload;
  const int descriptor = descriptor_.get();
  ssize_t size = send(descriptor, request.data(), request.size(), 0);
  while (size >= 0 &&
         (size = TEMP_FAILURE_RETRY(recv(descriptor, buffer_.data(), buffer_.size(), 0))) > 0) {
    for (const auto* header = reinterpret_cast<const nlmsghdr*>(buffer_.data());
         NLMSG_OK(header, size); header = NLMSG_NEXT(header, size)) {
      const std::string_view reply(static_cast<const char*>(NLMSG_DATA(header)),
                                   NLMSG_PAYLOAD(header, 0));
      if (header->nlmsg_type == NLMSG_DONE || header->nlmsg_type == NLMSG_ERROR)
        return -read_netlink_value<int>(reply);
      visit_payload(reply);
    }
  }
  return size < 0 ? errno : ENODATA;
}

}  // namespace flowstitch::router
