#include "common/base/invariant.h"

#include <gtest/gtest.h>

namespace flowstitch {
namespace {

TEST(InvariantDeathTest, ViolationAbortsAndNamesTheValues) {
  const int record_count = 7;
  CHECK_INVARIANT(record_count <= 7, "record_count is {}", record_count);
  EXPECT_DEATH(CHECK_INVARIANT(record_count <= 5, "record_count is {}", record_count),
               "record_count <= 5.*record_count is 7");
}

}  // namespace
}  // namespace flowstitch
