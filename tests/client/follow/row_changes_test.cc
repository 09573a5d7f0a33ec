#include "client/follow/row_changes.h"

#include <gtest/gtest.h>

namespace flowstitch::client {
namespace {

TEST(RowChangesTest, MarksNewCorrectedAndRemovedRows) {
  EXPECT_EQ(format_row_changes("csv",
                               "9,::1,1,::2,80,6,1,40,a\n9,::1,2,::2,80,6,1,40,a\n"
                               "9,::1,3,::2,80,6,1,40,a\n",
                               "9,::1,1,::2,80,6,1,40,b\n9,::1,2,::2,80,6,1,400,a\n"
                               "9,::1,3,::2,80,60,1,40,a\n"),
            "corrected,9,::1,2,::2,80,6,1,400,a\nnew,9,::1,3,::2,80,60,1,40,a\n"
            "removed,9,::1,3,::2,80,6,1,40,a\n");
}

TEST(RowChangesTest, ComparesThePaddedFieldsOfATable) {
  EXPECT_EQ(format_row_changes("table", "  9  ::1   1  ::2  80   6   1   40\n",
                               "  9  ::1   1  ::2  80   6   1  140\n"),
            "corrected    9  ::1   1  ::2  80   6   1  140\n");
}

}  // namespace
}  // namespace flowstitch::client
