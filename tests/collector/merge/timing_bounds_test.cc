#include <gtest/gtest.h>

#include <cstdint>

#include "collector/index/flow_index_builders.h"
#include "collector/merge/merge_service.h"
#include "tests/support/bounds_manifest.h"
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

TEST(TimingBoundsTest, AChangedBoundRebuildsOnlyTheFilesOfEpochsThatStateNone) {
  constexpr Epoch kStatingEpoch = 1'200'000;
  constexpr Epoch kSilentEpoch = kStatingEpoch + kEpochsPerHour;
  MemoryObjectStore store;
  for (const Epoch epoch : {kStatingEpoch, kStatingEpoch + 1, kSilentEpoch}) {
    const int64_t time_us = Timing().get_start_us(epoch);
    save_batches(store, {.epoch = epoch},
                 {{.key = make_flow_key(1),
                   .context = {.router = 0},
                   .parts = {{{1, 100, time_us, time_us}, {64, 64}}}}});
    if (epoch != kSilentEpoch) store.write_quorum(make_bounds_manifest(epoch, {}));
  }
  const auto count_written_files = [&](const Timing& timing, Epoch first) {
    HistoryBuilder histories{timing, {{"a"}}, {true}};
    MergeService service(timing, store, histories);
    size_t file_count = 0;
    const RunBuilder runs{store, timing, [&](const EpochIdentity& identity) {
                            ++file_count;
                            return service.read_epochs(identity.epoch, identity.epoch).at(0);
                          }};
    const auto epochs = read_epoch_identities(store, first, first + kEpochsPerHour - 1);
    runs.update_hour(epochs, {});
    for (IndexBuilder& builder : make_flow_index_builders(runs)) {
      builder.update_hour(epochs, {});
      const auto file = open_written_index_file(
          builder.kind, locate_hour_file(builder.kind, first).get_path(store));
      EXPECT_EQ(file.get_timing_bounds(),
                first == kStatingEpoch ? kStatedTimingBounds : pack_timing_bounds(timing));
    }
    return file_count;
  };
  EXPECT_EQ(count_written_files({}, kStatingEpoch), 4);
  EXPECT_EQ(count_written_files({}, kSilentEpoch), 2);
  EXPECT_EQ(count_written_files({.clock_error_us = 1}, kStatingEpoch), 0);
  EXPECT_EQ(count_written_files({.clock_error_us = 1}, kSilentEpoch), 2);
}

}  // namespace
}  // namespace flowstitch::collector
