#include "collector/query/groups/group_table.h"

#include <optional>

namespace flowstitch::collector {
namespace {

std::optional<size_t> find_counter_word(Field field) {
  if (field == Field::kBytes) return kBytesWord;
  if (field == Field::kPackets) return kPacketsWord;
  return field == Field::kFlows ? std::optional(kFlowCountWord) : std::nullopt;
}

}  // namespace

GroupTable::GroupTable(const GroupLayout& layout, size_t memory_limit_bytes)
    : layout_(layout), memory_limit_bytes_(memory_limit_bytes) {
  for (size_t index = 0; index < kStripeCount; ++index) {
    stripes_.emplace_back(layout);
  }
}

template <typename Updater>
void GroupTable::update_stripe(size_t index, Updater update) {
  Stripe& stripe = stripes_[index];
  const std::lock_guard lock(stripe.mutex);
  if (has_overflowed()) return;
  const size_t previous_bytes = stripe.get_allocated_bytes();
  update(stripe);
  // An unconditional addition would move the cache line between all threads.
  const size_t added_bytes = stripe.get_allocated_bytes() - previous_bytes;
  if (added_bytes > 0) allocated_bytes_ += added_bytes;
}

void GroupTable::add_entries(size_t stripe, std::span<const uint64_t> entries,
                             std::vector<uint32_t>& group_indexes) {
  update_stripe(stripe,
                [&](Stripe& target) { target.entries.add_entries(entries, group_indexes); });
}

void GroupTable::add_values(size_t stripe, GroupedValues& values,
                            std::span<const uint32_t> group_indexes) {
  if (values.narrow.empty() && values.wide.empty()) return;
  update_stripe(stripe, [&](Stripe& target) {
    target.distinct.add_values(values, group_indexes, target.entries.get_entry_count());
  });
  if (has_overflowed()) values = {};
}

size_t GroupTable::visit_groups(size_t stripe, const TopRows* top_rows,
                                const std::function<void(const ResultRow&)>& visit) const {
  const Stripe& source = stripes_[stripe];
  const std::optional<size_t> order_word =
      top_rows ? find_counter_word(top_rows->get_order().field) : std::nullopt;
  size_t group_count = 0;
  for (size_t index = 0; index < source.entries.get_entry_count(); ++index) {
    const uint32_t distinct_count = source.distinct.get_count(index);
    if (distinct_count < layout_.get_grouping().min_distinct_count) continue;
    ++group_count;
    const uint64_t* entry = &source.entries.get_entries()[index * layout_.get_entry_size()];
    if (order_word &&
        top_rows->get_order().get_rank(entry[*order_word]) < top_rows->get_min_rank()) {
      continue;
    }
    ResultRow result = layout_.make_result_row(entry);
    result.derived.distinct_count = distinct_count;
    visit(result);
  }
  return group_count;
}

}  // namespace flowstitch::collector
