#include "collector/billing/registration_plan.h"

#include <algorithm>
#include <map>
#include <string_view>

#include "common/api/time_range.h"
#include "common/base/error.h"
#include "common/formats/text.h"
#include "common/protocol/message.h"

namespace flowstitch::collector {
namespace {

// The owners of one resource over time.
class OwnerTimeline {
 public:
  struct Segment {
    std::string customer;
    int64_t row_from_us = 0;  // Of the assignment that set `customer`, or of one that it amends.
    bool is_withdrawn = false;
    std::vector<std::string> former_customers;  // Those that later assignments overrode.
  };

  // Calls visit(begin_us, end_us, segment) for consecutive periods that cover [from_us, to_us).
  void visit_segments(int64_t from_us, int64_t to_us, const auto& visit) {
    const auto end = split_segment(to_us);
    for (auto entry = split_segment(from_us); entry != end; ++entry) {
      visit(entry->first, std::next(entry)->first, entry->second);
    }
  }

  // Returns whether an owner changed. Appends the changes to `changes` unless that is null.
  bool apply_assignment(const pb::CustomerAssignment& row, std::vector<OwnerChange>* changes) {
    resource_ = row.resource();
    router_ = row.router();
    const Segment& first = split_segment(row.from_us())->second;
    const int64_t row_from_us =
        first.customer == row.customer() ? first.row_from_us : row.from_us();
    bool has_changed = false;
    visit_segments(row.from_us(), row.to_us(),
                   [&](int64_t begin_us, int64_t end_us, Segment& segment) {
                     if (segment.customer != row.customer()) {
                       if (changes != nullptr) {
                         if (!has_changed || changes->back().assignment.to_us() != begin_us ||
                             changes->back().previous_customer != segment.customer) {
                           changes->push_back({row, segment.customer});
                           changes->back().assignment.set_from_us(begin_us);
                         }
                         changes->back().assignment.set_to_us(end_us);
                       }
                       has_changed = true;
                       if (!segment.customer.empty())
                         segment.former_customers.push_back(segment.customer);
                     }
                     segment.customer = row.customer();
                     segment.row_from_us = row_from_us;
                     segment.is_withdrawn = row.customer().empty() && !row.is_implied();
                   });
    return has_changed;
  }

  // Assignments to nobody for the segments from `from_us` on for which is_selected(begin_us,
  // segment) is true.
  std::vector<pb::CustomerAssignment> make_endings(int64_t from_us, const auto& is_selected) {
    std::vector<pb::CustomerAssignment> endings;
    visit_segments(from_us, kOpenEndUs, [&](int64_t begin_us, int64_t end_us, Segment& segment) {
      if (segment.customer.empty() || !is_selected(begin_us, segment)) return;
      if (endings.empty() || endings.back().to_us() != begin_us) {
        pb::CustomerAssignment& ending = endings.emplace_back();
        ending.set_resource(resource_);
        ending.set_router(router_);
        ending.set_from_us(begin_us);
        ending.set_is_implied(true);
      }
      endings.back().set_to_us(end_us);
    });
    return endings;
  }

 private:
  std::map<int64_t, Segment>::iterator split_segment(int64_t time_us) {
    return segments_.try_emplace(time_us, std::prev(segments_.upper_bound(time_us))->second).first;
  }

  std::string resource_;
  uint32_t router_ = 0;
  std::map<int64_t, Segment> segments_{{INT64_MIN, Segment()}};  // By start time.
};

struct PlannedResource {
  OwnerTimeline timeline;
  std::map<int64_t, const pb::CustomerAssignment*> rows;  // By from_us.

