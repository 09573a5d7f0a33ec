#include "common/protocol/fence.h"

#include <xxhash.h>

#include "common/protocol/message.h"

namespace flowstitch {
namespace {

constexpr std::string_view kPartialFenceHeader = "flowstitch fence 2\n";

}  // namespace

StoredObject make_partial_fence(Epoch epoch, RouterId router, const pb::RangeTable& moved_ranges) {
  std::string content = std::string(kPartialFenceHeader) + moved_ranges.SerializeAsString();
  return {{.epoch = epoch,
           .kind = ObjectKind::kFence,
           .source = static_cast<uint16_t>(FenceKind::kPartial),
           .incarnation = XXH3_64bits(content.data(), content.size()),
           .sequence = router},
          SharedBytes(std::move(content))};
}

pb::RangeTable decode_partial_fence(std::string_view content) {
  if (!content.starts_with(kPartialFenceHeader))
    throw InputError("a partial fence does not have format 2");
  return parse_proto<pb::RangeTable>(content.substr(kPartialFenceHeader.size()));
}

}  // namespace flowstitch
