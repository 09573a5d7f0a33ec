#include "router/live/bypass_detector.h"

#include <algorithm>
#include <utility>

#include "common/base/elapsed.h"
#include "common/base/log.h"

namespace flowstitch::router {

std::optional<CaptureDrop> BypassDetector::compare_counters(int64_t now_us, int64_t required_us) {
  constexpr int64_t kLogIntervalUs = 600 * kSecondUs;
  if (compared_us_ == sample_us_ && !pending_sample_.valid()) {
    const bool has_change = monitor_.take_change();
    if (!has_change && sample_us_ >= required_us &&
        !has_elapsed(now_us, sample_us_, sample_interval_us_))
      return std::nullopt;
    // The second sample of an interface sets the limit against which later ones are compared.
    sample_interval_us_ =
        has_change || sample_us_ == 0 ? 2 * kMaxSoftwareCounterDelayUs : kSecondUs;
    sample_us_ = now_us;
    pending_sample_ = std::async(std::launch::async, &BypassDetector::take_sample, this, now_us,
                                 has_change, std::exchange(port_map_, {}));
  }
  if (pending_sample_.valid()) {
    if (pending_sample_.wait_for(std::chrono::seconds(0)) != std::future_status::ready)
      return std::nullopt;
    add_sample(pending_sample_.get());
  }
  const auto count_unseen_frames = [this](const auto& entry) {
    return entry.second.comparison.count_unseen_frames(count_seen_frames(entry.first));
  };
  if (!has_elapsed(now_us, sample_us_, kMaxHookDelayUs) &&
      std::ranges::any_of(buckets_, count_unseen_frames)) {
    return std::nullopt;
  }
  compared_us_ = sample_us_;
  std::optional<CaptureDrop> drop = std::exchange(xdp_drop_, std::nullopt);
  for (auto& entry : buckets_) {
    auto& [index, bucket] = entry;
    const int64_t frame_count = count_unseen_frames(entry);
    if (frame_count == 0) continue;
    if (!drop) drop = {sample_us_, sample_us_ + 1};
    drop->begin_us =
        std::min(drop->begin_us, bucket.comparison.accept_loss(count_seen_frames(index)));
    drop->packet_count += frame_count;
    if (!has_elapsed(now_us, bucket.logged_us, kLogIntervalUs)) continue;
    bucket.logged_us = now_us;
    log_error(
        "{} frames of interface {} bypassed the capture filter and are capture drops; the cause "
        "may be XDP, forwarding in hardware or an earlier tc program",
        frame_count, bucket.name);
  }
  return drop;
}

BypassDetector::Sample BypassDetector::take_sample(int64_t now_us, bool has_change,
                                                   std::optional<InterfaceMap> port_map) const {
  Sample sample{list_kernel_interfaces(), std::vector<uint64_t>(kInterfaceBucketCount)};
  for (const auto& entry : sample.interfaces) {
    const size_t bucket_index = entry.first % kInterfaceBucketCount;
    sample.seen_counts[bucket_index] = count_seen_frames(bucket_index);
  }
  sample.end_us = clock_.read_time_us();
  if (ports_) ports_->check_counters(sample.interfaces, now_us, has_change, std::move(port_map));
  return sample;
}

void BypassDetector::add_sample(const Sample& sample) {
  detect_xdp(sample.interfaces);
  std::map<size_t, std::pair<Bucket, DriverCounts>> samples;
  for (const auto& [index, interface] : sample.interfaces) {
    if (!monitor_.has_filters(index)) continue;
    auto& [bucket, driver] = samples[index % kInterfaceBucketCount];
    bucket.interface_indexes.push_back(index);
    driver.add_interface(interface, false);
    if (monitor_.find_role(index, sample_us_).is_captured() ||
        monitor_.carries_captured_vlan(index))
      bucket.name = interface.name;
  }
  std::erase_if(samples, [](const auto& entry) { return entry.second.first.name.empty(); });
  std::erase_if(buckets_, [&](const auto& entry) { return !samples.contains(entry.first); });
  for (auto& [index, entry] : samples) {
    Bucket& bucket = buckets_[index];
    if (bucket.interface_indexes != entry.first.interface_indexes) bucket = std::move(entry.first);
    bucket.comparison.add_sample({sample_us_, sample.end_us}, sample.seen_counts[index],
                                 entry.second);
  }
}

// No counter shows whether such a program passes every frame.
void BypassDetector::detect_xdp(const KernelInterfaces& interfaces) {
  const bool had_xdp = std::exchange(has_xdp_, false);
  for (const int index : find_xdp_interfaces(interfaces)) {
    if (!interfaces.contains(index) || !monitor_.find_role(index, sample_us_).is_captured())
      continue;
    has_xdp_ = true;
    if (had_xdp) continue;
    log_error(
        "the driver of interface {} runs an XDP program, so all of its time is a capture drop",
        interfaces.at(index).name);
  }
  if (had_xdp || has_xdp_)
    xdp_drop_ = CaptureDrop{compared_us_ == 0 ? sample_us_ : std::min(compared_us_, sample_us_),
                            sample_us_ + 1};
}

uint64_t BypassDetector::count_seen_frames(size_t bucket_index) const {
  uint64_t frame_count = 0;
  for (const CaptureRing& ring : program_.get_rings())
    frame_count += ring.load_frame_count(bucket_index);
  return frame_count;
}

}  // namespace flowstitch::router
