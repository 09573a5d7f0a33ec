#include "collector/totals/step_summer.h"

#include <xxhash.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <mutex>
#include <set>

#include "collector/capacity/traffic_loads.h"
#include "collector/capacity/traffic_matrix.h"
#include "collector/capacity/traffic_rollup.h"
#include "collector/index/flow_rollup.h"
#include "collector/totals/series_keys.h"
#include "common/base/cancellation.h"

namespace flowstitch::collector {
namespace {

constexpr SeriesTables kFlowTables((1U << kSeriesTableCount) - (1U << kProtocolSeries));
constexpr SeriesTables kPrefixTables((1U << kSeriesTableCount) - (1U << kSourcePrefixSeries));
constexpr uint32_t kPrefixRollupVersion = 2;
// By SeriesTable, from kProtocolSeries on.
constexpr std::array kRollupTables = {TableId::kProtocols, TableId::kSourcePorts,
                                      TableId::kDestinationPorts, TableId::kSourcePrefixes,
                                      TableId::kDestinationPrefixes};

SortKeyRange make_table_range(uint64_t first_table, uint64_t last_table) {
  return {{first_table << 56}, {last_table << 56 | UINT64_MAX >> 8, UINT64_MAX, UINT64_MAX}};
}

uint64_t convert_to_ppm(double share) {
  return static_cast<uint64_t>(std::clamp(share, 0.0, 1.0) * kPartsPerMillion);
}

}  // namespace

uint64_t hash_epoch_digests(std::span<const EpochIdentity> epochs) {
  uint64_t hash = 0;
  for (const EpochIdentity& identity : epochs) {
    hash += XXH3_64bits_withSeed(&identity.digest, sizeof identity.digest, identity.epoch);
  }
  return hash;
}

void keep_largest_series(CellsByKey& cells, size_t count) {
  if (cells.size() <= count + 1) return;
  Cell sum = cells.extract("").mapped();
  std::vector<const CellsByKey::value_type*> entries;
  entries.reserve(cells.size());
  for (const auto& entry : cells) entries.push_back(&entry);
  std::ranges::nth_element(entries, entries.begin() + static_cast<ptrdiff_t>(count), std::greater(),
                           [](const auto* entry) {
                             return std::tie(entry->second.bytes, entry->second.flow_count,
                                             entry->first);
                           });
  // From now on, a series without a cell may have had traffic in any epoch.
  const uint64_t added_count = sum.epoch_count - sum.incomplete_count;
  sum.incomplete_count += added_count;
  CellsByKey kept{{"", sum}};
  for (const auto* entry : std::span(entries).first(count)) {
    kept.insert(*entry).first->second.incomplete_count -= added_count;
  }
  cells = std::move(kept);
}

class StepSummer::Sums {
 public:
  Sums(const StepSummer& summer, SeriesTables tables, MissingRollups missing,
       const std::stop_token& cancellation)
      : context_(summer.context_),
        merge_service_(summer.merge_service_),
        has_rollups_(summer.has_rollups_),
        is_selected_(tables),
        missing_(missing),
        cancellation_(cancellation) {}

  // Both return false to wait for a rollup. `figures` is null without a report.
  bool add_counters(const EpochIdentity& identity) {
    // Every shard has the manifests, so the one with the edge samples keeps the pairs.
    const bool has_pairs =
        is_selected_[kPairSeries] && get_sample_shard(context_.deployment.get_shard_layout(),
                                                      identity.epoch) == context_.get_local_shard();
    if (!has_pairs && !is_selected_[kLinkSeries] && !is_selected_[kPortSeries]) return true;
    const TrafficTable last_table = has_pairs ? TrafficTable::kPairs : TrafficTable::kPorts;
    TrafficLoads loads;
    EpochPairs pairs;
    std::string is_router_complete;
    const auto add_entry = [&](const SortKey& key, std::string_view value) {
      if (get_traffic_table(key) == TrafficTable::kCountedEpochs) is_router_complete = value;
      loads.add_entry(key, value);
      pairs.add_entry(key, value);
    };
    const std::array ranges = {make_table_range(0, static_cast<uint64_t>(last_table))};
    if (!visit_rollup(kTrafficRollup, 0, identity, ranges, add_entry)) {
      if (missing_ == MissingRollups::kWait) return false;
      for (const auto& snapshot : context_.store.read_quorum(identity.epoch, identity.epoch)) {
        list_traffic_entries(context_.deployment, *snapshot, last_table, add_entry);
      }
    }
    if (is_selected_[kLinkSeries]) add_links(identity.epoch, loads, is_router_complete);
    if (is_selected_[kPortSeries]) add_ports(loads);
    if (has_pairs) add_pair_flows(identity.epoch, pairs, std::move(is_router_complete));
    return true;
  }

