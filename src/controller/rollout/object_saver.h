#pragma once

#include <map>

#include "common/upload/uploader.h"
#include "controller/config/controller_config.h"

namespace flowstitch::controller {

// Saves objects on a quorum of every shard, and remembers the results until they are forgotten.
class ObjectSaver {
 public:
  ObjectSaver(const ControllerConfig& config, Transport& transport)
      : controller_index_(config.index),
        next_incarnation_(config.incarnation),
        uploader_(
            {.timing = config.timing, .shards = config.shards, .max_memory_bytes = kMaxMemoryBytes},
            transport, [this](int64_t /*now_us*/, const UploadResult& result) {
              if (is_saved_.contains(result.id)) is_saved_[result.id] = result.is_saved;
            }) {}

  // Returns the object's id. The upload continues even if the object is forgotten.
  ObjectId save_object(int64_t now_us, Epoch epoch, ObjectKind kind, uint32_t sequence,
                       SharedBytes content) {
    // A later term may save the same content again, and the uploader needs a new id for that.
    const ObjectId id{epoch, kind, controller_index_, next_incarnation_++, sequence};
    is_saved_[id] = false;
    uploader_.add_objects(now_us, {{{id, std::move(content)}}});
    return id;
  }
  bool is_saved(const ObjectId& id) const { return is_saved_.at(id); }
  bool is_saved_on_any_shard(const ObjectId& id) const {
    return is_saved(id) || uploader_.is_saved_on_any_shard(id);
  }
  void forget_object(const ObjectId& id) { is_saved_.erase(id); }

  // The owner passes every message and tick on to it.
  StateMachine& get_uploader() { return uploader_; }

 private:
  static constexpr uint64_t kMaxMemoryBytes = uint64_t{128} << 20;

  uint16_t controller_index_;
  uint64_t next_incarnation_;
  std::map<ObjectId, bool> is_saved_;
  Uploader uploader_;
};

}  // namespace flowstitch::controller
