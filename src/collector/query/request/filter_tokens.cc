#include "collector/query/request/filter_tokens.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "common/base/error.h"
#include "common/formats/text.h"

namespace flowstitch::collector {
namespace {

// `text` starts with neither white space, a quote nor a comment.
size_t get_token_size(std::string_view text) {
  for (const std::string_view symbol : {"&&", "||", "==", ">=", "<="}) {
    if (text.starts_with(symbol)) return symbol.size();
  }
  return std::clamp<size_t>(text.find_first_of(" \t\r\n()[],!<>=&|#"), 1, text.size());
}

}  // namespace

FilterTokens::FilterTokens(std::string_view text) {
  for (std::string_view rest = trim_spaces(text); !rest.empty(); rest = trim_spaces(rest)) {
    const size_t offset = rest.data() - text.data();
    if (rest[0] == '#') {
      take_line(rest);
    } else if (rest[0] == '"' || rest[0] == '\'') {
      const size_t end = rest.find(rest[0], 1);
      if (end == std::string_view::npos) {
        throw InputError("filter: the quote at position {} is not closed", offset + 1);
      }
      tokens_.push_back({rest.substr(1, end - 1), offset, true});
      rest.remove_prefix(end + 1);
    } else {
      tokens_.push_back({rest.substr(0, get_token_size(rest)), offset});
      rest.remove_prefix(tokens_.back().text.size());
    }
  }
}

bool FilterTokens::accept_keyword(std::initializer_list<std::string_view> keywords) {
  if (is_at_end() || tokens_[index_].is_quoted ||
      std::ranges::count(keywords, absl::AsciiStrToLower(std::string(peek_token()))) == 0) {
    return false;
  }
  ++index_;
  return true;
}

void FilterTokens::expect_keyword(std::string_view keyword) {
  if (!accept_keyword({keyword})) throw_unexpected_token(quote_text(keyword));
}

void FilterTokens::throw_unexpected_token(std::string_view expected) const {
  if (is_at_end()) throw InputError("filter: expected {} at its end", expected);
  throw InputError("filter: expected {} at position {}, but found {}", expected,
                   tokens_[index_].offset + 1, quote_text(peek_token()));
}

}  // namespace flowstitch::collector
