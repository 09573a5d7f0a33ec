#include "collector/query/request/route_tests.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <set>

#include "collector/bgp/route_history.h"
#include "common/address_list/address_notation.h"

namespace flowstitch::collector {
namespace {

std::optional<uint64_t> try_hash_prefix(std::string_view text) {
  const std::optional<AddressRange> range = try_parse_range_notation(text);
  const std::optional<RoutePrefix> prefix = range ? find_route_prefix(*range) : std::nullopt;
  const bool has_length = text.find('/') != std::string_view::npos;
  return prefix && has_length ? std::optional(hash_route_prefix(*prefix)) : std::nullopt;
}

std::optional<uint64_t> try_hash_path(std::string_view text) {
  if (text.find_first_not_of("0123456789 ,{}()[]") != std::string_view::npos) return std::nullopt;
  return hash_route_text(
      absl::StrJoin(absl::StrSplit(std::string(text), ' ', absl::SkipEmpty()), " "));
}

std::optional<uint64_t> try_hash_communities(std::string_view text) {
  const std::optional<std::string> communities = normalize_communities(text);
  return communities ? std::optional(hash_route_text(*communities)) : std::nullopt;
}

std::optional<std::string> try_parse_one_community(std::string_view text) {
  const bool is_one_word = !text.empty() && text.find(' ') == std::string_view::npos;
  return is_one_word ? normalize_communities(text) : std::nullopt;
}

ValueTest parse_equality_test(FilterTokens& tokens, Field field, std::string_view expected,
                              std::optional<uint64_t> (*try_hash)(std::string_view)) {
  std::vector<ValueRange> ranges;
  tokens.parse_items([&] {
    const uint64_t value = tokens.take_value(expected, [&](std::string_view text) {
      return text == kUnroutedText ? kUnroutedValue : try_hash(text);
    });
    ranges.push_back({value, value});
  });
  return {field, ValueSet(std::move(ranges))};
}

ValueTest parse_community_test(FilterTokens& tokens) {
  std::set<std::string, std::less<>> communities;
  tokens.parse_items([&] {
    communities.insert(tokens.take_value("a community such as 64500:100, 64500:1:2 or no-export",
                                         try_parse_one_community));
  });
  return {Field::kSrcCommunities, ValueSet({}), [communities](std::string_view text) {
            for (const absl::string_view word :
                 absl::StrSplit(absl::string_view(text.data(), text.size()), ' ')) {
              if (communities.contains(std::string_view(word.data(), word.size()))) return true;
            }
            return false;
          }};
}

}  // namespace

std::optional<ValueTest> try_parse_route_text_test(FilterTokens& tokens) {
  if (tokens.accept_keyword({"prefix"})) {
    return parse_equality_test(tokens, Field::kSrcPrefix, "a prefix with its length",
                               try_hash_prefix);
  }
  if (tokens.accept_keyword({"as-path"})) {
    return parse_equality_test(tokens, Field::kSrcAsPath, "an AS path such as '64496 64500'",
                               try_hash_path);
  }
  if (tokens.accept_keyword({"communities"})) {
    return parse_equality_test(tokens, Field::kSrcCommunities,
                               "communities such as '64500:100 64500:200'", try_hash_communities);
  }
  if (tokens.accept_keyword({"community"})) return parse_community_test(tokens);
  return std::nullopt;
}

ValueTest make_path_number_test(ValueSet numbers) {
  return {Field::kSrcAsPath, ValueSet({}), [numbers = std::move(numbers)](std::string_view text) {
            return std::ranges::any_of(list_path_numbers(text),
                                       std::bind_front(&ValueSet::contains, &numbers));
          }};
}

}  // namespace flowstitch::collector
