// The administration directory is a working copy of a revision. Before it is signed, it takes over
// what later revisions have changed, so that a restored backup undoes nothing.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/revision/revision.h"

namespace flowstitch::admin {

using Messages = std::vector<std::string>;  // For the operator.

// What `publish` knows of the cluster.
struct KnownRevisions {
  std::vector<RevisionPointer> revisions;  // Distinct. More than one if some node is behind.
  // The tokens that any collector accepts. Empty if none has answered.
  std::optional<std::set<std::string>> token_digests;
  // As AccessList::revoked_keys, for those that two collectors have. A copy of access.toml can
  // bring them without a revision. One collector does not suffice, because it may be compromised.
  std::map<std::string, std::string> confirmed_revocations;

  void add_revision(const RevisionPointer& revision);  // Ignores null.
  // The parent of the next revision, or null.
  RevisionPointer get_newest() const;
};

// deployment.toml without its `draft` lines, the links, the demands and the tables. These files
// name each other's routers, so they are merged as one.
FileContents read_configuration(const Deployment& deployment);

// Merges `known` into the directory, which the caller has locked, and returns its deployment.
// Revocations, certificates and hash keys are only added. If both the directory and the cluster
// have changed the configuration, throws InputError, or with `is_forced` takes that of the cluster.
Deployment merge_revisions(const Deployment& deployment, const KnownRevisions& known,
                           bool is_forced, Messages& messages);

// Adds only the hash keys. Throws InputError if one replaces an unpublished key with the same id.
void merge_hash_keys(const Deployment& deployment, const KnownRevisions& known);

// Call before `revision` is sent, because a request that fails may still take effect.
void record_signed_revision(const Deployment& deployment, const Revision& revision);
// Makes the directory a working copy of `revision`, and writes the file that nodes read.
void record_published_revision(const Deployment& deployment, const Revision& revision);

}  // namespace flowstitch::admin
