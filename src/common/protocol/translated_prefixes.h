#pragma once

#include <map>
#include <vector>

#include "common/base/context.h"
#include "common/flow/record.h"
#include "common/protocol/translator.pb.h"

namespace flowstitch {

// The addresses that one router's translated packets have had, and those of its tunnel peers.
// Beyond its limit, a set of prefixes replaces the two nearest by one that contains both, so it
// never loses an address.
class TranslatedPrefixes {
 public:
  static constexpr size_t kMaxPrefixCount = 64;
  // A tunnel socket is a local address, a protocol, and the port that all outer packets share.
  static constexpr size_t kMaxPeerCountPerSocket = 16;
  // Without a port, a widened prefix covers all masqueraded traffic of the protocol.
  static constexpr size_t kMaxPeerCountWithoutPort = 256;
  // Of the sockets with a port. Further ones share one for all ports of their address and protocol.
  static constexpr size_t kMaxSocketCount = 1024;

  // Adds the end of `sent` that differs from `received`; if both do, the source.
  void add_translation(const FlowKey& received, const FlowKey& sent);
  // `inbound` is the key of an outer packet from the peer to the router. If only one port is not 0,
  // that port alone is compared. Without one, only keys without ports match. With both, it is a
  // connection, which matches only itself.
  void add_tunnel_peer(const FlowKey& inbound);
  void erase_connections();
  void set_raises_ttls(bool raises_ttls) { raises_ttls_ = raises_ttls; }
  // Throws InputError.
  void add_prefixes(const pb::Translator& translator);

  bool operator==(const TranslatedPrefixes&) const = default;
  bool is_empty() const { return !has_translations() && !has_tunnel_peers() && !raises_ttls_; }
  bool has_translations() const { return !prefixes_.empty(); }
  bool has_tunnel_peers() const { return !tunnel_peers_.empty(); }
  bool raises_ttls() const { return raises_ttls_; }
  bool matches_key(const FlowKey& key) const;  // Only by translations.
  // True for an outer packet from or to a tunnel peer.
  bool matches_tunnel_key(const FlowKey& key) const;
  pb::Translator encode_prefixes(RouterId router) const;

 private:
  struct Prefix {
    bool is_source;
    bool is_ipv6;
    __uint128_t bits;  // An IPv4 address occupies the upper 32. Those after `length` are 0.
    int length;

    auto operator<=>(const Prefix&) const = default;
  };

  using Prefixes = std::vector<Prefix>;  // Sorted and disjoint.

  static Prefix make_host_prefix(const IpAddress& address, uint8_t ip_version, bool is_source);
  static Prefix decode_prefix(const pb::TranslatedPrefix& message);
  static pb::TranslatedPrefix encode_prefix(const Prefix& prefix);
  // The length of the longest prefix that contains both, or -1 if none does.
  static int get_common_length(const Prefix& first, const Prefix& second);
  static bool contains_prefix(const Prefixes& prefixes, const Prefix& prefix);
  static void add_prefix(Prefix prefix, size_t max_count, Prefixes& prefixes);
  void add_peer_prefix(FlowKey socket, const Prefix& prefix);
  // `inbound` is as for add_tunnel_peer.
  bool contains_tunnel_peer(const FlowKey& inbound) const;

  Prefixes prefixes_;
  std::map<FlowKey, Prefixes> tunnel_peers_;  // By the inbound key without its source address.
  size_t port_socket_count_ = 0;              // The keys of `tunnel_peers_` that have one port.
  bool raises_ttls_ = false;
};

}  // namespace flowstitch
