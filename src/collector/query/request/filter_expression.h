// Filter expressions in the syntax of nfdump. See docs/filters.md.
#pragma once

#include <optional>
#include <string_view>

#include "collector/query/scan/condition.h"
#include "common/config/deployment.h"

namespace flowstitch::collector {

inline constexpr size_t kMaxFilterBytes = 4096;
inline constexpr size_t kMaxFilterDepth = 32;

// Throws InputError.
Condition parse_filter_expression(std::string_view text, const Deployment& deployment);

// Accepts a name such as tcp, in either case.
std::optional<uint64_t> find_protocol_number(std::string_view name);

// Holds for a TCP flow that has all `required_flags` and none of `forbidden_flags`.
Condition make_tcp_flag_condition(uint64_t required_flags, uint64_t forbidden_flags);

}  // namespace flowstitch::collector
