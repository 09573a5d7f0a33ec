// Completes an administration directory that was restored from a backup, from the nodes' reports.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "admin/publish/signing.h"
#include "common/config/deployment.h"
#include "common/revision/revision.pb.h"

namespace flowstitch {

// Adds the revocations, certificates and hash keys that only the cluster has. Renews the
// certificates if `is_outdated`, or if a node has later ones. Returns messages for the operator.
// Throws InputError if the operator must act before the directory can be published with
// `new_tables`. A collector must have accepted operator/api.token.
std::vector<std::string> recover_directory(const Deployment& deployment,
                                           const pb::NodeReports& reports, bool is_outdated,
                                           const FileContents& new_tables = {});

// Adds only the hash keys. Returns the `max_used_id` for add_hash_key: the greatest id among the
// routers' keys, or the time in Unix seconds if some active router's keys are unknown.
uint32_t prepare_key_rotation(const Deployment& deployment, const pb::NodeReports& reports,
                              int64_t now_us);

}  // namespace flowstitch
