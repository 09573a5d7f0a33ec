// What one hunt finds in one scan.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <mutex>
#include <optional>

#include "collector/query/groups/group_frames.h"
#include "collector/query/groups/group_writer.h"
#include "collector/query/request/query.h"
#include "collector/query/route_attachment.h"
#include "common/config/deployment.h"
#include "common/hunt/hunt.pb.h"

namespace flowstitch::collector {

// A parsed hunt. The first key of its groups is the epoch.
struct Hunt {
  Query query;  // Its filter lacks the list.
  std::optional<AddressTest> list;
  GroupTotals min_totals{};
  std::string error;  // If not empty, the hunt is invalid and matches nothing.
  std::optional<RouteStatement> routes;

  bool reaches_thresholds(const ResultRow& result) const;
  // The lower one of the row's addresses that the list has.
  std::optional<NumericAddress> find_listed_address(const FlowRow& row) const;
  // The two are equal for a group and each of its flows.
  uint64_t hash_group(const ResultRow& group, uint64_t seed) const;
  uint64_t hash_flow_group(const FlowRow& row, uint64_t seed) const;
};

Hunt parse_hunt(const pb::Hunt& message, const EpochRange& range, const Deployment& deployment,
                int64_t now_us);

// Calls attach_routes. If the cluster has no table, the hunt becomes invalid.
void attach_hunt_routes(const ApiContext& context, ApiRequest& request, Hunt& hunt);

// The hits of a hunt, from one scan or from one for each partition of its groups.
struct HuntResult {
  explicit HuntResult(const Hunt& hunt) : hits(*hunt.query.order, hunt.query.limit) {}

  GroupTotals totals{};  // Of all matching flows.
  uint64_t hit_count = 0;
  TopRows hits;
  absl::flat_hash_map<uint64_t, NumericAddress> listed_addresses;  // By Hunt::hash_group.
  bool has_omitted_groups = false;
};

// Thread-safe, unless stated otherwise. The arguments must outlive it.
class HuntMatcher {
 public:
  HuntMatcher(const Hunt& hunt, const pb::HuntRequest& request, size_t thread_count,
              size_t memory_limit_bytes);

  // `rows` are at most kBlockSize.
  void add_rows(std::span<const FlowRow> rows, size_t thread_index);
  // Call it once, after the last call of add_rows has returned.
  void flush_groups();
  bool has_overflowed() const { return table_.has_overflowed(); }

  // A shard's part of the answer.
  void write_frames(const ByteSink& sink);
  void add_shard_hits(std::span<const FlowRow> rows);
  // Returns true after the hunt's last frame. Throws Error.
  bool read_shard_frame(FrameType type, std::string_view payload, size_t thread_index);

  // Not thread-safe. Requires that the groups have not overflowed.
  void add_to_result(HuntResult& result);
  const GroupTotals& get_totals() const { return totals_; }

 private:
  void add_matches(FieldReader& reader, RowSelection selection, size_t thread_index);
  // Requires a lock on mutex_.
  void add_listed_address(uint64_t group_hash, const NumericAddress& address);

  const Hunt& hunt_;
  const pb::HuntRequest& request_;
  const GroupLayout layout_;
  GroupTable table_;
  std::vector<GroupWriter> writers_;
  std::vector<GroupFrameReader> frame_readers_;
  TopRows flow_hits_;

  std::mutex mutex_;
  GroupTotals totals_{};
  uint64_t flow_hit_count_ = 0;
  absl::flat_hash_map<uint64_t, NumericAddress> listed_addresses_;
};

}  // namespace flowstitch::collector
