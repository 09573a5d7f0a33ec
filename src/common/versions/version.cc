#include "common/versions/version.h"

#include <zstd.h>

#include <algorithm>
#include <set>

#include "common/base/error.h"
#include "common/protocol/message.h"
#include "common/protocol/range_table.h"

namespace flowstitch {
namespace {

constexpr uint32_t kFormatVersion = 1;
constexpr int kCompressionJobBytes = 2 << 20;
constexpr size_t kMaxTablesBytes = size_t{1} << 30;

std::string decompress_tables(const std::string& frame) {
  const uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > kMaxTablesBytes) throw InputError("a version's range tables have no valid size");
  std::string bytes(size, '\0');
  const size_t result = ZSTD_decompress(bytes.data(), size, frame.data(), frame.size());
  if (ZSTD_isError(result)) {
    throw InputError("cannot decompress a version's range tables: {}", ZSTD_getErrorName(result));
  }
  return bytes;
}

}  // namespace

const pb::RangeTable& Version::get_table(RouterId router) const {
  return router < tables.routers_size() ? tables.routers(router)
                                        : pb::RangeTable::default_instance();
}

const pb::RangeTable& Version::get_held_table(RouterId router) const {
  const auto& fenced = get_info().fenced_routers();
  const auto index = static_cast<int>(std::ranges::find(fenced, router) - fenced.begin());
  return index < std::min(fenced.size(), tables.former_tables_size()) ? tables.former_tables(index)
                                                                      : get_table(router);
}

bool Version::is_partly_fenced(RouterId router) const {
  return std::ranges::binary_search(get_info().fenced_routers(), router) &&
         !is_range_table_empty(get_table(router));
}

uint32_t get_takeover_version(const pb::VersionInfo& info, uint32_t router) {
  const auto& fenced = info.fenced_routers();
  const auto index = static_cast<int>(std::ranges::find(fenced, router) - fenced.begin());
  return index < std::min(fenced.size(), info.takeover_versions_size())
             ? info.takeover_versions(index)
             : 0;
}

void remove_withdrawn_versions(std::vector<VersionPointer>& versions) {
  std::set<uint32_t> numbers;
  for (const VersionPointer& version : versions) {
    if (const uint32_t number = version->get_info().withdrawn_version()) numbers.insert(number);
  }
  std::erase_if(versions, [&](const auto& other) { return numbers.contains(other->get_number()); });
}

std::string compress_tables(const pb::RangeTables& tables, int thread_count) {
  const std::string bytes = tables.SerializeAsString();
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                     ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  if (thread_count > 1) {
    ZSTD_CCtx_setParameter(context.get(), ZSTD_c_nbWorkers, thread_count);
    ZSTD_CCtx_setParameter(context.get(), ZSTD_c_jobSize, kCompressionJobBytes);
  }
  std::string frame(ZSTD_compressBound(bytes.size()), '\0');
  const size_t size =
      ZSTD_compress2(context.get(), frame.data(), frame.size(), bytes.data(), bytes.size());
  if (ZSTD_isError(size)) throw Error("cannot compress range tables: {}", ZSTD_getErrorName(size));
  frame.resize(size);
  return frame;
}

VersionPointer encode_version(pb::StoredVersion stored, pb::RangeTables tables) {
  stored.set_format_version(kFormatVersion);
  SharedBytes content(stored.SerializeAsString());
  stored.clear_compressed_tables();
  return std::make_shared<Version>(Version{stored, std::move(tables), std::move(content)});
}

pb::StoredVersion parse_stored_version(std::string_view content) {
  auto stored = parse_proto<pb::StoredVersion>(content);
  if (stored.format_version() != kFormatVersion) {
    throw InputError("a stored version has format {}, but this release reads format {}",
                     stored.format_version(), kFormatVersion);
  }
  return stored;
}

VersionPointer decode_version(std::string_view content) {
  pb::StoredVersion stored = parse_stored_version(content);
  auto tables = parse_proto<pb::RangeTables>(decompress_tables(stored.compressed_tables()));
  stored.clear_compressed_tables();
  return std::make_shared<Version>(
      Version{stored, std::move(tables), SharedBytes(std::string(content))});
}

pb::VersionInfo make_next_key_info(pb::VersionInfo info) {
  info.set_version(info.next_key_version());
  info.clear_next_key_version();
  info.clear_timeline();
  info.set_cause("next_key");
  return info;
}

const pb::VersionTimeline* find_last_timeline(const pb::ControllerStatus& status) {
  const pb::VersionTimeline* last = nullptr;
  for (const pb::VersionTimeline& timeline : status.timelines()) {
    if (timeline.has_ended()) last = &timeline;
  }
  return last;
}

pb::Assignment make_assignment(std::span<const VersionPointer> versions, RouterId router,
                               uint64_t router_incarnation, uint32_t acknowledged_version) {
  pb::Assignment assignment;
  assignment.set_router_incarnation(router_incarnation);
  for (const VersionPointer& version : versions) {
    pb::VersionRanges& ranges = *assignment.add_versions();
    ranges.set_version(version->get_number());
    ranges.set_cutover_us(version->get_info().cutover_us());
    ranges.set_next_key_version(version->get_info().next_key_version());
    ranges.set_grant_from_us(version->get_info().grant_from_us());
    if (version->get_number() > acknowledged_version) {
      *ranges.mutable_ranges() = version->get_table(router);
      if (router < version->tables.ungranted_tables_size())
        *ranges.mutable_ungranted_ranges() = version->tables.ungranted_tables(router);
      if (router < version->tables.large_flow_tables_size())
        *ranges.mutable_large_flow_ranges() = version->tables.large_flow_tables(router);
    }
  }
  *assignment.mutable_hash_keys() = versions.back()->get_info().hash_keys();
  return assignment;
}

}  // namespace flowstitch
