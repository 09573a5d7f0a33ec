#include "collector/billing/totals_source.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "common/base/error.h"

namespace flowstitch::collector {

TotalsSource make_recording_source(const TotalsSource& source,
                                   std::optional<pb::BilledTotals>& billed_totals) {
  billed_totals.emplace().set_has_earlier_epochs(source.has_earlier_epochs);
  const auto read_list = [source, &billed_totals](uint16_t shard, const EpochRange& range) {
    pb::EpochTotalsList list = source.read_list(shard, range);
    if (list.totals_hashes_size() != list.totals_size()) billed_totals.reset();
    if (!billed_totals) return list;
    while (billed_totals->shards_size() <= shard) billed_totals->add_shards();
    billed_totals->mutable_shards(shard)->mutable_totals_hashes()->MergeFrom(list.totals_hashes());
    return list;
  };
  return {read_list, source.has_earlier_epochs};
}

TotalsSource make_final_source(const TotalsSource& source, const Timing& timing) {
  const auto read_list = [source, timing](uint16_t shard, const EpochRange& range) {
    pb::EpochTotalsList list = source.read_list(shard, range);
    if (list.provisional_epochs().empty()) return list;
    throw UnavailableError(
        "the billing totals of shard {} from {} on are still being recomputed, as after an "
        "upgrade, "
        "or only one running replica holds their flows; start all collectors and retry later",
        shard, format_time(timing.get_start_us(list.provisional_epochs(0))));
  };
  return {read_list, source.has_earlier_epochs};
}

TotalsSource make_closed_source(const ShardTotalsReader& read_history,
                                const pb::BilledTotals& billed_totals) {
  using TotalsId = std::pair<int, uint64_t>;  // The shard and the hash.
  std::vector<TotalsId> ids;
  for (int shard = 0; shard < billed_totals.shards_size(); ++shard) {
    for (const uint64_t hash : billed_totals.shards(shard).totals_hashes()) {
      ids.emplace_back(shard, hash);
    }
  }
  std::ranges::sort(ids);
  auto read_list = [read_history, ids = std::move(ids)](uint16_t shard, const EpochRange& range) {
    pb::EpochTotalsList history = read_history(shard, range);
    pb::EpochTotalsList list;
    list.set_next_epoch(history.next_epoch());
    Epoch last_epoch = 0;  // Equal totals may have been saved twice.
    const int totals_count = std::min(history.totals_size(), history.totals_hashes_size());
    for (int index = 0; index < totals_count; ++index) {
      if (history.totals(index).epoch() == last_epoch ||
          !std::ranges::binary_search(ids, TotalsId{shard, history.totals_hashes(index)})) {
        continue;
      }
      last_epoch = history.totals(index).epoch();
      list.add_totals()->Swap(history.mutable_totals(index));
    }
    return list;
  };
  return {std::move(read_list), billed_totals.has_earlier_epochs()};
}

}  // namespace flowstitch::collector
