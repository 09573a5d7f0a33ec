#include "collector/api/pair_listing.h"

#include <fmt/compile.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "common/api/json_text.h"

namespace flowstitch::collector {
namespace {

// The cells of groups are rounded down to multiples of its inverse, which halves the response.
constexpr double kGroupCoverageScale = 100'000;

struct PairCell {
  double listed_coverage = HUGE_VAL;  // The least of its pairs. Infinite without a path.
  uint32_t worst_pair = 0;            // ingress offset * group size + egress offset.
};

// By ingress group and then by egress group.
std::vector<PairCell> list_pair_cells(const EpochReport& report, size_t group_size, size_t size) {
  const std::vector<RouterId>& routers = report.get_edge_routers();
  std::vector<PairCell> cells(size * size);
  for (size_t egress = 0; egress < routers.size(); ++egress) {
    for (size_t ingress = 0; ingress < routers.size(); ++ingress) {
      const double coverage = report.get_paths()
                                  .get_pair_coverage(routers[ingress], routers[egress])
                                  .value_or(HUGE_VAL);
      PairCell& cell = cells[ingress / group_size * size + egress / group_size];
      if (coverage >= cell.listed_coverage) continue;
      cell = {coverage,
              static_cast<uint32_t>(ingress % group_size * group_size + egress % group_size)};
    }
  }
  return cells;
}

// An infinite result of `get_value(row, column)` becomes null.
void write_matrix(std::string_view name, size_t size, const auto& get_value, const ByteSink& sink) {
  sink(fmt::format(",\"{}\":[", name));
  fmt::memory_buffer text;
  for (size_t row = 0; row < size; ++row) {
    text.clear();
    for (size_t column = 0; column < size; ++column) {
      text.append(std::string_view(column > 0 ? "," : row > 0 ? ",[" : "["));
      if (const auto value = get_value(row, column); std::isinf(value)) {
        text.append(std::string_view("null"));
      } else {
        fmt::format_to(fmt::appender(text), FMT_COMPILE("{}"), value);
      }
    }
    text.push_back(']');
    sink({text.data(), text.size()});
  }
  sink("]");
}

}  // namespace

void write_pairs(const Deployment& deployment, const EpochReport& report, size_t max_size,
                 const ByteSink& sink) {
  const std::vector<RouterId>& routers = report.get_edge_routers();
  const size_t group_size = std::max<size_t>((routers.size() + max_size - 1) / max_size, 1);
  const size_t size = (routers.size() + group_size - 1) / group_size;
  const std::vector<PairCell> cells = list_pair_cells(report, group_size, size);
  const std::shared_ptr<const PairMatrix> bounds = report.get_pair_bounds(group_size);

  std::vector<std::string> names;
  for (const RouterId router : routers) {
    names.push_back(format_json_string(deployment.routers[router].name));
  }
  sink(fmt::format(R"({{"epoch":{},"routers":[{}],"group_size":{})", report.get_summary().epoch(),
                   fmt::join(names, ","), group_size));
  const auto round_coverage = [&](double coverage) {
    return group_size == 1 ? coverage
                           : std::floor(coverage * kGroupCoverageScale) / kGroupCoverageScale;
  };
  const auto get_listed_coverage = [&](size_t row, size_t column) {
    return round_coverage(cells[row * size + column].listed_coverage);
  };
  const auto get_min_coverage = [&](size_t row, size_t column) {
    const double listed = get_listed_coverage(row, column);
    return std::isinf(listed) ? listed : std::min(listed, round_coverage((*bounds)[row][column]));
  };
  write_matrix("min_coverage", size, get_min_coverage, sink);
  write_matrix("min_listed_coverage", size, get_listed_coverage, sink);
  if (group_size > 1) {
    write_matrix(
        "worst_pair", size,
        [&](size_t row, size_t column) { return cells[row * size + column].worst_pair; }, sink);
  }
  sink("}");
}

}  // namespace flowstitch::collector
