// One line of `bgpdump -m -l -p`, and the rules of docs/bgp.md that apply to it.
#pragma once

#include <string_view>
#include <tuple>

#include "common/bgp/route_table.h"

namespace flowstitch::client {

// The texts are views of the line.
struct DumpedRoute {
  // The least rank wins: by local preference, path length, origin code, peer and path id.
  using Rank = std::tuple<uint32_t, uint32_t, uint32_t, NumericAddress, uint32_t>;

  uint32_t record_index = 0;
  NumericAddress peer_address;
  uint32_t peer_as = 0;
  std::string_view prefix;
  uint32_t path_id = 0;
  std::string_view path;
  std::string_view origin_code;
  uint32_t local_preference = 0;
  std::string_view communities;
  std::string_view large_communities;

  // bgpdump cuts off longer texts.
  bool exceeds_text_limit() const;
  Rank compute_rank(bool has_local_preference) const;
  // `local_as` is the AS whose routes the dump shows, or 0.
  AsPath make_path(uint32_t local_as) const;
};

// Throws InputError.
DumpedRoute parse_dumped_route(std::string_view line);

}  // namespace flowstitch::client
