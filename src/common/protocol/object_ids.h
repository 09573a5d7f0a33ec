// Object ids in messages: 23 little-endian bytes each.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "common/protocol/object.h"

namespace flowstitch {

std::string encode_object_ids(std::span<const ObjectId> ids);
inline std::string encode_object_id(const ObjectId& id) { return encode_object_ids({&id, 1}); }

// Both throw InputError if the size of `bytes` is wrong.
std::vector<ObjectId> decode_object_ids(std::string_view bytes);
ObjectId decode_object_id(std::string_view bytes);

// For log messages.
std::string format_object_id(const ObjectId& id);

}  // namespace flowstitch
