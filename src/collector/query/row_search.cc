#include "collector/query/row_search.h"

#include <algorithm>
#include <atomic>
#include <nlohmann/json.hpp>

namespace flowstitch::collector {
namespace {

std::vector<Field> list_unused_fields(const Query& query) {
  if (query.format == ResultFormat::kBinary) return {};
  const auto is_shown = [&](Field field) { return std::ranges::count(query.fields, field) > 0; };
  std::vector<Field> fields = list_fields(kFlowField | kRecordField);
  std::erase_if(fields, [&](Field field) {
    return is_shown(field) || (is_router_field(field) && is_shown(Field::kIngressRouters));
  });
  return fields;
}

}  // namespace

void stream_rows(const ClusterScanner& scanner, const ThreadRowHandler& handle_rows) {
  const Query& query = scanner.get_query();
  const std::vector<Field> unused_fields = list_unused_fields(query);
  std::atomic<uint64_t> row_count = 0;
  const auto pass_rows = [&](std::span<const FlowRow> rows, size_t thread_index,
                             const SortedSegment* segment = nullptr) {
    const uint64_t remaining_count =
        query.limit - std::min(query.limit, row_count.fetch_add(rows.size()));
    handle_rows(rows.first(std::min(rows.size(), remaining_count)), thread_index, segment);
    return rows.size() < remaining_count;
  };
  scanner.stream_shards(
      [&](FieldReader& reader, RowSelection rows, size_t thread_index) {
        RowChunk& chunk = reader.get_chunk();
        return pass_rows(chunk.read_rows(rows, unused_fields), thread_index, chunk.find_segment());
      },
      pass_rows);
}

uint64_t find_top_rows(const ClusterScanner& scanner, TopRows& top_rows) {
  std::atomic<uint64_t> row_count = 0;
  const RowOrder order = top_rows.get_order();
  const auto add_rows = [&](std::span<const FlowRow> rows) {
    for (const FlowRow& row : rows) top_rows.add_row({row});
  };
  const auto add_candidates = [&](FieldReader& reader, RowSelection rows, size_t /*thread_index*/) {
    row_count += rows.size();
    ValueBlock values;
    reader.read_values(order.field, rows, values);
    const uint64_t min_rank = top_rows.get_min_rank();
    std::vector<uint32_t> candidates;
    for (size_t index = 0; index < rows.size(); ++index) {
      if (order.get_rank(values[index]) >= min_rank) candidates.push_back(rows[index]);
    }
    if (!candidates.empty()) add_rows(reader.get_chunk().read_rows(candidates, {}));
    return true;
  };
  const auto add_summary = [&](FrameType /*type*/, std::string_view summary) {
    row_count += nlohmann::json::parse(summary).at("row_count").get<uint64_t>();
  };
  scanner.scan_shards(scanner.get_shard_request(), add_candidates, [&](size_t /*thread_index*/) {
    return RowStreamDecoder(add_rows, add_summary);
  });
  return row_count;
}

}  // namespace flowstitch::collector
