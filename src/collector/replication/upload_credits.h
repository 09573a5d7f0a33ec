#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <tuple>

#include "common/protocol/object.h"

namespace flowstitch::collector {

// Decides which of the offered batches the routers may send now: the newest epoch first, and within
// it the router that offered first. The granted bytes stay within a window, so that the others wait
// on their routers instead of in the network's queues (journal/upload-credits.md).
//
// ObjectId::source identifies the router.
class UploadCredits {
 public:
  // The window grows beyond this if more arrives within kRateIntervalUs.
  static constexpr uint64_t kMinWindowBytes = uint64_t{48} << 20;
  static constexpr int64_t kRateIntervalUs = 300 * kMillisecondUs;
  static constexpr uint64_t kMaxRouterBytes = uint64_t{4} << 20;  // A socket's send buffer.
  // A connection in slow start needs several round trips for a batch, so little of it is in the
  // network at a time. Its credits count this many times less toward the window.
  static constexpr uint32_t kNewSenderDivisor = 3;
  // Of earlier epochs, during one close. A single late router therefore rarely waits.
  static constexpr uint64_t kMaxBacklogBytesPerClose = uint64_t{8} << 20;

  // A credit is valid for `min_timeout_us`, or longer if transfers are slow.
  explicit UploadCredits(int64_t min_timeout_us) : min_timeout_us_(min_timeout_us) {}

  // A repeated offer keeps its position, and a credit that has not expired.
  void add_offer(const ObjectId& id, uint32_t size, bool is_new_sender = false);
  // The content has arrived. Releases the offer and its credit, if any.
  void add_content(int64_t now_us, const ObjectId& id);
  void remove_offer(const ObjectId& id);

  // While an epoch closes, the earlier ones get few credits. Their decryption, writes and merges
  // would delay its report, even with its own batches first.
  void update_close(int64_t now_us, const Timing& timing);

  // Grants one more offer, unless the window is full or `max_bytes` are granted.
  std::optional<ObjectId> grant_next_offer(int64_t now_us, uint64_t max_bytes);
  // Releases the credits that were not used in time. Their routers get no other credit until their
  // next message, and are forgotten if they stay silent.
  void expire_credits(int64_t now_us);

  bool is_granted(const ObjectId& id) const;
  // True if `id` is granted, or waits for neither a close nor an offer of a later epoch.
  bool is_expected_soon(const ObjectId& id) const;
  uint64_t get_waiting_bytes() const { return waiting_bytes_; }

 private:
  struct Credit {
    uint32_t size = 0;
    uint32_t window_bytes = 0;
    int64_t grant_us = 0;
  };

  // Ascends in the order of granting: the negated epoch, the router's sequence and the router.
  using Position = std::tuple<int64_t, uint64_t, uint16_t>;

  struct Router {
    std::map<ObjectId, uint32_t, std::greater<>> offers;  // With their sizes. Without a credit.
    std::map<ObjectId, Credit> credits;
    std::map<ObjectId, int64_t> expired_grants_us;
    uint64_t granted_bytes = 0;
    uint64_t sequence = 0;       // Of its first offer.
    bool is_new_sender = false;  // At its last offer.
    std::optional<int64_t> suspension_us;
    std::optional<Position> position;  // Its entry in ready_routers_.
  };

  bool is_backlog(Epoch epoch) const { return closing_epoch_ && epoch < *closing_epoch_; }
  bool awaits_close(Epoch epoch) const {
    return is_backlog(epoch) && granted_backlog_bytes_ >= kMaxBacklogBytesPerClose;
  }
  // Must follow each change of the router, and may erase it.
  void update_position(uint16_t router_id);
  void release_credit(Router& router, const ObjectId& id);

  int64_t min_timeout_us_;
  std::map<uint16_t, Router> routers_;
  std::set<Position> ready_routers_;
  uint64_t last_sequence_ = 0;
  uint64_t granted_bytes_ = 0;
  uint64_t used_window_bytes_ = 0;
  uint64_t waiting_bytes_ = 0;
  std::optional<Epoch> closing_epoch_;
  int64_t closing_content_us_ = 0;      // The last arrival of content for a closing epoch.
  uint64_t granted_backlog_bytes_ = 0;  // During this close.
  int64_t mean_transfer_us_ = 0;        // From a grant to its content.
  std::deque<std::pair<int64_t, uint32_t>> arrivals_;  // Times and sizes, within kRateIntervalUs.
  uint64_t arrived_bytes_ = 0;
};

}  // namespace flowstitch::collector
