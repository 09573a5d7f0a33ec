#pragma once

#include <stop_token>

#include "collector/replication/local_store.h"
#include "common/base/parallel.h"

namespace flowstitch::collector {

// Decodes all of `file`, and compares each batch that it lists with the store's batch or, for a
// stub, with the saved run. Throws CorruptDataError if `file` is damaged or differs, and
// UnavailableError if the store cannot supply a batch or after a stop request.
void verify_candidate(LocalStore& store, const RunFilePointer& file, const ThreadOptions& threads,
                      const std::stop_token& stop);

}  // namespace flowstitch::collector
