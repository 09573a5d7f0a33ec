// The result of merge for a flow is a function of the flow's records and the epoch's manifests.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>
#include <vector>

#include "collector/merge/batch_overlay.h"
#include "collector/merge/part_selector.h"
#include "collector/merge/second_keys.h"

namespace flowstitch::collector {

// A record, and what merge needs of its batch.
struct MergeRecord {
  MergeRecord() = default;
  MergeRecord(const FlowRecord& record, const BatchInfo& info, bool is_previous)
      : key(record.key),
        context(record.context),
        tcp_flags(record.tcp_flags),
        is_previous(is_previous),
        incarnation(info.incarnation),
        clock_error_us(info.clock_error_us),
        parts(record.parts.begin(), record.parts.end()) {}

  FlowKey key;
  Context context;
  uint8_t tcp_flags = 0;
  bool is_previous = false;  // It belongs to the epoch before the merged one.
  uint64_t incarnation = 0;
  int64_t clock_error_us = 0;
  absl::InlinedVector<RecordPart, 1> parts;
  RecordState state;  // The result, unless is_previous.
};

// Turns the records of one flow into their states and the flow's values. Not thread-safe.
class FlowResolver {
 public:
  FlowResolver(PartSelector selector, const SecondKeys& second_keys);

  // `records` have one key: the epoch's, then the previous epoch's, each in the order of their
  // batch ids and rows. Sets their states, and returns the flow's values if they differ from those
  // of the record that represents it. The result's `row` is an index into `records`.
  std::optional<FlowOverride> resolve_flow(std::span<MergeRecord* const> records);

 private:
  struct Contribution {
    MergeRecord* record = nullptr;
    uint32_t removed_parts = 0;
    bool is_translated = true;  // All of its parts are.
    Counters recorded;
    Counters counted;
    uint64_t unproven_bytes = 0;
  };

  TtlClass get_ttl_class(const MergeRecord& record) const;
  bool counts_in_full(std::span<MergeRecord* const> records) const;
  void read_records(std::span<MergeRecord* const> records);
  void check_counted_parts() const;
  std::optional<FlowOverride> write_states();

  PartSelector selector_;
  const SecondKeys& second_keys_;
  std::vector<Contribution> contributions_;
  std::vector<MergePart> parts_;  // In the order of contributions_.
  std::vector<MergePart> previous_parts_;
};

}  // namespace flowstitch::collector
