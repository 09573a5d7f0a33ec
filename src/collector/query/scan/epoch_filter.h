// A Bloom filter of all addresses of one epoch. With it, a search skips an epoch after one small
// read, without opening the epoch's objects. See docs/formats/epoch-filter.md.
#pragma once

#include <span>
#include <string>

#include "common/batch/numeric_key.h"
#include "common/protocol/object_store.h"

namespace flowstitch::collector {

// Saves the filter of this replica's objects. Throws Error.
void save_epoch_filter(ObjectStore& store, Epoch epoch);

enum class EpochFilterResult {
  kAbsent,
  kPossiblyPresent,
  kUnknown,  // The filter is missing or damaged, or describes other objects.
};

// Whether the objects that `epoch` identifies have any of `addresses` in a flow key.
EpochFilterResult search_epoch_filter(ObjectStore& store, const EpochDigest& epoch,
                                      std::span<const NumericAddress> addresses);

}  // namespace flowstitch::collector
