#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/base/context.h"
#include "common/base/time.h"

namespace flowstitch {
class TranslatedPrefixes;
}  // namespace flowstitch

namespace flowstitch::router {

// Values of the tcpdump.org LINKTYPE registry.
inline constexpr uint16_t kLinkTypeEthernet = 1;
inline constexpr uint16_t kLinkTypeRawIp = 101;
inline constexpr uint16_t kLinkTypeMpls = 219;

// An index into PacketSource::get_port_names.
using PortIndex = uint16_t;
inline constexpr PortIndex kNoPort = 0;  // A link, a discard, or an external port without a name.

struct Packet {
  int64_t time_us = 0;  // By the router's clock.
  const uint8_t* data = nullptr;
  uint16_t size = 0;  // Captured bytes at `data`.
  uint16_t link_type = kLinkTypeRawIp;
  RouterId previous = kNoRouter;
  RouterId next = kNoRouter;  // kDiscardHop if the router discarded or consumed the packet.
  PortIndex input_port = kNoPort;
  PortIndex output_port = kNoPort;
  uint32_t uncaptured_size : 30 = 0;  // The bytes of the frame after the first `size`.
  // It comes from outside, but has been in the network before, as behind a scrubber.
  bool is_reentering : 1 = false;
  bool is_diverted : 1 = false;  // Its next hop is kNoRouter, but a router will see it again.
};

// Packets with timestamps in [begin_us, end_us) were, or may have been, lost before the sampler.
struct CaptureDrop {
  int64_t begin_us = 0;
  int64_t end_us = 0;
  uint64_t packet_count = 0;
  // The router changed the addresses of these packets, so later routers cannot record their flows.
  bool is_address_rewrite = false;
};

// One direction of a link. LinkReading in manifest.proto defines the counts.
struct LinkTraffic {
  uint64_t packet_count = 0;
  uint64_t byte_count = 0;
  uint64_t compared_packet_count = 0;

  bool operator==(const LinkTraffic&) const = default;
};

struct LinkReading {
  RouterId neighbor = kNoRouter;
  LinkTraffic sent;
  LinkTraffic received;
};

// The capture queue of a router. Used from one thread; no call blocks.
class PacketSource {
 public:
  virtual ~PacketSource() = default;

  // Fills a prefix of `packets` with queued packets whose time_us < limit_us, in any order, and
  // returns its length; 0 means that none is queued. `limit_us` never decreases and never exceeds
  // the router's clock. Packet data stays valid until the next call.
  virtual size_t read_packets(std::span<Packet> packets, int64_t limit_us) = 0;

  // Every packet with an earlier timestamp, since the source was opened, has been returned by
  // read_packets or is covered by a drop that take_drops returns. Never decreases.
  virtual int64_t get_watermark_us() const = 0;

  // Returns the drops detected since the previous call.
  virtual std::vector<CaptureDrop> take_drops() = 0;

  // True if so many packets are queued that the reader must not wait for anything.
  virtual bool is_congested() const { return false; }
  // The greatest used share of the queue since the previous call.
  virtual double take_peak_queue_share() { return 0; }

  // The names of the external ports, by PortIndex; that of kNoPort is empty.
  virtual std::vector<std::string> get_port_names() const { return {""}; }
  // The only call that changes them. It must be made between two epochs, when the watermark has
  // reached the limit.
  virtual void update_port_names() {}
  // True if named ports are counted apart from these packets, after their output queues.
  virtual bool has_port_counters() const { return false; }

  // Returns the traffic of each link that was read since the previous call. Nothing if the contexts
  // of this kind of source state all of it.
  virtual std::optional<std::vector<LinkReading>> take_link_readings() { return {}; }
  // The same since the source was opened.
  virtual std::optional<std::vector<LinkReading>> get_link_totals() const { return {}; }

  // Returns the ascending discard buckets of the flows of which a packet counts as discarded
  // although it may have left, from the previous call's epoch on. Forgets those before `epoch`.
  virtual std::vector<uint32_t> take_uncertain_discards(Epoch /*epoch*/) { return {}; }

  // The addresses from which this router may send encapsulated packets, as 4 or 16 bytes each.
  // Nothing if this kind of source knows no tunnels.
  virtual std::optional<std::vector<std::string>> get_local_tunnel_endpoints() const { return {}; }
  // Takes those of all routers, so that the source can leave out their outer headers.
  virtual void set_tunnel_endpoints(const std::vector<std::string>& /*addresses*/) {}
  // Of the packets that this router has translated in transit, and of its tunnels' remote ends.
  // Null if the source sees neither.
  virtual const TranslatedPrefixes* get_translated_prefixes() const { return nullptr; }
};

}  // namespace flowstitch::router
