#pragma once

#include <optional>
#include <string>

#include "common/base/file_descriptor.h"

namespace flowstitch {

// Returns a descriptor that holds an exclusive lock on the directory `path`, or nullopt if another
// descriptor holds one. Throws InputError for any other failure.
std::optional<FileDescriptor> try_lock_directory(const std::string& path);

}  // namespace flowstitch
