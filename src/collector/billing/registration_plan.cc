#include "collector/billing/registration_plan.h"

#include <algorithm>
#include <map>
#include <optional>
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
    // Those that later assignments overrode. The value is true if that is binding even before it
    // takes effect: for a withdrawal, and for a row that applied at once by its collector's clock.
    std::map<std::string, bool> former_customers;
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
                       if (!segment.customer.empty()) {
                         segment.former_customers[segment.customer] = row.is_undated();
                       }
                       segment.former_customers.erase(row.customer());
                     }
                     segment.customer = row.customer();
                     segment.row_from_us = row_from_us;
                     if (row.customer().empty() && !row.is_implied()) {
                       for (auto& entry : segment.former_customers) entry.second = true;
                     }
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
  std::map<int64_t, const pb::CustomerAssignment*> rows;   // By from_us.
  std::vector<const pb::CustomerAssignment*> ending_rows;  // Their periods are empty.

  bool has_row_at(int64_t time_us) const {
    const auto next = rows.upper_bound(time_us);
    return next != rows.begin() && std::prev(next)->second->to_us() > time_us;
  }
};

// The end of an assignment that `row` would undo, as a row of an outdated list does. A row may only
// move an end that is still to come and not binding. One without `from` spans all earlier ends,
// unless its customer holds the resource again.
std::optional<int64_t> find_undone_end(const pb::CustomerAssignment& row, OwnerTimeline& timeline,
                                       int64_t now_us) {
  if (row.customer().empty()) return std::nullopt;
  std::optional<int64_t> earlier_end_us;
  std::optional<int64_t> spanned_end_us;
  bool was_held = false;
  bool was_lost = false;
  const auto visit_segment = [&](int64_t begin_us, int64_t /*end_us*/,
                                 const OwnerTimeline::Segment& segment) {
    const auto former = segment.former_customers.find(row.customer());
    const bool is_lost = former != segment.former_customers.end();
    const bool is_held = segment.customer == row.customer();
    const bool is_end = is_lost ? !was_lost : was_held && !is_held;
    const bool is_binding = begin_us <= now_us || (is_lost && former->second);
    // A row that begins at the `to` of an earlier one is a renewal.
    const bool is_spanned = begin_us > row.from_us() || (is_lost && begin_us == row.from_us());
    if (is_end && is_binding && is_spanned && !spanned_end_us) spanned_end_us = begin_us;
    if (row.is_undated() && begin_us <= row.from_us()) {
      if (is_end) earlier_end_us = begin_us;
      if (is_held) earlier_end_us.reset();
    }
    was_held = is_held;
    was_lost = is_lost;
  };
  timeline.visit_segments(row.is_undated() ? INT64_MIN : row.from_us() - 1, row.to_us(),
                          visit_segment);
  return earlier_end_us ? earlier_end_us : spanned_end_us;
}

