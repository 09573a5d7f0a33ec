#pragma once

#include "protocol/object.h"

namespace flowstitch {

// Saves objects on a quorum of every shard.
class ObjectSaver {
 public:
  virtual ~ObjectSaver() = default;

  // Retries until the object is saved, refused or forgotten.
  virtual void save_object(int64_t now_us, const StoredObject& object) = 0;
  virtual bool is_saved(const ObjectId& id) const = 0;
  // Frees the state of `id`, which may still become saved.
  virtual void forget_object(const ObjectId& id) = 0;
};

}  // namespace flowstitch
