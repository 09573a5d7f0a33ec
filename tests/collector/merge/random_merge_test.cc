// Sends packets past routers with skewed clocks and changing ranges, then compares merge with the
// packets that were sent and with an exhaustive search.
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "collector/merge/epoch_merger.h"
#include "tests/collector/merge/merged_rows.h"
#include "tests/support/memory_object_store.h"
#include "tests/support/record_builder.h"

namespace flowstitch::collector {
namespace {

// Short epochs and small integers make exact ties at the guard interval frequent.
constexpr Timing kShortTiming{.epoch_us = 60, .clock_error_us = 2, .path_delay_us = 1};
constexpr Epoch kFirstEpoch = 1'000'000;
constexpr Epoch kEpochCount = 3;
constexpr RouterId kRouterCount = 5;
constexpr uint32_t kFlowCount = 120;
constexpr size_t kMaxExhaustivePartCount = 13;

struct TracedPart {
  RouterId router = 0;
  Counters counters;
};

class RandomNetwork {
 public:
  explicit RandomNetwork(uint64_t seed) : random_(seed) {
    for (RouterId router = 0; router < kRouterCount; ++router) {
      const int64_t error_us =
          draw_integer(6) == 0 ? 3 + draw_integer(40) : kShortTiming.clock_error_us;
      clock_errors_us_[router] = error_us;
      clock_offsets_us_[router] = (draw_integer(3) - 1) * error_us;
    }
    for (std::set<RouterId>& path : paths_) {
      for (int hop = 0; hop < 2; ++hop) path.insert(draw_integer(kRouterCount));
    }
    for (uint32_t index = 0; index < kFlowCount; ++index) send_flow(make_flow_key(index * 97));
    for (const auto& [owner, records] : batches_) {
      save_batches(store, {.epoch = owner.first, .clock_error_us = clock_errors_us_[owner.second]},
                   records);
    }
  }

  bool may_share_path(RouterId first, RouterId second) const {
    return std::ranges::any_of(
        paths_, [&](const auto& path) { return path.contains(first) && path.contains(second); });
  }

  uint64_t search_all_subsets(Epoch epoch, const FlowKey& key) {
    const std::vector<TracedPart>& own_parts = parts[{epoch, key}];
    const std::vector<TracedPart>& previous_parts = parts[{epoch - 1, key}];
    uint64_t best_bytes = 0;
    for (uint32_t subset = 0; subset < 1U << own_parts.size(); ++subset) {
      std::vector<TracedPart> chosen = previous_parts;
      std::erase_if(chosen, [&](const TracedPart& part) { return !is_usable(part); });
      uint64_t bytes = 0;
      bool is_valid = true;
      for (size_t index = 0; index < own_parts.size() && is_valid; ++index) {
        if ((subset >> index & 1) == 0) continue;
        const TracedPart& part = own_parts[index];
        is_valid = is_usable(part);
        for (const TracedPart& other : chosen)
          is_valid = is_valid && are_disjoint(epoch, part, other);
        chosen.push_back(part);
        bytes += part.counters.bytes;
      }
      if (is_valid) best_bytes = std::max(best_bytes, bytes);
    }
    return best_bytes;
  }

  MemoryObjectStore store;
  std::map<std::pair<Epoch, FlowKey>, std::vector<TracedPart>> parts;

 private:
  int64_t draw_integer(int64_t limit) { return static_cast<int64_t>(random_() % limit); }

  bool is_usable(const TracedPart& part) const {
    return 2 * clock_errors_us_[part.router] + kShortTiming.path_delay_us <= kShortTiming.epoch_us;
  }

  bool is_within_history(Epoch epoch, const TracedPart& part) const {
    const int64_t excess_us = clock_errors_us_[part.router] - kShortTiming.clock_error_us;
    return kShortTiming.get_epoch(part.counters.first_us - excess_us) == epoch &&
           kShortTiming.get_epoch(part.counters.last_us + excess_us) == epoch;
  }

  bool are_disjoint(Epoch epoch, const TracedPart& first, const TracedPart& second) const {
    const int64_t guard_us = clock_errors_us_[first.router] + clock_errors_us_[second.router] +
                             kShortTiming.path_delay_us;
    return first.router == second.router ||
           first.counters.last_us + guard_us < second.counters.first_us ||
           second.counters.last_us + guard_us < first.counters.first_us ||
           (!may_share_path(first.router, second.router) &&
            (is_within_history(epoch, first) || is_within_history(epoch, second)));
  }

