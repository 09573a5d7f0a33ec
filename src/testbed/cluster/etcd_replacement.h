#pragma once

#include "common/config/deployment.h"

namespace flowstitch::testbed {

// Removes a member from the etcd cluster and adds it with a new id, as an operator must before a
// member returns with an empty disk. Retries for a minute, then throws Error.
void replace_etcd_member(const Deployment& deployment, size_t member_index);

}  // namespace flowstitch::testbed
