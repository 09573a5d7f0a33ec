#include "common/protocol/translated_prefixes.h"

#include <algorithm>
#include <bit>
#include <string>

#include "common/base/error.h"
#include "common/flow/tunnel_protocols.h"

namespace flowstitch {
namespace {

constexpr int kPrefixBitCount = 128;

__uint128_t read_address_bits(const void* address, size_t size) {
  __uint128_t bits = 0;
  for (size_t index = 0; index < size; ++index) {
    bits |= __uint128_t{static_cast<const uint8_t*>(address)[index]}
            << (kPrefixBitCount - 8 - 8 * index);
  }
  return bits;
}

FlowKey get_tunnel_socket(FlowKey inbound) {
  inbound.src_addr = {};
  return inbound;
}

FlowKey widen_to_all_ports(FlowKey inbound) {
  inbound.src_port = inbound.dst_port = UINT16_MAX;
  return inbound;
}

FlowKey decode_tunnel_socket(const pb::TunnelPeers& peers) {
  const std::string& address = peers.local_address();
  if (address.size() != 4 && address.size() != 16)
    throw InputError("a tunnel's local address has {} bytes, not 4 or 16", address.size());
  FlowKey socket{.src_port = static_cast<uint16_t>(peers.remote_port()),
                 .dst_port = static_cast<uint16_t>(peers.local_port()),
                 .protocol = static_cast<uint8_t>(peers.protocol()),
                 .ip_version = static_cast<uint8_t>(address.size() == 4 ? 4 : 6)};
  std::ranges::copy(address, socket.dst_addr.begin());
  return socket;
}

}  // namespace

TranslatedPrefixes::Prefix TranslatedPrefixes::make_host_prefix(const IpAddress& address,
                                                                uint8_t ip_version,
                                                                bool is_source) {
  const int length = ip_version == 6 ? kPrefixBitCount : 32;
  return {is_source, ip_version == 6, read_address_bits(&address, length / 8), length};
}

TranslatedPrefixes::Prefix TranslatedPrefixes::decode_prefix(const pb::TranslatedPrefix& message) {
  const size_t size = message.address().size();
  if ((size != 4 && size != 16) || message.length() > 8 * size) {
    throw InputError("a translated prefix has {} bytes and the length {}", size, message.length());
  }
  return {message.is_source(), size == 16, read_address_bits(message.address().data(), size),
          static_cast<int>(message.length())};
}

pb::TranslatedPrefix TranslatedPrefixes::encode_prefix(const Prefix& prefix) {
  pb::TranslatedPrefix message;
  for (int shift = 8; shift <= (prefix.is_ipv6 ? kPrefixBitCount : 32); shift += 8) {
    message.mutable_address()->push_back(
        static_cast<char>(prefix.bits >> (kPrefixBitCount - shift)));
  }
  message.set_length(prefix.length);
  message.set_is_source(prefix.is_source);
  return message;
}

int TranslatedPrefixes::get_common_length(const Prefix& first, const Prefix& second) {
  if (first.is_source != second.is_source || first.is_ipv6 != second.is_ipv6) return -1;
  const __uint128_t difference = first.bits ^ second.bits;
  const auto high = static_cast<uint64_t>(difference >> 64);
  const int equal_bit_count =
      high != 0 ? std::countl_zero(high) : 64 + std::countl_zero(static_cast<uint64_t>(difference));
  return std::min({equal_bit_count, first.length, second.length});
}

bool TranslatedPrefixes::contains_prefix(const Prefixes& prefixes, const Prefix& prefix) {
  const auto next = std::ranges::upper_bound(prefixes, prefix);
  return next != prefixes.begin() && get_common_length(next[-1], prefix) == next[-1].length;
}

void TranslatedPrefixes::add_prefix(Prefix prefix, size_t max_count, Prefixes& prefixes) {
  while (true) {
    if (prefix.length < kPrefixBitCount) prefix.bits &= ~(~__uint128_t{0} >> prefix.length);
    if (contains_prefix(prefixes, prefix)) return;
    std::erase_if(prefixes, [&](const Prefix& other) {
      return get_common_length(prefix, other) == prefix.length;
    });
    prefixes.insert(std::ranges::upper_bound(prefixes, prefix), prefix);
    if (prefixes.size() <= max_count) return;
    // Host bits are compared, because the two IP versions share the limit.
    int min_host_bit_count = kPrefixBitCount + 1;
    for (size_t index = 1; index < prefixes.size(); ++index) {
      const int length = get_common_length(prefixes[index - 1], prefixes[index]);
      const int host_bit_count = (prefixes[index].is_ipv6 ? kPrefixBitCount : 32) - length;
      if (length < 0 || host_bit_count >= min_host_bit_count) continue;
      min_host_bit_count = host_bit_count;
      prefix = prefixes[index];
      prefix.length = length;
    }
  }
}

void TranslatedPrefixes::add_translation(const FlowKey& received, const FlowKey& sent) {
  const bool is_source = received.src_addr != sent.src_addr ||
                         (received.dst_addr == sent.dst_addr && received.src_port != sent.src_port);
  add_prefix(
      make_host_prefix(is_source ? sent.src_addr : sent.dst_addr, sent.ip_version, is_source),
      kMaxPrefixCount, prefixes_);
}

void TranslatedPrefixes::add_tunnel_peer(const FlowKey& inbound) {
  add_peer_prefix(get_tunnel_socket(inbound),
                  make_host_prefix(inbound.src_addr, inbound.ip_version, false));
}

void TranslatedPrefixes::erase_connections() {
  std::erase_if(tunnel_peers_, [](const auto& entry) {
    const FlowKey& socket = entry.first;
    return socket.src_port != 0 && socket.dst_port != 0 && socket != widen_to_all_ports(socket);
  });
}

void TranslatedPrefixes::add_peer_prefix(FlowKey socket, const Prefix& prefix) {
  // A `local` route can give a router any number of addresses.
  constexpr size_t kMaxTotalSocketCount = 8 * kMaxSocketCount;
  const bool has_one_port = (socket.src_port == 0) != (socket.dst_port == 0);
  if (has_one_port && !tunnel_peers_.contains(socket)) {
    if (port_socket_count_ < kMaxSocketCount) {
      ++port_socket_count_;
    } else {
      socket = widen_to_all_ports(socket);
    }
  }
  if (tunnel_peers_.size() >= kMaxTotalSocketCount && !tunnel_peers_.contains(socket)) return;
  const bool has_port = socket.src_port != 0 || socket.dst_port != 0;
  add_prefix(prefix, has_port ? kMaxPeerCountPerSocket : kMaxPeerCountWithoutPort,
             tunnel_peers_[socket]);
}

void TranslatedPrefixes::add_prefixes(const pb::Translator& translator) {
  for (const pb::TranslatedPrefix& prefix : translator.prefixes())
    add_prefix(decode_prefix(prefix), kMaxPrefixCount, prefixes_);
  for (const pb::TunnelPeers& peers : translator.tunnel_peers()) {
    const FlowKey socket = decode_tunnel_socket(peers);
    for (const pb::TranslatedPrefix& prefix : peers.remote_prefixes())
      add_peer_prefix(socket, decode_prefix(prefix));
  }
  raises_ttls_ = raises_ttls_ || translator.raises_ttls();
}

bool TranslatedPrefixes::matches_key(const FlowKey& key) const {
  return contains_prefix(prefixes_, make_host_prefix(key.src_addr, key.ip_version, true)) ||
         contains_prefix(prefixes_, make_host_prefix(key.dst_addr, key.ip_version, false));
}

bool TranslatedPrefixes::contains_tunnel_peer(const FlowKey& inbound) const {
  const auto entry = tunnel_peers_.find(get_tunnel_socket(inbound));
  return entry != tunnel_peers_.end() &&
         contains_prefix(entry->second,
                         make_host_prefix(inbound.src_addr, inbound.ip_version, false));
}

bool TranslatedPrefixes::matches_tunnel_key(const FlowKey& key) const {
  for (const FlowKey& inbound : {key, reverse_flow_key(key)}) {
    if (contains_tunnel_peer(inbound) || contains_tunnel_peer(widen_to_all_ports(inbound)))
      return true;
    for (const auto ignored_port : {&FlowKey::src_port, &FlowKey::dst_port}) {
      FlowKey pattern = inbound;
      pattern.*ignored_port = 0;
      if (contains_tunnel_peer(pattern)) return true;
    }
  }
  return false;
}

pb::Translator TranslatedPrefixes::encode_prefixes(RouterId router) const {
  pb::Translator translator;
  translator.set_router(router);
  for (const Prefix& prefix : prefixes_) *translator.add_prefixes() = encode_prefix(prefix);
  for (const auto& [socket, prefixes] : tunnel_peers_) {
    pb::TunnelPeers& peers = *translator.add_tunnel_peers();
    peers.set_local_address(socket.dst_addr.data(), socket.ip_version == 4 ? 4 : 16);
    peers.set_protocol(socket.protocol);
    peers.set_local_port(socket.dst_port);
    peers.set_remote_port(socket.src_port);
    for (const Prefix& prefix : prefixes) *peers.add_remote_prefixes() = encode_prefix(prefix);
  }
  translator.set_raises_ttls(raises_ttls_);
  return translator;
}

}  // namespace flowstitch