  // Packet `index` has 2^index bytes, so a sum of bytes shows whether a packet is in it twice.
  void send_flow(const FlowKey& key) {
    std::map<std::pair<Epoch, RouterId>, FlowRecord> records;
    int64_t recording_routers = draw_integer(1 << kRouterCount);
    size_t path_index = 0;
    int64_t time_us =
        kShortTiming.get_start_us(kFirstEpoch) + draw_integer(kEpochCount * kShortTiming.epoch_us);
    for (int64_t packet_index = draw_integer(40); packet_index >= 0;
         --packet_index, time_us += 1 + draw_integer(7)) {
      if (draw_integer(5) == 0) recording_routers ^= 1 << draw_integer(kRouterCount);
      if (draw_integer(8) == 0) path_index = draw_integer(std::ssize(paths_));
      for (const RouterId router : paths_[path_index]) {
        if ((recording_routers >> router & 1) == 0) continue;
        const int64_t local_us =
            time_us + clock_offsets_us_[router] + draw_integer(kShortTiming.path_delay_us + 1);
        FlowRecord& record = records[{kShortTiming.get_epoch(local_us), router}];
        if (record.parts[0].packets > 0 && draw_integer(4) == 0) record.parts.emplace_back();
        record.tcp_flags |= 1 << draw_integer(8);
        add_counters({1, uint64_t{1} << packet_index, local_us, local_us}, record.parts.back());
      }
    }
    for (auto& [owner, record] : records) {
      record.key = key;
      record.context.router = owner.second;
      batches_[owner].push_back(record);
      for (const Counters& counters : record.parts) {
        parts[{owner.first, key}].push_back({owner.second, counters});
      }
    }
  }

  std::mt19937_64 random_;
  std::array<int64_t, kRouterCount> clock_errors_us_{};
  std::array<int64_t, kRouterCount> clock_offsets_us_{};
  std::array<std::set<RouterId>, 3> paths_;
  std::map<std::pair<Epoch, RouterId>, std::vector<FlowRecord>> batches_;
};

void check_records(const FlowRow& flow, const std::vector<FlowRow>& all_records) {
  std::vector<FlowRow> records;
  std::ranges::copy_if(all_records, std::back_inserter(records),
                       [&](const FlowRow& row) { return row.key == flow.key; });
  const auto contributor_count = std::ranges::count_if(records, &FlowRow::merged_packets);
  const auto status = contributor_count == 1 ? RecordStatus::kUnique : RecordStatus::kJoined;
  FlowRow total;
  for (const FlowRow& record : records) {
    EXPECT_EQ(record.status, record.merged_packets > 0 ? status : RecordStatus::kDuplicate);
    total.merged_packets += record.merged_packets;
    total.merged_bytes += record.merged_bytes;
    total.tcp_flags |= record.tcp_flags;
  }
  EXPECT_EQ(flow.counters.packets, total.merged_packets);
  EXPECT_EQ(flow.counters.bytes, total.merged_bytes);
  EXPECT_EQ(flow.tcp_flags, total.tcp_flags);
}

void check_epoch(RandomNetwork& network, Epoch epoch, std::map<FlowKey, Counters>& totals) {
  const MergeInput input{network.store.read_local(epoch), network.store.read_local(epoch - 1)};
  const PathPredicate may_share_path = [&](const Context& first, const Context& second) {
    return network.may_share_path(first.router, second.router);
  };
  const std::string overlay = merge_epoch(input, kShortTiming, may_share_path);
  ASSERT_TRUE(overlay == merge_epoch(input, kShortTiming, may_share_path, {{3}, 32}))
      << "the options changed the result";

  const MergedEpoch merged(input, SharedBytes(overlay));
  const std::vector<FlowRow> records = read_rows(merged, RowKind::kRecords);
  ASSERT_EQ(records.size(), merged.get_record_count());
  std::set<FlowKey> unseen_keys;
  for (const FlowRow& record : records) unseen_keys.insert(record.key);
  ASSERT_EQ(unseen_keys.size(), merged.get_flow_count());
  for (const FlowRow& flow : read_rows(merged, RowKind::kFlows)) {
    ASSERT_EQ(unseen_keys.erase(flow.key), 1);
    check_records(flow, records);
    add_counters(flow.counters, totals[flow.key]);
    if (network.parts[{epoch, flow.key}].size() > kMaxExhaustivePartCount) continue;
    ASSERT_EQ(flow.counters.bytes, network.search_all_subsets(epoch, flow.key));
  }
  EXPECT_TRUE(unseen_keys.empty());
}

TEST(RandomMergeTest, CountsNoPacketTwiceAndFindsTheLargestProvenSum) {
  for (uint64_t seed = 0; seed < 80 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomNetwork network(seed);
    std::map<FlowKey, Counters> totals;
    for (const EpochDigest& entry : network.store.list_local_epochs(0, INT64_MAX)) {
      check_epoch(network, entry.epoch, totals);
    }
    ASSERT_GT(totals.size(), kFlowCount / 2);
    for (const auto& [key, total] : totals) ASSERT_EQ(std::popcount(total.bytes), total.packets);
  }
}

}  // namespace
}  // namespace flowstitch::collector
