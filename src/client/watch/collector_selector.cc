#include "client/watch/collector_selector.h"

#include <algorithm>
#include <utility>

#include "common/base/time.h"

namespace flowstitch::client {

void CollectorSelector::select_collector(size_t index) {
  previous_index_ = std::exchange(index_, index);
  check_us_.reset();
  missing_routers_.clear();
}

void CollectorSelector::select_next_collector() {
  select_collector((index_ + 1) % collector_count_);
  previous_index_ = index_;
}

void CollectorSelector::handle_view(const Alert& view, int64_t now_us) {
  if (check_us_ && now_us - *check_us_ < kSecondUs) return;
  check_us_ = now_us;
  std::set<std::string> silent_routers =
      std::exchange(missing_routers_, view.at("missing_routers").get<std::set<std::string>>());
  for (std::set<std::string>* routers : {&silent_routers, &down_routers_}) {
    std::erase_if(*routers, [&](const auto& name) { return !missing_routers_.contains(name); });
  }
  const bool lacks_most_routers = 2 * silent_routers.size() > view.at("router_count").get<size_t>();
  if (!lacks_most_routers && std::ranges::includes(down_routers_, silent_routers)) return;
  down_routers_ = std::move(silent_routers);
  // All routers report to each collector that is asked, so restarts of routers involve only two.
  const bool selects_next = lacks_most_routers || previous_index_ == index_;
  select_collector(selects_next ? (index_ + 1) % collector_count_ : previous_index_);
}

}  // namespace flowstitch::client
