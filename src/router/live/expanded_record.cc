#include "router/live/expanded_record.h"

#include <algorithm>

#include "router/capture/ip_payload.h"
#include "router/live/capture_ring.h"
#include "router/live/captured_packet.h"

namespace flowstitch::router {

bool ExpandedRecord::copy_plain_record(const CaptureRecord& record) {
  const ByteView packet = get_captured_bytes(record);
  if (record.flags != 0 || !has_ip_header(packet) || is_multicast(packet)) return false;
  const IpPayload payload = find_ip_payload(packet);
  if (payload.is_fragment || packet.size() - payload.bytes.size() > kIpv6HeaderSize) return false;
  const auto size = static_cast<uint16_t>(std::min(packet.size(), bytes.size()));
  header = {kGeneralRecord, 0, size, record.input_index,
            __atomic_load_n(&record.output_index, __ATOMIC_RELAXED)};
  std::ranges::copy(packet.first(size), bytes.begin());
  return true;
}

}  // namespace flowstitch::router
