#include "common/protocol/object_ids.h"

#include "common/base/error.h"

namespace flowstitch {
namespace {

constexpr size_t kIdBytes = 23;

template <typename Id, typename Visit>
void visit_fields(Id& id, Visit visit) {
  visit(id.epoch);
  visit(id.kind);
  visit(id.source);
  visit(id.incarnation);
  visit(id.sequence);
}

}  // namespace

std::string encode_object_ids(std::span<const ObjectId> ids) {
  std::string bytes;
  bytes.reserve(ids.size() * kIdBytes);
  for (const ObjectId& id : ids) {
    visit_fields(id, [&](const auto& field) {
      bytes.append(reinterpret_cast<const char*>(&field), sizeof field);
    });
  }
  return bytes;
}

std::vector<ObjectId> decode_object_ids(std::string_view bytes) {
  std::vector<ObjectId> ids;
  for (size_t offset = 0; offset < bytes.size(); offset += kIdBytes) {
    ids.push_back(decode_object_id(bytes.substr(offset, kIdBytes)));
  }
  return ids;
}

ObjectId decode_object_id(std::string_view bytes) {
  if (bytes.size() != kIdBytes) {
    throw InputError("an object id has {} bytes; expected {}", bytes.size(), kIdBytes);
  }
  ObjectId id;
  visit_fields(id, [&](auto& field) {
    bytes.remove_prefix(bytes.copy(reinterpret_cast<char*>(&field), sizeof field));
  });
  return id;
}

std::string format_object_id(const ObjectId& id) {
  return fmt::format("object (epoch {}, kind {}, source {}, incarnation {}, sequence {})", id.epoch,
                     static_cast<int>(id.kind), id.source, id.incarnation, id.sequence);
}

}  // namespace flowstitch
