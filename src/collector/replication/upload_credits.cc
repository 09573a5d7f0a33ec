#include "collector/replication/upload_credits.h"

#include <algorithm>
#include <utility>

namespace flowstitch::collector {
namespace {

constexpr int64_t kTransferSampleCount = 16;  // Of the moving average.
constexpr int64_t kTimeoutTransferFactor = 3;
constexpr int64_t kMaxTimeoutFactor = 8;  // Relative to min_timeout_us, as is the next one.
constexpr int64_t kMaxSuspensionFactor = 16;
constexpr int64_t kMaxCloseMarginUs = 5 * kSecondUs;

}  // namespace

void UploadCredits::add_offer(const ObjectId& id, uint32_t size, bool is_new_sender) {
  const auto [entry, is_new] = routers_.try_emplace(id.source);
  Router& router = entry->second;
  if (is_new) router.sequence = ++last_sequence_;
  router.is_new_sender = is_new_sender;
  router.suspension_us.reset();
  if (!router.credits.contains(id) && router.offers.try_emplace(id, size).second) {
    waiting_bytes_ += size;
  }
  update_position(id.source);
}

void UploadCredits::add_content(int64_t now_us, const ObjectId& id) {
  if (id.epoch == closing_epoch_) closing_content_us_ = now_us;
  const auto entry = routers_.find(id.source);
  if (entry == routers_.end()) return;
  Router& router = entry->second;
  std::optional<int64_t> grant_us;
  if (const auto credit = router.credits.find(id); credit != router.credits.end()) {
    grant_us = credit->second.grant_us;
    arrivals_.emplace_back(now_us, credit->second.size);
    arrived_bytes_ += credit->second.size;
  } else if (router.expired_grants_us.contains(id)) {
    grant_us = router.expired_grants_us.at(id);
  }
  if (grant_us) {
    const int64_t transfer_us = std::min(now_us - *grant_us, kMaxTimeoutFactor * min_timeout_us_);
    mean_transfer_us_ += (transfer_us - mean_transfer_us_) / kTransferSampleCount;
  }
  router.suspension_us.reset();
  remove_offer(id);
}

void UploadCredits::remove_offer(const ObjectId& id) {
  const auto entry = routers_.find(id.source);
  if (entry == routers_.end()) return;
  Router& router = entry->second;
  if (const auto offer = router.offers.extract(id)) waiting_bytes_ -= offer.mapped();
  release_credit(router, id);
  router.expired_grants_us.erase(id);
  update_position(id.source);
}

// A close begins one margin before the epoch's end, so that the work for earlier credits ends in
// time. It lasts until one margin after the end and after the last upload, for the report.
void UploadCredits::update_close(int64_t now_us, const Timing& timing) {
  const int64_t margin_us = std::min(timing.epoch_us / 4, kMaxCloseMarginUs);
  const Epoch epoch = timing.get_epoch(now_us + margin_us) - 1;
  const int64_t end_us = timing.get_end_us(epoch);
  const bool is_closing = now_us < std::min(std::max(end_us, closing_content_us_) + margin_us,
                                            end_us + timing.epoch_us / 2);
  const auto closing_epoch = is_closing ? std::optional(epoch) : std::nullopt;
  if (std::exchange(closing_epoch_, closing_epoch) != closing_epoch) granted_backlog_bytes_ = 0;
}

std::optional<ObjectId> UploadCredits::grant_next_offer(int64_t now_us, uint64_t max_bytes) {
  for (; !arrivals_.empty() && now_us - arrivals_.front().first > kRateIntervalUs;
       arrivals_.pop_front()) {
    arrived_bytes_ -= arrivals_.front().second;
  }
  const uint64_t window_bytes = std::max(kMinWindowBytes, arrived_bytes_);
  if (ready_routers_.empty() || used_window_bytes_ >= window_bytes || granted_bytes_ >= max_bytes) {
    return std::nullopt;
  }
  Router& router = routers_.at(std::get<uint16_t>(*ready_routers_.begin()));
  const auto [id, size] = *router.offers.begin();
  if (awaits_close(id.epoch)) return std::nullopt;
  if (is_backlog(id.epoch)) granted_backlog_bytes_ += size;
  router.offers.erase(id);
  router.expired_grants_us.erase(id);
  const Credit credit{size, router.is_new_sender ? size / kNewSenderDivisor : size, now_us};
  router.credits[id] = credit;
  used_window_bytes_ += credit.window_bytes;
  router.granted_bytes += size;
  granted_bytes_ += size;
  waiting_bytes_ -= size;
  update_position(id.source);
  return id;
}

void UploadCredits::expire_credits(int64_t now_us) {
  const int64_t timeout_us = std::clamp(kTimeoutTransferFactor * mean_transfer_us_, min_timeout_us_,
                                        kMaxTimeoutFactor * min_timeout_us_);
  for (auto next = routers_.begin(); next != routers_.end();) {
    auto& [router_id, router] = *next++;
    bool has_changed = false;
    for (auto next_credit = router.credits.begin(); next_credit != router.credits.end();) {
      const auto [id, credit] = *next_credit++;
      if (now_us - credit.grant_us < timeout_us) continue;
      release_credit(router, id);
      router.expired_grants_us[id] = credit.grant_us;
      router.suspension_us = now_us;
      has_changed = true;
    }
    if (router.suspension_us &&
        now_us - *router.suspension_us >= kMaxSuspensionFactor * min_timeout_us_) {
      for (const auto& [id, size] : std::exchange(router.offers, {})) waiting_bytes_ -= size;
      router.suspension_us.reset();
      has_changed = true;
    }
    if (has_changed) update_position(router_id);
  }
}

bool UploadCredits::is_granted(const ObjectId& id) const {
  const auto entry = routers_.find(id.source);
  return entry != routers_.end() && entry->second.credits.contains(id);
}

bool UploadCredits::is_expected_soon(const ObjectId& id) const {
  if (is_granted(id)) return true;
  const auto entry = routers_.find(id.source);
  if (entry == routers_.end() || entry->second.suspension_us) return false;
  return entry->second.offers.contains(id) && !awaits_close(id.epoch) &&
         (ready_routers_.empty() ||
          std::get<int64_t>(*ready_routers_.begin()) >= -static_cast<int64_t>(id.epoch));
}

void UploadCredits::update_position(uint16_t router_id) {
  Router& router = routers_.at(router_id);
  if (router.position) ready_routers_.erase(*router.position);
  router.position.reset();
  if (router.suspension_us) return;
  if (router.offers.empty()) {
    if (router.credits.empty()) routers_.erase(router_id);
  } else if (router.granted_bytes < kMaxRouterBytes) {
    const auto epoch = static_cast<int64_t>(router.offers.begin()->first.epoch);
    ready_routers_.insert(router.position.emplace(-epoch, router.sequence, router_id));
  }
}

void UploadCredits::release_credit(Router& router, const ObjectId& id) {
  const auto credit = router.credits.extract(id);
  if (!credit) return;
  router.granted_bytes -= credit.mapped().size;
  granted_bytes_ -= credit.mapped().size;
  used_window_bytes_ -= credit.mapped().window_bytes;
}

}  // namespace flowstitch::collector
