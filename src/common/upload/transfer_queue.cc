#include "common/upload/transfer_queue.h"

#include <algorithm>
#include <utility>

#include "common/base/elapsed.h"

namespace flowstitch {
namespace {

// Bounds the offers that a collector holds for one writer. They exceed its credit for one writer.
constexpr ptrdiff_t kMaxActiveObjectCount = 32;
// For a batch behind those of a later epoch, which wait in the connection for the earlier messages.
constexpr ptrdiff_t kMaxBacklogBatchCount = 8;
constexpr int kMaxProbeDoublingCount = 2;
constexpr int64_t kMaxWaitIntervalCount = 32;  // Between two probes of an object that must wait.
constexpr int64_t kScansPerProbeInterval = 8;

}  // namespace

void TransferQueue::add_object(const ObjectId& id) {
  remove_object(id);
  lanes_[get_lane_index(id)].waiting.insert(id);
}

void TransferQueue::remove_object(const ObjectId& id) { extract_transfer(id, std::nullopt); }

std::optional<TransferQueue::Transfer> TransferQueue::extract_transfer(const ObjectId& id,
                                                                       std::optional<Stage> stage) {
  Lane& lane = lanes_[get_lane_index(id)];
  lane.waiting.erase(id);
  auto entry = lane.active.extract(id);
  if (!entry) entry = lane.deferred.extract(id);
  if (!entry) return std::nullopt;
  const Transfer& transfer = entry.mapped();
  has_ended_wait_ |=
      transfer.is_told_to_wait && transfer.awaits_probe_reply && stage != transfer.stage;
  return transfer;
}

void TransferQueue::set_stage(int64_t now_us, const ObjectId& id, Stage stage) {
  const std::optional<Transfer> former = extract_transfer(id, stage);
  Lane& lane = lanes_[get_lane_index(id)];
  (stage == Stage::kDeferred ? lane.deferred : lane.active)[id] = {
      .stage = stage,
      .last_message_us = now_us,
      .probe_count = former && stage != Stage::kSent ? former->probe_count : 0,
      .is_told_to_wait = former && (stage == Stage::kOffered || stage == Stage::kDeferred)};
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
    const bool is_backlog = id.kind == ObjectKind::kBatch && !lane.active.empty() &&
                            lane.active.begin()->first.epoch > id.epoch;
    const ptrdiff_t max_count = is_backlog ? kMaxBacklogBatchCount : kMaxActiveObjectCount;
    if (std::distance(lane.active.begin(), first_older) < max_count) return id;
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

int64_t TransferQueue::get_probe_delay_us(const Transfer& transfer) const {
  if (!transfer.is_told_to_wait) return probe_interval_us_ << transfer.probe_count;
  return probe_interval_us_ * (has_ended_wait_ ? 1 : kMaxWaitIntervalCount);
}

std::vector<ObjectId> TransferQueue::take_due_probes(int64_t now_us) {
  std::vector<ObjectId> ids;
  if (!has_elapsed(now_us, last_scan_us_, probe_interval_us_ / kScansPerProbeInterval)) return ids;
  last_scan_us_ = now_us;
  const auto add_probe = [&](Transfers::value_type& entry) {
    Transfer& transfer = entry.second;
    // An unused credit expires, so the reply to the probe must renew it.
    if (transfer.stage != Stage::kDeferred) transfer.stage = Stage::kOffered;
    transfer.last_message_us = now_us;
    transfer.probe_count = std::min(transfer.probe_count + 1, kMaxProbeDoublingCount);
    transfer.awaits_probe_reply = true;
    ids.push_back(entry.first);
  };
  bool is_first = true;
  Transfers::value_type* sample = nullptr;
  for (Lane& lane : lanes_) {
    for (Transfers* transfers : {&lane.active, &lane.deferred}) {
      for (auto& entry : *transfers) {
        if (!is_first && has_unanswered_probe_) break;
        const Transfer& transfer = entry.second;
        const int64_t delay_us =
            std::exchange(is_first, false) ? probe_interval_us_ : get_probe_delay_us(transfer);
        if (has_elapsed(now_us, transfer.last_message_us, delay_us)) {
          add_probe(entry);
        } else if (transfer.is_told_to_wait &&
                   (!sample || transfer.last_message_us < sample->second.last_message_us)) {
          sample = &entry;
        }
      }
    }
  }
  if (sample != nullptr && has_elapsed(now_us, last_sample_us_, probe_interval_us_) &&
      has_elapsed(now_us, sample->second.last_message_us, probe_interval_us_)) {
    last_sample_us_ = now_us;
    add_probe(*sample);
  }
  if (!has_unanswered_probe_) has_ended_wait_ = false;
  has_unanswered_probe_ |= !ids.empty();
  return ids;
}

}  // namespace flowstitch
