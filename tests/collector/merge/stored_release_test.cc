#include <gtest/gtest.h>

#include <filesystem>

#include "collector/merge/merge_service.h"
#include "common/base/file_mapping.h"
#include "common/batch/column.h"
#include "common/config/deployment.h"
#include "common/storage/object_file.h"
#include "tests/collector/merge/merged_rows.h"
#include "tests/support/memory_object_store.h"
#include "tests/support/record_builder.h"

namespace flowstitch::collector {
namespace {

constexpr const char* kReleaseDirectory = "tests/data/release-0.3.0";

// Returns the overlays that the release computed.
std::map<Epoch, SharedBytes> load_stored_release(ObjectStore& store) {
  std::map<Epoch, SharedBytes> overlays;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(kReleaseDirectory)) {
    const std::filesystem::path& path = entry.path();
    if (path.filename() == "merge.overlay") {
      overlays[std::stoull(path.parent_path().parent_path().filename())] = map_file(path);
    }
    if (path.extension() != ".objects") continue;
    const SharedBytes file = map_file(path);
    const ObjectFileScan scan = scan_object_file(file.view());
    for (const auto& [info, offset] : scan.objects)
      store.write_quorum({info.id, file.substr(offset, info.size)});
  }
  return overlays;
}

// Converts an overlay of format version 2, which lacks the column of unproven bytes.
SharedBytes convert_stored_overlay(const SharedBytes& overlay, size_t batch_count) {
  const SectionReader reader(overlay.view(), {kOverlayFormat.magic, 2});
  SectionWriter writer(kOverlayFormat);
  for (size_t index = 0; index <= batch_count; ++index) {
    const std::string_view section = reader.read_section(index);
    writer.get_output() += section;
    if (index != kOverlayHeaderSection && !section.empty()) {
      append_column({0}, ColumnEncoding::kSparse, writer.get_output());
    }
    writer.end_section();
  }
  return SharedBytes(writer.finish_file());
}

TEST(StoredReleaseTest, MergesItsEpochsToTheSameRows) {
  const Deployment deployment =
      load_deployment(std::string(kReleaseDirectory) + "/deployment.toml");
  std::vector<bool> is_edge;
  for (const RouterConfig& router : deployment.routers) is_edge.push_back(router.is_edge);
  HistoryBuilder histories(deployment.timing, load_initial_topology(deployment), is_edge);
  MemoryObjectStore store;
  MergeService service(deployment.timing, store, histories);
  size_t row_count = 0;
  for (const auto& [epoch, overlay] : load_stored_release(store)) {
    const MergeInput input{store.read_local(epoch), store.read_local(epoch - 1)};
    const MergedEpoch expected(input, convert_stored_overlay(overlay, input.get_batches().size()));
    const MergedEpochPointer actual = service.read_epochs(epoch, epoch).at(0);
    // The merge rules have a later version, so the stored overlay is outdated.
    ASSERT_NE(actual->get_revision(), expected.get_revision());
    for (const RowKind kind : {RowKind::kFlows, RowKind::kRecords}) {
      std::vector<FlowRow> rows = read_rows(*actual, kind);
      for (FlowRow& row : rows) row.unproven_bytes = 0;
      EXPECT_TRUE(rows == read_rows(expected, kind)) << epoch;
    }
    row_count += expected.get_flow_count();
  }
  EXPECT_GT(row_count, 0);
}

// Each record of `batch` must have one part.
StoredObject convert_to_format_1(const StoredObject& batch) {
  const SectionReader reader(batch.content.view(), kBatchFormat);
  SectionWriter writer({kBatchFormat.magic, kLegacyBatchVersion});
  for (size_t index = 0; index < kFirstLegacyPartSection; ++index) {
    writer.get_output() += reader.read_section(index);
    writer.end_section();
  }
  return {batch.id, SharedBytes(writer.finish_file())};
}

TEST(StoredReleaseTest, AFurtherMergeAppliesNewRoutesAndTheRulesOfAnUpgradedRouter) {
  constexpr Epoch kLegacyEpoch = 30'000'000;
  MemoryObjectStore store;
  const auto save_flow = [&](Epoch epoch, RouterId router, uint32_t flow_index) {
    const int64_t time_us = Timing().get_start_us(epoch) + kSecondUs;
    save_batches(store, {.epoch = epoch},
                 {{.key = make_flow_key(flow_index),
                   .context = {.router = router},
                   .parts = {{{1, 100, time_us, time_us}, {60, 60}}}}});
  };
  EpochMerger merger(kLegacyEpoch, {}, {});
  const auto merge_bytes = [&](bool may_share_path) {
    const MergeInput input{store.read_local(kLegacyEpoch), store.read_local(kLegacyEpoch - 1)};
    const auto get_result = [=](const Context&, const Context&) { return may_share_path; };
    return MergedEpoch(input, SharedBytes(merger.merge_objects(input, get_result)))
        .get_byte_count();
  };
  for (const RouterId router : {0, 1}) save_flow(kLegacyEpoch, router, 1);
  const EpochSnapshotPointer snapshot = store.read_local(kLegacyEpoch);
  for (const StoredObject& batch : snapshot->objects)
    store.write_quorum(convert_to_format_1(batch));
  EXPECT_EQ(merge_bytes(true), 100);
  EXPECT_EQ(merge_bytes(false), 200);
  save_flow(kLegacyEpoch - 1, 2, 2);
  EXPECT_EQ(merge_bytes(false), 100);
}

}  // namespace
}  // namespace flowstitch::collector
