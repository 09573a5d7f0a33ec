#include "collector/rows/row_list.h"

#include <gtest/gtest.h>

#include <random>

#include "common/batch/address_range.h"

namespace flowstitch::collector {
namespace {

std::vector<FlowRow> make_random_rows() {
  std::mt19937 random(1);
  std::vector<FlowRow> rows(kBlockSize);
  for (FlowRow& row : rows) {
    row.key.ip_version = random() % 2 == 0 ? 4 : 6;
    row.key.src_addr = convert_to_address(row.key.ip_version, random() % 100).get_bytes();
    row.key.dst_addr = convert_to_address(row.key.ip_version, random()).get_bytes();
    row.epoch = random() % 60;
    row.context.router = random() % 400;
  }
  return rows;
}

TEST(RowListTest, ReadsRowsOfDifferentEpochsAndRouters) {
  const std::vector<FlowRow> rows = make_random_rows();
  RowList list(rows);
  const std::vector<uint32_t> selection = {3, 500, 1023};
  ValueBlock epochs;
  ValueBlock routers;
  ValueBlock indexes;
  list.read_values(Field::kEpoch, selection, epochs);
  list.read_values(Field::kRouter, selection, routers);
  list.read_values(Field::kDstAddr, selection, indexes);
  for (size_t index = 0; index < selection.size(); ++index) {
    const FlowRow& row = rows[selection[index]];
    EXPECT_EQ(epochs[index], row.epoch);
    EXPECT_EQ(routers[index], row.context.router);
    EXPECT_EQ(list.find_dictionary(Endpoint::kDestination)->get_address(indexes[index]),
              make_numeric_address(row.key.dst_addr, row.key.ip_version));
    EXPECT_EQ(list.read_rows(selection, {})[index], row);
  }
}

TEST(RowListTest, SelectsExactlyTheRowsOfAnAddress) {
  const std::vector<FlowRow> rows = make_random_rows();
  RowList list(rows);
  const AddressDictionary& sources = *list.find_dictionary(Endpoint::kSource);
  const NumericAddress address = convert_to_address(6, 42);
  EndpointMatches matches{std::vector<uint8_t>(sources.get_size())};
  matches[0][sources.find_lower_bound(address)] = true;
  std::vector<uint32_t> expected;
  for (uint32_t row = 0; row < rows.size(); ++row) {
    const FlowKey& key = rows[row].key;
    if (make_numeric_address(key.src_addr, key.ip_version) == address) expected.push_back(row);
  }
  ASSERT_FALSE(expected.empty());
  std::vector<uint32_t> selection;
  list.select_rows_by_address(matches, 0, kBlockSize, selection);
  EXPECT_EQ(selection, expected);
}

}  // namespace
}  // namespace flowstitch::collector
