#include "collector/merge/ttl_classes.h"

#include <algorithm>

#include "common/flow/translation.h"

namespace flowstitch::collector {
namespace {

TtlClass classify_record(TtlRange ttl, const Context& context) {
  if (!ttl.is_exact() || is_translation(context)) return kSelfConflictingClass;
  return ttl.label != 0 || context.next == kDiscardHop ? kUnprovenClass : ttl.max;
}

}  // namespace

std::vector<TtlClass> compute_ttl_classes(const BatchReader& batch, const PartProver& prover) {
  const bool is_unusable = prover.is_clock_unusable(batch.get_info().clock_error_us);
  std::vector<TtlClass> classes(batch.get_record_count(),
                                is_unusable ? kSelfConflictingClass : kUnprovenClass);
  if (is_unusable || !batch.has_ttls()) return classes;
  ValueBlock ttls;
  ValueBlock hops;
  for (uint32_t begin = 0; begin < classes.size(); begin += kBlockSize) {
    const uint32_t count = std::min(kBlockSize, batch.get_record_count() - begin);
    batch.get_ttls().read_range(begin, count, ttls.data());
    batch.get_column(BatchColumn::kHops).read_range(begin, count, hops.data());
    for (uint32_t index = 0; index < count; ++index) {
      const Context context = unpack_hops(kNoRouter, static_cast<uint32_t>(hops[index]));
      classes[begin + index] = classify_record(unpack_ttl(ttls[index]), context);
    }
  }
  return classes;
}

}  // namespace flowstitch::collector
