#pragma once

#include <vector>

#include "common/batch/address_range.h"
#include "common/hunt/hunt.pb.h"

namespace flowstitch {

inline constexpr const char* kHuntPath = "/v1/hunts";
inline constexpr int kMaxHuntCount = 256;
// In all lists of a request. A range takes up to 300 bytes of a collector's memory.
inline constexpr size_t kMaxHuntRangeCount = 1'200'000;
inline constexpr uint32_t kMaxHitCount = 10'000;

pb::PackedRanges pack_ranges(std::vector<AddressRange> ranges);
size_t count_ranges(const pb::PackedRanges& packed);
// Throws InputError.
std::vector<AddressRange> unpack_ranges(const pb::PackedRanges& packed);

}  // namespace flowstitch
