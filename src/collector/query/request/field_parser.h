// Parameters whose values are field names. Every function throws InputError.
#pragma once

#include <string>
#include <vector>

#include "collector/query/scan/field_reader.h"
#include "common/api/route.h"

namespace flowstitch::collector {

// `parameter` names the source of `text` in an error message.
Field parse_field(const std::string& parameter, const std::string& text,
                  const std::vector<Field>& allowed_fields);

std::vector<Field> parse_fields(const ApiRequest& request, const std::string& parameter,
                                const std::vector<Field>& allowed_fields);

// An address field may have prefix lengths, as in src_addr/24 or src_addr/24/48.
std::vector<KeyField> parse_key_fields(const ApiRequest& request, const std::string& parameter);

}  // namespace flowstitch::collector
