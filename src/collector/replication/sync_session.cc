#include "collector/replication/sync_session.h"

#include <algorithm>

#include "collector/replication/sorted_ids.h"
#include "common/base/elapsed.h"
#include "common/protocol/object_ids.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kMaxComparedEpochCount = 512;
constexpr int kOffersPerRetryInterval = 10;
constexpr int kTransferRetryCount = 8;

bool is_urgent(SyncMode mode) {
  return mode == SyncMode::kCatchUp || mode == SyncMode::kAwaitReadable;
}

}  // namespace

SyncSession::SyncSession(const SyncScope& scope, const Timing& timing, LocalStore& store,
                         PeerGroup& peers)
    : scope_(scope),
      retry_interval_us_(get_retry_interval_us(timing)),
      store_(store),
      peers_(peers) {
  restart();
}

void SyncSession::restart() {
  end_ = scope_.last + 1;
  first_shared_epoch_ = kFirstTimedEpoch;
  peer_incarnation_ = 0;
  selections_.clear();
  older_ranges_.clear();
  transfer_.reset();
  request_.reset();
}

void SyncSession::advance_sync(int64_t now_us) {
  if (peer_incarnation_ != 0 && peer_incarnation_ != peers_.get_incarnations()[scope_.peer]) {
    // The peer may have lost what it listed. Objects that are fetched already stay valid.
    const Epoch end = end_;
    restart();
    if (scope_.mode != SyncMode::kQuorumRead) end_ = end;
  }
  if (transfer_) advance_transfer(now_us);
  if (request_) {
    if (has_elapsed(now_us, request_us_, retry_interval_us_)) send_request(now_us, *request_);
  } else if (!transfer_) {
    skip_equal_ranges();
    if (!is_finished()) send_comparison(now_us);
  }
}

bool SyncSession::handle_reply(int64_t now_us, uint64_t peer_incarnation,
                               const pb::SyncReply& reply) {
  if (!request_ || reply.request_id() != request_->request_id() ||
      peer_incarnation != peers_.get_incarnations()[scope_.peer] ||
      (peer_incarnation_ != 0 && peer_incarnation_ != peer_incarnation) ||
      (scope_.mode == SyncMode::kQuorumRead && !reply.is_caught_up()) ||
      (scope_.mode == SyncMode::kAwaitReadable && !reply.unreadable_epochs().empty())) {
    return false;
  }
  peer_incarnation_ = peer_incarnation;
  first_shared_epoch_ = std::max(first_shared_epoch_, reply.first_retained_epoch());
  if (transfer_) {
    transfer_->peer_missing_count = reply.missing_count();
    if (is_expired(transfer_->selection.epoch, reply.first_retained_epoch())) transfer_.reset();
  } else {
    handle_comparison(now_us, reply);
    progress_us_ = now_us;
  }
  request_.reset();
  advance_sync(now_us);
  return true;
}

void SyncSession::advance_transfer(int64_t now_us) {
  const EpochSelection& selection = transfer_->selection;
  const size_t missing_count =
      transfer_->peer_missing_count +
      peers_.fetch_objects(now_us, scope_.peer, selection.later_ids, is_urgent(scope_.mode));
  if (std::exchange(transfer_->missing_count, missing_count) > missing_count) progress_us_ = now_us;
  if (missing_count == 0) {
    end_ = selection.epoch;
    if (scope_.mode == SyncMode::kQuorumRead) selections_.push_back(selection);
    transfer_.reset();
    request_.reset();
  } else if (scope_.mode != SyncMode::kQuorumRead &&
             has_elapsed(now_us, progress_us_, kTransferRetryCount * retry_interval_us_)) {
    // The peer may have lost what it listed, so the epoch is compared again.
    transfer_.reset();
    request_.reset();
  } else if (!request_ &&
             has_elapsed(now_us, request_us_, retry_interval_us_ / kOffersPerRetryInterval)) {
    send_offer(now_us);
  }
}

// Even if no object is left to offer, the reply shows whether the peer has deleted the epoch.
void SyncSession::send_offer(int64_t now_us) {
  pb::SyncRequest request;
  request.set_request_id(peers_.allocate_request_id());
  request.set_is_offer(true);
  request.set_first_epoch(transfer_->selection.epoch);
  request.set_last_epoch(transfer_->selection.epoch);
  if (transfer_->peer_missing_count > 0) {
    request.set_offered_ids(encode_object_ids(transfer_->offered_ids));
  }
  send_request(now_us, std::move(request));
}

