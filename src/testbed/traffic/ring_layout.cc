#include "testbed/traffic/ring_layout.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "common/base/error.h"

namespace flowstitch::testbed {
namespace {

constexpr uint64_t kFormatTag = 0x3330'676e'6972'7366;  // "fsring03"
constexpr size_t kMaxEntryBytes = get_entry_bytes(kMaxRingDataBytes);
constexpr size_t kMinLaneBytes = 2 * kMaxEntryBytes;
static_assert(kMaxEntryBytes % kCacheLineBytes == 0);

}  // namespace

RingMemory::RingMemory(size_t lane_count, size_t lane_bytes, size_t edge_port_count)
    : header_{kFormatTag, lane_count,
              (std::max(lane_bytes, kMinLaneBytes) + kCacheLineBytes - 1) & -kCacheLineBytes,
              edge_port_count},
      descriptor_(memfd_create("flowstitch-ring", MFD_CLOEXEC)) {
  if (descriptor_.get() < 0 ||
      ftruncate(descriptor_.get(), static_cast<off_t>(get_total_bytes())) != 0) {
    throw Error("cannot create a replay ring of {} bytes: {}", get_total_bytes(), strerror(errno));
  }
  map_memory();
  memcpy(memory_, &header_, sizeof(header_));
}

RingMemory::RingMemory(const std::string& path)
    : descriptor_(open(path.c_str(), O_RDWR | O_CLOEXEC)) {
  if (descriptor_.get() < 0)
    throw InputError("cannot open replay ring {}: {}", path, strerror(errno));
  if (pread(descriptor_.get(), &header_, sizeof(header_), 0) != sizeof(header_) ||
      header_.format_tag != kFormatTag ||
      lseek(descriptor_.get(), 0, SEEK_END) != static_cast<off_t>(get_total_bytes())) {
    throw InputError("{} is not a replay ring of this flowstitch version", path);
  }
  map_memory();
}

RingMemory::~RingMemory() { munmap(memory_, get_total_bytes()); }

RingLane& RingMemory::get_lane(size_t index) const {
  return *reinterpret_cast<RingLane*>(memory_ + get_lane_offset(index));
}

size_t RingMemory::get_lane_offset(size_t index) const {
  return sizeof(Header) + index * (sizeof(RingLane) + header_.lane_bytes + kMaxEntryBytes);
}

void RingMemory::map_memory() {
  // Page faults would otherwise delay the first seconds of a replay.
  void* memory = mmap(nullptr, get_total_bytes(), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE,
                      descriptor_.get(), 0);
  if (memory == MAP_FAILED) {
    throw Error("cannot map a replay ring of {} bytes: {}", get_total_bytes(), strerror(errno));
  }
  memory_ = static_cast<uint8_t*>(memory);
}

}  // namespace flowstitch::testbed
