#include "collector/billing/blob_store.h"

#include <algorithm>

#include "collector/billing/billing_object.h"

namespace flowstitch::collector {

pb::Blob write_blob(ObjectStore& store, std::string_view content) {
  pb::Blob blob;
  for (size_t offset = 0; offset < content.size(); offset += kMaxBlobPartBytes) {
    const StoredObject part =
        make_billing_object(kPermanentEpoch, ObjectKind::kBillingPart, 0,
                            std::string(content.substr(offset, kMaxBlobPartBytes)));
    store.write_quorum(part);
    blob.add_part_hashes(part.id.incarnation);
  }
  return blob;
}

std::string read_blob(ObjectStore& store, const pb::Blob& blob) {
  const auto parts = store.read_quorum_objects(kPermanentEpoch, {ObjectKind::kBillingPart});
  std::string content;
  for (const uint64_t hash : blob.part_hashes()) {
    const auto part = std::ranges::find(
        parts, hash, [](const StoredObject& object) { return object.id.incarnation; });
    if (part == parts.end()) {
      throw UnavailableError("the billing part with hash {:016x} is missing", hash);
    }
    content += part->content.view();
  }
  return content;
}

}  // namespace flowstitch::collector
