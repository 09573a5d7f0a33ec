// Continues an interrupted row stream, although each response has its own order of rows.
#pragma once

#include <list>
#include <map>
#include <optional>
#include <vector>

#include "collector/query/delivered_segments.h"
#include "common/api/route.h"
#include "common/flow/flow_row.h"

namespace flowstitch::collector {

// Recognizes the rows of earlier responses in bounded memory. A collector that reads batches sends
// the rows of one router and epoch close together, so of older groups it remembers only that they
// occurred. One that reads runs names the segment of each row.
class DeliveredRows {
 public:
  // `addresses` are those of RowBounds.
  explicit DeliveredRows(RowKind kind, std::vector<AddressRange> addresses = {},
                         size_t max_hash_count = size_t{1} << 20);

  // Applies to the following rows of this response.
  void set_segment(const std::optional<SortedSegment>& segment) { segment_ = segment; }

  // Returns the rows that no earlier response had. They are valid until the next call.
  std::span<const FlowRow> select_new_rows(std::span<const FlowRow> rows);
  // Call it before each further response.
  void start_response();
  // After a complete response: whether the omitted rows were exactly the rows of the earlier ones.
  // If not, the data has changed or an older group was incomplete.
  bool is_consistent() const { return omitted_checksum_ == earlier_checksum_; }

 private:
  using GroupKey = std::pair<Epoch, RouterId>;
  using GroupSet = std::map<Epoch, std::vector<bool>>;  // Indexed by RouterId.
  struct Group {
    GroupKey key;
    std::vector<uint64_t> hashes;
  };

  uint64_t hash_identity(const FlowRow& row) const;
  bool take_earlier_row(const FlowRow& row, uint64_t hash);
  void remember_row(const FlowRow& row, uint64_t hash);

  const RowKind kind_;
  const size_t max_hash_count_;
  const uint64_t seed_;
  std::vector<FlowRow> new_rows_;

  std::optional<SortedSegment> segment_;

  // All selected rows.
  DeliveredSegments segments_;
  std::list<Group> recent_groups_;  // The one that received a row last comes first.
  std::map<GroupKey, std::list<Group>::iterator> groups_by_key_;
  size_t hash_count_ = 0;
  GroupSet old_groups_;
  uint64_t checksum_ = 0;

  // The same as of start_response.
  std::vector<uint64_t> earlier_hashes_;  // Sorted.
  std::vector<bool> is_hash_taken_;
  GroupSet earlier_groups_;
  uint64_t earlier_checksum_ = 0;
  uint64_t omitted_checksum_ = 0;
};

using RequestSender = std::function<void(const ApiRequest& request, const ByteSink& sink)>;

// Passes each row of the binary response to `request` to `handle_rows` once, and repeats the
// request after an InterruptedResponseError. Throws UnavailableError if it cannot prove the result
// exact. `addresses` are those of RowBounds.
void stream_resumed_rows(const RequestSender& send_request, ApiRequest request, RowKind kind,
                         const FlowRowHandler& handle_rows,
                         std::vector<AddressRange> addresses = {});

}  // namespace flowstitch::collector
