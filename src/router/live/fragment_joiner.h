#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <tuple>
#include <utility>

#include "router/live/captured_packet.h"

namespace flowstitch::router {

// All IPv4 fragments of a protocol without ports have one key, and a router after the ingress
// cannot tell where they were made. In any case the datagram's payload and one header have entered
// the network, so this class reports the fragments as one packet of that size.
class FragmentJoiner {
 public:
  // Receives the first fragment, whose header has the joined size.
  using Handler = std::function<void(const CapturedPacket& datagram, const InterfaceRole& output)>;

  explicit FragmentJoiner(Handler handle_datagram) : handle_datagram_(std::move(handle_datagram)) {}

  // Fragments may come in any order.
  void add_fragment(const CapturedPacket& fragment, const InterfaceRole& output);
  // Reports the incomplete datagrams from before `expiry_us`, unless they lack the first fragment.
  void expire_datagrams(int64_t expiry_us);
  // No unreported first fragment has an earlier time.
  int64_t get_earliest_time_us() const;

 private:
  // The flow key, the identification and both TTLs, which differ in each pass of a loop.
  using Key = std::tuple<FlowKey, uint32_t, uint8_t, uint8_t>;

  struct Datagram {
    int64_t time_us = 0;  // Of its earliest fragment.
    std::optional<CapturedPacket> first_fragment;
    InterfaceRole output;  // Of `first_fragment`.
    uint32_t payload_size = 0;
    uint32_t expected_payload_size = UINT32_MAX;  // Until the last fragment states it.
  };

  using Datagrams = std::map<Key, Datagram>;

  Datagrams::iterator finish_datagram(Datagrams::iterator entry);

  const Handler handle_datagram_;
  Datagrams datagrams_;
};

}  // namespace flowstitch::router
