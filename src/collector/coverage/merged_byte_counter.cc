#include "collector/coverage/merged_byte_counter.h"

#include <algorithm>

#include "common/base/error.h"
#include "common/base/log.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kMaxCountRequestCount = 256;

}  // namespace

MergedByteCounter::MergedByteCounter(CountFunction count_bytes)
    : count_bytes_(std::move(count_bytes)),
      thread_(std::bind_front(&MergedByteCounter::process_requests, this)) {}

std::optional<uint64_t> MergedByteCounter::request_count(Epoch epoch, uint64_t input_digest,
                                                         Clock::duration max_wait,
                                                         Clock::time_point deadline) {
  std::unique_lock lock(mutex_);
  std::shared_ptr<Request>& entry = requests_[epoch];
  if (!entry || entry->input_digest != input_digest) {
    entry = std::make_shared<Request>(Request{input_digest, Clock::now()});
  }
  const std::shared_ptr<Request> request = entry;
  if (requests_.size() > kMaxCountRequestCount) {
    requests_.erase(std::ranges::min_element(
        requests_, {}, [](const auto& candidate) { return candidate.second->start_time; }));
  }
  request->is_pending = !request->byte_count;
  condition_.notify_all();
  condition_.wait_until(lock, std::min(deadline, request->start_time + max_wait),
                        [&] { return !request->is_pending; });
  return request->byte_count;
}

void MergedByteCounter::process_requests(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  const auto find_pending = [&] {
    return std::ranges::find_if(requests_,
                                [](const auto& entry) { return entry.second->is_pending; });
  };
  while (condition_.wait(lock, stop, [&] { return find_pending() != requests_.end(); }) &&
         !stop.stop_requested()) {
    const auto [epoch, request] = *find_pending();
    lock.unlock();
    const std::optional<uint64_t> byte_count = try_count_bytes(epoch, stop);
    lock.lock();
    request->byte_count = byte_count;
    request->is_pending = false;
    condition_.notify_all();
  }
}

std::optional<uint64_t> MergedByteCounter::try_count_bytes(Epoch epoch,
                                                           const std::stop_token& stop) const {
  try {
    return count_bytes_(epoch, stop);
  } catch (const UnavailableError&) {
    return std::nullopt;  // /v1/status shows the state of each shard.
  } catch (const std::exception& error) {
    log_warning("cannot count the merged bytes of epoch {}: {}", epoch, error.what());
    return std::nullopt;
  }
}

}  // namespace flowstitch::collector
