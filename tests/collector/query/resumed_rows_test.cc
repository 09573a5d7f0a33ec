#include "collector/query/resumed_rows.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "common/api/row_stream.h"

namespace flowstitch::collector {
namespace {

// Each router has ten consecutive rows, and src_port is the row's index.
std::vector<FlowRow> make_indexed_rows(uint16_t row_count) {
  std::vector<FlowRow> rows;
  for (uint16_t index = 0; index < row_count; ++index) {
    rows.push_back({.key = {.src_port = index}, .counters = {1, 40}, .epoch = 30'000'000});
    rows.back().context.router = index / 10;
  }
  return rows;
}

// All responses but the last are interrupted. Returns the sorted indexes of the received rows.
std::vector<int> receive_indexes(const std::vector<std::span<const FlowRow>>& responses,
                                 const ApiRequest& request = {}) {
  size_t response_count = 0;
  const auto send_request = [&](const ApiRequest& /*request*/, const ByteSink& sink) {
    std::string body;
    append_row_frames(responses.at(response_count++), RowKind::kFlows, body);
    const bool is_last = response_count == responses.size();
    if (is_last) append_frame(FrameType::kEnd, {}, body);
    sink(body);
    if (!is_last) throw InterruptedResponseError("the collector is paused");
  };
  std::vector<int> indexes;
  stream_resumed_rows(send_request, request, RowKind::kFlows, [&](std::span<const FlowRow> rows) {
    for (const FlowRow& row : rows) indexes.push_back(row.key.src_port);
  });
  std::ranges::sort(indexes);
  return indexes;
}

TEST(ResumedRowsTest, PassesEachRowOnceWhateverTheOrderOfTheResponses) {
  const std::vector<FlowRow> rows = make_indexed_rows(100);
  const std::vector<FlowRow> reversed(rows.rbegin(), rows.rend());
  std::vector<int> expected(rows.size());
  std::iota(expected.begin(), expected.end(), 0);
  EXPECT_EQ(receive_indexes({std::span(rows).first(35), std::span(reversed).first(12), reversed}),
            expected);
}

TEST(ResumedRowsTest, KeepsTheLimit) {
  const std::vector<FlowRow> rows = make_indexed_rows(100);
  EXPECT_EQ(
      receive_indexes({std::span(rows).subspan(1, 2), rows}, {.parameters = {{"limit", "4"}}}),
      (std::vector{0, 1, 2, 3}));
}

TEST(ResumedRowsTest, FailsIfASentRowHasChanged) {
  const std::vector<FlowRow> rows = make_indexed_rows(20);
  std::vector<FlowRow> revised = rows;
  revised[3].counters.bytes += 40;
  EXPECT_THROW(receive_indexes({std::span(rows).first(5), revised}), UnavailableError);
}

TEST(ResumedRowsTest, OmitsOldGroupsAndNoticesAnIncompleteOne) {
  const std::vector<FlowRow> rows = make_indexed_rows(100);
  for (const size_t first_sent_index : {0, 1}) {
    DeliveredRows delivered(RowKind::kFlows, {}, /*max_hash_count=*/15);
    delivered.select_new_rows(std::span(rows).first(55).subspan(first_sent_index));
    delivered.start_response();
    EXPECT_TRUE(std::ranges::equal(delivered.select_new_rows(rows), std::span(rows).subspan(55)));
    EXPECT_EQ(delivered.is_consistent(), first_sent_index == 0);
  }
}

}  // namespace
}  // namespace flowstitch::collector
