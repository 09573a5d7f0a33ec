// Where a statement gets its totals. A closing records which ones it used, so that the intervals of
// its period can be computed from the same ones later.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "collector/billing/billing.pb.h"
#include "common/api/time_range.h"

namespace flowstitch::collector {

using ShardTotalsReader =
    std::function<pb::EpochTotalsList(uint16_t shard, const EpochRange& range)>;

struct TotalsSource {
  ShardTotalsReader read_list;
  bool has_earlier_epochs = false;  // See StatementBuilder.
};

// `source`, which also lists what it returns in `billed_totals`.
TotalsSource make_recording_source(const TotalsSource& source, pb::BilledTotals& billed_totals);

// `source`, which throws UnavailableError for a list with provisional_epochs.
TotalsSource make_final_source(const TotalsSource& source, const Timing& timing);

// Selects `billed_totals` from lists that have the replaced totals too.
TotalsSource make_closed_source(const ShardTotalsReader& read_history,
                                const pb::BilledTotals& billed_totals);

// Selects from such lists the last totals that releases up to 0.5.0 saved.
TotalsSource make_earlier_release_source(const ShardTotalsReader& read_history,
                                         bool has_earlier_epochs);

}  // namespace flowstitch::collector
