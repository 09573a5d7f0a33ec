// The body of a query holds an address list, an AS table and a bucket set, in this order. Each is
// optional, and parameters give the sizes of the last two.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "common/api/route.h"

namespace flowstitch::collector {

inline constexpr const char* kAsTableSizeParameter = "as_table_bytes";
inline constexpr const char* kBucketSetSizeParameter = "bucket_set_bytes";

struct RequestBody {
  std::optional<std::string_view> address_list;
  std::string_view as_table;
  std::string_view bucket_set;
};

// Throws InputError.
RequestBody split_request_body(const ApiRequest& request);

// Appends `bytes` to the body, and states their size in `size_parameter`.
void append_body_part(const std::string& size_parameter, std::string_view bytes,
                      ApiRequest& request);

}  // namespace flowstitch::collector
