// What all stored objects of billing have in common. See docs/formats/billing.md.
#pragma once

#include <span>
#include <string>

#include "collector/billing/registry.h"
#include "common/base/error.h"
#include "common/protocol/message.h"
#include "common/protocol/object.h"

namespace flowstitch::collector {

// The id has a hash of `content` and does not name the writer, so equal writes give one object.
StoredObject make_billing_object(Epoch partition, ObjectKind kind, uint32_t sequence,
                                 std::string content);

// `objects` are sorted by sequence number.
inline uint32_t get_next_sequence(std::span<const StoredObject> objects) {
  return objects.empty() ? 0 : objects.back().id.sequence + 1;
}

template <typename Proto>
Proto parse_object(const StoredObject& object, uint32_t format_version = kBillingFormatVersion) {
  auto proto = parse_proto<Proto>(object.content.view());
  if (proto.format_version() != format_version) {
    throw Error("a stored {} has format version {}; this release reads version {}",
                proto.GetTypeName(), proto.format_version(), format_version);
  }
  return proto;
}

}  // namespace flowstitch::collector
