// One byte per record, from which merge sees that most records need no closer look.
#pragma once

#include <cstdint>

#include "common/flow/record.h"
#include "common/flow/translation.h"

namespace flowstitch::collector {

// Either one of the two constants, or the TTL of all packets of a record that were forwarded
// without labels.
using TtlClass = uint8_t;
// The record may not count in full even if its flow has no other record.
inline constexpr TtlClass kSelfConflictingClass = 0;
// The record may conflict with any other one of its flow.
inline constexpr TtlClass kUnprovenClass = 1;

// `ttl` is the union over the record's parts, in a batch that has TTLs.
inline TtlClass classify_record(TtlRange ttl, const Context& context) {
  if (!ttl.is_exact() || is_translation(context)) return kSelfConflictingClass;
  return ttl.label != 0 || context.next == kDiscardHop ? kUnprovenClass : ttl.max;
}

// True only if PartProver finds all parts of two records in adjacent epochs disjoint.
inline bool are_classes_disjoint(TtlClass first, TtlClass second) {
  return first == second && first > kUnprovenClass;
}

}  // namespace flowstitch::collector
