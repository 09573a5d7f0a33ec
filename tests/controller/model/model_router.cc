#include "tests/controller/model/model_router.h"

#include <utility>

#include "common/base/hash_ranges.h"
#include "common/protocol/range_table.h"

namespace flowstitch::controller {
namespace {

constexpr double kContinuedShare = 0.3;
constexpr uint64_t kCountWeight = 4;

}  // namespace

ModelRouter::ModelRouter(const Timing& timing, RouterId id, uint32_t record_budget,
                         uint64_t incarnation)
    : timing_(timing), id_(id), record_budget_(record_budget) {
  report_.set_incarnation(incarnation);
  add_hash_key(1);
}

void ModelRouter::add_hash_key(uint32_t key_id, uint32_t key_check) {
  key_checks_[key_id] = key_check;
}

bool ModelRouter::accept_assignment(const pb::Assignment& assignment) {
  if (ignores_assignments_ || assignment.router_incarnation() != get_incarnation()) return false;
  const std::pair before(get_oldest_version(), get_newest_version());
  for (const pb::VersionRanges& version : assignment.versions()) {
    if (version.version() <= before.second) continue;
    versions_[version.version()] = decode_range_table(id_, version.ranges());
    hash_keys_ = assignment.hash_keys();
    report_.set_newest_cutover_us(version.cutover_us());
  }
  versions_.erase(versions_.begin(), versions_.lower_bound(assignment.versions(0).version()));
  report_.set_oldest_version(versions_.begin()->first);
  report_.set_newest_version(versions_.rbegin()->first);
  if (before == std::pair(get_oldest_version(), get_newest_version())) return false;

  std::map<Context, HashRanges> united;
  for (const auto& [version, contexts] : versions_) {
    for (const auto& [context, ranges] : contexts) {
      united[context] = unite_ranges(united[context], ranges);
    }
  }
  const int64_t deactivation_us =
      std::max(assignment.deactivation_us(), timing_.get_start_us(timing_.get_epoch(time_us_)));
  const auto redundant_us = static_cast<double>(
      assignment.deactivation_us() == 0 ? 0 : std::max<int64_t>(time_us_ - deactivation_us, 0));
  for (const auto& [context, counts] : counts_) {
    const HashRanges ranges = united.contains(context) ? united[context] : HashRanges();
    offered_count_ -= counts.flows_per_us * redundant_us *
                      compute_hash_share(subtract_ranges(get_ranges(context), ranges));
    offered_count_ +=
        counts.active_flow_count * compute_hash_share(subtract_ranges(ranges, get_ranges(context)));
  }
  ranges_ = std::move(united);
  return true;
}

HashRanges ModelRouter::get_ranges(Context context) const {
  const auto entry = ranges_.find(context);
  return entry == ranges_.end() ? HashRanges() : entry->second;
}

void ModelRouter::add_traffic(int64_t begin_us, int64_t end_us,
                              std::span<const ContextLoad> steady_loads,
                              std::span<const ContextLoad> surge_loads, std::mt19937_64& random) {
  const Epoch epoch = timing_.get_epoch(begin_us);
  if (first_epoch_ == 0) first_epoch_ = epoch;
  const auto get_phase = [&](int64_t time_us) {
    return static_cast<double>(time_us - timing_.get_start_us(epoch)) /
           static_cast<double>(timing_.epoch_us);
  };
  const double duration = get_phase(end_us) - get_phase(begin_us);
  const double appeared_share = std::sqrt(get_phase(end_us));
  const double appearing_share = appeared_share - std::sqrt(get_phase(begin_us));
  for (auto& [context, counts] : counts_) counts.flows_per_us = 0;
  const auto add_flows = [&](Context context, double expected_count, bool is_new) {
    if (expected_count <= 0) return;
    const uint64_t count =
        kCountWeight * std::poisson_distribution<uint64_t>(expected_count / kCountWeight)(random);
    Counts& counts = counts_[context];
    counts.flows_per_us += expected_count / static_cast<double>(end_us - begin_us);
    counts.flow_count += count;
    counts.new_flow_count += is_new ? count : 0;
    offered_count_ += expected_count * compute_hash_share(get_ranges(context));
  };
  for (const auto& [context, flow_count] : steady_loads) {
    add_flows(context, flow_count * (1 - kContinuedShare) * duration, true);
    add_flows(context, flow_count * kContinuedShare * appearing_share, epoch == first_epoch_);
    counts_[context].active_flow_count = flow_count * kContinuedShare * appeared_share;
  }
  for (const auto& [context, flow_count] : surge_loads) {
    add_flows(context, flow_count * duration, true);
  }
  time_us_ = end_us;
  if (end_us == timing_.get_end_us(epoch)) {
    shed_count_ += std::max(std::exchange(offered_count_, 0) - record_budget_, 0.0);
  }
}

pb::RouterReport ModelRouter::make_report(bool has_load) {
  report_.set_sequence(report_.sequence() + 1);
  pb::RouterReport report = report_;
  *report.mutable_hash_keys() = hash_keys_;
  for (const auto& [key_id, key_check] : key_checks_) {
    report.add_hash_key_ids(key_id);
    report.add_hash_key_checks(key_check);
  }
  if (!has_load) return report;
  pb::RouterLoad& load = *report.mutable_load();
  load.set_time_us(time_us_);
  load.set_record_count(std::min(static_cast<uint32_t>(offered_count_), record_budget_));
  load.set_record_budget(record_budget_);
  load.set_retained_share(record_budget_ / std::max<double>(offered_count_, record_budget_));
  if (is_budget_exhausted_) load.set_retained_share(0);
  load.set_new_flow_weight(kCountWeight);
  for (const auto& [context, counts] : counts_) {
    load.add_hops(pack_hops(context.previous, context.next));
    load.add_flow_counts(counts.flow_count);
    load.add_new_flow_counts(counts.new_flow_count);
  }
  return report;
}

}  // namespace flowstitch::controller
