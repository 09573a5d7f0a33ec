#include <gtest/gtest.h>

#include <cstdint>

#include "collector/merge/merge_service.h"
#include "tests/support/memory_object_store.h"
#include "tests/support/record_builder.h"

namespace flowstitch::collector {
namespace {

TEST(TimingBoundsTest, AChangedBoundGivesAnotherRevisionAndReplacesTheOverlay) {
  constexpr Timing kOriginalTiming;
  constexpr Epoch kMergedEpoch = 1'000'000;
  const int64_t time_us = kOriginalTiming.get_start_us(kMergedEpoch);
  MemoryObjectStore store;
  save_batches(store, {.epoch = kMergedEpoch},
               {{.key = make_flow_key(1),
                 .context = {.router = 0},
                 .parts = {{{1, 100, time_us, time_us}}}}});
  const auto read_revision = [&](const Timing& timing) {
    HistoryBuilder histories{timing, {{"a"}}, {true}};
    return MergeService(timing, store, histories)
        .read_epochs(kMergedEpoch, kMergedEpoch)
        .at(0)
        ->get_revision();
  };
  const uint64_t revision = read_revision(kOriginalTiming);
  EXPECT_NE(read_revision({.clock_error_us = 1}), revision);
  EXPECT_NE(read_revision({.path_delay_us = 1}), revision);
  EXPECT_EQ(read_revision(kOriginalTiming), revision);
}

}  // namespace
}  // namespace flowstitch::collector
