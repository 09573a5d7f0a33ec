// Logging to standard error. spdlog stays out of this header to keep compile times low.
#pragma once

#include <fmt/core.h>

namespace flowstitch {

enum class LogLevel { kInfo, kWarning, kError, kOff };

// Discards messages below `level`. Thread-safe, as is every function here.
void set_log_level(LogLevel level);

void write_log(LogLevel level, fmt::string_view format, fmt::format_args arguments);

template <typename... Arguments>
void log_info(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log(LogLevel::kInfo, format, fmt::make_format_args(arguments...));
}

template <typename... Arguments>
void log_warning(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log(LogLevel::kWarning, format, fmt::make_format_args(arguments...));
}

template <typename... Arguments>
void log_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log(LogLevel::kError, format, fmt::make_format_args(arguments...));
}

}  // namespace flowstitch
