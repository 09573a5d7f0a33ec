#include "router/live/fragment_joiner.h"

#include <algorithm>
#include <iterator>

#include "router/capture/ip_layout.h"
#include "router/capture/ip_payload.h"
#include "router/live/segmentation.h"

namespace flowstitch::router {
namespace {

constexpr size_t kMaxWaitingDatagramCount = 1024;

uint32_t get_ip_header_size(ByteView ip_bytes) { return kIpLayouts[ip_bytes[0]].header_size; }

}  // namespace

void FragmentJoiner::add_fragment(const CapturedPacket& fragment, const InterfaceRole& output) {
  const ByteView ip_bytes = fragment.get_ip_bytes();
  const PacketSummary summary = summarize_packet(ip_bytes);
  const Key key{summary.key, summary.identification, summary.ttl, fragment.get_outer_ttl()};
  const bool is_first = summary.fragment_offset == 0;
  const auto former = datagrams_.find(key);
  if (former == datagrams_.end()) {
    if (datagrams_.size() >= kMaxWaitingDatagramCount) finish_datagram(datagrams_.begin());
  } else if (is_first && former->second.first_fragment) {
    finish_datagram(former);  // The sender has used the identification again.
  }
  const auto entry = datagrams_.try_emplace(key, Datagram{.time_us = fragment.time_us}).first;
  Datagram& datagram = entry->second;
  datagram.time_us = std::min(datagram.time_us, fragment.time_us);
  if (is_first) {
    datagram.first_fragment = fragment;
    datagram.output = output;
  }
  const uint32_t size = summary.ip_size - std::min(summary.ip_size, get_ip_header_size(ip_bytes));
  datagram.payload_size += size;
  if (!find_ip_payload(ip_bytes).has_more_fragments)
    datagram.expected_payload_size = summary.fragment_offset + size;
  if (datagram.payload_size >= datagram.expected_payload_size) finish_datagram(entry);
}

void FragmentJoiner::expire_datagrams(int64_t expiry_us) {
  for (auto entry = datagrams_.begin(); entry != datagrams_.end();)
    entry = entry->second.time_us < expiry_us ? finish_datagram(entry) : std::next(entry);
}

int64_t FragmentJoiner::get_earliest_time_us() const {
  int64_t time_us = INT64_MAX;
  for (const auto& [key, datagram] : datagrams_) {
    if (datagram.first_fragment) time_us = std::min(time_us, datagram.first_fragment->time_us);
  }
  return time_us;
}

FragmentJoiner::Datagrams::iterator FragmentJoiner::finish_datagram(Datagrams::iterator entry) {
  Datagram& datagram = entry->second;
  if (datagram.first_fragment) {
    const std::span<uint8_t> header = datagram.first_fragment->get_ip_bytes();
    const uint32_t size = get_ip_header_size(header) + datagram.payload_size;
    set_ip_size(header, std::min<uint32_t>(size, UINT16_MAX));
    handle_datagram_(*datagram.first_fragment, datagram.output);
  }
  return datagrams_.erase(entry);
}

}  // namespace flowstitch::router
