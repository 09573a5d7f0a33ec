#pragma once

#include <fmt/core.h>

#include <stdexcept>

namespace flowstitch {

// An operation failed. Exit status 1, HTTP status 500.
class Error : public std::runtime_error {
 public:
  template <typename... Arguments>
  explicit Error(fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : std::runtime_error(fmt::vformat(format, fmt::make_format_args(arguments...))) {}
};

// A file, option, request or message is invalid. Exit status 2, HTTP status 400.
class InputError : public Error {
 public:
  using Error::Error;
};

// No quorum or peer answered; a retry may succeed. Exit status 1, HTTP status 503.
class UnavailableError : public Error {
 public:
  using Error::Error;
};

}  // namespace flowstitch
