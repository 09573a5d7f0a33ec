#include "collector/revisions/publication.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <random>

#include "collector/api/revision_routes.h"
#include "collector/api/shard_announcement.h"
#include "collector/revisions/revision_log.h"
#include "common/api/json_text.h"
#include "common/revision/server.h"

namespace flowstitch::collector {
namespace {

// Reports follow from the epochs in which each router was active or an edge router. The first
// revision has no parent with these changes, so it could come from a backup that lacks them.
void check_router_history(const Deployment& running, const Deployment& next, Epoch open_epoch) {
  for (size_t id = 0; id < running.routers.size(); ++id) {
    const RouterConfig& router = running.routers[id];
    const auto make_error = [&](std::string_view state, Epoch epoch) {
      return InputError(
          "router '{}' is {} in epoch {}, unlike in the revision; after a restore, copy the shared "
          "files back from a host, and otherwise publish once without this change",
          router.name, state, epoch);
    };
    std::vector<Epoch> changed_epochs;
    if (router.retired_epoch) changed_epochs.push_back(*router.retired_epoch);
    for (const auto& [begin, end] : router.former_retirements) {
      changed_epochs.insert(changed_epochs.end(), {begin, end});
    }
    for (const Epoch epoch : changed_epochs) {
      if (epoch > open_epoch || next.routers[id].is_active(epoch) == router.is_active(epoch))
        continue;
      throw make_error(router.is_active(epoch) ? "active" : "retired", epoch);
    }
    const Epoch edge_epoch = std::max(router.first_epoch, router.first_edge_epoch);
    if (router.is_edge && edge_epoch <= open_epoch && !next.routers[id].is_edge_in(edge_epoch)) {
      throw make_error("an edge router", edge_epoch);
    }
  }
}

// Routers send the epoch before a shard's first one to that shard too, so it must not have ended.
void check_added_shards(const Deployment& running, const Deployment& next, Epoch open_epoch) {
  const size_t first_index = running.collectors.size();
  const Epoch min_epoch = open_epoch + 2;
  if (next.collectors.size() == first_index ||
      next.collectors[first_index].first_epoch >= min_epoch)
    return;
  throw InputError("first_epoch of the added collectors is {}; raise it to at least {} in {}",
                   next.collectors[first_index].first_epoch, min_epoch, kConfigFileName);
}

// `stored` may be null.
void check_revision(const ApiContext& context, const RevisionPointer& stored,
                    const Revision& revision) {
  if (stored && !revision.follows(stored->get_id())) {
    throw InputError("revision {} does not descend from the cluster's revision {}",
                     revision.get_number(), stored->get_number());
  }
  const Deployment& running = context.deployment;
  const Deployment& next = revision.get_deployment();
  const Epoch open_epoch = running.timing.get_epoch(context.get_time_us());
  check_transition(running, next);
  if (stored && stored->get_index().has_lineage()) {
    check_transition(stored->get_deployment(), next);
    if (stored->get_deployment().collectors.size() > running.collectors.size()) {
      throw UnavailableError("this collector has yet to apply revision {}; retry",
                             stored->get_number());
    }
  } else {
    check_router_history(running, next, open_epoch);
  }
  check_added_shards(running, next, open_epoch);
}

// The collector that had `id` agreed on may have failed before it passed the revision on.
void recover_revision(const ApiContext& context, RevisionServer& server, const RevisionId& id) {
  if (id.number <= server.get_number()) return;
  server.store_revision(std::make_shared<Revision>(
      read_logged_revision(context.store, id).SerializeAsString(), context.deployment.directory));
}

// The announcement precedes the agreement, so any revision in the log is safe to apply, however
// late. If this revision loses, the winner voids the announcement.
void commit_revision(const ApiContext& context, RevisionServer& server, const Revision& revision) {
  const RevisionLogHead head = read_revision_log_head(context.store);
  if (head.id == revision.get_id()) return;  // A client repeats a request whose answer was lost.
  recover_revision(context, server, head.id);
  const RevisionPointer stored = server.get_revision();
  if (stored && revision.follows(stored->get_id()) && !revision.follows(head.id)) {
    throw InputError(
        "shard 0 has agreed on a revision {} that this collector's offline revision {} lacks; "
        "--override-nodes discards the former",
        head.id.number, stored->get_number());
  }
  if (!revision.follows(head.id)) {
    throw InputError("revision {} does not descend from the cluster's revision {}",
                     revision.get_number(), head.id.number);
  }
  check_revision(context, stored, revision);
  announce_added_shards(context, revision.get_deployment(), revision.get_number());
  std::random_device random;
  const RevisionId winner = append_revision(context.store, head, revision.get_message(),
                                            stored ? &stored->get_message() : nullptr,
                                            std::uniform_int_distribution<uint64_t>()(random));
  if (winner == revision.get_id()) return;
  recover_revision(context, server, winner);
  throw InputError("another publisher's revision {} has won; publish again", winner.number);
}

ApiResponse accept_revision(const ApiContext& context, RevisionServer& server,
                            const ApiRequest& request) {
  if (context.get_local_shard() != 0)
    throw InputError("only the collectors of shard 0 accept a revision");
  const auto revision =
      std::make_shared<const Revision>(request.body, context.deployment.directory);
  const uint64_t number = revision->get_number();
  if (revision->get_index().lineage().agreed_number() != number || number == 0 ||
      number > UINT32_MAX) {
    throw InputError(
        "revision {} was signed offline or by an earlier release; run this release's `flowstitch "
        "publish`",
        number);
  }
  if (!revision->is_complete_for({Role::kCollector, context.collector_index})) {
    throw InputError("revision {} lacks this collector or some files", number);
  }
  commit_revision(context, server, *revision);
  server.store_revision(revision);
  return {format_json(describe_revision(context, server))};
}

}  // namespace

ApiRoutes make_publication_routes(const ApiContext& context, RevisionServer& server) {
  return {{.method = "POST",
           .path = "/v1/revision",
           .summary = "Publish a revision of the deployment",
           .handle = std::bind_front(accept_revision, std::cref(context), std::ref(server)),
           .response_description = "As for GET, once shard 0 has agreed on the revision",
           .body_description = "A revision that `flowstitch publish` has signed",
           .body_type = "application/octet-stream"}};
}

}  // namespace flowstitch::collector
