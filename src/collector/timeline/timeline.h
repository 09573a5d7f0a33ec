#pragma once

#include <array>
#include <map>
#include <mutex>
#include <optional>
#include <string_view>
#include <vector>

#include "common/protocol/state_machine.h"
#include "common/timeline/phase_timer.h"

namespace flowstitch::collector {

inline constexpr Epoch kTimelineEpochCount = 60;
inline constexpr std::array<std::string_view, pb::PhaseTime::Phase_ARRAYSIZE> kPhaseNames = {
    "encoded", "saved", "merged", "reported"};

// The delays after an epoch's end by which half, 90% and all of `node_count` nodes had finished.
struct PhaseSummary {
  int64_t p50_us = 0;
  int64_t p90_us = 0;
  int64_t max_us = 0;
  NodeId slowest_node;
  size_t node_count = 0;
};

struct EpochTimeline {
  Epoch epoch = 0;
  std::array<std::optional<PhaseSummary>, kPhaseNames.size()> phases;  // Indexed by Phase.
};

// The phase times that all nodes have sent for the last kTimelineEpochCount epochs. They are not
// saved. Thread-safe.
class Timeline final : public StateMachine {
 public:
  explicit Timeline(const Timing& timing) : timing_(timing) {}

  void handle_message(int64_t now_us, NodeId source, const Message& message) override;
  void handle_tick(int64_t now_us) override;

  // The epochs in [first, last] that have any time, ascending.
  std::vector<EpochTimeline> list_epochs(Epoch first, Epoch last) const;
  // The newest epoch that a collector has reported.
  std::optional<EpochTimeline> find_latest_epoch() const;

 private:
  using NodeDelays = std::vector<std::optional<int64_t>>;  // Indexed by NodeId::index.
  using PhaseDelays = std::array<NodeDelays, kPhaseNames.size()>;

  static EpochTimeline summarize_epoch(Epoch epoch, const PhaseDelays& delays);
  bool is_retained(int64_t now_us, Epoch epoch) const;

  const Timing timing_;
  mutable std::mutex mutex_;
  std::map<Epoch, PhaseDelays> epochs_;
};

}  // namespace flowstitch::collector
