#pragma once

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <vector>

#include "common/batch/address_range.h"

namespace flowstitch::client {

// An object with at least `rule`, `kind`, `prefix` and `time_us`. See docs/alerts.md.
using Alert = nlohmann::ordered_json;
using Alerts = std::vector<Alert>;

// A single address has its prefix length too.
inline std::string format_prefix(const AddressRange& range) {
  const std::string text = format_address_range(range);
  if (range.first != range.last) return text;
  return fmt::format("{}/{}", text, get_address_bit_count(range.first.ip_version));
}

// The fields of a hit's `match` that identify its flow or group within an epoch.
inline Alert get_match_key(const Alert& match) {
  Alert key = Alert::object();
  if (match.contains("flows")) {
    key = match;
    for (const char* name : {"epoch", "flows", "packets", "bytes", "distinct"}) key.erase(name);
    return key;
  }
  for (const char* name : {"src_addr", "dst_addr", "src_port", "dst_port", "protocol"}) {
    key[name] = match.at(name);
  }
  return key;
}

}  // namespace flowstitch::client
