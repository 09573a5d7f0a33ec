#pragma once

#include <vector>

#include "common/base/context.h"
#include "common/flow/record.h"
#include "common/protocol/translator.pb.h"

namespace flowstitch {

// The addresses that one router's translated packets have had, and those of its tunnel peers.
// Beyond kMaxPrefixCount translated prefixes, the two nearest are replaced by one that contains
// both, so that set never loses an address. Peers beyond kMaxPeerCount are omitted instead, because
// a wider prefix would make the UDP that a router masquerades to other hosts unproven.
class TranslatedPrefixes {
 public:
  static constexpr size_t kMaxPrefixCount = 64;
  static constexpr size_t kMaxPeerCount = 4096;

  // Adds the end of `sent` that differs from `received`; if both do, the source.
  void add_translation(const FlowKey& received, const FlowKey& sent);
  void add_tunnel_peer(const IpAddress& address, uint8_t ip_version);
  // Throws InputError.
  void add_prefixes(const pb::Translator& translator);

  bool operator==(const TranslatedPrefixes&) const = default;
  bool is_empty() const { return !has_translations() && !has_tunnel_peers(); }
  bool has_translations() const { return !prefixes_.empty(); }
  bool has_tunnel_peers() const { return !tunnel_peers_.empty(); }
  bool matches_key(const FlowKey& key) const;  // Only by translations.
  bool contains_tunnel_peer(const IpAddress& address, uint8_t ip_version) const;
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
  static void add_prefix(Prefix prefix, Prefixes& prefixes);
  void add_peer_prefix(const Prefix& prefix);

  Prefixes prefixes_;
  Prefixes tunnel_peers_;
};

}  // namespace flowstitch