  bool add_flows(const EpochIdentity& identity, const EpochFigures* figures) {
    if ((is_selected_ & kFlowTables).none()) return true;
    const bool is_complete = figures != nullptr && figures->is_complete;
    Cell coverage{.incomplete_count = !is_complete, .max_uncovered_ppm = kPartsPerMillion};
    if (figures != nullptr) {
      coverage.expected_coverage_ppm = convert_to_ppm(figures->expected_coverage);
      coverage.max_uncovered_ppm -=
          convert_to_ppm(std::min(figures->min_listed_coverage, figures->unlisted_path_coverage));
    }
    std::vector<SortKeyRange> ranges;
    for (size_t table = kProtocolSeries; table < kSeriesTableCount; ++table) {
      if (!is_selected_[table]) continue;
      const auto id = static_cast<uint64_t>(kRollupTables[table - kProtocolSeries]);
      ranges.push_back(make_table_range(id, id));
      tables_[table][""].add_cell(coverage);
    }
    const auto add_totals = std::bind_front(&Sums::add_flow_entry, this, is_complete);
    const auto add_entry = [&](const SortKey& key, std::string_view value) {
      add_totals(key, decode_group_totals(value));
    };
    const uint32_t version = (is_selected_ & kPrefixTables).any() ? kPrefixRollupVersion : 0;
    if (visit_rollup(kFlowRollup, version, identity, ranges, add_entry)) return true;
    if (missing_ == MissingRollups::kWait) return false;
    for (const auto& merged : merge_service_.read_epochs(identity.epoch, identity.epoch)) {
      list_flow_entries(*merged, {}, cancellation_, add_totals);
    }
    return true;
  }

  // For the epochs that add_counters has added.
  void add_pair_bytes(const ThreadOptions& threads) {
    if (pair_epochs_.empty()) return;
    const std::vector<RouterId> routers = list_router_ids(context_.deployment.routers.size());
    const SampleScan scan{SampleEnds::kBoth,
                          pair_epochs_.begin()->first,
                          pair_epochs_.rbegin()->first,
                          routers,
                          routers,
                          threads,
                          cancellation_};
    scan_samples(context_.store, scan, [&](const SampleRows& rows, size_t /*thread_index*/) {
      const auto entry = pair_epochs_.find(rows.epoch);
      if (entry == pair_epochs_.end()) return;
      PairEpoch& sums = entry->second;
      const std::scoped_lock lock(sums.mutex);
      for (const WeightedPacket& packet : rows.packets) {
        Cell& cell = packet.egress_router == kNoRouter
                         ? sums.without_egress
                         : sums.cells[pack_hops(packet.ingress_router, packet.egress_router)];
        cell.add_cell({packet.bytes, packet.packets, 0, 1});
      }
    });
    for (const auto& [epoch, sums] : pair_epochs_) add_pairs(epoch, sums);
  }

  void encode_tables(uint64_t epoch_count, pb::Totals& totals) {
    for (size_t table = 0; table < kSeriesTableCount; ++table) {
      if (!is_selected_[table]) continue;
      CellsByKey& cells = tables_[table];
      cells[""].epoch_count = epoch_count;
      keep_largest_series(cells, get_kept_series_count(static_cast<SeriesTable>(table),
                                                       context_.deployment.routers.size()));
      totals.set_tables(static_cast<int>(table), encode_table(cells));
    }
  }

