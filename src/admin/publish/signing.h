#pragma once

#include <cstdint>

#include "common/config/secrets.h"
#include "common/revision/revision.h"

namespace flowstitch::admin {

struct SigningOptions {
  uint64_t number = 1;
  int64_t time_us = 0;
  RevisionPointer parent;       // May be null.
  bool names_ancestors = true;  // Without them, the revision replaces any with a lower number.
  bool is_offline = false;      // Shard 0 will not agree on it.
  FileContents replacements;    // For files of the directory.
};

// Signs the files in deployment.directory, which must have the authority's key. Throws InputError
// if a file is invalid, or if the nodes could not change to it from options.parent.
RevisionPointer create_revision(const Deployment& deployment, const SigningOptions& options);

// Empty if the directory has no key for them.
HashKeys decrypt_hash_keys(const Deployment& deployment, const Revision& revision);

}  // namespace flowstitch::admin
