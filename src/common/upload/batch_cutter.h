#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "common/upload/uploader.h"

namespace flowstitch {

// Removes the records of the moved ranges of `partial_fences`, which are the contents of those
// objects, from the batches among `objects`. These belong to one epoch of one router process, and
// end with its manifest. The results are exempt from fences, and the manifest claims none of those
// ranges. Throws Error if an object is malformed, or if `hash_keys` lacks the manifest's key.
std::vector<UploadObject> cut_batches(const std::vector<UploadObject>& objects,
                                      const std::set<std::string>& partial_fences,
                                      const std::map<uint32_t, HashKey>& hash_keys);

}  // namespace flowstitch
