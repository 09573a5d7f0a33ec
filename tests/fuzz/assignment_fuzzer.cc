// The input is an Assignment message, with its range tables.
#include "common/base/hash_ranges.h"
#include "common/protocol/control.pb.h"
#include "common/protocol/message.h"
#include "router/sampling/claim_ledger.h"
#include "router/sampling/selection.h"

namespace flowstitch {
namespace {

uint32_t find_reference_version(const router::RouterAssignment& assignment, uint32_t hops,
                                uint32_t position) {
  uint32_t newest = 0;
  for (const router::RouterVersionPointer& version : assignment.versions) {
    if (version->ranges.contains(hops) && contains_hash(version->ranges.at(hops), position)) {
      newest = version->number;
    }
  }
  return newest;
}

// Compares the per-packet test with the reference on both sides of every range bound.
void check_selection(const router::RouterAssignment& assignment) {
  router::ContextTable contexts(4096);
  router::ClaimLedger ledger;
  ledger.apply_assignment(assignment, 0);
  const std::vector<router::EffectiveClaim> claims = ledger.list_effective_claims();
  std::vector<const router::RangesByHops*> sets;
  for (const router::EffectiveClaim& claim : claims) sets.push_back(&claim.ranges);
  const router::Selection selection(sets, contexts);
  for (const router::RouterVersionPointer& version : assignment.versions) {
    for (const auto& [hops, ranges] : version->ranges) {
      const router::ContextIndex context = contexts.find_or_add_context(hops);
      for (const HashRange& range : ranges) {
        for (const uint64_t bound : {range.begin - 1, range.begin, range.end - 1, range.end}) {
          const auto position = static_cast<uint32_t>(bound);
          const uint32_t expected = find_reference_version(assignment, hops, position);
          const uint32_t index = selection.find_set(context, position);
          if ((index < claims.size() ? claims[index].version : 0) != expected) abort();
          if (selection.owns_position(context, position) != (expected != 0)) abort();
          if (expected != 0 && !selection.may_own(context, position)) abort();
        }
      }
    }
  }
}

}  // namespace
}  // namespace flowstitch

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace flowstitch;
  try {
    const auto message = parse_proto<pb::Assignment>({reinterpret_cast<const char*>(data), size});
    check_selection(router::join_assignment({}, message, {{0, {}}, {1, {}}}));
  } catch (const InputError&) {
    // The documented result for a malformed message.
  }
  return 0;
}
