#include "bench/controller/control/model_table.h"

#include <algorithm>
#include <utility>

#include "common/base/hash_ranges.h"

namespace flowstitch::controller {

void ModelTable::set_ranges(const std::map<Context, HashRanges>& ranges, int64_t release_us) {
  for (auto& [hops, state] : contexts_) state.required_ranges.clear();
  for (const auto& [context, owned] : ranges) {
    ContextState& state = contexts_[pack_hops(context.previous, context.next)];
    state.required_ranges = owned;
    state.recorded_ranges = unite_ranges(state.recorded_ranges, owned);
  }
  for (Record& record : records_) {
    record.is_optional =
        (record.is_optional || record.first_packet.time_us >= release_us) &&
        !contains_hash(contexts_[record.hops].required_ranges, record.first_packet.position);
  }
  has_released_ranges_ = true;
  if (priority_limit_ < kHashSpaceSize) revoke_released_ranges();
}

void ModelTable::revoke_released_ranges() {
  if (!std::exchange(has_released_ranges_, false)) return;
  for (auto& [hops, state] : contexts_) state.recorded_ranges = state.required_ranges;
  std::erase_if(records_, [&](const Record& record) {
    return record.is_optional && record_keys_.erase(record.get_key()) > 0;
  });
  std::make_heap(records_.begin(), records_.end());
}

void ModelTable::add_packet(const ModelPacket& packet, uint32_t hops, bool is_first, bool is_new) {
  ContextState& state = contexts_[hops];
  state.flow_count += is_first;
  state.new_flow_count += is_first && is_new;
  if (packet.priority >= priority_limit_ ||
      !contains_hash(state.recorded_ranges, packet.position)) {
    return;
  }
  const Record record{packet, hops, !contains_hash(state.required_ranges, packet.position)};
  if (!record_keys_.insert(record.get_key()).second) return;
  records_.push_back(record);
  std::push_heap(records_.begin(), records_.end());
  if (records_.size() > record_budget_) revoke_released_ranges();
  if (records_.size() <= record_budget_) return;
  std::pop_heap(records_.begin(), records_.end());
  priority_limit_ = records_.back().first_packet.priority;
  record_keys_.erase(records_.back().get_key());
  records_.pop_back();
}

std::vector<uint32_t> ModelTable::close_epoch() {
  std::vector<uint32_t> flow_indexes;
  for (const Record& record : std::exchange(records_, {})) {
    flow_indexes.push_back(record.first_packet.flow_index);
  }
  record_keys_.clear();
  priority_limit_ = kHashSpaceSize;
  revoke_released_ranges();
  return flow_indexes;
}

pb::RouterLoad ModelTable::make_load(int64_t now_us) const {
  pb::RouterLoad load;
  load.set_time_us(now_us);
  load.set_record_count(std::ranges::count(records_, false, &Record::is_optional));
  load.set_record_budget(record_budget_);
  load.set_retained_share(compute_hash_share({{0, priority_limit_}}));
  load.set_new_flow_weight(1);
  for (const auto& [hops, state] : contexts_) {
    if (state.flow_count == 0) continue;
    load.add_hops(hops);
    load.add_flow_counts(state.flow_count);
    load.add_new_flow_counts(state.new_flow_count);
  }
  return load;
}

}  // namespace flowstitch::controller
