#include "controller/rollout/election.h"

#include <algorithm>

#include "common/base/error.h"
#include "common/base/log.h"

namespace flowstitch::controller {
namespace {

constexpr int64_t kCheckIntervalUs = 250 * kMillisecondUs;
// A follower takes over this long after it last saw a renewal of at most a second's age. The lease
// alone would take until its TTL, and a change of etcd's own leader restarts it.
constexpr int64_t kMinTakeoverDelayUs = 750 * kMillisecondUs;
constexpr int64_t kTakeoverPathDelayCount = 5;

}  // namespace

Election::Election(const ControllerConfig& config, EtcdChannel lease_channel,
                   EtcdChannel write_channel, TermHandler handle_term)
    : lease_us_(config.get_lease_seconds() * kSecondUs),
      takeover_delay_us_(
          std::max(kMinTakeoverDelayUs, kTakeoverPathDelayCount * config.timing.path_delay_us)),
      retired_routers_(config.retired_routers),
      lease_store_(lease_channel.client, config.index, config.get_lease_seconds()),
      lease_executor_(lease_channel.executor),
      write_store_(write_channel.client, config.index, config.get_lease_seconds()),
      write_executor_(write_channel.executor),
      handle_term_(std::move(handle_term)) {}

void Election::handle_tick(int64_t now_us) {
  // A change of etcd's own leader extends every lease, so the term may well outlast one lease.
  // Safety does not depend on this timeout: etcd checks each write.
  if (term_ != 0 && has_elapsed(now_us, lease_start_us_, 2 * lease_us_)) {
    end_term(now_us, "its lease could not be renewed");
  }
  const bool is_due = (is_check_requested_ && !has_failed_) ||
                      has_elapsed(now_us, check_start_us_, kCheckIntervalUs);
  if (is_checking_ || !is_due) return;
  is_checking_ = true;
  is_check_requested_ = false;
  check_start_us_ = now_us;
  ++started_check_;
  if (term_ == 0) {
    start_campaign(now_us);
  } else {
    start_confirmation();
  }
}

void Election::start_campaign(int64_t now_us) {
  const auto result = std::make_shared<CampaignResult>();
  const bool may_revoke = has_elapsed(now_us, seen_renewal_us_, takeover_delay_us_);
  submit_operation(
      lease_executor_,
      [this, result, may_revoke] { *result = lease_store_.run_campaign(may_revoke); },
      [this, result](int64_t end_us, bool /*has_answer*/) {
        is_checking_ = false;
        if (result->has_seen_renewal) seen_renewal_us_ = end_us;
        if (!result->term) return;
        passed_check_ = started_check_;
        lease_start_us_ = end_us;
        open_term(*result->term);
      });
}

// The lease is renewed while the versions are read, however large they are.
void Election::open_term(const TermId& id) {
  term_ = id.revision;
  ++term_count_;
  const auto term = std::make_shared<std::optional<Term>>();
  submit_write([this, id, term] { return (*term = write_store_.open_term(id)).has_value(); },
               [this, term](int64_t now_us) {
                 requests_ = (*term)->requests;
                 log_info("became the leader of term {}", term_);
                 handle_term_(now_us, *term);
               });
}

void Election::start_confirmation() {
  const auto requests = std::make_shared<std::optional<OperatorRequests>>();
  submit_operation(
      lease_executor_, [this, requests] { *requests = lease_store_.confirm_term(); },
      [this, requests](int64_t now_us, bool has_answer) {
        is_checking_ = false;
        if (*requests) {
          requests_ = **requests;
          passed_check_ = started_check_;
          lease_start_us_ = check_start_us_;
          remove_obsolete_requests();
        } else if (has_answer) {
          end_term(now_us, "its lease expired");
        }
      });
}

// The drain that precedes a retirement must not apply again if the retirement is undone.
void Election::remove_obsolete_requests() {
  if (term_ == 0) return;
  for (const RouterId router : requests_.drained_routers) {
    if (!retired_routers_.contains(router)) continue;
    submit_write([this, router] { return write_store_.remove_drain_request(router); },
                 [](int64_t /*now_us*/) {});
  }
}

void Election::commit_version(const VersionPointer& version, CommitHandler handle_commit) {
  submit_write([this, version] { return write_store_.commit_version(*version); },
               std::move(handle_commit));
}

void Election::deactivate_versions_before(uint32_t version, CommitHandler handle_commit) {
  submit_write([this, version] { return write_store_.deactivate_versions_before(version); },
               std::move(handle_commit));
}

void Election::submit_write(std::function<bool()> write, CommitHandler handle_commit) {
  const auto has_succeeded = std::make_shared<bool>(false);
  submit_operation(
      write_executor_, [write = std::move(write), has_succeeded] { *has_succeeded = write(); },
      [this, has_succeeded, term = term_count_, handle_commit = std::move(handle_commit)](
          int64_t now_us, bool has_answer) {
        if (term != term_count_ || term_ == 0) return;
        if (*has_succeeded) {
          handle_commit(now_us);
        } else {
          end_term(now_us, has_answer ? "its lease expired" : "a commit timed out");
        }
      });
}

void Election::submit_operation(TaskExecutor& executor, std::function<void()> operation,
                                ResultHandler handle_result) {
  const auto error_text = std::make_shared<std::optional<std::string>>();
  executor.submit_task(
      [operation = std::move(operation), error_text] {
        try {
          operation();
        } catch (const UnavailableError& error) {
          *error_text = error.what();
        }
      },
      [this, error_text, handle_result = std::move(handle_result)](int64_t now_us) {
        if (*error_text && !has_failed_) log_warning("{}", **error_text);
        has_failed_ = error_text->has_value();
        error_count_ += has_failed_;
        handle_result(now_us, !has_failed_);
      });
}

void Election::end_term(int64_t now_us, std::string_view reason) {
  if (term_ == 0) return;
  log_warning("term {} ended because {}", term_, reason);
  term_ = 0;
  handle_term_(now_us, std::nullopt);
}

void Election::resign_leadership() {
  try {
    lease_store_.end_term();
  } catch (const UnavailableError& error) {
    log_warning("cannot resign, so the lease has to expire: {}", error.what());
  }
}

}  // namespace flowstitch::controller