  bool has_row_at(int64_t time_us) const {
    const auto next = rows.upper_bound(time_us);
    return next != rows.begin() && std::prev(next)->second->to_us() > time_us;
  }
};

// A row that spans the moment at which its customer lost the resource is probably from an outdated
// list. It may only move an end that is still to come and is no withdrawal.
void check_row_undoes_no_ending(const pb::CustomerAssignment& row, OwnerTimeline& timeline,
                                int64_t now_us) {
  bool was_lost = false;
  timeline.visit_segments(
      row.from_us() - 1, row.to_us(),
      [&](int64_t begin_us, int64_t /*end_us*/, const OwnerTimeline::Segment& segment) {
        const bool is_lost = segment.customer != row.customer() &&
                             std::ranges::count(segment.former_customers, row.customer()) > 0;
        if (is_lost && !was_lost && begin_us >= row.from_us() &&
            (begin_us < now_us || segment.is_withdrawn)) {
          throw InputError(
              "the assignment of {} to customer {} was ended as of {}, and this table would undo "
              "that; "
              "remove the row, give it a later from, or use --reinstate",
              quote_text(row.resource()), quote_text(row.customer()), format_time(begin_us));
        }
        was_lost = is_lost;
      });
}

void plan_resource(PlannedResource& resource, const RegistrationMode& mode, int64_t now_us,
                   RegistrationPlan& plan) {
  auto& output = get_assignments(plan.registration, plan.basis);
  OwnerTimeline& timeline = resource.timeline;
  const auto add_endings = [&](const std::vector<pb::CustomerAssignment>& endings) {
    for (const pb::CustomerAssignment& ending : endings) {
      timeline.apply_assignment(ending, &plan.changes);
      *output.Add() = ending;
    }
  };
  for (const auto& [from_us, row] : resource.rows) {
    // Afterwards each segment lies wholly inside or outside the row.
    timeline.visit_segments(from_us, row->to_us(), [](auto&&...) {});
    if (!mode.reinstates) check_row_undoes_no_ending(*row, timeline, now_us);
  }
  for (const auto& entry : resource.rows) {
    const pb::CustomerAssignment& row = *entry.second;
    // A renewal, which begins at or after the row's end, stays.
    const auto endings =
        timeline.make_endings(row.to_us(), [&](int64_t begin_us, const auto& segment) {
          return segment.customer == row.customer() && segment.row_from_us < row.to_us() &&
                 !resource.has_row_at(begin_us);
        });
    if (!timeline.apply_assignment(row, &plan.changes) && endings.empty()) continue;
    if (row.from_us() < row.to_us()) *output.Add() = row;
    add_endings(endings);
    ++plan.changed_count;
  }
  if (!mode.replaces_list) return;
  const auto endings = timeline.make_endings(
      now_us,
      [&](int64_t begin_us, const auto& /*segment*/) { return !resource.has_row_at(begin_us); });
  add_endings(endings);
  plan.changed_count += endings.empty() ? 0 : 1;
}

}  // namespace

RegistrationPlan plan_registration(const Registry& registry, pb::Registration table,
                                   const RegistrationMode& mode, int64_t now_us) {
  RegistrationPlan plan;
  plan.basis = table.port_assignments().empty() ? Basis::kPrefix : Basis::kPort;
  plan.registration.set_format_version(kBillingFormatVersion);
  std::map<ResourceId, PlannedResource> resources;
  for (const pb::CustomerAssignment& row : get_assignments(table, plan.basis)) {
    // Of two rows with one from_us, one has an empty period, and the other one continues it.
    const pb::CustomerAssignment*& entry =
        resources[make_resource_id(plan.basis, row)].rows[row.from_us()];
    if (entry == nullptr || entry->to_us() < row.to_us()) entry = &row;
  }
  auto saved = parse_proto<pb::Registration>(registry.get_registrations().view());
  for (const pb::CustomerAssignment& row : get_assignments(saved, plan.basis)) {
    const ResourceId id = make_resource_id(plan.basis, row);
    if (mode.replaces_list || resources.contains(id))
      resources[id].timeline.apply_assignment(row, nullptr);
  }
  for (auto& [id, resource] : resources) plan_resource(resource, mode, now_us, plan);
  return plan;
}

}  // namespace flowstitch::collector
