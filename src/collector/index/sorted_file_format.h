// An immutable B-tree of keys and values. A block's checksum is stored in its parent, so a reader
// verifies exactly the blocks that it reads. See docs/formats/index-files.md.
#pragma once

#include <endian.h>

#include <array>
#include <cstdint>

namespace flowstitch::collector {

struct SortKey {
  uint64_t high = 0;
  uint64_t middle = 0;
  uint64_t low = 0;

  auto operator<=>(const SortKey&) const = default;
};

// The keys in [first, last].
struct SortKeyRange {
  SortKey first;
  SortKey last;
};

// Converts between a key and its stored, big-endian form.
inline SortKey swap_key_bytes(const SortKey& key) {
  return {htobe64(key.high), htobe64(key.middle), htobe64(key.low)};
}

// The value of an entry of an inner block. The entry's key is the last key of that child.
struct BlockLocation {
  uint64_t offset = 0;
  uint64_t size = 0;
  uint64_t checksum = 0;
};

// The file ends with the root block, the metadata and this.
struct SortedFileTrailer {
  std::array<char, 4> magic = {'F', 'S', 'I', 'X'};
  uint16_t version = 1;
  uint16_t root_level = 0;  // A leaf has level 0.
  uint32_t root_size = 0;
  uint32_t metadata_size = 0;
  uint64_t checksum = 0;  // Of all bytes from the root block up to this field.
};

}  // namespace flowstitch::collector
