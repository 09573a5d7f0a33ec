#include "bench/controller/control/model_table.h"

#include <algorithm>
#include <utility>

#include "common/base/hash_ranges.h"
#include "controller/planner/experiment.h"

namespace flowstitch::controller {

void ModelTable::set_ranges(const std::map<Context, HashRanges>& ranges,
                            std::span<const ContextRanges> oldest_ranges, int64_t release_us) {
  const bool precedes_epoch = std::exchange(last_release_us_, release_us) != release_us &&
                              release_us <= epoch_start_us && EXPERIMENT(STOP, 0);
  for (auto& [hops, state] : contexts_)
    state.required_ranges = state.oldest_ranges = state.newest_ranges = {};
  for (const auto& [context, owned] : newest_ranges)
    contexts_[pack_hops(context.previous, context.next)].newest_ranges = owned;
  for (const auto& [context, owned] : oldest_ranges)
    contexts_[pack_hops(context.previous, context.next)].oldest_ranges = owned;
  for (const auto& [context, owned] : ranges) {
    ContextState& state = contexts_[pack_hops(context.previous, context.next)];
    state.required_ranges = owned;
    state.recorded_ranges = unite_ranges(state.recorded_ranges, owned);
    state.epoch_ranges = unite_ranges(state.epoch_ranges, owned);
  }
  for (Record& record : records_) {
    const bool is_required =
        contains_hash(contexts_[record.hops].required_ranges, record.first_packet.position);
    record.release_us = is_required ? INT64_MAX : std::min(record.release_us, release_us);
    record.is_optional = record.first_packet.time_us >= record.release_us;
    const bool is_oldest =
        contains_hash(contexts_[record.hops].oldest_ranges, record.first_packet.position);
    record.lost_us =
        contains_hash(contexts_[record.hops].newest_ranges, record.first_packet.position)
            ? INT64_MAX
            : std::min(record.lost_us, now_us);
    record.is_pending &= is_required && !is_oldest;
    if (precedes_epoch && is_oldest) record.is_gained = false;
  }
  has_released_ranges_ = has_gained_ranges_ = has_pending_ranges_ = has_lost_ranges_ = true;
  if (precedes_epoch) {
    for (auto& [hops, state] : contexts_) state.base_ranges = state.oldest_ranges;
    revoke_released_ranges();
  }
  if (priority_limit_ < kHashSpaceSize) revoke_released_ranges();
}

void ModelTable::erase_records(const std::function<bool(const Record&)>& matches) {
  std::erase_if(records_, [&](const Record& record) {
    if (!matches(record)) return false;
    last_times_us_.erase(record.get_key());
    --(*record_counts)[record.first_packet.flow_index];
    return true;
  });
  std::make_heap(records_.begin(), records_.end());
}

void ModelTable::revoke_released_ranges(uint64_t min_position) {
  if (!std::exchange(has_released_ranges_, min_position > 0)) return;
  for (auto& [hops, state] : contexts_) {
    state.recorded_ranges =
        unite_ranges(state.required_ranges,
                     subtract_ranges(state.recorded_ranges, {{min_position, kHashSpaceSize}}));
  }
  erase_records([&](const Record& record) {
    return record.is_optional && record.first_packet.position >= min_position;
  });
}

void ModelTable::withdraw_gained_ranges(bool Record::*is_candidate, bool& has_ranges) {
  if (!has_ranges) return;
  std::vector<uint64_t> positions;
  for (const Record& record : records_) {
    if (record.*is_candidate) positions.push_back(record.first_packet.position);
  }
  std::ranges::sort(positions);
  if (positions.size() < EXPERIMENT(MINSTEP, 0.25) * get_step_count())
    return void(has_ranges = false);
  has_ranges = positions.size() > get_step_count();
  const uint64_t end = has_ranges ? positions[get_step_count() - 1] + 1 : kHashSpaceSize;
  for (auto& [hops, state] : contexts_) {
    const HashRanges gained = is_candidate == &Record::is_gained
                                  ? subtract_ranges(state.epoch_ranges, state.base_ranges)
                                  : subtract_ranges(state.required_ranges, state.oldest_ranges);
    state.withdrawn_ranges =
        unite_ranges(state.withdrawn_ranges, intersect_ranges(gained, {{0, end}}));
  }
  has_withdrawn_ = true;
  erase_records([&](const Record& record) {
    return record.*is_candidate && record.first_packet.position < end;
  });
}

void ModelTable::withdraw_lost_ranges() {
  if (!has_lost_ranges_) return;
  const auto is_candidate = [&](const Record& record) {
    return record.lost_us != INT64_MAX &&
           (EXPERIMENT(LAST, 1) ? last_times_us_.at(record.get_key())
                                : record.first_packet.time_us) >= record.lost_us;
  };
  std::vector<uint64_t> positions;
  for (const Record& record : records_) {
    if (is_candidate(record)) positions.push_back(record.first_packet.position);
  }
  std::ranges::sort(positions, std::greater{});
  if (positions.size() < EXPERIMENT(MINSTEP, 0.25) * get_step_count())
    return void(has_lost_ranges_ = false);
  has_lost_ranges_ = positions.size() > get_step_count();
  const uint64_t begin = has_lost_ranges_ ? positions[get_step_count() - 1] : 0;
  for (auto& [hops, state] : contexts_) {
    state.withdrawn_ranges =
        unite_ranges(state.withdrawn_ranges,
                     intersect_ranges(subtract_ranges(state.epoch_ranges, state.newest_ranges),
                                      {{begin, kHashSpaceSize}}));
  }
  has_withdrawn_ = true;
  erase_records([&](const Record& record) {
    return is_candidate(record) && record.first_packet.position >= begin;
  });
}

// An upper bound on what a controller's hints could achieve: it reads the other tables.
void ModelTable::withdraw_duplicate_slices() {
  using Cell = std::pair<uint32_t, uint64_t>;
  std::map<Cell, std::pair<double, double>> counts;
  for (const Record& record : records_) {
    if (!record.is_gained && EXPERIMENT(ANYCELL, 0) == 0) continue;
    auto& [duplicate_count, count] = counts[{record.hops, record.first_packet.position >> 26}];
    duplicate_count += (*record_counts)[record.first_packet.flow_index] > 1;
    ++count;
  }
  std::vector<std::pair<double, Cell>> order;
  for (const auto& [cell, count] : counts)
    order.emplace_back(count.first / (count.second + 0.1), cell);
  std::ranges::sort(order, std::greater{});
  double freed_count = 0;
  for (const auto& [share, cell] : order) {
    if (share < 0.3 || freed_count >= get_step_count()) break;
    HashRanges& ranges = contexts_[cell.first].withdrawn_ranges;
    ranges = unite_ranges(ranges, {{cell.second << 26, (cell.second + 1) << 26}});
    freed_count += counts[cell].second;
    has_withdrawn_ = true;
  }
  erase_records([&](const Record& record) {
    return contains_hash(contexts_[record.hops].withdrawn_ranges, record.first_packet.position);
  });
}

void ModelTable::make_room() {
  const auto is_full = [&] { return records_.size() > record_budget_; };
  if (EXPERIMENT(GRAD, 0) && has_released_ranges_) {
    std::vector<uint64_t> positions;
    for (const Record& record : records_) {
      if (record.is_optional) positions.push_back(record.first_packet.position);
    }
    std::ranges::sort(positions, std::greater{});
    revoke_released_ranges(positions.size() > get_step_count() ? positions[get_step_count()] : 0);
  }
  if (is_full()) revoke_released_ranges();
  if (is_full() && scan_delay_-- == 0) {
    size_t count = 0;
    if (EXPERIMENT(EARLY, 0))
      erase_records([&](const Record& record) {
        return record.cutover_us > 0 && last_times_us_.at(record.get_key()) < record.cutover_us;
      });
    if (EXPERIMENT(SAME, 0)) {
      std::unordered_map<uint32_t, std::pair<int64_t, uint32_t>> latest;
      for (const Record& record : records_) {
        auto& entry = latest[record.first_packet.flow_index];
        entry = std::max(entry, {last_times_us_.at(record.get_key()), record.hops});
      }
      erase_records([&](const Record& record) {
        return latest[record.first_packet.flow_index].second != record.hops;
      });
    }
    if (EXPERIMENT(GAIN, 1) == 3 || EXPERIMENT(CONT, 0) || EXPERIMENT(SEEN, 0)) {
      erase_records([&](const Record& record) {
        return ((EXPERIMENT(GAIN, 1) == 3 &&
                 (*record_counts)[record.first_packet.flow_index] > 1) ||
                (EXPERIMENT(SEEN, 0) && record.is_repeat) ||
                (EXPERIMENT(CONT, 0) && record.release_us != INT64_MAX &&
                 last_times_us_.at(record.get_key()) >= record.release_us)) &&
               count++ < get_step_count();
      });
    }
    if (is_full() && EXPERIMENT(GAIN, 1) == 2) withdraw_duplicate_slices();
    scan_delay_ = is_full() ? get_step_count() / 4 : 0;
  }
  if (is_full() && EXPERIMENT(LOST, 1) == 1) withdraw_lost_ranges();
  if (is_full() && EXPERIMENT(NEWEST, 0))
    withdraw_gained_ranges(&Record::is_pending, has_pending_ranges_);
  if (is_full() && EXPERIMENT(GAIN, 1) == 1)
    withdraw_gained_ranges(&Record::is_gained, has_gained_ranges_);
  if (is_full() && EXPERIMENT(LOST, 1) == 2) withdraw_lost_ranges();
}

bool ModelTable::add_packet(const ModelPacket& packet, uint32_t hops, bool is_first, bool is_new) {
  ContextState& state = contexts_[hops];
  state.flow_count += is_first;
  state.new_flow_count += is_first && is_new;
  if (!contains_hash(state.epoch_ranges, packet.position)) return false;
  const bool is_optional = !contains_hash(state.required_ranges, packet.position);
  const bool is_pending = !is_optional && !contains_hash(state.oldest_ranges, packet.position);
  const Record record{packet,
                      hops,
                      is_optional,
                      !contains_hash(state.base_ranges, packet.position),
                      !is_first,
                      is_optional ? 0 : INT64_MAX,
                      is_pending,
                      is_pending ? cutover_us : 0,
                      contains_hash(state.newest_ranges, packet.position) ? INT64_MAX : 0};
  if (const auto entry = last_times_us_.find(record.get_key()); entry != last_times_us_.end()) {
    entry->second = packet.time_us;
    return true;
  }
  if (!contains_hash(state.recorded_ranges, packet.position)) return false;
  if (contains_hash(state.withdrawn_ranges, packet.position)) return true;
  if (packet.priority >= priority_limit_ &&
      (!EXPERIMENT(REFILL, 0) || records_.size() == record_budget_))
    return true;
  last_times_us_[record.get_key()] = packet.time_us;
  ++(*record_counts)[packet.flow_index];
  records_.push_back(record);
  std::push_heap(records_.begin(), records_.end());
  if (packet.time_us > now_us + EXPERIMENT(RETRY, 50000)) {
    now_us = packet.time_us;
    has_gained_ranges_ = has_lost_ranges_ = has_pending_ranges_ = true;
  }
  if (records_.size() > record_budget_) make_room();
  if (records_.size() <= record_budget_) return true;
  std::pop_heap(records_.begin(), records_.end());
  priority_limit_ = std::min<uint64_t>(priority_limit_, records_.back().first_packet.priority);
  last_times_us_.erase(records_.back().get_key());
  --(*record_counts)[records_.back().first_packet.flow_index];
  records_.pop_back();
  return true;
}

std::vector<uint32_t> ModelTable::close_epoch() {
  std::vector<uint32_t> flow_indexes;
  for (const Record& record : std::exchange(records_, {})) {
    flow_indexes.push_back(record.first_packet.flow_index);
  }
  last_times_us_.clear();
  priority_limit_ = kHashSpaceSize;
  revoke_released_ranges();
  for (auto& [hops, state] : contexts_) {
    state.base_ranges = state.oldest_ranges;
    state.epoch_ranges = state.required_ranges;
    state.withdrawn_ranges.clear();
  }
  has_gained_ranges_ = has_lost_ranges_ = has_pending_ranges_ = true;
  has_withdrawn_ = false;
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
