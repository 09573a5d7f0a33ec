#include "collector/replication/sync_session.h"

#include <algorithm>

#include "common/base/elapsed.h"
#include "common/protocol/object_ids.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kMaxComparedEpochCount = 512;
constexpr int kOffersPerRetryInterval = 10;
constexpr int kTransferRetryCount = 8;

std::vector<ObjectId> subtract_ids(const std::vector<ObjectId>& ids,
                                   const std::vector<ObjectId>& removed_ids) {
  std::vector<ObjectId> remainder;
  std::ranges::set_difference(ids, removed_ids, std::back_inserter(remainder));
  return remainder;
}

std::optional<Epoch> find_newest_difference(const pb::SyncRequest& request,
                                            Epoch first_retained_epoch, LocalStore& store) {
  if (request.epochs_size() != request.digests_size()) {
    throw InputError("a sync request has {} epochs and {} digests", request.epochs_size(),
                     request.digests_size());
  }
  std::map<Epoch, uint64_t, std::greater<>> digest_differences;
  for (int index = 0; index < request.epochs_size(); ++index) {
    digest_differences[request.epochs(index)] = request.digests(index);
  }
  // The newest difference lies within one more epoch than the request lists. Without that limit,
  // the catch-up of an empty replica takes time quadratic in the number of epochs.
  for (const auto& [first, last] :
       {std::pair(request.first_epoch(), std::min(request.last_epoch(), kFirstTimedEpoch - 1)),
        std::pair(std::max(request.first_epoch(), first_retained_epoch), request.last_epoch())}) {
    for (const auto& selection : store.select_epochs(first, last, request.epochs_size() + 1)) {
      digest_differences[selection.epoch] -= selection.digest;
    }
  }
  for (const auto& [epoch, difference] : digest_differences) {
    if (difference != 0 && !is_expired(epoch, first_retained_epoch)) return epoch;
  }
  return std::nullopt;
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
  } else if (!transfer_ && !is_finished()) {
    send_comparison(now_us);
  }
}

void SyncSession::handle_reply(int64_t now_us, uint64_t peer_incarnation,
                               const pb::SyncReply& reply) {
  if (!request_ || reply.request_id() != request_->request_id() ||
      peer_incarnation != peers_.get_incarnations()[scope_.peer] ||
      (peer_incarnation_ != 0 && peer_incarnation_ != peer_incarnation) ||
      (scope_.mode == SyncMode::kQuorumRead && !reply.is_caught_up())) {
    return;
  }
  peer_incarnation_ = peer_incarnation;
  first_shared_epoch_ = std::max(first_shared_epoch_, reply.first_retained_epoch());
  if (transfer_) {
    transfer_->peer_missing_count = reply.missing_count();
    if (is_expired(transfer_->selection.epoch, reply.first_retained_epoch())) transfer_.reset();
  } else {
    handle_comparison(reply);
    progress_us_ = now_us;
  }
  request_.reset();
  advance_sync(now_us);
}

void SyncSession::advance_transfer(int64_t now_us) {
  const EpochSelection& selection = transfer_->selection;
  const size_t missing_count =
      transfer_->peer_missing_count + peers_.fetch_objects(now_us, scope_.peer, selection.later_ids,
                                                           scope_.mode == SyncMode::kCatchUp);
  if (std::exchange(transfer_->missing_count, missing_count) > missing_count) progress_us_ = now_us;
  if (missing_count == 0) {
    end_ = selection.epoch;
    if (scope_.mode == SyncMode::kQuorumRead) selections_.push_back(selection);
    transfer_.reset();
    request_.reset();
  } else if (scope_.mode != SyncMode::kQuorumRead &&
             has_elapsed(now_us, progress_us_, kTransferRetryCount * retry_interval_us_)) {
    // The peer's size limit may have evicted what it listed, so the epoch is compared again.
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
  pb::Replication message;
  *message.mutable_sync_request() = request;
  request_ = std::move(request);
  request_us_ = now_us;
  peers_.send_message(scope_.peer, std::move(message));
}

void SyncSession::send_comparison(int64_t now_us) {
  compared_ = store_.select_epochs(scope_.first, end_ - 1, kMaxComparedEpochCount);
  pb::SyncRequest request;
  request.set_request_id(peers_.allocate_request_id());
  request.set_first_epoch(compared_.size() == kMaxComparedEpochCount ? compared_.front().epoch
                                                                     : scope_.first);
  request.set_last_epoch(end_ - 1);
  for (const EpochSelection& selection : compared_) {
    request.add_epochs(selection.epoch);
    request.add_digests(selection.digest);
  }
  send_request(now_us, std::move(request));
}

void SyncSession::handle_comparison(const pb::SyncReply& reply) {
  end_ = reply.has_difference() ? reply.epoch() + 1 : request_->first_epoch();
  for (auto selection = compared_.rbegin(); selection != compared_.rend(); ++selection) {
    if (scope_.mode == SyncMode::kQuorumRead && selection->epoch >= end_ &&
        !is_expired(selection->epoch, reply.first_retained_epoch())) {
      selections_.push_back(*selection);
    }
  }
  if (!reply.has_difference()) return;
  const std::vector<ObjectId> peer_ids = decode_object_ids(reply.ids());
  const auto [selection, local_ids] = store_.read_inventory(reply.epoch());
  transfer_ = {selection};
  transfer_->selection.later_ids = subtract_ids(peer_ids, local_ids);
  if (scope_.mode != SyncMode::kQuorumRead) return;
  transfer_->offered_ids = subtract_ids(local_ids, peer_ids);
  transfer_->peer_missing_count = transfer_->offered_ids.size();
}

pb::SyncReply answer_sync_request(int64_t now_us, ReplicaIndex peer, const pb::SyncRequest& request,
                                  LocalStore& store, PeerGroup& peers) {
  pb::SyncReply reply;
  reply.set_request_id(request.request_id());
  reply.set_first_retained_epoch(
      std::max(request.first_retained_epoch(), store.get_first_retained_epoch()));
  // Releases up to 0.3.0 offer objects without is_offer.
  reply.set_missing_count(
      peers.fetch_objects(now_us, peer, decode_object_ids(request.offered_ids()), false));
  if (request.is_offer()) return reply;
  if (const auto epoch = find_newest_difference(request, reply.first_retained_epoch(), store)) {
    reply.set_has_difference(true);
    reply.set_epoch(*epoch);
    reply.set_ids(encode_object_ids(store.read_inventory(*epoch).second));
  }
  return reply;
}

}  // namespace flowstitch::collector
