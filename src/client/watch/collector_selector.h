#pragma once

#include <optional>
#include <set>
#include <string>

#include "client/watch/alert.h"

namespace flowstitch::client {

// Selects the collector that is asked for the live view. Times are monotonic.
class CollectorSelector {
 public:
  explicit CollectorSelector(size_t collector_count) : collector_count_(collector_count) {}

  size_t get_index() const { return index_; }
  // Call it after a failed request.
  void select_next_collector();
  // Selects another collector if that may hear from routers that `view` has lacked for a second.
  void handle_view(const Alert& view, int64_t now_us);

 private:
  void select_collector(size_t index);

  const size_t collector_count_;
  size_t index_ = 0;
  size_t previous_index_ = 0;
  std::optional<int64_t> check_us_;        // Of the latest check of the selected collector.
  std::set<std::string> missing_routers_;  // At that check.
  std::set<std::string> down_routers_;     // The previous collector lacked them too.
};

}  // namespace flowstitch::client
