#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "common/revision/revision.h"

namespace flowstitch {

using FileContents = std::map<std::string, std::string>;  // By PublishedFile::path.

// Returns a serialized pb::Revision of the files in deployment.directory, which must have the
// authority's key. `new_tables` replace the stored ones. Throws InputError if a file is invalid.
std::string create_revision(const Deployment& deployment, uint64_t number, int64_t now_us,
                            const FileContents& new_tables = {});

}  // namespace flowstitch
