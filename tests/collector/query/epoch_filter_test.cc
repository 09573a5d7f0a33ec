#include "collector/query/scan/epoch_filter.h"

#include <gtest/gtest.h>

#include <filesystem>

#include "collector/query/scan/epoch_filter_updater.h"
#include "common/base/file.h"
#include "common/batch/address_range.h"
#include "tests/collector/query/sharded_api.h"

namespace flowstitch::collector {
namespace {

class EpochFilterTest : public testing::Test {
 protected:
  static constexpr Epoch kFirst = ShardedApi::kFirstEpoch;

  void save_flow(Epoch epoch, uint32_t index, RouterId router) {
    api_.save_records(epoch,
                      {make_single_part_record(make_flow_key(index), {.router = router}, {1, 40})});
  }

  void update_filters() {
    EpochFilterUpdater updater(store_);
    updater.update_filters({});
    updater.update_filters({});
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

TEST_F(EpochFilterTest, HasEveryAddressAndFewOthersAfterFolding) {
  std::vector<FlowRecord> records;
  for (uint32_t index = 0; index < 16'000; ++index) {
    records.push_back(make_single_part_record(
        make_flow_key(index), {.router = static_cast<RouterId>(index / 1000)}, {1, 40}));
  }
  api_.save_records(kFirst, records);
  update_filters();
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

TEST_F(EpochFilterTest, SearchSkipsOnlyEpochsWhoseCurrentFilterLacksTheAddress) {
  for (uint32_t index = 0; index < 20; ++index) save_flow(kFirst + index, index, 0);
  update_filters();
  save_flow(kFirst + 10, 1, 1);  // Makes that epoch's filter stale.
  save_flow(kFirst + 19, 1, 1);
  write_file(store_.get_cache_path(kFirst + 19) + "/address.filter", std::string(64, '\0'));
  EXPECT_EQ(search_epochs("10.0.0.1"), "epoch\n30000001\n30000010\n30000019\n");
  const auto is_merged = [&](Epoch epoch) {
    return std::filesystem::exists(store_.get_cache_path(epoch) + "/merge.overlay");
  };
  EXPECT_TRUE(is_merged(kFirst + 1));
  EXPECT_FALSE(is_merged(kFirst + 5));
}

}  // namespace
}  // namespace flowstitch::collector