// The withdrawals for the parts of the period of `row` in which its withdrawn_customer is the
// owner.
std::vector<pb::CustomerAssignment> make_withdrawals(const pb::CustomerAssignment& row,
                                                     OwnerTimeline& timeline) {
  const std::u32string name = fold_name(row.withdrawn_customer());
  bool is_known = false;
  std::string owner;
  timeline.visit_segments(
      INT64_MIN, kOpenEndUs,
      [&](int64_t begin_us, int64_t end_us, const OwnerTimeline::Segment& segment) {
        is_known |= fold_name(segment.customer) == name;
        for (const auto& entry : segment.former_customers)
          is_known |= fold_name(entry.first) == name;
        if (owner.empty() && end_us > row.from_us() && begin_us < row.to_us()) {
          owner = segment.customer;
        }
      });
  if (!is_known && !owner.empty()) {
    throw InputError("{} cannot be withdrawn from customer {}, because it belongs to {}",
                     quote_text(row.resource()), quote_text(row.withdrawn_customer()),
                     quote_text(owner));
  }
  auto withdrawals =
      timeline.make_endings(row.from_us(), [&](int64_t begin_us, const auto& segment) {
        return begin_us < row.to_us() && fold_name(segment.customer) == name;
      });
  for (pb::CustomerAssignment& withdrawal : withdrawals) withdrawal.set_is_implied(false);
  return withdrawals;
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
  std::vector<const pb::CustomerAssignment*> rows = resource.ending_rows;
  for (const auto& [from_us, row] : resource.rows) {
    rows.push_back(row);
    // Afterwards each segment lies wholly inside or outside the row.
    timeline.visit_segments(from_us, row->to_us(), [](auto&&...) {});
    if (const auto end_us = find_undone_end(*row, timeline, now_us); end_us && !mode.reinstates) {
      throw InputError(
          "the assignment of {} to customer {} was ended as of {}, and this table would undo that; "
          "remove the row, give it a later from, or use --reinstate",
          quote_text(row->resource()), quote_text(row->customer()), format_time(*end_us));
    }
  }
  for (const pb::CustomerAssignment* entry : rows) {
    const pb::CustomerAssignment& row = *entry;
    if (!row.withdrawn_customer().empty()) {
      const auto withdrawals = make_withdrawals(row, timeline);
      add_endings(withdrawals);
      plan.changed_count += withdrawals.empty() ? 0 : 1;
      continue;
    }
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
  // A list that begins a resource's rows in the future does not omit that resource until then.
  const int64_t listed_from_us = resource.rows.empty() ? INT64_MIN : resource.rows.begin()->first;
  auto endings = timeline.make_endings(
      std::max(now_us, listed_from_us),
      [&](int64_t begin_us, const auto& /*segment*/) { return !resource.has_row_at(begin_us); });
  for (pb::CustomerAssignment& ending : endings) ending.set_is_undated(ending.from_us() == now_us);
  add_endings(endings);
  plan.changed_count += endings.empty() ? 0 : 1;
}

// A listing omits fractions of a second. Gives `row` the saved times of the period that it lists.
void restore_fractions(const Registry& registry, Basis basis, pb::CustomerAssignment& row) {
  const auto is_listed_as = [](int64_t saved_us, int64_t time_us) {
    return saved_us != kOpenEndUs && saved_us - saved_us % kSecondUs == time_us;
  };
  const auto transfers = registry.get_transfers(make_resource_id(basis, row));
  for (size_t index = 0; index + 1 < transfers.size(); ++index) {
    const AccountId owner = transfers[index].owner;
    if (owner == kNoAccount || registry.get_accounts()[owner].customer != row.customer()) continue;
    const int64_t from_us = transfers[index].time_us;
    const int64_t to_us = transfers[index + 1].time_us;
    if (is_listed_as(to_us, row.to_us())) row.set_to_us(to_us);
    if (!row.is_undated() && is_listed_as(from_us, row.from_us()) && from_us < row.to_us())
      row.set_from_us(from_us);
  }
}

}  // namespace

int64_t get_default_from_us(int64_t now_us) {
  return (now_us + kSecondUs - 1) / kSecondUs * kSecondUs;
}

RegistrationPlan plan_registration(const Registry& registry, pb::Registration table,
                                   const RegistrationMode& mode, int64_t now_us) {
  RegistrationPlan plan;
  plan.basis = table.port_assignments().empty() ? Basis::kPrefix : Basis::kPort;
  plan.registration.set_format_version(kBillingFormatVersion);
  std::map<ResourceId, PlannedResource> resources;
  for (pb::CustomerAssignment& row : get_assignments(table, plan.basis)) {
    restore_fractions(registry, plan.basis, row);
    PlannedResource& resource = resources[make_resource_id(plan.basis, row)];
    if (row.from_us() == row.to_us()) {
      resource.ending_rows.push_back(&row);
    } else {
      resource.rows[row.from_us()] = &row;
    }
  }
  auto saved = parse_proto<pb::Registration>(registry.get_registrations().view());
  for (const pb::CustomerAssignment& row : get_assignments(saved, plan.basis)) {
    const ResourceId id = make_resource_id(plan.basis, row);
    if (mode.replaces_list || resources.contains(id))
      resources[id].timeline.apply_assignment(row, nullptr);
  }
  for (auto& [id, resource] : resources) {
    plan_resource(resource, mode, get_default_from_us(now_us), plan);
  }
  return plan;
}

}  // namespace flowstitch::collector
