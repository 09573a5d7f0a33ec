// The part of Replica that answers routers, controllers and the feed.
#include <algorithm>

#include "collector/replication/replica.h"
#include "common/base/log.h"
#include "common/batch/batch_reader.h"
#include "common/protocol/fence.h"
#include "common/protocol/manifest.pb.h"
#include "common/protocol/object_ids.h"

namespace flowstitch::collector {
namespace {

bool is_router_object(const ObjectId& id) {
  return id.kind == ObjectKind::kBatch || id.kind == ObjectKind::kManifest;
}

bool is_authorized(NodeId writer, const ObjectId& id) {
  if (id.epoch < kFirstTimedEpoch) return false;
  if (writer.role == Role::kRouter) return is_router_object(id) && id.source == writer.index;
  if (writer.role == Role::kFeed) return id.kind == ObjectKind::kRoutingHistory;
  return writer.role == Role::kController &&
         (id.kind == ObjectKind::kVersion || id.kind == ObjectKind::kFence);
}

// A stored object that cannot be decoded would fail every query or report of its epoch.
bool is_well_formed(const ObjectId& id, std::string_view content) {
  try {
    if (id.kind == ObjectKind::kManifest) parse_proto<pb::Manifest>(content);
    if (id.kind != ObjectKind::kBatch) return true;
    const BatchReader reader(content);
    reader.load_all_sections();
    const BatchInfo& info = reader.get_info();
    const ObjectId stated_id{info.epoch, id.kind, info.router, info.incarnation, info.sequence};
    if (stated_id != id) throw InputError("its content is {}", format_object_id(stated_id));
    return true;
  } catch (const Error& error) {
    log_error("refusing {}: {}", format_object_id(id), error.what());
    return false;
  }
}

}  // namespace

void Replica::handle_upload(int64_t now_us, NodeId source, const Message& message) {
  const auto upload = parse_proto<pb::Upload>(message.header.view());
  const ObjectId id = decode_object_id(upload.id());
  if (!is_authorized(source, id)) {
    throw InputError("its certificate does not allow it to write {}", format_object_id(id));
  }
  // A restarted replica does not catch up on later epochs, so none may be acknowledged early.
  if (id.kind != ObjectKind::kFence &&
      id.epoch > timing_.get_epoch(now_us + timing_.get_guard_us())) {
    return send_upload_reply(source, id, pb::UploadReply::DEFERRED);
  }
  const std::optional<uint64_t> stored_checksum = store_.find_verified_checksum(id);
  if (stored_checksum && stored_checksum != upload.checksum() && is_router_object(id)) {
    log_error("refusing {}: it is stored with other content", format_object_id(id));
    return send_upload_reply(source, id, pb::UploadReply::REFUSED);
  }
  if (!stored_checksum && !writer_.is_pending(id)) {
    if (is_refused(now_us, id)) return send_upload_reply(source, id, pb::UploadReply::REFUSED);
    if (!writer_.can_accept(now_us)) return;
    if (upload.is_probe()) return send_upload_reply(source, id, pb::UploadReply::MISSING);
    if (!is_well_formed(id, message.payload.view())) {
      return send_upload_reply(source, id, pb::UploadReply::REFUSED);
    }
    writer_.add_object(now_us, id, message.payload, upload.checksum());
  }
  if (!is_caught_up(id.epoch, id.epoch)) send_upload_reply(source, id, pb::UploadReply::DEFERRED);
  unanswered_uploads_.emplace(id, source);
}

bool Replica::is_refused(int64_t now_us, const ObjectId& id) {
  if (is_expired(id.epoch, store_.get_first_retained_epoch())) return true;
  if (id.kind == ObjectKind::kFence) {
    return id.epoch <= timing_.get_epoch(now_us + timing_.get_guard_us());
  }
  return is_router_object(id) && std::ranges::any_of(store_.list_ids(id.epoch, ObjectKind::kFence),
                                                     [&](const ObjectId& fence) {
                                                       return is_fence_for_router(fence, id.source);
                                                     });
}

void Replica::send_acknowledgements() {
  std::erase_if(unanswered_uploads_, [&](const auto& upload) {
    const auto& [id, writer] = upload;
    if (writer_.is_pending(id) || !is_caught_up(id.epoch, id.epoch)) return false;
    if (writer_.get_error().empty() && store_.contains_object(id)) {
      send_upload_reply(writer, id, pb::UploadReply::DURABLE);
    }
    return true;
  });
}

void Replica::send_upload_reply(NodeId writer, const ObjectId& id, pb::UploadReply::Status status) {
  pb::UploadReply reply;
  reply.set_id(encode_object_id(id));
  reply.set_status(status);
  for (const uint64_t incarnation : peers_.get_incarnations()) reply.add_incarnations(incarnation);
  transport_.send_message(writer, make_message(Channel::kUpload, reply));
}

}  // namespace flowstitch::collector
