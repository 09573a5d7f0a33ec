#pragma once

#include <compare>
#include <optional>
#include <string>

#include "common/base/time.h"

namespace flowstitch::collector {

inline constexpr const char* kRunDirectory = "runs";

// A hash of what a run was written from. It is part of each page's checksum, so a page of another
// run is invalid.
using RunTag = uint32_t;

inline RunTag get_run_tag(uint64_t content_checksum) {
  return static_cast<RunTag>(content_checksum);
}

// Identifies the bytes of a run on every replica, even while they are unreadable.
struct RunName {
  Epoch first = 0;
  Epoch last = 0;
  uint64_t page_count = 0;
  uint64_t checksum = 0;

  auto operator<=>(const RunName&) const = default;
  RunTag get_tag() const { return get_run_tag(checksum); }
  bool overlaps_epochs(Epoch first_epoch, Epoch last_epoch) const {
    return first <= last_epoch && first_epoch <= last;
  }
};

std::string format_run_name(const RunName& name);
// Empty unless `text` is a result of format_run_name.
std::optional<RunName> parse_run_name(std::string_view text);

// Both are relative to the data directory. A run has the second path until it is verified.
std::string get_run_path(const RunName& name);
std::string get_partial_run_path(const RunName& name);

}  // namespace flowstitch::collector
