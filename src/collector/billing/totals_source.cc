#include "collector/billing/totals_source.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "common/base/error.h"

namespace flowstitch::collector {
namespace {

using TotalsFilter = std::function<bool(uint16_t shard, const pb::EpochTotals&, uint64_t hash)>;

// Selects each epoch's last totals that `is_selected` accepts.
ShardTotalsReader filter_history(const ShardTotalsReader& read_history, TotalsFilter is_selected) {
  return [read_history, is_selected = std::move(is_selected)](uint16_t shard,
                                                              const EpochRange& range) {
    pb::EpochTotalsList history = read_history(shard, range);
    pb::EpochTotalsList list;
    list.set_next_epoch(history.next_epoch());
    Epoch last_epoch = 0;
    const int totals_count = std::min(history.totals_size(), history.totals_hashes_size());
    for (int index = 0; index < totals_count; ++index) {
      pb::EpochTotals& totals = *history.mutable_totals(index);
      if (!is_selected(shard, totals, history.totals_hashes(index))) continue;
      if (std::exchange(last_epoch, totals.epoch()) == totals.epoch()) {
        list.mutable_totals()->RemoveLast();
      }
      list.add_totals()->Swap(&totals);
    }
    return list;
  };
}

}  // namespace

TotalsSource make_recording_source(const TotalsSource& source, pb::BilledTotals& billed_totals) {
  billed_totals.set_has_earlier_epochs(source.has_earlier_epochs);
  const auto read_list = [source, &billed_totals](uint16_t shard, const EpochRange& range) {
    pb::EpochTotalsList list = source.read_list(shard, range);
    while (billed_totals.shards_size() <= shard) billed_totals.add_shards();
    billed_totals.mutable_shards(shard)->mutable_totals_hashes()->MergeFrom(list.totals_hashes());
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
  auto is_billed = [ids = std::move(ids)](uint16_t shard, const pb::EpochTotals&, uint64_t hash) {
    return std::ranges::binary_search(ids, TotalsId{shard, hash});
  };
  return {filter_history(read_history, std::move(is_billed)), billed_totals.has_earlier_epochs()};
}

TotalsSource make_earlier_release_source(const ShardTotalsReader& read_history,
                                         bool has_earlier_epochs) {
  const auto lacks_router_count = [](uint16_t, const pb::EpochTotals& totals, uint64_t) {
    return totals.router_count() == 0;
  };
  return {filter_history(read_history, lacks_router_count), has_earlier_epochs};
}

}  // namespace flowstitch::collector
