#pragma once

#include <cstdint>

namespace flowstitch {

// The protocols of a release, by its minor version. A node speaks those of its own release and of
// the one before, which is what a rolling upgrade needs.
enum class Release : uint8_t {
  kVersion6 = 6,  // Names no release in its handshake.
  kVersion7 = 7,
};

inline constexpr Release kCurrentRelease = Release::kVersion7;

}  // namespace flowstitch