 private:
  struct PairEpoch {
    std::mutex mutex;
    std::string is_router_complete;
    absl::flat_hash_map<uint32_t, Cell> cells;  // By pack_hops.
    Cell without_egress;
  };

  bool visit_rollup(const IndexKind& kind, uint32_t min_version, const EpochIdentity& identity,
                    std::span<const SortKeyRange> ranges, const TrafficEntryHandler& add_entry) {
    const auto read_file = [&](const IndexFile& file, auto /*epochs*/, size_t /*thread_index*/) {
      if (file.get_epochs().size() > 1 || file.get_version() < min_version) return false;
      visit_verified_entries(file.get_entries(), ranges, add_entry);
      return true;
    };
    return has_rollups_ && read_index_files(context_.store, kind, context_.deployment.timing,
                                            {identity}, {}, cancellation_, read_file)
                               .empty();
  }

  void add_traffic(SeriesTable table, const std::string& key, Cell cell) {
    tables_[table][key].add_cell(cell);
    cell.incomplete_count = 0;
    tables_[table][""].add_cell(cell);
  }

  // Manifests omit idle links, so completeness belongs to the source.
  void add_links(Epoch epoch, const TrafficLoads& loads, std::string_view is_router_complete) {
    for (const auto& [link, load] : loads.list_links()) {
      add_traffic(kLinkSeries, make_hops_key(link.first, link.second),
                  {load.traffic.bytes, load.traffic.packets});
    }
    const std::vector<RouterConfig>& routers = context_.deployment.routers;
    for (RouterId router = 0; router < routers.size(); ++router) {
      const bool is_complete =
          router < is_router_complete.size() && is_router_complete[router] != 0;
      if (is_complete || !routers[router].is_active(epoch)) continue;
      ++tables_[kLinkSeries][make_router_key(router)].incomplete_count;
    }
  }

  void add_ports(const TrafficLoads& loads) {
    ++tables_[kPortSeries][""].incomplete_count;
    for (const auto& [router, ports] : loads.get_ports()) {
      for (const auto& [name, port] : ports) {
        for (const TrafficLoad* load : {&port.ingress, &port.egress}) {
          add_traffic(kPortSeries, make_port_key(router, name, load == &port.egress),
                      {.bytes = load->traffic.bytes,
                       .packets = load->traffic.packets,
                       .incomplete_count = -load->complete_epoch_count});
        }
      }
    }
  }

  void add_pair_flows(Epoch epoch, const EpochPairs& pairs, std::string is_router_complete) {
    PairEpoch& sums = pair_epochs_[epoch];
    sums.is_router_complete = std::move(is_router_complete);
    for (const auto& [pair, flow_count] : pairs.list_flow_counts()) {
      sums.cells[pair].flow_count = static_cast<uint64_t>(std::llround(flow_count));
    }
  }

  // Reads only ids.
  std::set<RouterId> list_sampled_routers(Epoch epoch) const {
    std::set<RouterId> routers;
    for (uint32_t sequence = 0; sequence <= kMaxSampleSequence; ++sequence) {
      context_.store.read_matching_objects(epoch + sequence, ObjectKind::kEdgeSample,
                                           [&](const ObjectId& id) {
                                             if (id.sequence == sequence) routers.insert(id.source);
                                             return false;
                                           });
    }
    return routers;
  }

  // A pair is complete if both ends counted the whole epoch and have an edge sample.
  void add_pairs(Epoch epoch, const PairEpoch& sums) {
    const std::set<RouterId> sampled_routers = list_sampled_routers(epoch);
    const auto is_sampled = [&](RouterId router) {
      return router < sums.is_router_complete.size() && sums.is_router_complete[router] != 0 &&
             sampled_routers.contains(router);
    };
    const std::vector<RouterConfig>& routers = context_.deployment.routers;
    bool is_complete = true;
    for (RouterId router = 0; router < routers.size(); ++router) {
      is_complete &= is_sampled(router) || !routers[router].is_active(epoch) ||
                     !routers[router].is_edge_in(epoch);
    }
    Cell& sum = tables_[kPairSeries][""];
    sum.incomplete_count += !is_complete;
    sum.add_cell(sums.without_egress);
    for (auto [pair, cell] : sums.cells) {
      cell.incomplete_count = static_cast<uint64_t>(is_complete) -
                              (is_sampled(pair >> 16) && is_sampled(pair & UINT16_MAX));
      add_traffic(kPairSeries, make_number_key(pair, 4), cell);
    }
  }

