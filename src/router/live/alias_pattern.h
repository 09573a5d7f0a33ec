#pragma once

#include <regex.h>

#include <memory>
#include <optional>
#include <string>

namespace flowstitch::router {

// Finds a port's name in an interface's alias. Thread-safe.
class AliasPattern {
 public:
  // `pattern` is a POSIX extended regular expression. Throws InputError.
  explicit AliasPattern(const std::string& pattern);

  // Returns the text of the first group or, if the pattern has none, of the whole match.
  std::optional<std::string> find_port_name(const std::string& alias) const;

 private:
  std::shared_ptr<regex_t> expression_;
};

}  // namespace flowstitch::router
