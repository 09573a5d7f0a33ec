#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

#include "common/base/error.h"
#include "common/base/shared_bytes.h"

namespace flowstitch {

// Selects the Protocol Buffers type of Message::header. The values are sent on the wire.
enum class Channel : uint8_t {
  kTopology = 1,     // Feed to controller.
  kControl = 2,      // Between controller and router.
  kUpload = 3,       // Between a writer of objects and a collector.
  kReplication = 4,  // Between the replicas of a shard.
  kVersion = 5,      // Between a router or controller and a collector's version service.
  kStatus = 6,       // Controller to collector.
  kRevision = 7,     // Between any node and a collector, for revisions of the deployment.
  kTimeline = 8,     // Router or collector to collector.
  kClock = 9,        // Between any node and a collector.
  kTop = 10,         // Between a collector and an edge router, for the live view.
  kCompaction = 11,  // Between the replicas of a shard, about runs.
};

struct Message {
  Channel channel = Channel::kControl;
  SharedBytes header;
  SharedBytes payload;  // Optional bulk data, which is passed on without a copy.
};

template <typename Proto>
Message make_message(Channel channel, const Proto& header, SharedBytes payload = {}) {
  return {channel, SharedBytes(header.SerializeAsString()), std::move(payload)};
}

// Throws InputError if `bytes` is not a serialized Proto.
template <typename Proto>
Proto parse_proto(std::string_view bytes) {
  Proto proto;
  if (!proto.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    throw InputError("cannot parse {} bytes as {}", bytes.size(), proto.GetTypeName());
  }
  return proto;
}

}  // namespace flowstitch
