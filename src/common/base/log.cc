#include "common/base/log.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <array>
#include <atomic>

namespace flowstitch {
namespace {

std::atomic<LogLevel> minimum_level{LogLevel::kInfo};

spdlog::logger create_logger() {
  spdlog::logger logger("flowstitch", std::make_shared<spdlog::sinks::stderr_sink_mt>());
  logger.set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l %v", spdlog::pattern_time_type::utc);
  return logger;
}

}  // namespace

void set_log_level(LogLevel level) { minimum_level = level; }

void write_log(LogLevel level, fmt::string_view format, fmt::format_args arguments) {
  if (level < minimum_level) return;
  static spdlog::logger logger = create_logger();
  constexpr std::array kLevels{spdlog::level::info, spdlog::level::warn, spdlog::level::err};
  logger.log(kLevels.at(static_cast<size_t>(level)), fmt::vformat(format, arguments));
}

}  // namespace flowstitch
