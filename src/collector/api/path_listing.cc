#include "collector/api/path_listing.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "collector/api/coverage_json.h"
#include "common/api/json_text.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kChunkBytes = size_t{64} << 10;

class PathWriter {
 public:
  PathWriter(const Deployment& deployment, const EpochReport& report, bool has_details,
             const ByteSink& sink)
      : deployment_(deployment), report_(report), has_details_(has_details), sink_(sink) {
    for (const auto& router : deployment.routers) {
      names_.push_back(format_json_string(router.name) + ',');
    }
  }

  void write_path(const RoutedPath& path, double coverage) {
    buffer_ += std::exchange(separator_, ",\n");
    if (has_details_) {
      buffer_ += format_json(describe_path(deployment_, report_, path));
    } else {
      buffer_ += "{\"routers\":[";
      for (const RouterId router : path.routers) buffer_ += names_[router];
      buffer_.pop_back();
      if (coverage != last_coverage_) {
        last_coverage_ = coverage;
        coverage_text_ = fmt::format("],\"coverage\":{}", coverage);
      }
      buffer_ += coverage_text_;
      buffer_ += format_period(path.intervals);
    }
    if (buffer_.size() >= kChunkBytes) flush_buffer();
  }

  void flush_buffer() {
    sink_(buffer_);
    buffer_.clear();
  }

 private:
  // The end of a line. It names no period for a path that was routed throughout the epoch.
  const std::string& format_period(std::span<const TimeInterval> intervals) {
    if (std::ranges::equal(intervals, last_intervals_)) return period_text_;
    last_intervals_.assign(intervals.begin(), intervals.end());
    const int64_t duration_us = intervals[0].last_us + 1 - intervals[0].first_us;
    if (duration_us == deployment_.timing.epoch_us) return period_text_ = "}";
    return period_text_ =
               ",\"routed_intervals_us\":" + format_json(describe_intervals(intervals)) + "}";
  }

  const Deployment& deployment_;
  const EpochReport& report_;
  const bool has_details_;
  const ByteSink& sink_;
  std::vector<std::string> names_;  // Quoted, with a trailing comma.
  std::string_view separator_ = "\n";
  double last_coverage_ = -1;
  std::string coverage_text_;
  std::vector<TimeInterval> last_intervals_;
  std::string period_text_;
  std::string buffer_;
};

}  // namespace

void write_paths(const Deployment& deployment, const EpochReport& report,
                 const PathSelection& selection, bool has_details, const ByteSink& sink) {
  PathWriter writer(deployment, report, has_details, sink);
  visit_selected_paths(report.get_paths(), selection,
                       std::bind_front(&PathWriter::write_path, &writer));
  writer.flush_buffer();
}

}  // namespace flowstitch::collector
