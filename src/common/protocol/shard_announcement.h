// A shard saves this object before a revision that adds shards exists anywhere. See
// docs/formats/shard-announcement.md.
#pragma once

#include <cstdint>

#include "common/protocol/object.h"

namespace flowstitch {

struct ShardAnnouncement {
  uint16_t shard_count = 0;  // Including the added shards.
  Epoch first_epoch = 0;     // Of the first added shard.
};

inline constexpr ObjectKind kShardAnnouncementKind = ObjectKind::kVersion;

inline StoredObject encode_shard_announcement(const ShardAnnouncement& announcement) {
  return {
      {kPermanentEpoch, kShardAnnouncementKind, announcement.shard_count, announcement.first_epoch},
      SharedBytes("flowstitch shard announcement 1\n")};
}

inline ShardAnnouncement decode_shard_announcement(const ObjectId& id) {
  return {id.source, id.incarnation};
}

}  // namespace flowstitch
