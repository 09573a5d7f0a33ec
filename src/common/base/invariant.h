// Run-time checks of the conditions that the promises rest on. They are active in release builds.
#pragma once

#include <fmt/core.h>

#include <string>

namespace flowstitch {

// Logs the violation and aborts, so that the process writes and acknowledges nothing further.
[[noreturn]] void abort_on_violation(const char* file, int line, const char* condition,
                                     const std::string& details);

}  // namespace flowstitch

// The remaining arguments are a format string and its values, evaluated only on failure. Input from
// a file, peer or client must never be able to violate `condition`: throw InputError for that.
#define CHECK_INVARIANT(condition, ...)                                                           \
  do {                                                                                            \
    if (!(condition)) [[unlikely]] {                                                              \
      ::flowstitch::abort_on_violation(__FILE__, __LINE__, #condition, fmt::format(__VA_ARGS__)); \
    }                                                                                             \
  } while (false)
