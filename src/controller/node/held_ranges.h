// The decoded ranges of the active versions.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "common/versions/version.h"
#include "controller/estimation/table_forecast.h"

namespace flowstitch::controller {

pb::RangeTables encode_assignment(const RangeAssignment& assignment, RouterId router_count);

class HeldRanges {
 public:
  explicit HeldRanges(RouterId router_count) : router_count_(router_count) {}

  // `versions` is ascending and not empty. Invalidates the results of all other methods.
  void set_versions(const std::vector<VersionPointer>& versions);

  // Also decodes a version that is deactivated.
  const RangeAssignment& get_assignment(const VersionPointer& version);
  const RangeAssignment& get_union() const { return union_; }
  std::span<const VersionMove> get_moves() const { return moves_; }

 private:
  RouterId router_count_;
  std::vector<VersionPointer> versions_;
  std::map<VersionPointer, RangeAssignment> assignments_;
  RangeAssignment union_;
  std::vector<VersionMove> moves_;
};

}  // namespace flowstitch::controller
