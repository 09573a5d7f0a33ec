#include "collector/query/scan/epoch_filter.h"

#include <gtest/gtest.h>

#include <filesystem>

#include "common/base/file.h"
#include "common/batch/address_range.h"
#include "tests/collector/query/sharded_api.h"
#include "tests/support/epoch_inputs.h"

namespace flowstitch::collector {
namespace {

class EpochCacheTest : public testing::Test {
 protected:
  static constexpr Epoch kFirst = ShardedApi::kFirstEpoch;

  void save_flow(Epoch epoch, uint32_t index, RouterId router) {
    api_.save_records(epoch,
                      {make_single_part_record(make_flow_key(index), {.router = router}, {1, 40})});
  }

  // Returns whether the epoch had one. A scan of the epoch writes it again.
  bool remove_overlay(Epoch epoch) {
    return std::filesystem::remove(store_.get_cache_path(epoch) + "/merge.overlay");
  }

  std::string search_epochs(const std::string& address) {
    return api_.fetch("/v1/flows", {{"address", address},
                                    {"epoch", std::to_string(kFirst)},
                                    {"epoch_count", "20"},
                                    {"order_by", "epoch"},
                                    {"fields", "epoch"},
                                    {"format", "csv"}});
  }

  ShardedApi api_{1};
  MemoryObjectStore& store_ = api_.get_store(0);
};

TEST_F(EpochCacheTest, FilterHasEveryAddressAndFewOthersAfterFolding) {
  std::vector<FlowRecord> records;
  for (uint32_t index = 0; index < 16'000; ++index) {
    records.push_back(make_single_part_record(
        make_flow_key(index), {.router = static_cast<RouterId>(index / 1000)}, {1, 40}));
  }
  api_.save_records(kFirst, records);
  api_.update_epoch_caches();
  EXPECT_LE(std::filesystem::file_size(store_.get_cache_path(kFirst) + "/address.filter"), 8192);
  const EpochDigest epoch = store_.list_local_epochs(kFirst, kFirst).at(0);
  int false_positive_count = 0;
  for (uint32_t index = 0; index < 5045; ++index) {
    const NumericAddress present = make_numeric_key(make_flow_key(index)).destination;
    const NumericAddress absent = convert_to_address(4, index);
    ASSERT_EQ(search_epoch_filter(store_, epoch, {&present, 1}),
              EpochFilterResult::kPossiblyPresent);
    false_positive_count +=
        search_epoch_filter(store_, epoch, {&absent, 1}) != EpochFilterResult::kAbsent;
  }
  EXPECT_LT(false_positive_count, 50);
}

TEST_F(EpochCacheTest, SearchSkipsOnlyEpochsWhoseCurrentFilterLacksTheAddress) {
  for (uint32_t index = 0; index < 20; ++index) save_flow(kFirst + index, index, 0);
  api_.update_epoch_caches();
  for (const Epoch offset : {1, 5}) remove_overlay(kFirst + offset);
  save_flow(kFirst + 10, 1, 1);  // Makes that epoch's filter stale.
  save_flow(kFirst + 19, 1, 1);
  write_file(store_.get_cache_path(kFirst + 19) + "/address.filter", std::string(64, '\0'));
  EXPECT_EQ(search_epochs("10.0.0.1"), "epoch\n30000001\n30000010\n30000019\n");
  EXPECT_TRUE(remove_overlay(kFirst + 1));
  EXPECT_FALSE(remove_overlay(kFirst + 5));
}

TEST_F(EpochCacheTest, SearchWithoutFiltersMergesOnlyTheEpochsThatHaveTheAddress) {
  for (uint32_t index = 0; index < 20; ++index) save_flow(kFirst + index, index, 0);
  EXPECT_EQ(search_epochs("10.0.0.1"), "epoch\n30000001\n");
  for (Epoch offset = 0; offset < 20; ++offset)
    EXPECT_EQ(remove_overlay(kFirst + offset), offset == 1);
}

TEST_F(EpochCacheTest, SearchUsesThePeerFiltersThatDescribeTheSameObjects) {
  ShardedApi peer(1);
  for (uint32_t index = 0; index < 20; ++index) {
    const Epoch epoch = kFirst + index;
    peer.save_records(epoch,
                      {make_single_part_record(make_flow_key(index), {.router = 0}, {1, 40})});
    const EpochSnapshotPointer snapshot = peer.get_store(0).read_local(epoch);
    for (StoredObject object : snapshot->objects) {
      if (index == 5) object.content = {};  // A search that opens this batch fails.
      store_.write_quorum(object);
    }
  }
  peer.update_epoch_caches();
  save_flow(kFirst + 10, 1, 1);  // The peer lacks this batch.
  EXPECT_THROW(search_epochs("10.0.0.1"), UnavailableError);
  api_.peer_replica = &peer;
  EXPECT_EQ(search_epochs("10.0.0.1"), "epoch\n30000001\n30000010\n");
}

TEST_F(EpochCacheTest, SkipUnmergedOmitsOnlyTheLastEndedEpochUntilItIsMerged) {
  for (const Epoch offset : {0, 1}) save_flow(kFirst + offset, offset, 0);
  const auto count_flows = [&](const char* skips_unmerged) {
    return api_.fetch("/v1/flows",
                      {{"total", "true"}, {"fields", "flows"}, {"skip_unmerged", skips_unmerged}});
  };
  EXPECT_EQ(count_flows("true"), "{\"flows\":1}\n");
  EXPECT_EQ(count_flows("false"), "{\"flows\":2}\n");
  EXPECT_EQ(count_flows("true"), "{\"flows\":2}\n");
}

TEST_F(EpochCacheTest, SavedTotalsReplaceTheScanUntilAnEpochOrItsPredecessorChanges) {
  for (uint32_t index = 0; index < 6; ++index) save_flow(kFirst + index, index, 0);
  api_.update_epoch_caches();
  for (Epoch epoch = kFirst; epoch < kFirst + 6; ++epoch) ASSERT_TRUE(remove_overlay(epoch));
  save_flow(kFirst + 1, 9, 1);
  write_file(store_.get_cache_path(kFirst + 5) + "/flow.totals", std::string(64, '\1'));
  EXPECT_EQ(api_.fetch("/v1/flows", {{"interval", "3m"},
                                     {"epoch", std::to_string(kFirst)},
                                     {"epoch_count", "6"},
                                     {"fields", "flows,packets,bytes"},
                                     {"format", "csv"}}),
            "flows,packets,bytes\n4,4,160\n3,3,120\n");
  for (const Epoch offset : {0, 1, 2, 3, 4, 5}) {
    const bool is_scanned = offset == 1 || offset == 2 || offset == 5;
    EXPECT_EQ(remove_overlay(kFirst + offset), is_scanned) << offset;
  }
  EXPECT_EQ(api_.fetch("/v1/flows", {{"total", "true"}, {"fields", "flows"}}), "{\"flows\":3}\n");
  EXPECT_EQ(
      api_.fetch("/v1/flows", {{"total", "true"}, {"fields", "flows"}, {"filter", "not any"}}),
      "{\"flows\":0}\n");
}

TEST_F(EpochCacheTest, SavedTotalsOfAnEpochWithoutFlowsGiveNoGroup) {
  EpochInputs({}, kFirst, make_symmetric_topology(3, {{0, 1}, {1, 2}})).save_objects(store_);
  api_.update_epoch_caches();
  ASSERT_TRUE(std::filesystem::exists(store_.get_cache_path(kFirst) + "/flow.totals"));
  EXPECT_EQ(api_.fetch("/v1/flows", {{"group_by", "epoch"}}), "");
}

}  // namespace
}  // namespace flowstitch::collector
