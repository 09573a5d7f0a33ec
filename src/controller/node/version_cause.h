#pragma once

#include <array>
#include <cstdint>

namespace flowstitch::controller {

enum class VersionCause : uint8_t {
  kInitial,
  kTopology,
  kLoad,
  kImprovement,
  kRestore,
  kFence,
  kDrain,
  kReturn,
  kKeyRotation,
  kClassTable
};

// The value of VersionInfo.cause, which is stored and served by the API.
inline const char* get_cause_name(VersionCause cause) {
  constexpr std::array kNames = {"initial", "topology", "load",   "improvement",  "restore",
                                 "fence",   "drain",    "return", "key_rotation", "class_table"};
  return kNames[static_cast<uint8_t>(cause)];
}

}  // namespace flowstitch::controller
