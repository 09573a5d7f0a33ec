// The decoded ranges of the active versions.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "common/base/parallel.h"
#include "common/versions/version.h"
#include "controller/estimation/table_forecast.h"

namespace flowstitch::controller {

pb::RangeTables encode_assignment(const RangeAssignment& assignment, RouterId router_count,
                                  const ThreadOptions& threads = {});

// Decodes only the tables that differ between two versions.
class HeldRanges {
 public:
  explicit HeldRanges(RouterId router_count, const ThreadOptions& threads = {})
      : router_count_(router_count), threads_(threads) {}

  // `versions` is ascending and not empty. Invalidates the results of all other methods.
  void set_versions(const std::vector<VersionPointer>& versions);

  // Also decodes a version that is deactivated. Invalidates its earlier result.
  const RangeAssignment& get_assignment(const VersionPointer& version);
  const RangeAssignment& get_union() const { return union_; }
  std::span<const VersionMove> get_moves() const { return moves_; }

 private:
  struct Difference {
    std::vector<RangeChange> changes;
    RangeAssignment lost;
  };

  Difference compare_versions(const Version& before, const Version& after) const;
  void update_union(const RangeAssignment& newest, const RangeAssignment& lost);
  std::vector<RangeChange> list_oldest_shares(const RangeAssignment& newest) const;

  RouterId router_count_;
  ThreadOptions threads_;
  std::vector<VersionPointer> versions_;
  std::map<VersionPointer, Difference> differences_;  // From the preceding version.
  VersionPointer decoded_version_;
  RangeAssignment assignment_;  // Of that version.
  RangeAssignment union_;
  std::vector<VersionMove> moves_;
};

}  // namespace flowstitch::controller
