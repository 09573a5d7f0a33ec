#pragma once

#include <map>
#include <vector>

#include "collector/rows/sorted_segment.h"
#include "collector/runs/run_row.h"
#include "common/batch/address_range.h"

namespace flowstitch::collector {

// Recognizes the rows that earlier responses read from runs, by the ranges of their sort keys. The
// memory does not depend on the number of rows in a segment.
class DeliveredSegments {
 public:
  // `addresses` are those of RowBounds.
  explicit DeliveredSegments(std::vector<AddressRange> addresses)
      : addresses_(std::move(addresses)) {}

  void add_row(const SortedSegment& segment, const FlowRow& row, uint64_t hash);
  // Returns the hashes of the rows at the ends of all earlier segments. A segment may have only
  // some of the rows of its first and last Conversation.
  const std::vector<uint64_t>& start_response();
  // Whether `row` is strictly between the ends of a segment of an earlier response.
  bool has_inner_row(const FlowRow& row) const;

 private:
  struct KeyRange {
    Conversation first;
    Conversation last;
  };
  struct Segment {
    SortedSegment::Scope scope;
    KeyRange range;
    std::vector<uint64_t> end_hashes;  // Those of range.first, and then those of range.last.
    size_t first_hash_count = 0;
  };

  bool is_searched(const NumericAddress& address) const;

  const std::vector<AddressRange> addresses_;
  std::map<uint64_t, Segment> segments_;  // Of the current response, by id.
  std::map<SortedSegment::Scope, std::vector<KeyRange>> earlier_ranges_;  // Ascending and disjoint.
  std::vector<uint64_t> earlier_end_hashes_;
};

}  // namespace flowstitch::collector
