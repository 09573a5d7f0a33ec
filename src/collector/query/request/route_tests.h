// The tests of a filter expression on the texts of a route.
#pragma once

#include <functional>
#include <optional>

#include "collector/query/request/filter_tokens.h"
#include "collector/query/scan/condition.h"

namespace flowstitch::collector {

// Parses `prefix`, `as-path`, `communities` or `community` with its values, and returns the test of
// the source's route. Returns nothing if the next token is another one.
std::optional<ValueTest> try_parse_route_text_test(FilterTokens& tokens);

// Holds if the source's AS path has one of `numbers`.
ValueTest make_path_number_test(ValueSet numbers);

}  // namespace flowstitch::collector
