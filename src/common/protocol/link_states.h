#pragma once

#include <span>

#include "common/protocol/routing.pb.h"
#include "common/topology/topology.h"

namespace flowstitch {

using LinkStates = google::protobuf::RepeatedPtrField<pb::LinkState>;

// Appends `links` to `states`.
void encode_links(std::span<const Link> links, LinkStates& states);

// Sets each of `links` in `topology`. A link that is down may have weight 0, which becomes 1.
// Throws InputError.
void apply_links(const LinkStates& links, size_t router_count, Topology& topology);

}  // namespace flowstitch
