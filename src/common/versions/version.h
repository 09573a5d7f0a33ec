// A version in memory and in its stored format. See docs/formats/version.md.
#pragma once

#include <algorithm>
#include <memory>
#include <span>
#include <vector>

#include "common/base/context.h"
#include "common/base/shared_bytes.h"
#include "common/versions/version.pb.h"

namespace flowstitch {

struct Version {
  pb::StoredVersion header;  // Without compressed_tables.
  pb::RangeTables tables;
  SharedBytes content;  // The stored form.

  const pb::VersionInfo& get_info() const { return header.info(); }
  uint32_t get_number() const { return header.info().version(); }
  // Empty for a router that joined the deployment after this version.
  const pb::RangeTable& get_table(RouterId router) const;
  // What `router` may record without having received this version: its former ranges if it is
  // fenced, else get_table(router).
  const pb::RangeTable& get_held_table(RouterId router) const;
  // Whether `router` is fenced, but only some of its ranges have moved.
  bool is_partly_fenced(RouterId router) const;
};

// The entry of `info.takeover_versions()` for `router`, or 0 if it has none.
uint32_t get_takeover_version(const pb::VersionInfo& info, uint32_t router);

using VersionPointer = std::shared_ptr<const Version>;

// Removes those that another of `versions` has withdrawn.
void remove_withdrawn_versions(std::vector<VersionPointer>& versions);

// Returns the value of StoredVersion.compressed_tables.
std::string compress_tables(const pb::RangeTables& tables, int thread_count = 1);

// `stored.compressed_tables` must hold `tables`.
VersionPointer encode_version(pb::StoredVersion stored, pb::RangeTables tables);

// Both throw InputError for corrupt content or an unknown format version.
pb::StoredVersion parse_stored_version(std::string_view content);
VersionPointer decode_version(std::string_view content);

// Describes the version `info.next_key_version()`, which is stored as a part of that of `info`.
pb::VersionInfo make_next_key_info(pb::VersionInfo info);

using VersionTimelines = google::protobuf::RepeatedPtrField<pb::VersionTimeline>;

// Copies each timeline to the entry of `infos` with its version, if any. `infos` is ascending.
template <typename Infos>
void apply_timelines(const VersionTimelines& timelines, Infos& infos) {
  for (const pb::VersionTimeline& timeline : timelines) {
    const auto info =
        std::ranges::lower_bound(infos, timeline.version(), {}, &pb::VersionInfo::version);
    if (info == infos.end() || info->version() != timeline.version()) continue;
    *info->mutable_timeline() = timeline;
    if (timeline.sent_us() != 0) info->set_send_us(timeline.sent_us());
  }
}

// The newest timeline of `status` that has ended, or null.
const pb::VersionTimeline* find_last_timeline(const pb::ControllerStatus& status);

// `versions` are the active ones, ascending and not empty. Omits the ranges of the versions up to
// `acknowledged_version`, which the router would ignore.
pb::Assignment make_assignment(std::span<const VersionPointer> versions, RouterId router,
                               uint64_t router_incarnation, uint32_t acknowledged_version = 0);

}  // namespace flowstitch
