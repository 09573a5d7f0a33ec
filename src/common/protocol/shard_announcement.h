// A shard saves this object before a revision that adds shards exists anywhere. See
// docs/formats/shard-announcement.md.
#pragma once

#include <cstdint>

#include "common/protocol/object.h"

namespace flowstitch {

struct ShardAnnouncement {
  uint16_t shard_count = 0;  // Including the added shards.
  Epoch first_epoch = 0;     // Of the first added shard.
  // The announcement is void once a revision with this number or a later one lacks the shards.
  // 0 in release 0.6.0, whose announcements are never void.
  uint32_t revision_number = 0;
};

inline constexpr ObjectKind kShardAnnouncementKind = ObjectKind::kVersion;

inline StoredObject encode_shard_announcement(const ShardAnnouncement& announcement) {
  return {{kPermanentEpoch, kShardAnnouncementKind, announcement.shard_count,
           announcement.first_epoch, announcement.revision_number},
          SharedBytes("flowstitch shard announcement 1\n")};
}

inline ShardAnnouncement decode_shard_announcement(const ObjectId& id) {
  return {id.source, id.incarnation, id.sequence};
}

}  // namespace flowstitch
