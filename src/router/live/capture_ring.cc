#include "router/live/capture_ring.h"

#include <sys/mman.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>

#include "common/base/error.h"
#include "common/base/invariant.h"

namespace flowstitch::router {

std::shared_ptr<uint8_t> map_bpf_array(int descriptor, size_t offset, size_t size) {
  const size_t page_offset = offset % getpagesize();
  size += page_offset;
  void* address = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor,
                       static_cast<off_t>(offset - page_offset));
  if (address == MAP_FAILED) throw Error("cannot map the capture buffer: {}", strerror(errno));
  return {static_cast<uint8_t*>(address) + page_offset,
          [address, size](uint8_t* /*bytes*/) { munmap(address, size); }};
}

CaptureRing::Cursor CaptureRing::create_cursor() {
  const uint64_t end_position = load_write_position();
  CHECK_INVARIANT(end_position - position_ <= size_,
                  "the ring of CPU {} is read at {} and written at {}", cpu_, position_,
                  end_position);
  if (!bytes_) {
    const size_t element_size = size_ + kRingOverhangBytes;
    bytes_ = map_bpf_array(rings_descriptor_, cpu_ * element_size, element_size);
  }
  return {bytes_.get() + position_ % size_,
          bytes_.get() + size_,
          size_,
          position_,
          end_position,
          boot_time_us_};
}

}  // namespace flowstitch::router
