// Flows with as many distinct addresses as a backbone has: power-law clients, Zipf servers, both
// directions, flows that last several epochs, scanners, and a few planted addresses.
#pragma once

#include <cstdint>
#include <vector>

#include "common/base/time.h"
#include "common/protocol/object.h"

namespace flowstitch::collector {

inline constexpr uint32_t kBeaconServer = 0xC6336402;   // 198.51.100.2, with 3 clients.
inline constexpr uint32_t kCommandServer = 0xC6336403;  // With 100.
inline constexpr uint16_t kScannedPort = 23;

struct SkewedWorkload {
  uint64_t seed = 0;
  size_t router_count = 0;
  size_t record_count = 0;  // Per epoch. It also determines the number of addresses.

  // The IPv4 addresses of a popularity rank. Clients fill whole /16 networks below 128.0.0.0, and
  // servers 16 addresses of a /24 in 128.0.0.0/2.
  uint32_t get_client(uint64_t rank) const;
  uint32_t get_server(uint64_t rank) const;
  // One entry in ten is a random client. The others never occur.
  std::vector<uint32_t> make_block_list(size_t size) const;

  // Ascending by id.
  std::vector<StoredObject> make_batches(Epoch epoch) const;
};

}  // namespace flowstitch::collector
