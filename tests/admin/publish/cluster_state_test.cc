#include "admin/publish/cluster_state.h"

#include <gtest/gtest.h>

#include <vector>

namespace flowstitch::admin {
namespace {

using Indexes = std::vector<size_t>;

TEST(SelectCollectorsTest, KeepsCollectorsToWhichAFewNodesDoNotReport) {
  EXPECT_EQ(select_collectors({{0, 8}, {1, 9}, {2, 8}}), (Indexes{1, 0, 2}));
}

TEST(SelectCollectorsTest, TriesACutOffCollectorLastAndOmitsOtherShards) {
  EXPECT_EQ(select_collectors({{0, 1}, {1, 5}, {2, 5}, {3, 3}, {4, 3}}), (Indexes{1, 2, 0}));
  EXPECT_EQ(select_collectors({{3, 5}}), Indexes{});
}

}  // namespace
}  // namespace flowstitch::admin
