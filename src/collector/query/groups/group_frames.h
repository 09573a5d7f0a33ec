// How a shard sends its groups to the collector that combines them. See docs/formats/row-stream.md.
#pragma once

#include <optional>
#include <vector>

#include "collector/query/groups/group_buckets.h"
#include "collector/query/groups/group_table.h"
#include "common/api/route.h"
#include "common/api/row_stream.h"

namespace flowstitch::collector {

// What a scan of one or more shards yields besides its groups.
struct ScanSummary {
  uint64_t revision = 0;       // Equal for two scans of the same rows.
  bool has_all_groups = true;  // False if a table has overflowed.
  std::optional<BucketBounds> bounds;

  void add_summary(const ScanSummary& other);
};

void write_group_frames(const GroupTable& table, const ByteSink& sink);
void write_scan_summary_frame(const ScanSummary& summary, const ByteSink& sink);

// Reads the frames of one shard.
class GroupFrameReader {
 public:
  explicit GroupFrameReader(GroupTable& table) : table_(table) {}

  // Throws Error for a malformed frame.
  void read_frame(FrameType type, std::string_view payload);
  const ScanSummary& get_summary() const { return summary_; }

 private:
  void read_entries(std::string_view payload);
  void add_values(GroupedValues values);
  void read_summary(std::string_view payload);

  GroupTable& table_;
  ScanSummary summary_;
  // Value frames refer to the entries since the previous value frames, which lie in one stripe.
  size_t stripe_ = 0;
  std::vector<uint32_t> group_indexes_;
  bool expects_values_ = false;
};

}  // namespace flowstitch::collector
