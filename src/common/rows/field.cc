#include "common/rows/field.h"

#include <array>

namespace flowstitch {

std::string_view get_field_name(Field field) {
  static constexpr auto kNames = std::to_array<std::string_view>({"epoch",
                                                                  "src_addr",
                                                                  "dst_addr",
                                                                  "src_port",
                                                                  "dst_port",
                                                                  "protocol",
                                                                  "tcp_flags",
                                                                  "previous",
                                                                  "router",
                                                                  "next",
                                                                  "version",
                                                                  "packets",
                                                                  "bytes",
                                                                  "first_us",
                                                                  "last_us",
                                                                  "status",
                                                                  "ingress_routers",
                                                                  "merged_packets",
                                                                  "merged_bytes",
                                                                  "unproven_bytes",
                                                                  "flows",
                                                                  "distinct",
                                                                  "start_us",
                                                                  "duration_us",
                                                                  "src_as",
                                                                  "dst_as",
                                                                  "duration",
                                                                  "pps",
                                                                  "bps",
                                                                  "bpp"});
  static_assert(kNames.size() == static_cast<size_t>(Field::kBytesPerPacket) + 1);
  return kNames[static_cast<size_t>(field)];
}

}  // namespace flowstitch
