#pragma once

#include <mutex>
#include <span>
#include <vector>

#include "collector/merge/batch_overlay.h"
#include "collector/merge/key_grouper.h"
#include "collector/merge/part_selector.h"
#include "collector/merge/second_keys.h"

namespace flowstitch::collector {

// The overlay of one batch, while several threads compute it.
struct BatchChanges {
  std::vector<uint32_t> states;  // RecordState::pack by row. Each has one writer.
  std::mutex override_mutex;
  std::vector<FlowOverride> overrides;
};

// Turns the records of one flow into their states and the flow's values. Not thread-safe.
class FlowResolver {
 public:
  // `changes` has one element per batch of the epoch. The previous epoch's batches follow those in
  // `batches`.
  FlowResolver(std::span<const BatchReader> batches, std::span<BatchChanges> changes,
               PartSelector selector, const SecondKeys& second_keys);

  void resolve_flow(RecordGroup group);

 private:
  struct Contribution {
    RecordReference record;
    uint8_t tcp_flags = 0;
    size_t part_count = 0;
    uint32_t removed_parts = 0;
    bool is_translated = true;  // All of its parts are.
    Counters recorded;
    Counters counted;
    uint64_t unproven_bytes = 0;
  };

  void read_group(RecordGroup group);
  void check_counted_parts() const;
  void write_changes();

  std::span<const BatchReader> batches_;
  std::span<BatchChanges> changes_;
  PartSelector selector_;
  const SecondKeys& second_keys_;
  std::vector<Contribution> contributions_;
  std::vector<MergePart> parts_;  // In the order of contributions_.
  std::vector<MergePart> previous_parts_;
};

}  // namespace flowstitch::collector
