// Internal to net/.
#pragma once

#include <boost/asio/any_io_executor.hpp>
#include <boost/asio/thread_pool.hpp>

#include <deque>
#include <optional>

namespace flowstitch {

// Single-threaded executors, so that a connection needs no lock or strand.
class ConnectionThreads {
 public:
  explicit ConnectionThreads(size_t thread_count) {
    while (pools_.size() < thread_count) pools_.emplace_back(/*num_threads=*/1);
  }

  // Round-robin. Empty if there is no thread.
  std::optional<boost::asio::any_io_executor> select_executor() {
    if (pools_.empty()) return std::nullopt;
    return pools_[selection_count_++ % pools_.size()].get_executor();
  }

  // No handler runs after this. Sockets may exist until destruction.
  void stop() {
    for (boost::asio::thread_pool& pool : pools_) {
      pool.stop();
      pool.join();
    }
  }

 private:
  std::deque<boost::asio::thread_pool> pools_;
  size_t selection_count_ = 0;
};

}  // namespace flowstitch
