#pragma once

#include <string>

#include "common/batch/batch_reader.h"
#include "common/protocol/object.h"

namespace flowstitch::collector {

// Holds one thread's copy of one batch at a time, so that a merge neither keeps an epoch's batches
// in memory nor depends on their files staying readable.
class BatchCopier {
 public:
  // The result is verified, and valid until the next call. Throws CorruptDataError.
  BatchReader copy_batch(const StoredObject& batch);

 private:
  std::string buffer_;
};

}  // namespace flowstitch::collector
