#include "collector/capacity/traffic_matrix.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <map>

#include "collector/index/varint.h"

namespace flowstitch::collector {
namespace {

// The weights are powers of two, so the bytes of their sums end with zeros, which this omits.
void append_flow_estimate(double flow_count, std::string& output) {
  append_varint(htobe64(std::bit_cast<uint64_t>(flow_count)), output);
}

double read_flow_estimate(ByteCursor& cursor) {
  return std::bit_cast<double>(be64toh(read_varint(cursor)));
}

void append_pair_sum(const PairSum& sum, std::string& output) {
  append_flow_estimate(sum.flow_count, output);
  append_varint(sum.sample_count, output);
  if (sum.silent_us > 0) append_varint(sum.silent_us, output);
}

PairSum decode_pair_sum(std::string_view value) {
  ByteCursor cursor(value);
  return {read_flow_estimate(cursor), read_varint(cursor),
          cursor.get_remaining_size() > 0 ? static_cast<int64_t>(read_varint(cursor)) : 0};
}

struct SampledEpoch {
  int64_t counted_us = 0;
  double flow_count = 0;
  std::vector<RouterId> silent_routers;
};

SampledEpoch decode_sampled_epoch(std::string_view value) {
  ByteCursor cursor(value);
  SampledEpoch epoch{static_cast<int64_t>(read_varint(cursor)), read_flow_estimate(cursor)};
  while (cursor.get_remaining_size() > 0) {
    epoch.silent_routers.push_back(static_cast<RouterId>(read_varint(cursor)));
  }
  return epoch;
}

void add_pair_sum(const PairSum& other, PairSum& sum) {
  sum.flow_count += other.flow_count;
  sum.sample_count += other.sample_count;
  sum.silent_us += other.silent_us;
}

}  // namespace

void list_matrix_entries(Epoch epoch, std::span<const AuditFlow> flows,
                         std::span<const RouterCounters> routers,
                         const TrafficEntryHandler& handle_entry) {
  // An epoch in which the whole deployment started or stopped counts in part.
  const int64_t counted_us =
      std::ranges::max_element(routers, {}, &RouterCounters::counted_us)->counted_us;
  if (counted_us == 0) return;
  const auto is_silent = [&](size_t router) { return 2 * routers[router].counted_us < counted_us; };
  double flow_count = 0;
  std::map<uint32_t, PairSum> sums;
  for (const AuditFlow& flow : flows) {
    if (flow.is_from_router || std::max(flow.ingress, flow.egress) >= routers.size()) continue;
    flow_count += flow.weight;
    // Part of the path of any other flow may lie in the next epoch, so its egress is unknown.
    if (!flow.is_interior || flow.pair_weight == 0) continue;
    PairSum& sum = sums[pack_hops(flow.ingress, flow.egress)];
    add_pair_sum({flow.pair_weight, 1}, sum);
    if (is_silent(flow.ingress) && is_silent(flow.egress)) sum.silent_us = counted_us;
  }
  std::string value;
  append_varint(counted_us, value);
  append_flow_estimate(flow_count, value);
  for (size_t router = 0; router < routers.size(); ++router) {
    if (is_silent(router)) append_varint(router, value);
  }
  handle_entry(make_traffic_key(TrafficTable::kSampledEpochs, epoch), value);
  for (const auto& [pair, sum] : sums) {
    value.clear();
    append_pair_sum(sum, value);
    handle_entry(make_traffic_key(TrafficTable::kPairs, pair), value);
  }
}

void combine_pair_values(std::span<const std::string_view> values, std::string& output) {
  PairSum sum;
  for (const std::string_view value : values) add_pair_sum(decode_pair_sum(value), sum);
  append_pair_sum(sum, output);
}

void EpochPairs::add_entry(const SortKey& key, std::string_view value) {
  if (get_traffic_table(key) == TrafficTable::kSampledEpochs) {
    flow_count_ = decode_sampled_epoch(value).flow_count;
  } else if (get_traffic_table(key) == TrafficTable::kPairs) {
    pairs_.emplace_back(get_traffic_id(key), decode_pair_sum(value).flow_count);
    interior_flow_count_ += pairs_.back().second;
  }
}

std::vector<std::pair<uint32_t, double>> EpochPairs::list_flow_counts() const {
  auto pairs = pairs_;
  for (auto& [pair, flow_count] : pairs) flow_count *= flow_count_ / interior_flow_count_;
  return pairs;
}

void TrafficMatrix::add_entry(const SortKey& key, std::string_view value) {
  const uint64_t id = get_traffic_id(key);
  if (get_traffic_table(key) == TrafficTable::kSampledEpochs) {
    auto [counted_us, flow_count, silent_routers] = decode_sampled_epoch(value);
    counted_us_ += counted_us;
    flow_count_ += flow_count;
    std::erase_if(silent_routers, [&](RouterId router) {
      return router >= deployment_.routers.size() || !deployment_.routers[router].is_active(id);
    });
    SilentEpochs& silent = silent_epochs_[silent_routers];
    silent.counted_us += counted_us;
    ++silent.epoch_count;
    last_epoch_ = std::max(last_epoch_, id);
  } else if (get_traffic_table(key) == TrafficTable::kPairs) {
    const PairSum sum = decode_pair_sum(value);
    interior_flow_count_ += sum.flow_count;
    const size_t router_count = deployment_.routers.size();
    const size_t ingress = id >> 16;
    const size_t egress = id & UINT16_MAX;
    if (std::max(ingress, egress) < router_count)
      add_pair_sum(sum, sums_[ingress * router_count + egress]);
  }
}

std::vector<TrafficMatrix::SilentEpochs> TrafficMatrix::sum_silent_epochs() const {
  std::vector<SilentEpochs> sums(sums_.size());
  for (const auto& [routers, silent] : silent_epochs_) {
    for (const RouterId ingress : routers) {
      for (const RouterId egress : routers) {
        SilentEpochs& sum = sums[ingress * deployment_.routers.size() + egress];
        sum.counted_us += silent.counted_us;
        sum.epoch_count += silent.epoch_count;
      }
    }
  }
  return sums;
}

// No router may have seen a pair's flows while both of its ends were silent, so its mean omits such
// an epoch unless that has samples of it.
std::vector<MatrixEntry> TrafficMatrix::list_entries() const {
  std::vector<MatrixEntry> entries;
  if (counted_us_ == 0) return entries;
  std::vector<bool> is_listed(deployment_.routers.size());
  const std::vector<SilentEpochs> silent = sum_silent_epochs();
  const auto count_silent_epochs = [&](RouterId router) {
    return silent[router * is_listed.size() + router].epoch_count;
  };
  for (size_t index = 0; index < sums_.size(); ++index) {
    const PairSum& sum = sums_[index];
    if (sum.sample_count == 0) continue;
    const std::pair<RouterId, RouterId> pair(index / is_listed.size(), index % is_listed.size());
    const int64_t unseen_us = std::max<int64_t>(silent[index].counted_us - sum.silent_us, 0);
    const double epoch_count = convert_to_seconds(counted_us_ - unseen_us) /
                               convert_to_seconds(deployment_.timing.epoch_us);
    const double share = sum.flow_count / interior_flow_count_;
    entries.push_back({{pair.first, pair.second, share * flow_count_ / epoch_count},
                       sum.sample_count,
                       count_silent_epochs(pair.first) + count_silent_epochs(pair.second) -
                           silent[index].epoch_count});
    is_listed[pair.first] = is_listed[pair.second] = true;
  }
  for (RouterId router = 0; router < is_listed.size(); ++router) {
    const RouterConfig& config = deployment_.routers[router];
    if (!is_listed[router] && config.is_edge && config.is_active(last_epoch_)) {
      entries.push_back({{router, router, 0}, 0, count_silent_epochs(router)});
    }
  }
  std::ranges::stable_sort(entries, std::greater(),
                           [](const MatrixEntry& entry) { return entry.demand.flow_count; });
  return entries;
}

}  // namespace flowstitch::collector