void SyncSession::send_request(int64_t now_us, pb::SyncRequest request) {
  request.set_first_retained_epoch(store_.get_first_retained_epoch());
  request.set_includes_unreadable_objects(scope_.mode == SyncMode::kAwaitReadable);
  pb::Replication message;
  *message.mutable_sync_request() = request;
  request_ = std::move(request);
  request_us_ = now_us;
  peers_.send_message(scope_.peer, std::move(message));
}

SyncSession::ComparedRange SyncSession::select_range(Epoch first, Epoch end) const {
  auto selections = store_.select_epochs(first, end - 1, kMaxComparedEpochCount);
  if (selections.size() == kMaxComparedEpochCount) first = selections.front().epoch;
  return {first, end, std::move(selections)};
}

// The peer holds the same objects in the epochs of `range` from `first` on.
void SyncSession::accept_epochs(const ComparedRange& range, Epoch first) {
  end_ = first;
  if (is_urgent(scope_.mode)) return;
  std::copy_if(range.selections.rbegin(), range.selections.rend(), std::back_inserter(selections_),
               [&](const EpochSelection& selection) {
                 return selection.epoch >= first &&
                        !is_expired(selection.epoch, first_shared_epoch_);
               });
}

void SyncSession::skip_equal_ranges() {
  for (; !older_ranges_.empty() && older_ranges_.front().end == end_; older_ranges_.pop_front()) {
    accept_epochs(older_ranges_.front(), older_ranges_.front().first);
  }
}

void SyncSession::send_comparison(int64_t now_us) {
  const bool has_equal_ranges = !older_ranges_.empty();
  listed_range_ = select_range(has_equal_ranges ? older_ranges_.front().end : scope_.first, end_);
  pb::SyncRequest request;
  request.set_request_id(peers_.allocate_request_id());
  request.set_first_epoch(listed_range_.first);
  request.set_last_epoch(end_ - 1);
  for (const EpochSelection& selection : listed_range_.selections) {
    request.add_epochs(selection.epoch);
    request.add_digests(selection.digest);
  }
  for (Epoch end = listed_range_.first; !has_equal_ranges && end > scope_.first;) {
    const ComparedRange& range = older_ranges_.emplace_back(select_range(scope_.first, end));
    pb::RangeDigest& summary = *request.add_older_ranges();
    summary.set_first_epoch(end = range.first);
    for (const EpochSelection& selection : range.selections) {
      summary.set_digest(summary.digest() + selection.digest);
    }
  }
  send_request(now_us, std::move(request));
}

void SyncSession::handle_comparison(int64_t now_us, const pb::SyncReply& reply) {
  for (int index = request_->older_ranges_size() - 1; index >= 0; --index) {
    if (index >= reply.is_range_equal_size() || !reply.is_range_equal(index)) {
      older_ranges_.erase(older_ranges_.begin() + index);
    }
  }
  accept_epochs(listed_range_, reply.has_difference() ? reply.epoch() + 1 : listed_range_.first);
  if (!reply.has_difference()) return;
  const size_t older_missing_count = peers_.fetch_objects(
      now_us, scope_.peer, decode_object_ids(reply.older_ids()), is_urgent(scope_.mode));
  const std::vector<ObjectId> peer_ids = decode_object_ids(reply.ids());
  const auto [selection, local_ids] = store_.read_inventory(reply.epoch());
  transfer_ = {selection};
  transfer_->selection.later_ids = subtract_ids(peer_ids, local_ids);
  if (scope_.mode != SyncMode::kQuorumRead) {
    // A peer that only lacks objects would otherwise take one round trip for each epoch.
    if (transfer_->selection.later_ids.empty() && older_missing_count == 0) {
      end_ = reply.first_listed_epoch();
      transfer_.reset();
    }
    return;
  }
  transfer_->offered_ids = subtract_ids(local_ids, peer_ids);
  transfer_->peer_missing_count = transfer_->offered_ids.size();
}

}  // namespace flowstitch::collector
