#include "collector/merge/flow_resolver.h"

#include <algorithm>
#include <tuple>

#include "common/base/invariant.h"
#include "common/flow/translation.h"

namespace flowstitch::collector {

FlowResolver::FlowResolver(std::span<const BatchReader> batches, std::span<BatchChanges> changes,
                           PartSelector selector, const SecondKeys& second_keys)
    : batches_(batches),
      changes_(changes),
      selector_(std::move(selector)),
      second_keys_(second_keys) {}

void FlowResolver::read_group(RecordGroup group) {
  contributions_.clear();
  parts_.clear();
  previous_parts_.clear();
  for (const LoadedRecord& loaded : group) {
    const RecordReference reference = loaded.reference;
    const FlowRecord& record = *loaded.record;
    const BatchReader& batch = batches_[reference.batch_index];
    const bool is_previous = reference.batch_index >= changes_.size();
    if (!is_previous) contributions_.push_back({reference, record.tcp_flags, record.parts.size()});
    for (const RecordPart& part : record.parts) {
      (is_previous ? previous_parts_ : parts_)
          .push_back({part, record.context, batch.get_info().incarnation,
                      batch.get_info().clock_error_us});
    }
  }
}

void FlowResolver::write_changes() {
  FlowOverride flow;
  size_t contributor_count = 0;
  for (const Contribution& contribution : contributions_) {
    flow.tcp_flags |= contribution.tcp_flags;
    flow.unproven_bytes += contribution.unproven_bytes;
    if (contribution.counted.packets == 0) continue;
    add_counters(contribution.counted, flow.counters);
    ++contributor_count;
  }
  const Contribution& primary =
      *std::ranges::max_element(contributions_, {}, [](const Contribution& contribution) {
        return std::tuple(contribution.counted.bytes, contribution.counted.packets,
                          !contribution.is_translated);
      });
  const auto status = contributor_count == 1 ? RecordStatus::kUnique : RecordStatus::kJoined;
  for (const Contribution& contribution : contributions_) {
    changes_[contribution.record.batch_index].states[contribution.record.row] =
        RecordState{.status = contribution.counted.packets == 0 ? RecordStatus::kDuplicate : status,
                    .is_secondary = &contribution != &primary || primary.is_translated,
                    .removed_parts = contribution.removed_parts}
            .pack();
  }

  if (primary.is_translated) return;  // The packets belong to the flow with their original key.
  if (contributor_count == 0) {
    flow.counters = {0, 0, primary.recorded.first_us, primary.recorded.last_us};
  }
  if (flow.counters == primary.recorded && flow.tcp_flags == primary.tcp_flags &&
      flow.unproven_bytes == 0) {
    return;
  }
  flow.row = primary.record.row;
  BatchChanges& changes = changes_[primary.record.batch_index];
  const std::lock_guard lock(changes.override_mutex);
  changes.overrides.push_back(flow);
}

// The flow's counters are the sum of the counted parts, so they are within the truth if those are
// disjoint. The selector reaches that by a search; this repeats the proofs directly.
void FlowResolver::check_counted_parts() const {
  for (size_t later = 1; later < parts_.size(); ++later) {
    if (!parts_[later].is_counted) continue;
    for (const MergePart& earlier : std::span(parts_).first(later)) {
      CHECK_INVARIANT(
          !earlier.is_counted || selector_.get_prover().are_disjoint(earlier, parts_[later]),
          "merge counts parts of routers {} and {} that may share a packet", earlier.context.router,
          parts_[later].context.router);
    }
  }
}

void FlowResolver::resolve_flow(RecordGroup group) {
  if (group[0].reference.batch_index >= changes_.size()) return;  // It ended in the previous epoch.
  read_group(group);
  selector_.select_parts(parts_, previous_parts_, second_keys_.get_evidence(),
                         group[0].record->key);
  for (MergePart& part : parts_) {
    if (second_keys_.matches_part(group[0].record->key, part.context, part.first_us))
      part.is_counted = false;
  }
  const MergePart* part = parts_.data();
  for (Contribution& contribution : contributions_) {
    for (size_t index = 0; index < contribution.part_count; ++index, ++part) {
      add_counters(*part, contribution.recorded);
      contribution.is_translated = contribution.is_translated && part->is_translated;
      if (part->is_counted) {
        add_counters(*part, contribution.counted);
      } else {
        contribution.removed_parts |= 1 << index;
        if (!part->is_translated && !is_translation(part->context)) {
          contribution.unproven_bytes += part->bytes;
        }
      }
    }
  }
  check_counted_parts();
  write_changes();
}

}  // namespace flowstitch::collector
