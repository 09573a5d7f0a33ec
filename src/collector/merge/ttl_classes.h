// One byte per record, from which merge sees that most records need no closer look.
#pragma once

#include <cstdint>
#include <vector>

#include "collector/merge/part_prover.h"
#include "common/batch/batch_reader.h"

namespace flowstitch::collector {

// Either one of the two constants, or the TTL of all packets of a record that were forwarded
// without labels.
using TtlClass = uint8_t;
// The record may not count in full even if its flow has no other record.
inline constexpr TtlClass kSelfConflictingClass = 0;
// The record may conflict with any other one of its flow.
inline constexpr TtlClass kUnprovenClass = 1;

// True only if PartProver finds all parts of two records in adjacent epochs disjoint.
inline bool are_classes_disjoint(TtlClass first, TtlClass second) {
  return first == second && first > kUnprovenClass;
}

// By row.
std::vector<TtlClass> compute_ttl_classes(const BatchReader& batch, const PartProver& prover);

}  // namespace flowstitch::collector
