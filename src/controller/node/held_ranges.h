// The decoded ranges of the unreleased versions.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "common/versions/version.h"
#include "controller/classes/class_distributor.h"
#include "controller/estimation/table_forecast.h"

namespace flowstitch::controller {

// `layout` must not be RangeLayout::kAllClasses.
pb::RangeTables encode_assignment(RangeAssignment assignment, RouterId router_count,
                                  RangeLayout layout);

class HeldRanges {
 public:
  explicit HeldRanges(RouterId router_count) : router_count_(router_count) {}

  // `versions` is ascending and not empty. Invalidates the results of all other methods.
  void set_versions(const std::vector<VersionPointer>& versions);

  // Also decodes a version that is released. With address classes, these are the ranges of the
  // default class.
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