  void add_flow_entry(bool is_complete, const SortKey& key, const GroupTotals& totals) {
    const auto position = std::ranges::find(kRollupTables, get_table_id(key));
    const auto table =
        static_cast<SeriesTable>(kProtocolSeries + (position - kRollupTables.begin()));
    if (position == kRollupTables.end() || !is_selected_[table]) return;
    const RollupValues values = get_rollup_values(key);
    Cell cell{totals.bytes, totals.packets, totals.flow_count};
    if (table == kProtocolSeries) return add_traffic(table, make_protocol_key(values[1]), cell);
    if (!kPrefixTables[table])
      return add_traffic(table, make_service_key(values[0], values[1]), cell);
    const bool is_exact = values[1] != 0;
    if (values[0] == 0) {  // The first entry of its table.
      lacks_prefixes_ = is_complete && !is_exact;
      cell.incomplete_count = lacks_prefixes_;
      return tables_[table][""].add_cell(cell);
    }
    cell.incomplete_count = -static_cast<uint64_t>(lacks_prefixes_ && is_exact);
    tables_[table][make_prefix_key(values[0])].add_cell(cell);
  }

  const ApiContext& context_;
  MergeService& merge_service_;
  const bool has_rollups_;
  const SeriesTables is_selected_;
  const MissingRollups missing_;
  const std::stop_token& cancellation_;
  std::array<CellsByKey, kSeriesTableCount> tables_;
  std::map<Epoch, PairEpoch> pair_epochs_;
  bool lacks_prefixes_ = false;  // The current table of an otherwise complete epoch is truncated.
};

SeriesTables StepSummer::get_local_tables() const {
  SeriesTables tables;
  for (size_t table = 0; table < kSeriesTableCount; ++table) {
    tables[table] =
        context_.get_local_shard() == 0 || is_on_every_shard(static_cast<SeriesTable>(table));
  }
  return tables;
}

std::optional<pb::Totals> StepSummer::sum_epochs(const EpochRange& range,
                                                 std::span<const EpochIdentity> epochs,
                                                 int64_t step_us, SeriesTables tables,
                                                 MissingRollups missing,
                                                 const std::stop_token& cancellation,
                                                 const ThreadOptions& threads) const {
  // Objects only accumulate, so coverage that is read before the flows holds for them.
  std::vector<EpochFigures> figures;
  if ((tables & kFlowTables).any()) {
    figures = read_figures_(range);
    if (figures.size() < epochs.size() && missing == MissingRollups::kWait) return std::nullopt;
  }
  Sums sums(*this, tables, missing, cancellation);
  for (const EpochIdentity& identity : epochs) {
    check_not_cancelled(cancellation);
    const auto entry = std::ranges::find(figures, identity.epoch, &EpochFigures::epoch);
    if (!sums.add_flows(identity, entry == figures.end() ? nullptr : &*entry) ||
        !sums.add_counters(identity)) {
      return std::nullopt;
    }
  }
  sums.add_pair_bytes(threads);
  if (range.first < context_.store.get_first_served_epoch()) {
    throw UnavailableError("epoch {} expired while its totals were computed; retry", range.first);
  }
  const int64_t start_us = context_.deployment.timing.get_start_us(range.first);
  pb::Totals totals = make_empty_totals(start_us - start_us % step_us, step_us, 1);
  sums.encode_tables(epochs.size(), totals);
  totals.set_first_stored_epoch(epochs.front().epoch);
  totals.set_first_epoch(range.first);
  totals.set_last_epoch(range.last);
  totals.set_digest(hash_epoch_digests(epochs));
  totals.set_previous_digest(epochs.front().previous_digest);
  return totals;
}

}  // namespace flowstitch::collector
