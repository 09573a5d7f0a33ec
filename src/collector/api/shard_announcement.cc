#include "collector/api/shard_announcement.h"

#include <algorithm>
#include <functional>
#include <string>

#include "common/protocol/shard_announcement.h"

namespace flowstitch::collector {
namespace {

constexpr const char* kAnnouncementPath = "/v1/shard/announcement";

ApiResponse save_announcement(const ApiContext& context, const ApiRequest& request) {
  const auto shard_count = request.get_integer("shard_count", 2, UINT16_MAX);
  const auto first_epoch = request.get_integer("first_epoch", kFirstTimedEpoch, INT64_MAX);
  if (!shard_count || !first_epoch) {
    throw InputError("{} requires shard_count and first_epoch", kAnnouncementPath);
  }
  if (request.get_flag("dry_run")) {
    context.store.read_quorum_digests(kPermanentEpoch, kPermanentEpoch);
  } else {
    context.store.write_quorum(encode_shard_announcement(
        {static_cast<uint16_t>(*shard_count), static_cast<Epoch>(*first_epoch),
         static_cast<uint32_t>(request.get_integer("revision", 0, UINT32_MAX).value_or(0))}));
  }
  return {"{}\n"};
}

void send_announcement(const ApiContext& context, const ShardAnnouncement& announcement,
                       bool is_dry_run) {
  const ApiRequest request{
      .method = "POST",
      .path = kAnnouncementPath,
      .parameters = {{"shard_count", std::to_string(announcement.shard_count)},
                     {"first_epoch", std::to_string(announcement.first_epoch)},
                     {"revision", std::to_string(announcement.revision_number)},
                     {"dry_run", is_dry_run ? "true" : "false"}}};
  for (uint16_t shard = 0; shard < context.deployment.get_shard_count(); ++shard) {
    try {
      if (shard == context.get_local_shard()) {
        save_announcement(context, request);
      } else {
        context.fetch_from_shard(shard, request);
      }
    } catch (const Error& error) {
      throw UnavailableError(
          "adding a shard requires two collectors of shard {} that run this release{}: {}", shard,
          is_dry_run ? "" : "; publish again, or uploads will wait from the added first_epoch on",
          error.what());
    }
  }
}

}  // namespace

void announce_added_shards(const ApiContext& context, const Deployment& next,
                           uint32_t revision_number) {
  const size_t first_index = context.deployment.collectors.size();
  if (next.collectors.size() <= first_index) return;
  const ShardAnnouncement announcement{static_cast<uint16_t>(next.get_shard_count()),
                                       next.collectors[first_index].first_epoch, revision_number};
  // Only another revision voids an announcement, so none is saved unless every shard has a quorum.
  send_announcement(context, announcement, /*is_dry_run=*/true);
  send_announcement(context, announcement, /*is_dry_run=*/false);
  if (next.timing.get_epoch(context.get_time_us()) >= announcement.first_epoch) {
    throw InputError(
        "first_epoch {} of the added collectors began during the request; uploads wait until you "
        "publish again, with a later one",
        announcement.first_epoch);
  }
}

ApiRoutes make_shard_announcement_routes(const ApiContext& context) {
  return {{.method = "POST",
           .path = kAnnouncementPath,
           .summary = "Announce added shards to this shard, for other collectors",
           .parameters = {{"shard_count", "The number of shards after the addition", "integer"},
                          {"first_epoch", "The first epoch of the added shards", "integer"},
                          {"revision", "The number of the revision that adds them", "integer"},
                          {"dry_run", "Only check that this shard has a quorum", "boolean"}},
           .handle = std::bind_front(save_announcement, std::cref(context)),
           .response_description = "An empty object, once two replicas have saved it"}};
}

}  // namespace flowstitch::collector
