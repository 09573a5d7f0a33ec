#include "client/console/sample_text.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "common/api/time_range.h"
#include "common/formats/text_table.h"

namespace flowstitch::client {

std::string format_sample_notes(const nlohmann::json& sample, bool is_quiet) {
  constexpr size_t kMaxListedGapCount = 5;
  const size_t gap_count = sample.at("gap_count");
  std::string text;
  if (!is_quiet) {
    text = fmt::format(
        "Estimates of the {} packets at {} edge router(s) from {} to {}, with 99% intervals.\n",
        sample.at("packets").get<std::string>(), sample.at("router_count").dump(),
        format_time(sample.at("start_us")), format_time(sample.at("end_us")));
  }
  if (sample.at("unseen_port_count") > 0) {
    text += fmt::format("{} port(s) of the filter have no sampled packet; check their names.\n",
                        sample.at("unseen_port_count").dump());
  }
  if (gap_count == 0) return text;
  text += fmt::format("The samples cover {} of the routers' time. The estimates lack the rest.\n",
                      format_coverage(sample.at("observed_share")));
  if (is_quiet) return text;
  for (size_t index = 0; index < std::min(gap_count, kMaxListedGapCount); ++index) {
    const nlohmann::json& gap = sample.at("gaps").at(index);
    text +=
        fmt::format("Gap: {} has no sample for {:.3f} s between {} and {}\n",
                    gap.at("router").get<std::string>(), convert_to_seconds(gap.at("missing_us")),
                    format_time(gap.at("start_us")), format_time(gap.at("end_us")));
  }
  if (gap_count > kMaxListedGapCount)
    text += fmt::format("{} more gaps; see --format json.\n", gap_count - kMaxListedGapCount);
  return text;
}

}  // namespace flowstitch::client
