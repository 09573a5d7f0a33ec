// A transit router that changes the key of a packet, as NAT does, ends the original flow. It also
// saves a translation record with the new key, whatever its hash, so that merge does not count the
// packet again in a later router's record. See docs/internals/merge.md.
#pragma once

#include "common/base/context.h"

namespace flowstitch {

// The previous hop of a translation record. Its next hop is kNoRouter, except in a delay record.
inline constexpr RouterId kTranslationHop = kDiscardHop;

// Divides the shedding priority of a translation record, so that a full table sheds it last.
inline constexpr uint32_t kTranslationPriorityDivisor = 16;

inline bool is_translation(const Context& context) { return context.previous == kTranslationHop; }

// A delay record has packets that its router has counted as discarded earlier in the same epoch,
// and that have left with the same key after more than one hop delay.
inline bool is_delay_record(const Context& context) {
  return is_translation(context) && context.next == kDiscardHop;
}

}  // namespace flowstitch
