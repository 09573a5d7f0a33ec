// Stores bytes of any length in the permanent partition, as parts that replicas can copy.
#pragma once

#include <string>
#include <string_view>

#include "collector/billing/billing.pb.h"
#include "common/protocol/object_store.h"

namespace flowstitch::collector {

inline constexpr size_t kMaxBlobPartBytes = size_t{16} << 20;

// Both use a quorum and throw UnavailableError.
pb::Blob write_blob(ObjectStore& store, std::string_view content);
std::string read_blob(ObjectStore& store, const pb::Blob& blob);

}  // namespace flowstitch::collector
