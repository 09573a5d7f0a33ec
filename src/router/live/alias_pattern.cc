#include "router/live/alias_pattern.h"

#include <array>

#include "common/base/error.h"
#include "common/formats/text.h"

namespace flowstitch::router {

AliasPattern::AliasPattern(const std::string& pattern) {
  auto expression = std::make_unique<regex_t>();
  if (const int error = regcomp(expression.get(), pattern.c_str(), REG_EXTENDED); error != 0) {
    std::array<char, 128> message{};
    regerror(error, expression.get(), message.data(), message.size());
    throw InputError("the alias pattern {} is invalid: {}", quote_text(pattern), message.data());
  }
  expression_.reset(expression.release(), [](regex_t* compiled) {
    regfree(compiled);
    delete compiled;
  });
}

std::optional<std::string> AliasPattern::find_port_name(const std::string& alias) const {
  std::array<regmatch_t, 2> matches{};
  if (regexec(expression_.get(), alias.c_str(), matches.size(), matches.data(), 0) != 0)
    return std::nullopt;
  const regmatch_t match = matches[expression_->re_nsub > 0 ? 1 : 0];
  if (match.rm_so < 0) return std::nullopt;
  const std::string_view name =
      trim_spaces(std::string_view(alias).substr(match.rm_so, match.rm_eo - match.rm_so));
  return name.empty() ? std::nullopt : std::optional(std::string(name));
}

}  // namespace flowstitch::router
