#include "collector/merge/batch_copier.h"

#include "collector/merge/merge_input.h"
#include "common/protocol/object_ids.h"
#include "common/storage/readable_memory.h"

namespace flowstitch::collector {

BatchReader BatchCopier::copy_batch(const StoredObject& batch) {
  const size_t size = batch.content.size();
  if (buffer_.size() < size) buffer_.resize(size);
  if (!try_copy_memory(batch.content.view(), buffer_.data()))
    throw CorruptDataError("cannot read {}", format_object_id(batch.id));
  BatchReader reader = open_stored_batch({batch.id, {nullptr, {buffer_.data(), size}}});
  reader.load_all_sections();
  return reader;
}

}  // namespace flowstitch::collector
