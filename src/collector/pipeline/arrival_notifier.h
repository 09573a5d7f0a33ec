#pragma once

#include <functional>
#include <list>
#include <mutex>
#include <utility>

#include "common/base/time.h"

namespace flowstitch::collector {

// Tells a replica's pipelines that an epoch has gained an object. There are two pipelines while a
// revision of the deployment replaces another. Thread-safe.
class ArrivalNotifier {
 public:
  using Listener = std::function<void(Epoch)>;

  // `listener` is called from construction to destruction, and must not block.
  class Subscription {
   public:
    Subscription(ArrivalNotifier& notifier, Listener listener) : notifier_(notifier) {
      const std::lock_guard lock(notifier_.mutex_);
      position_ = notifier_.listeners_.insert(notifier_.listeners_.end(), std::move(listener));
    }
    ~Subscription() {
      const std::lock_guard lock(notifier_.mutex_);
      notifier_.listeners_.erase(position_);
    }
    Subscription(const Subscription&) = delete;
    Subscription& operator=(const Subscription&) = delete;

   private:
    ArrivalNotifier& notifier_;
    std::list<Listener>::iterator position_;
  };

  void notify_listeners(Epoch epoch) {
    const std::lock_guard lock(mutex_);
    for (const Listener& listener : listeners_) listener(epoch);
  }

 private:
  std::mutex mutex_;
  std::list<Listener> listeners_;
};

}  // namespace flowstitch::collector
