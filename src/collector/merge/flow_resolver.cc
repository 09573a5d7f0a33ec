#include "collector/merge/flow_resolver.h"

#include <algorithm>
#include <tuple>

#include "collector/merge/ttl_classes.h"
#include "common/base/invariant.h"
#include "common/flow/translation.h"

namespace flowstitch::collector {

namespace {

RecordPart sum_record_parts(const MergeRecord& record) {
  RecordPart total = record.parts.front();
  for (const RecordPart& part : std::span(record.parts).subspan(1)) join_part(part, total);
  return total;
}

}  // namespace

FlowResolver::FlowResolver(PartSelector selector, const SecondKeys& second_keys)
    : selector_(std::move(selector)), second_keys_(second_keys) {}

TtlClass FlowResolver::get_ttl_class(const MergeRecord& record) const {
  if (selector_.get_prover().is_clock_unusable(record.clock_error_us)) return kSelfConflictingClass;
  const RecordPart total = sum_record_parts(record);
  const TtlClass ttl_class = classify_record(total.ttl, record.context);
  if (record.is_previous) return ttl_class;
  return second_keys_.may_match_record(record.key, total.first_us)
             ? kSelfConflictingClass
             : std::min(ttl_class, second_keys_.get_max_class());
}

// This is the rule by which KeyJoiner omits a flow. It also applies here, so that the result does
// not depend on the flows that KeyJoiner passes needlessly, such as those with colliding hashes.
bool FlowResolver::counts_in_full(std::span<MergeRecord* const> records) const {
  if (records.size() > 1 && !records[1]->is_previous) return false;
  const TtlClass own_class = get_ttl_class(*records[0]);
  return own_class != kSelfConflictingClass &&
         std::ranges::all_of(records.subspan(1), [&](const MergeRecord* previous) {
           return are_classes_disjoint(own_class, get_ttl_class(*previous));
         });
}

void FlowResolver::read_records(std::span<MergeRecord* const> records) {
  contributions_.clear();
  parts_.clear();
  previous_parts_.clear();
  for (MergeRecord* record : records) {
    if (!record->is_previous) contributions_.push_back({record});
    for (const RecordPart& part : record->parts) {
      (record->is_previous ? previous_parts_ : parts_)
          .push_back({part, record->context, record->incarnation, record->clock_error_us});
    }
  }
}

std::optional<FlowOverride> FlowResolver::write_states() {
  FlowOverride flow;
  size_t contributor_count = 0;
  for (const Contribution& contribution : contributions_) {
    flow.tcp_flags |= contribution.record->tcp_flags;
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
    contribution.record->state = {
        .status = contribution.counted.packets == 0 ? RecordStatus::kDuplicate : status,
        .is_secondary = &contribution != &primary || primary.is_translated,
        .removed_parts = contribution.removed_parts};
  }

  // The packets belong to the flow with their original key.
  if (primary.is_translated) return std::nullopt;
  if (contributor_count == 0) {
    flow.counters = {0, 0, primary.recorded.first_us, primary.recorded.last_us};
  }
  if (flow.counters == primary.recorded && flow.tcp_flags == primary.record->tcp_flags &&
      flow.unproven_bytes == 0) {
    return std::nullopt;
  }
  flow.row = static_cast<uint32_t>(&primary - contributions_.data());
  return flow;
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

std::optional<FlowOverride> FlowResolver::resolve_flow(std::span<MergeRecord* const> records) {
  if (records[0]->is_previous) return std::nullopt;  // It ended in the previous epoch.
  records[0]->state = {};
  if (counts_in_full(records)) return std::nullopt;
  read_records(records);
  const FlowKey& key = records[0]->key;
  selector_.select_parts(parts_, previous_parts_, second_keys_.get_evidence(), key);
  for (MergePart& part : parts_) {
    if (second_keys_.matches_part(key, part.context, part.first_us)) part.is_counted = false;
  }
  const MergePart* part = parts_.data();
  for (Contribution& contribution : contributions_) {
    for (size_t index = 0; index < contribution.record->parts.size(); ++index, ++part) {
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
  return write_states();
}

}  // namespace flowstitch::collector
