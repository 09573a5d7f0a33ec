#include "bench/controller/control/model_table.h"

#include <algorithm>
#include <unordered_set>
#include <utility>

#include "common/base/hash_ranges.h"

namespace flowstitch::controller {
namespace {

bool contains_position(const router::RangesByHops& ranges, uint32_t hops, uint32_t position) {
  const auto entry = ranges.find(hops);
  return entry != ranges.end() && contains_hash(entry->second, position);
}

}  // namespace

void ModelTable::accept_assignment(int64_t now_us, const pb::Assignment& message) {
  received_ = router::join_assignment(received_, message, {{1, HashKey{}}});
  start_due_versions(now_us);
}

void ModelTable::start_due_versions(int64_t now_us) {
  if (received_.versions == assignment_.versions) return;
  const uint32_t former_version = assignment_.get_newest_version();
  const int64_t boundary_us = timing_.get_end_us(timing_.get_epoch(now_us));
  const router::RouterAssignment due =
      now_us < boundary_us - timing_.get_guard_us()
          ? router::omit_boundary_versions(received_, boundary_us, former_version)
          : received_;
  if (due.versions == assignment_.versions) return;
  for (const router::RouterVersionPointer& version : std::exchange(assignment_, due).versions) {
    if (version->number >= due.get_oldest_version()) break;
    const auto successor =
        std::ranges::find(epoch_versions_, due.versions.front(), &router::ReceivedVersion::version);
    deactivation_times_us_[version->number] =
        successor == epoch_versions_.end() ? now_us
                                           : std::max(due.deactivation_us, successor->receipt_us);
  }
  for (auto& [hops, state] : contexts_) state.required_ranges.clear();
  for (const router::RouterVersionPointer& version : assignment_.versions) {
    if (version->number > former_version) epoch_versions_.push_back({version, now_us});
    for (const auto& [hops, ranges] : version->ranges) {
      ContextState& state = contexts_[hops];
      state.required_ranges = unite_ranges(state.required_ranges, ranges);
      state.recorded_ranges = unite_ranges(state.recorded_ranges, ranges);
    }
  }
  for (Record& record : records_) {
    record.is_optional =
        (record.is_optional || record.first_packet.time_us >= assignment_.deactivation_us) &&
        !contains_hash(contexts_[record.hops].required_ranges, record.first_packet.position);
  }
  has_inactive_ranges_ = true;
  if (priority_limit_ < kHashSpaceSize ||
      due.versions.front()->cutover_us == boundary_us - timing_.epoch_us) {
    revoke_inactive_ranges();
  }
}

uint64_t ModelTable::find_recorded_times(int64_t start_us, uint32_t hops, uint32_t position) const {
  const auto state = contexts_.find(hops);
  if (state == contexts_.end() || contains_hash(state->second.evicted_ranges, position)) return 0;
  const auto get_bits_before = [&](int64_t time_us) {
    const int64_t count = std::max<int64_t>(time_us - start_us, 0) * 64 / timing_.epoch_us;
    return count >= 64 ? ~uint64_t{0} : (uint64_t{1} << count) - 1;
  };
  uint64_t mask = 0;
  for (const auto& [version, receipt_us] : epoch_versions_) {
    if (!contains_position(version->ranges, hops, position)) continue;
    const auto end = end_times_us_.find(version->number);
    mask |= ~get_bits_before(receipt_us) &
            (end == end_times_us_.end() ? ~uint64_t{0} : get_bits_before(end->second));
  }
  return mask;
}

void ModelTable::erase_records(const std::function<bool(const Record&)>& matches) {
  std::erase_if(records_, [&](const Record& record) {
    return matches(record) && last_times_us_.erase(record.get_key()) > 0;
  });
  std::make_heap(records_.begin(), records_.end());
}

void ModelTable::revoke_inactive_ranges() {
  if (!std::exchange(has_inactive_ranges_, false)) return;
  for (auto& [hops, state] : contexts_) state.recorded_ranges = state.required_ranges;
  end_times_us_.merge(deactivation_times_us_);
  erase_records(&Record::is_optional);
}

std::vector<router::EvictableRecord> ModelTable::list_records(
    const router::RangesByHops& ranges) const {
  std::vector<router::EvictableRecord> records;
  for (uint32_t index = 0; index < records_.size(); ++index) {
    const Record& record = records_[index];
    const uint32_t position = record.first_packet.position;
    if (!contains_position(ranges, record.hops, position)) continue;
    auto owner = epoch_versions_.rbegin();
    while (!contains_position(owner->version->ranges, record.hops, position)) ++owner;
    records.push_back(
        {index, position, owner->version->number, last_times_us_.at(record.get_key())});
  }
  return records;
}

void ModelTable::evict_moved_ranges(int64_t now_us) {
  if (!range_eviction_policy_.is_attempt_due(now_us)) return;
  const std::optional<router::RangeEviction> eviction = range_eviction_policy_.choose_eviction(
      now_us, epoch_versions_, std::bind_front(&ModelTable::list_records, this));
  if (!eviction) return;
  for (const auto& [hops, ranges] : eviction->ranges) {
    contexts_[hops].evicted_ranges = unite_ranges(contexts_[hops].evicted_ranges, ranges);
  }
  std::unordered_set<uint64_t> keys;
  for (const uint32_t index : eviction->slots) keys.insert(records_[index].get_key());
  erase_records([&](const Record& record) { return keys.contains(record.get_key()); });
}

bool ModelTable::add_packet(const ModelPacket& packet, uint32_t hops, bool is_first, bool is_new) {
  ContextState& state = contexts_[hops];
  state.flow_count += is_first;
  state.new_flow_count += is_first && is_new;
  const Record record{packet, hops, !contains_hash(state.required_ranges, packet.position)};
  if (const auto entry = last_times_us_.find(record.get_key()); entry != last_times_us_.end()) {
    entry->second = packet.time_us;
    return true;
  }
  if (!contains_hash(state.recorded_ranges, packet.position)) return false;
  if (packet.priority >= priority_limit_ || contains_hash(state.evicted_ranges, packet.position)) {
    return true;
  }
  last_times_us_[record.get_key()] = packet.time_us;
  records_.push_back(record);
  std::push_heap(records_.begin(), records_.end());
  if (records_.size() > record_budget_) revoke_inactive_ranges();
  if (records_.size() <= record_budget_) return true;
  has_overflowed_ = true;
  evict_moved_ranges(packet.time_us);
  if (records_.size() <= record_budget_) return true;
  std::pop_heap(records_.begin(), records_.end());
  priority_limit_ = records_.back().first_packet.priority;
  last_times_us_.erase(records_.back().get_key());
  records_.pop_back();
  return true;
}

std::vector<uint32_t> ModelTable::close_epoch() {
  std::vector<uint32_t> flow_indexes;
  for (const Record& record : std::exchange(records_, {})) {
    flow_indexes.push_back(record.first_packet.flow_index);
  }
  range_eviction_policy_.close_epoch(flow_indexes.size());
  last_times_us_.clear();
  priority_limit_ = kHashSpaceSize;
  has_overflowed_ = false;
  revoke_inactive_ranges();
  for (auto& [hops, state] : contexts_) state.evicted_ranges.clear();
  std::erase_if(epoch_versions_, [&](const router::ReceivedVersion& entry) {
    return entry.version->number < assignment_.get_oldest_version();
  });
  return flow_indexes;
}

pb::RouterLoad ModelTable::make_load(int64_t now_us) const {
  pb::RouterLoad load;
  load.set_time_us(now_us);
  load.set_record_count(std::ranges::count(records_, false, &Record::is_optional));
  load.set_record_budget(record_budget_);
  load.set_retained_share(get_retained_share());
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
