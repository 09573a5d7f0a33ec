#pragma once

#include <map>

#include "common/base/time.h"

namespace flowstitch::collector {

// Tells which routers' connections are probably in TCP's slow start: those that have carried
// batches for less than two seconds, since their start or since two epochs without any.
class NewSenders {
 public:
  explicit NewSenders(int64_t epoch_us) : max_pause_us_(2 * epoch_us) {}

  void add_batch(int64_t now_us, uint16_t router) {
    Span& span = spans_.try_emplace(router, Span{now_us, now_us}).first->second;
    if (now_us - span.end_us > max_pause_us_) span.begin_us = now_us;
    span.end_us = now_us;
  }

  bool contains(int64_t now_us, uint16_t router) const {
    const auto entry = spans_.find(router);
    return entry == spans_.end() || now_us - entry->second.end_us > max_pause_us_ ||
           now_us - entry->second.begin_us < kSlowStartUs;
  }

 private:
  static constexpr int64_t kSlowStartUs = 2 * kSecondUs;

  struct Span {
    int64_t begin_us = 0;
    int64_t end_us = 0;
  };

  int64_t max_pause_us_;
  std::map<uint16_t, Span> spans_;  // From each router's first batch to its last.
};

}  // namespace flowstitch::collector
