#include "router/live/bypass_detector.h"

#include <algorithm>
#include <utility>

#include "common/base/elapsed.h"
#include "common/base/log.h"

namespace flowstitch::router {

std::optional<CaptureDrop> BypassDetector::compare_counters(int64_t now_us, int64_t required_us) {
  constexpr int64_t kLogIntervalUs = 600 * kSecondUs;
  if (compared_us_ == sample_us_) {
    const bool has_change = monitor_.take_change();
    if (!has_change && sample_us_ >= required_us &&
        !has_elapsed(now_us, sample_us_, sample_interval_us_))
      return std::nullopt;
    take_samples(now_us, has_change);
  }
  const auto count_unseen_frames = [this](const auto& entry) {
    return entry.second.comparison.count_unseen_frames(count_seen_frames(entry.first));
  };
  if (port_check_.valid()) {
    if (port_check_.wait_for(std::chrono::seconds(0)) != std::future_status::ready)
      return std::nullopt;
    port_check_.get();
  }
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

void BypassDetector::take_samples(int64_t now_us, bool has_change) {
  // The second sample of an interface sets the limit against which later ones are compared.
  sample_interval_us_ = has_change || sample_us_ == 0 ? 2 * kMaxSoftwareCounterDelayUs : kSecondUs;
  KernelInterfaces interfaces = list_kernel_interfaces();
  detect_xdp(interfaces, now_us);
  std::map<size_t, std::pair<Bucket, DriverCounts>> samples;
  for (const auto& [index, interface] : interfaces) {
    if (!monitor_.has_filters(index)) continue;
    auto& [bucket, driver] = samples[index % kInterfaceBucketCount];
    bucket.interface_indexes.push_back(index);
    driver.add_interface(interface, false);
    if (monitor_.find_role(index, now_us).is_captured() || monitor_.carries_captured_vlan(index))
      bucket.name = interface.name;
  }
  std::erase_if(samples, [](const auto& entry) { return entry.second.first.name.empty(); });
  std::erase_if(buckets_, [&](const auto& entry) { return !samples.contains(entry.first); });
  for (auto& [index, sample] : samples) {
    Bucket& bucket = buckets_[index];
    if (bucket.interface_indexes != sample.first.interface_indexes)
      bucket = std::move(sample.first);
    const uint64_t seen_count = count_seen_frames(index);
    bucket.comparison.add_sample({now_us, clock_.read_time_us()}, seen_count, sample.second);
  }
  sample_us_ = now_us;
  if (ports_ == nullptr) return;
  port_check_ = std::async(std::launch::async, &PortCounters::check_counters, ports_,
                           std::move(interfaces), now_us, has_change, std::exchange(port_map_, {}));
}

// No counter shows whether such a program passes every frame.
void BypassDetector::detect_xdp(const KernelInterfaces& interfaces, int64_t now_us) {
  const bool had_xdp = std::exchange(has_xdp_, false);
  for (const int index : find_xdp_interfaces(interfaces)) {
    if (!interfaces.contains(index) || !monitor_.find_role(index, now_us).is_captured()) continue;
    has_xdp_ = true;
    if (had_xdp) continue;
    log_error(
        "the driver of interface {} runs an XDP program, so all of its time is a capture drop",
        interfaces.at(index).name);
  }
  if (had_xdp || has_xdp_)
    xdp_drop_ = CaptureDrop{sample_us_ == 0 ? now_us : std::min(sample_us_, now_us), now_us + 1};
}

uint64_t BypassDetector::count_seen_frames(size_t bucket_index) const {
  uint64_t frame_count = 0;
  for (const CaptureRing& ring : program_.get_rings())
    frame_count += ring.load_frame_count(bucket_index);
  return frame_count;
}

}  // namespace flowstitch::router
