#include "common/upload/transfer_queue.h"

#include <algorithm>
#include <utility>

#include "common/base/elapsed.h"

namespace flowstitch {
namespace {

// Bounds the offers that a collector holds for one writer. They exceed its credit for one writer.
constexpr ptrdiff_t kMaxActiveObjectCount = 32;
constexpr int kMaxProbeDoublingCount = 2;
constexpr int64_t kScansPerProbeInterval = 8;

}  // namespace

void TransferQueue::add_object(const ObjectId& id) {
  remove_object(id);
  lanes_[get_lane_index(id)].waiting.insert(id);
}

void TransferQueue::remove_object(const ObjectId& id) {
  Lane& lane = lanes_[get_lane_index(id)];
  lane.waiting.erase(id);
  lane.active.erase(id);
  lane.deferred.erase(id);
}

void TransferQueue::set_stage(int64_t now_us, const ObjectId& id, Stage stage) {
  Lane& lane = lanes_[get_lane_index(id)];
  lane.waiting.erase(id);
  auto former = lane.active.extract(id);
  if (!former) former = lane.deferred.extract(id);
  const int probe_count = former && stage != Stage::kSent ? former.mapped().probe_count : 0;
  (stage == Stage::kDeferred ? lane.deferred : lane.active)[id] = {stage, now_us, probe_count};
}

bool TransferQueue::has_stage(const ObjectId& id, Stage stage) const {
  const Lane& lane = lanes_[get_lane_index(id)];
  const Transfers& transfers = stage == Stage::kDeferred ? lane.deferred : lane.active;
  const auto entry = transfers.find(id);
  return entry != transfers.end() && entry->second.stage == stage;
}

std::optional<ObjectId> TransferQueue::find_next_object() const {
  for (const Lane& lane : lanes_) {
    if (lane.waiting.empty()) continue;
    const ObjectId& id = *lane.waiting.begin();
    const auto first_older = lane.active.upper_bound({id.epoch, ObjectKind{}});
    if (std::distance(lane.active.begin(), first_older) < kMaxActiveObjectCount) return id;
  }
  return std::nullopt;
}

std::vector<ObjectId> TransferQueue::list_granted_objects() const {
  std::vector<ObjectId> ids;
  for (const Lane& lane : lanes_) {
    for (const auto& [id, transfer] : lane.active) {
      if (transfer.stage == Stage::kGranted) ids.push_back(id);
    }
  }
  return ids;
}

std::vector<ObjectId> TransferQueue::take_due_probes(int64_t now_us) {
  std::vector<ObjectId> ids;
  if (!has_elapsed(now_us, last_scan_us_, probe_interval_us_ / kScansPerProbeInterval)) return ids;
  last_scan_us_ = now_us;
  bool is_first = true;
  for (Lane& lane : lanes_) {
    for (Transfers* transfers : {&lane.active, &lane.deferred}) {
      for (auto& [id, transfer] : *transfers) {
        if (!is_first && has_unanswered_probe_) break;
        const int doubling_count = std::exchange(is_first, false) ? 0 : transfer.probe_count;
        const int64_t interval_us = probe_interval_us_ << doubling_count;
        if (!has_elapsed(now_us, transfer.last_message_us, interval_us)) continue;
        // An unused credit expires, so the reply to the probe must renew it.
        transfer = {transfer.stage == Stage::kDeferred ? Stage::kDeferred : Stage::kOffered, now_us,
                    std::min(transfer.probe_count + 1, kMaxProbeDoublingCount)};
        ids.push_back(id);
      }
    }
  }
  has_unanswered_probe_ |= !ids.empty();
  return ids;
}

}  // namespace flowstitch
