// `flowstitch publish`. See docs/deployment.md.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "admin/publish/working_copy.h"

namespace flowstitch::admin {

struct PublishOptions {
  std::string interfaces_path;  // If one of these is empty, that of the previous revision stays.
  std::string ospf_routers_path;
  std::string isis_routers_path;
  double timeout_seconds = 60;
  bool is_forced = false;  // See merge_revisions.
  bool is_offline = false;
  bool overrides_nodes = false;  // Also replaces revisions that are not ancestors of the new one.
  std::function<void(const std::string& body)> print_state;  // Gets the answer of /v1/revision.
};

// Each throws InputError if the nodes would refuse the table at `path`.
struct TableChecks {
  std::function<void(const Deployment&, const std::string& path)> check_interfaces;
  std::function<void(const Deployment&, const std::string& path)> check_ospf_routers;
  std::function<void(const Deployment&, const std::string& path)> check_isis_routers;
};

// Returns a number above all known ones. Unless `overrides_nodes`, throws InputError if a node
// reports a revision that the newest of `known` does not include.
uint64_t choose_revision_number(const Deployment& deployment, const KnownRevisions& known,
                                const std::map<std::string, pb::NodeReport>& reports,
                                bool overrides_nodes);

// Has shard 0 agree on the next revision, waits until every reporting node has applied it, and
// prints the nodes that are behind. Throws Error after the timeout. Locks the directory only while
// it creates and sends the revision. With options.is_offline, only writes the revision's file.
void publish_revision(const std::string& config_path, const PublishOptions& options,
                      const TableChecks& checks);

}  // namespace flowstitch::admin
