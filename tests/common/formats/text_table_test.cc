#include "common/formats/text_table.h"

#include <gtest/gtest.h>

namespace flowstitch {
namespace {

TEST(TextTableTest, AlignsCodePointsAndReplacesControlCharacters) {
  EXPECT_EQ(format_text_table("<>", {{"ROUTER", "N"}, {"São", "10"}, {"a\x1b[2J", "5"}}),
            "ROUTER   N\nSão     10\na?[2J    5\n");
}

TEST(TextTableTest, NeverRoundsALossAway) {
  constexpr double kOneHashShare = 0x1p-32;
  EXPECT_EQ(format_coverage(1), "100%");
  EXPECT_EQ(format_coverage(1 - kOneHashShare), "99.999%");
  EXPECT_EQ(format_coverage(0.29), "29.000%");
  EXPECT_EQ(format_loss(0), "0%");
  EXPECT_EQ(format_loss(kOneHashShare), "0.001%");
}

}  // namespace
}  // namespace flowstitch
