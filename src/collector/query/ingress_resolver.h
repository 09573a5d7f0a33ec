#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <vector>

#include "collector/history/history_builder.h"

namespace flowstitch::collector {

// Finds the ingress routers for the rows of one query. Thread-safe.
class IngressResolver {
 public:
  IngressResolver(ObjectStore& store, HistoryBuilder& history_builder)
      : store_(store), history_builder_(history_builder) {}

  // The edge routers whose traffic could reach `context` in `epoch`. Throws UnavailableError.
  std::vector<RouterId> find_ingress_routers(Epoch epoch, const Context& context);

  // Throws UnavailableError.
  EpochHistoryPointer get_history(Epoch epoch);

 private:
  ObjectStore& store_;
  HistoryBuilder& history_builder_;
  std::mutex mutex_;
  std::map<Epoch, EpochHistoryPointer> histories_;
  std::deque<Epoch> cached_epochs_;  // In the order of their insertion.
};

}  // namespace flowstitch::collector
