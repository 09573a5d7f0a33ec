#include "collector/billing/billing_object.h"

#include <xxhash.h>

#include <utility>

namespace flowstitch::collector {

StoredObject make_billing_object(Epoch partition, ObjectKind kind, uint32_t sequence,
                                 std::string content) {
  const ObjectId id{partition, kind, 0, XXH3_64bits(content.data(), content.size()), sequence};
  return {id, SharedBytes(std::move(content))};
}

}  // namespace flowstitch::collector
