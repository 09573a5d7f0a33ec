#pragma once

#include <vector>

#include "collector/index/address_index.h"
#include "collector/index/index_builder.h"
#include "collector/index/run_builder.h"

namespace flowstitch::collector {

// The builders of the flow rollup and of the address index.
std::vector<IndexBuilder> make_flow_index_builders(ObjectStore& store, const Timing& timing,
                                                   const MergedEpochOpener& open_epoch,
                                                   const AddressIndexOptions& options = {});

}  // namespace flowstitch::collector
