#pragma once

#include <functional>
#include <map>

#include "common/base/time.h"
#include "common/protocol/message.h"
#include "common/timeline/timeline.pb.h"

namespace flowstitch {

using Phase = pb::PhaseTime::Phase;

// Times the phases of each epoch on one node, for the collectors' timelines. Each message repeats
// the times of the last few epochs, so a lost one needs no retry.
class PhaseTimer {
 public:
  using Sender = std::function<void(const Message&)>;  // To every collector.

  PhaseTimer(const Timing& timing, int64_t start_us, Sender send_to_collectors);

  // Notes that `phase` of `epoch` has ended. If it is repeated with more input, the later time
  // counts, until a run `is_complete` or the next epoch has ended. Epochs that ended before this
  // process started are not timed.
  void record_phase(int64_t now_us, Epoch epoch, Phase phase, bool is_complete = true);

 private:
  struct Entry {
    int64_t delay_us = 0;
    bool is_complete = false;
  };

  const Timing timing_;
  const Sender send_to_collectors_;
  Epoch first_epoch_;
  std::map<std::pair<Epoch, Phase>, Entry> entries_;
};

}  // namespace flowstitch
