#include "collector/compaction/compactor.h"

#include "collector/replication/peer_group.h"
#include "collector/replication/sorted_ids.h"
#include "common/base/elapsed.h"
#include "common/protocol/object_ids.h"

namespace flowstitch::collector {
namespace {

constexpr int kMaxPeriodAttemptCount = 8;

std::array<NodeId, 2> list_peers(uint16_t collector_index) {
  const auto get_peer = [&](int distance) {
    const int replica = collector_index % kReplicaCount;
    return NodeId{Role::kCollector, static_cast<uint16_t>(collector_index - replica +
                                                          (replica + distance) % kReplicaCount)};
  };
  return {get_peer(1), get_peer(2)};
}

// 0 if the epoch is empty.
uint64_t find_peer_digest(const pb::PeriodReply& reply, Epoch epoch) {
  const auto index = std::ranges::find(reply.epochs(), epoch) - reply.epochs().begin();
  return index < reply.digests_size() ? reply.digests(static_cast<int>(index)) : 0;
}

}  // namespace

Compactor::Compactor(CompactionOptions options, const CompactionEnvironment& environment)
    : options_(std::move(options)),
      environment_(environment),
      peers_(list_peers(options_.collector_index)),
      retry_interval_us_(get_retry_interval_us(options_.timing)),
      transfers_(options_.timing, peers_, environment, stop_source_.get_token()) {}

void Compactor::receive_stub(const pb::StubCopy& stub) {
  received_stubs_[decode_object_id(stub.id())] = stub;
}

void Compactor::handle_message(int64_t now_us, NodeId source, const Message& message) {
  if (message.channel != Channel::kCompaction) return;
  const size_t peer = std::ranges::find(peers_, source) - peers_.begin();
  if (peer == peers_.size()) {
    throw InputError("only the other replicas of this shard may send compaction messages");
  }
  const auto header = parse_proto<pb::Compaction>(message.header.view());
  if (header.has_period_request()) handle_period_request(peer, header.period_request());
  if (header.has_period_reply()) handle_period_reply(peer, header.period_reply());
  transfers_.handle_message(now_us, peer, header, message.payload);
}

void Compactor::handle_tick(int64_t now_us) {
  write_stubs();
  transfers_.handle_tick(now_us);
  if (now_us >= next_backlog_us_) update_backlog(now_us);
  if (now_us >= next_pass_us_) start_pass(now_us);
  if (round_ && has_elapsed(now_us, round_->request_us, retry_interval_us_))
    send_period_requests(now_us);
}

void Compactor::collect_metrics(Metrics& metrics) const {
  const auto add_metric = [&](const char* name, const char* help, auto value) {
    metrics.push_back({name, help, static_cast<double>(value)});
  };
  const SavedRuns& runs = environment_.store.get_runs();
  add_metric(
      "compaction_backlog_seconds",
      "Total length of the epochs whose batches are due to be replaced by a run",
      convert_to_seconds(static_cast<int64_t>(backlog_epoch_count_) * options_.timing.epoch_us));
  add_metric("compaction_adopted_runs_total", "Runs that this replica has written and verified",
             adopted_run_count_);
  add_metric("compaction_replaced_batches_total", "Batches deleted because runs hold their records",
             replaced_batch_count_);
  add_metric("replica_run_bytes", "Size of the saved runs", runs.get_used_bytes());
  add_metric("replica_damaged_runs", "Saved runs with pages that await their repair",
             runs.list_damaged_pages().size());
  add_metric("replica_run_damages_total", "Times that a saved run was found damaged",
             runs.get_damage_count());
  add_metric("replica_copied_run_bytes_total", "Bytes of runs received from other replicas",
             transfers_.get_received_bytes());
}

// The replica repeats its request for a batch until the stub is written, which needs the run.
void Compactor::write_stubs() {
  if (is_writing_stubs_ || received_stubs_.empty()) return;
  is_writing_stubs_ = true;
  std::vector<ObjectRecord> records;
  for (const auto& [id, stub] : received_stubs_)
    records.push_back(make_stub(id, std::max<int64_t>(stub.min_age_us(), 0)));
  submit_disk_task(
      environment_.write_executor,
      [&store = environment_.store, records = std::move(records)] {
        return write_listed_stubs(store, records);
      },
      [this, stubs = std::exchange(received_stubs_, {})](
          int64_t now_us, const std::vector<ObjectId>& unlisted_ids) {
        is_writing_stubs_ = false;
        for (const ObjectId& id : unlisted_ids) {
          for (const std::string& text : stubs.at(id).run_names()) {
            if (const std::optional<RunName> name = parse_run_name(text))
              transfers_.request_copy(now_us, *name);
          }
        }
      });
}

// The periods before this epoch are old enough.
Epoch Compactor::get_due_end(int64_t now_us) const {
  const Epoch open_epoch = options_.timing.get_epoch(now_us);
  const Epoch end = open_epoch - std::min(open_epoch, options_.delay_epoch_count);
  return end - end % options_.period_epoch_count;
}

// A period that has begun to expire gets no run.
void Compactor::update_backlog(int64_t now_us) {
  next_backlog_us_ = now_us + options_.timing.epoch_us / 4;
  const Epoch first_served = environment_.store.get_first_served_epoch();
  const Epoch first =
      first_served - first_served % options_.period_epoch_count + options_.period_epoch_count;
  const Epoch end = std::max(first, get_due_end(now_us));
  backlog_epoch_count_ = std::ranges::count(
      environment_.store.find_epochs_with_batches(first, end - 1), false, &EpochBatches::has_stubs);
}

// A replica of release 0.6.0 could neither answer nor copy a run.
void Compactor::start_pass(int64_t now_us) {
  if (std::ranges::any_of(peers_, [&](NodeId peer) {
        return environment_.transport.get_peer_release(peer) < Release::kVersion7;
      })) {
    return;
  }
  next_pass_us_ = INT64_MAX;
  find_work(get_due_end(now_us));
}

// Continues the pass with the periods before `end`.
void Compactor::find_work(Epoch end) {
  const auto inspect_periods = [&store = environment_.store, options = options_,
                                end]() -> std::optional<PeriodWork> {
    for (Epoch next_end = end; next_end > store.get_first_retained_epoch();) {
      const auto newest = store.select_epochs(store.get_first_retained_epoch(), next_end - 1, 1);
      if (newest.empty()) break;
      next_end = newest[0].epoch - newest[0].epoch % options.period_epoch_count;
      const Period period{next_end, next_end + options.period_epoch_count - 1,
                          options.get_candidate_path(next_end)};
      try {
        if (PeriodWork work = inspect_period(store, period); !work.is_empty()) return work;
      } catch (const Error& error) {
        log_warning("cannot compact the epochs from {}: {}", period.first, error.what());
      }
    }
    return std::nullopt;
  };
  submit_disk_task(
      environment_.verify_executor, inspect_periods,
      [this](int64_t now_us, std::optional<PeriodWork> work) {
        if (!work) return end_pass(now_us);
        round_ = {*std::move(work)};
        pb::PeriodRequest& request = round_->request;
        // A reply to a former process must not count.
        last_request_id_ = std::max<uint64_t>(last_request_id_ + 1, now_us);
        request.set_request_id(last_request_id_);
        request.set_first_epoch(round_->work.period.first);
        request.set_last_epoch(round_->work.period.last);
        for (const ObjectId& id : round_->work.replaceable_ids) {
          if (request.listed_epochs().empty() || *request.listed_epochs().rbegin() != id.epoch)
            request.add_listed_epochs(id.epoch);
        }
        send_period_requests(now_us);
      });
}

void Compactor::end_pass(int64_t now_us) {
  round_.reset();
  next_pass_us_ = now_us + options_.timing.epoch_us / 4;
}

void Compactor::send_period_requests(int64_t now_us) {
  if (++round_->attempt_count > kMaxPeriodAttemptCount) return end_pass(now_us);
  round_->request_us = now_us;
  pb::Compaction message;
  *message.mutable_period_request() = round_->request;
  for (size_t peer = 0; peer < peers_.size(); ++peer) {
    if (!round_->replies[peer]) environment_.send_message(peers_[peer], message);
  }
}

void Compactor::handle_period_request(size_t peer, const pb::PeriodRequest& request) {
  if (std::exchange(is_answering_[peer], true)) return;
  submit_disk_task(
      environment_.transfer_executor,
      [&store = environment_.store, request] { return describe_period(store, request); },
      [this, peer](int64_t, pb::PeriodReply reply) {
        is_answering_[peer] = false;
        pb::Compaction message;
        *message.mutable_period_reply() = std::move(reply);
        environment_.send_message(peers_[peer], message);
      });
}

void Compactor::handle_period_reply(size_t peer, const pb::PeriodReply& reply) {
  if (!round_ || reply.request_id() != round_->request.request_id()) return;
  decode_object_ids(reply.listed_ids());  // A malformed reply must not end the round.
  round_->replies[peer] = reply;
  if (round_->replies[1 - peer]) run_agreed_step(*std::exchange(round_, std::nullopt));
}

// Every step ends by continuing the pass.
void Compactor::run_agreed_step(const Round& round) {
  LocalStore& store = environment_.store;
  const PeriodWork& work = round.work;
  const Period& period = work.period;
  if (const std::optional<RunName> name = find_irreparable_run(round)) {
    return submit_disk_task(
        environment_.write_executor,
        [&store, name] {
          discard_run(store, *name);
          return true;
        },
        [this, period](int64_t, bool) { find_work(period.first); });
  }
  if (work.candidate && are_digests_equal(round, work.candidate->epochs)) {
    return submit_disk_task(
        environment_.verify_executor,
        [&store, period, name = work.candidate->name, threads = options_.verify_threads,
         stop = stop_source_.get_token()] {
          return adopt_candidate(store, period, name, threads, stop);
        },
        [this, period](int64_t now_us, bool is_adopted) {
          adopted_run_count_ += is_adopted ? 1 : 0;
          // The peers have probably adopted this period or the next newer one meanwhile.
          find_work(is_adopted ? std::min(period.last + 1 + options_.period_epoch_count,
                                          get_due_end(now_us))
                               : period.first);
        });
  }
  const std::vector<ObjectId> ids = intersect_ids(
      work.replaceable_ids, unite_ids(decode_object_ids(round.replies[0]->listed_ids()),
                                      decode_object_ids(round.replies[1]->listed_ids())));
  if (ids.empty() && !work.has_several_runs) return find_work(period.first);
  submit_disk_task(
      environment_.verify_executor,
      [&store, period, stop = stop_source_.get_token()] {
        return is_ready_for_deletion(store, period, stop);
      },
      [this, &store, period, ids](int64_t, bool is_ready) {
        if (!is_ready) return find_work(period.first);
        submit_disk_task(
            environment_.write_executor,
            [&store, timing = options_.timing, period] {
              return remove_superseded_runs(store, timing, period);
            },
            [this, period, ids](int64_t, bool is_done) {
              replace_batches(period, is_done ? ids : std::vector<ObjectId>());
            });
      });
}

// Sets only grow, so any two sets that all three replicas have held are nested.
bool Compactor::are_digests_equal(const Round& round, std::span<const EpochDigest> epochs) const {
  return std::ranges::all_of(epochs, [&](const EpochDigest& epoch) {
    return environment_.store.is_deleted(epoch.epoch) ||
           (environment_.store.sum_digests(epoch.epoch, epoch.epoch) == epoch.digest &&
            find_peer_digest(*round.replies[0], epoch.epoch) == epoch.digest &&
            find_peer_digest(*round.replies[1], epoch.epoch) == epoch.digest);
  });
}

// Neither peer has its pages, but both have all of its records in another form.
std::optional<RunName> Compactor::find_irreparable_run(const Round& round) const {
  for (const RunName& name : round.work.damaged_runs) {
    std::vector<EpochDigest> epochs;
    for (const EpochSelection& selection :
         environment_.store.select_epochs(name.first, name.last)) {
      epochs.push_back({selection.epoch, selection.digest});
    }
    const auto may_have_pages = [&](const std::optional<pb::PeriodReply>& reply) {
      return reply->has_damaged_run() ||
             std::ranges::count(reply->intact_runs(), format_run_name(name)) > 0;
    };
    if (std::ranges::none_of(round.replies, may_have_pages) && are_digests_equal(round, epochs))
      return name;
  }
  return std::nullopt;
}

// Each epoch is a task of its own, so that an upload waits for at most one. The empty task before
// it waits while the verify executor is paused.
void Compactor::replace_batches(const Period& period, std::vector<ObjectId> ids) {
  if (ids.empty()) return find_work(period.first);
  const auto first = std::ranges::lower_bound(ids, ids.back().epoch, {}, &ObjectId::epoch);
  const std::vector<ObjectId> epoch_ids(first, ids.end());
  ids.erase(first, ids.end());
  environment_.verify_executor.submit_task(
      [] {},
      [this, period, epoch_ids, ids = std::move(ids)](int64_t) {
        submit_disk_task(
            environment_.write_executor,
            [&store = environment_.store, epoch_ids] {
              return replace_listed_batches(store, epoch_ids);
            },
            [this, period, batch_count = epoch_ids.size(), ids](int64_t, bool is_replaced) {
              replaced_batch_count_ += is_replaced ? batch_count : 0;
              replace_batches(period, ids);
            });
      });
}

}  // namespace flowstitch::collector
