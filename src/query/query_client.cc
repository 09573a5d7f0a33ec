#include "query/query_client.h"

#include <nlohmann/json.hpp>

#include "api/time_range.h"
#include "base/error.h"
#include "query/row_stream.h"

namespace flowstitch {
namespace {

// Rounds down, so that only full coverage appears as 100%.
std::string format_coverage(double share) {
  return fmt::format("{:g}%", std::floor(share * 1e6) / 1e4);
}

}  // namespace

std::string stream_query(const ApiClient& client, ApiRequest request, const ByteSink& sink) {
  request.parameters.emplace("summary", "true");
  std::string summary;
  if (request.get_text("format") == "binary") {
    RowStreamDecoder decoder(
        [](auto /*rows*/) {},
        [&](FrameType /*type*/, std::string_view payload) { summary = payload; });
    client.stream(request, [&](std::string_view bytes) {
      if (summary.empty()) decoder.add_bytes(bytes);
      sink(bytes);
    });
    return summary;
  }
  client.stream(request, [&](std::string_view bytes) {
    if (!summary.ends_with('\n')) {
      const size_t size = std::min(bytes.find('\n'), bytes.size() - 1) + 1;
      summary += bytes.substr(0, size);
      bytes.remove_prefix(size);
    }
    sink(bytes);
  });
  return summary;
}

void stream_flow_rows(const ApiClient& client, ApiRequest request,
                      const FlowRowHandler& handle_rows) {
  request.parameters.emplace("format", "binary");
  RowStreamDecoder decoder(handle_rows);
  client.stream(request, [&](std::string_view bytes) { decoder.add_bytes(bytes); });
  decoder.check_end();
}

std::string format_query_summary(const std::string& summary_json) {
  constexpr size_t kMaxListedGapCount = 10;
  const auto coverage = nlohmann::json::parse(summary_json).at("coverage");
  std::string text =
      fmt::format("Coverage from {} to {}: {} of flows expected, at least {} on every path\n",
                  format_time(coverage.at("start_us")), format_time(coverage.at("end_us")),
                  format_coverage(coverage.at("expected_coverage")),
                  format_coverage(coverage.at("min_coverage")));
  if (!coverage.at("is_final")) text += "More records may still arrive for this period.\n";
  const uint64_t unreported_count = coverage.at("epoch_count").get<uint64_t>() -
                                    coverage.at("reported_epoch_count").get<uint64_t>();
  if (unreported_count > 0)
    text += fmt::format("Gap: {} epoch(s) have no report\n", unreported_count);
  const nlohmann::json& gaps = coverage.at("gaps");
  const size_t listed_count = std::min(gaps.size(), kMaxListedGapCount);
  for (size_t index = 0; index < listed_count; ++index) {
    const nlohmann::json& gap = gaps[index];
    text += fmt::format(
        "Gap: {}{} in {} epoch(s), {:.3g}% of flows\n", gap.at("reason").get<std::string>(),
        gap.at("router").is_null() ? "" : " at router " + gap.at("router").dump(),
        gap.at("epoch_count").get<uint64_t>(), 100 * gap.at("expected_loss").get<double>());
  }
  if (const size_t gap_count = coverage.at("gap_count"); gap_count > listed_count) {
    text += fmt::format("{} more gaps; see `flowstitch coverage`.\n", gap_count - listed_count);
  }
  return text;
}

}  // namespace flowstitch
