#pragma once

#include <initializer_list>
#include <string>
#include <string_view>
#include <vector>

namespace flowstitch::collector {

// A cursor over the words, quoted names and operators of a filter expression. Every function that
// reports an error throws InputError.
class FilterTokens {
 public:
  // `text` must outlive the cursor.
  explicit FilterTokens(std::string_view text);

  bool is_at_end() const { return index_ == tokens_.size(); }
  // Consumes the next token if it is one of `keywords`, in either case.
  bool accept_keyword(std::initializer_list<std::string_view> keywords);
  void expect_keyword(std::string_view keyword);

  // Consumes the next token and returns `*parse(token)`. If that is empty, it reports that the
  // filter lacks what `expected` describes.
  template <typename Parser>
  auto take_value(std::string_view expected, Parser parse) {
    if (is_at_end()) throw_unexpected_token(expected);
    const auto value = parse(tokens_[index_].text);
    if (!value) throw_unexpected_token(expected);
    ++index_;
    return *value;
  }

  // Calls `parse_item` for each item of a non-empty list in brackets. Commas are optional.
  template <typename ItemParser>
  void parse_list(ItemParser parse_item) {
    expect_keyword("[");
    do {
      parse_item();
      accept_keyword({","});
    } while (!accept_keyword({"]"}));
  }
  // The same after `in`, and otherwise for one item.
  template <typename ItemParser>
  void parse_items(ItemParser parse_item) {
    accept_keyword({"in"}) ? parse_list(parse_item) : parse_item();
  }

  // Empty at the end.
  std::string_view peek_token() const { return is_at_end() ? "" : tokens_[index_].text; }

  [[noreturn]] void throw_unexpected_token(std::string_view expected) const;

 private:
  struct Token {
    std::string_view text;
    size_t offset = 0;
    bool is_quoted = false;
  };

  std::vector<Token> tokens_;
  size_t index_ = 0;
};

}  // namespace flowstitch::collector
