#include "controller/planner/slice_worker.h"

#include <algorithm>
#include <iterator>
#include <numeric>

#include "controller/planner/cuts.h"

namespace flowstitch::controller {
namespace {

constexpr float kMinOwnerWeight = 1e-9F;
// A context joins the subgraph if it has this share of the weight of the owners on its paths.
constexpr float kMinWeightShare = 0.1F;
// The number of other runs whose patterns are considered as a replacement.
constexpr int kDonorCount = 16;

}  // namespace

void SliceWorker::assign_runs(size_t begin, size_t end) {
  pending_runs_.resize(end - begin);
  std::iota(pending_runs_.begin(), pending_runs_.end(), begin);
  if (random_() % 2 == 0) std::ranges::reverse(pending_runs_);
  subgraph_ids_.clear();
}

void SliceWorker::copy_state() {
  const std::scoped_lock lock(shared_.mutex);
  state_ = shared_.loads.get_state();
}

void SliceWorker::start_visit(SliceRun& run) {
  run_ = &run;
  slices_ = SliceSet(SliceMask::make_interval(run.begin, run.end), run.is_cut);
  is_owner_.assign(shared_.conflicts->size(), 0);
  for (const ContextId id : *run.owners) is_owner_[id] = 1;
  copy_state();
}

// What `id` gains by owning the slices, if nothing else changes. Negative if it may not.
float SliceWorker::compute_weight(ContextId id) const {
  const bool is_blocked = !shared_.blocked_masks.empty() && !slices_.is_cut &&
                          !(shared_.blocked_masks[id] & slices_.mask).is_empty();
  if (is_blocked || !get_problem().can_gain_ranges(id)) return -1;
  const int sign = is_owner_[id] ? -1 : 1;
  const auto weight =
      static_cast<float>(sign * shared_.loads.compute_gain(state_, id, slices_, sign));
  return weight <= 0 && shared_.loads.is_free_of_cost(id, slices_) ? kMinOwnerWeight : weight;
}

std::vector<float> SliceWorker::compute_all_weights() const {
  std::vector<float> weights(is_owner_.size());
  for (ContextId id = 0; id < weights.size(); ++id) weights[id] = compute_weight(id);
  return weights;
}

// Gives the slices to each of `ids` or takes them away. The caller holds the mutex.
double SliceWorker::apply_toggles(std::span<const ContextId> ids) {
  double gain = 0;
  for (const ContextId id : ids) {
    is_owner_[id] ^= 1;
    gain += shared_.loads.apply_change(id, slices_, is_owner_[id] ? 1 : -1);
  }
  return gain;
}

bool SliceWorker::try_toggles(std::span<const ContextId> ids) {
  const std::scoped_lock lock(shared_.mutex);
  const double gain = apply_toggles(ids);
  if (gain <= 0) apply_toggles(ids);
  shared_.gain += std::max(gain, 0.0);
  return gain > 0;
}

Pattern SliceWorker::list_toggles(const Pattern& pattern) const {
  Pattern toggles;
  std::ranges::set_symmetric_difference(*run_->owners, pattern, std::back_inserter(toggles));
  return toggles;
}

// `candidates` is ascending and includes all owners.
void SliceWorker::store_owners(std::span<const ContextId> candidates) {
  auto owners = std::make_shared<Pattern>();
  std::ranges::copy_if(candidates, std::back_inserter(*owners),
                       [&](ContextId id) { return is_owner_[id] != 0; });
  const std::scoped_lock lock(shared_.mutex);
  run_->owners = std::move(owners);
}

// Local moves cannot change a pattern across the whole network, as a replacement can.
Pattern SliceWorker::find_replacement(std::vector<float> weights) {
  for (float& weight : weights) weight = std::max(weight, 0.0F);
  Pattern best = find_cut_pattern(get_problem().graph, shared_.order, weights);
  double best_weight = sum_weights(best, weights);
  for (int donor = 0; donor < kDonorCount; ++donor) {
    std::unique_lock lock(shared_.mutex);
    const SliceRun run = shared_.runs[random_() % shared_.runs.size()];
    lock.unlock();
    if (const double weight = sum_weights(*run.owners, weights);
        !run.is_cut && weight > best_weight) {
      best = *run.owners;
      best_weight = weight;
    }
  }
  if (best_weight <= sum_weights(*run_->owners, weights)) return {};
  std::erase_if(best, [&](ContextId id) { return weights[id] == 0; });
  return best;
}

void SliceWorker::build_subgraph() {
  const std::vector<float> weights = compute_all_weights();
  replacements_ = {std::make_shared<const Pattern>(find_replacement(weights))};
  std::vector<float> conflict_weights(weights.size());
  for (const ContextId id : *run_->owners) {
    const float weight = weights[id];
    if (weight <= 0) continue;
    for (const ContextId other : (*shared_.conflicts)[id]) conflict_weights[other] += weight;
  }
  std::vector<uint8_t> is_included = is_owner_;
  for (const ContextId id : *replacements_[0]) is_included[id] = 1;
  for (const size_t index : pending_runs_) {
    if (shared_.runs[index].is_cut) continue;
    for (const ContextId id : *shared_.runs[index].owners) is_included[id] = 1;
  }
  for (ContextId id = 0; id < weights.size(); ++id) {
    if (is_included[id] ||
        (weights[id] > 0 && weights[id] >= kMinWeightShare * conflict_weights[id]))
      subgraph_ids_.push_back(id);
  }
  subgraph_.assign_subgraph(*shared_.conflicts, subgraph_ids_);
}

void SliceWorker::try_replacement(Pattern pattern) {
  double gain = 0;
  Pattern toggles = list_toggles(pattern);
  std::erase_if(toggles, [&](ContextId id) {
    const float weight = compute_weight(id);
    if (!is_owner_[id] && weight <= 0) return true;
    gain += is_owner_[id] ? -weight : weight;
    return false;
  });
  if (gain <= 0 || !try_toggles(toggles)) return;
  store_owners(subgraph_ids_);
  copy_state();
}

void SliceWorker::visit_pattern(size_t work_limit) {
  if (subgraph_ids_.empty()) build_subgraph();
  for (const std::shared_ptr<const Pattern>& pattern : replacements_) {
    if (!pattern->empty()) try_replacement(*pattern);
  }
  std::vector<float> weights;
  Pattern start;
  for (const ContextId id : subgraph_ids_) {
    float weight = compute_weight(id);
    if (is_owner_[id] && (weight > 0 || !try_toggles({&id, 1}))) {
      weight = std::max(weight, kMinOwnerWeight);
      start.push_back(weights.size());
    }
    weights.push_back(weight);
  }
  Pattern toggles;
  improve_pattern(subgraph_, weights, start, work_limit, random_(), [&](const Pattern& indexes) {
    toggles.clear();
    for (const ContextId index : indexes) toggles.push_back(subgraph_ids_[index]);
    return try_toggles(toggles);
  });
  store_owners(subgraph_ids_);
  replacements_.resize(1);
  replacements_.push_back(run_->owners);
}

Pattern SliceWorker::find_best_cut() {
  std::vector<double> costs;
  for (const float weight : compute_all_weights())
    costs.push_back(std::max(-weight, kMinOwnerWeight));
  return find_cheapest_cut(get_problem(), costs);
}

void SliceWorker::visit_cut() {
  const Pattern cut = find_best_cut();
  if (!cut.empty() && try_toggles(list_toggles(cut))) store_owners(cut);
}

// A pattern keeps its gaps however much room the tables have. A cut closes them with duplicates.
void SliceWorker::try_conversion_to_cut() {
  if (!(shared_.frozen_mask & slices_.mask).is_empty()) return;
  copy_state();
  slices_.is_cut = true;
  const Pattern cut = find_best_cut();
  if (cut.empty()) return;
  const Pattern toggles = list_toggles(cut);
  const std::scoped_lock lock(shared_.mutex);
  double gain = shared_.loads.relabel_slices(*run_->owners, slices_);
  gain += apply_toggles(toggles);
  if (gain > 0) {
    shared_.gain += gain;
    run_->is_cut = true;
    run_->owners = std::make_shared<const Pattern>(cut);
    return;
  }
  apply_toggles(toggles);
  slices_.is_cut = false;
  shared_.loads.relabel_slices(*run_->owners, slices_);
}

void SliceWorker::visit_next_run(size_t work_limit) {
  start_visit(shared_.runs[pending_runs_.back()]);
  pending_runs_.pop_back();
  if (run_->is_cut) return visit_cut();
  visit_pattern(work_limit);
  if (get_problem().options.allow_overlap) try_conversion_to_cut();
}

}  // namespace flowstitch::controller
