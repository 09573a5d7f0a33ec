#include "common/revision/follower.h"

#include <algorithm>
#include <utility>

#include "common/base/elapsed.h"
#include "common/base/log.h"
#include "common/revision/channel.h"
#include "common/revision/server.h"

namespace flowstitch {

RevisionFollower::RevisionFollower(LoadedDeployment loaded, NodeId self, NodeRuntime& runtime,
                                   DeploymentHandler handle_deployment, RevisionServer* server)
    : self_(self),
      runtime_(runtime),
      handle_deployment_(std::move(handle_deployment)),
      server_(server),
      relay_(self.role == Role::kController
                 ? std::make_shared<RevisionServer>(loaded.deployment, self, "",
                                                    runtime.get_transport())
                 : nullptr),
      timing_(loaded.deployment.timing),
      start_name_(loaded.deployment.get_node_name(self)),
      applied_(std::move(loaded)),
      certificate_expiry_us_(read_earliest_expiry_us(applied_.deployment, self)),
      executor_(runtime) {
  RevisionServer* relay = relay_ ? relay_.get() : server_;
  if (relay != nullptr && applied_.is_installed) relay->store_revision(applied_.revision);
}

uint64_t RevisionFollower::get_settled_number() const {
  const LoadedDeployment& installed = get_installed();
  const bool needs_same_number = !installed.is_installed && installed.id.number > 0;
  return std::max(skipped_number_, installed.id.number - (needs_same_number ? 1 : 0));
}

// A collector needs the signed revision itself, to pass it on.
uint64_t RevisionFollower::get_received_number() const {
  return server_ != nullptr ? server_->get_number() : get_settled_number();
}

// A controller's offer counts only once the collectors have had two report intervals for theirs.
bool RevisionFollower::accept_offer(int64_t now_us, NodeId source) {
  const int64_t interval_us = get_node_report_interval_us(timing_);
  if (source.role == Role::kCollector) {
    relay_offer_us_ = 0;
    if (!has_elapsed(now_us, request_us_, interval_us)) return false;
    request_us_ = now_us;
    return true;
  }
  if (relay_offer_us_ == 0) relay_offer_us_ = now_us;
  if (!has_elapsed(now_us, relay_offer_us_, 2 * interval_us)) return false;
  relay_offer_us_ = 0;
  return true;
}

void RevisionFollower::handle_message(int64_t now_us, NodeId source, const Message& message) {
  if (message.channel != Channel::kRevision) return;
  if (relay_) relay_->handle_message(now_us, source, message);
  if (source.role != Role::kCollector && source.role != Role::kController) return;
  const auto header = parse_proto<pb::RevisionMessage>(message.header.view());
  if (header.offered_number() > get_received_number() && accept_offer(now_us, source)) {
    pb::RevisionMessage request;
    request.set_is_request(true);
    runtime_.get_transport().send_message(source, make_message(Channel::kRevision, request));
  }
  if (header.payload_number() > get_received_number()) received_bytes_ = message.payload;
}

void RevisionFollower::handle_tick(int64_t now_us) {
  if (relay_) relay_->handle_tick(now_us);
  if (is_task_running_) return;
  const int64_t interval_us = get_node_report_interval_us(timing_);
  const bool may_retry = has_elapsed(now_us, failure_us_, interval_us);
  if (received_bytes_ ||
      (may_retry && (copied_revision_ || get_received_number() > get_settled_number()))) {
    return start_installation();
  }
  if (may_retry && pending_) apply_pending_deployment();
  if (has_elapsed(now_us, report_us_, interval_us)) start_report(now_us);
}

void RevisionFollower::collect_metrics(Metrics& metrics) const {
  metrics.push_back({"deployment_revision", "The last revision that this node has applied",
                     static_cast<double>(applied_.id.number)});
}

// The event loop changes no member that a task uses while it runs.
void RevisionFollower::start_task(std::function<void()> task,
                                  std::function<void(const std::string& error)> handle_result) {
  is_task_running_ = true;
  const auto error_text = std::make_shared<std::string>();
  executor_.submit_task(
      [error_text, task = std::move(task)] {
        try {
          task();
        } catch (const std::exception& error) {
          *error_text = error.what();
        }
      },
      [this, error_text, handle_result = std::move(handle_result)](int64_t /*now_us*/) {
        is_task_running_ = false;
        handle_result(*error_text);
      });
}

void RevisionFollower::start_installation() {
  const auto loaded = std::make_shared<std::optional<LoadedDeployment>>();
  const auto revision = std::make_shared<RevisionPointer>(std::exchange(copied_revision_, nullptr));
  start_task(
      [this, loaded, revision, bytes = std::exchange(received_bytes_, std::nullopt)] {
        const Deployment& running = get_installed().deployment;
        if (*revision) file_version_ = {};  // So that a failure is retried.
        if (bytes) *revision = std::make_shared<Revision>(bytes->view(), running.directory);
        if (!*revision) *revision = server_->get_revision();
        const bool is_needed = needs_revision(get_installed(), **revision, self_);
        RevisionServer* relay = relay_ ? relay_.get() : server_;
        if (relay != nullptr) relay->store_revision(*revision);
        if (is_needed) *loaded = install_revision(*revision, running, self_);
      },
      [this, loaded, revision](const std::string& error) {
        if (!error.empty()) return record_failure("cannot install the revision: " + error);
        request_us_ = relay_offer_us_ = failure_us_ = 0;
        if (!*loaded) {
          skipped_number_ = std::max(skipped_number_, (*revision)->get_number());
          return;
        }
        restart_reason_ = find_restart_reason((*loaded)->deployment);
        pending_ = std::move(*loaded);
        pending_->deployment.timing = timing_;
        is_transport_updated_ = false;
        apply_pending_deployment();
      });
}

RevisionPointer RevisionFollower::read_copied_revision() {
  const std::string& directory = applied_.deployment.directory;
  const std::filesystem::path path = std::filesystem::path(directory) / kRevisionFileName;
  std::error_code error;
  const std::pair version(last_write_time(path, error), file_size(path, error));
  if (std::exchange(file_version_, version) == version) return nullptr;
  const RevisionPointer revision = load_revision(directory, directory);
  if (!revision) return nullptr;
  const LoadedDeployment& installed = get_installed();
  try {
    if (needs_revision(installed, *revision, self_)) return revision;
    if (installed.revision && !installed.revision->includes(revision->get_id()) &&
        !revision->follows(installed.id)) {
      throw InputError("revision {} is on another branch than this node's revision {}",
                       revision->get_number(), installed.id.number);
    }
  } catch (const InputError& refusal) {
    log_warning("ignoring {}: {}", path.string(), refusal.what());
  }
  return nullptr;
}

std::string RevisionFollower::find_restart_reason(const Deployment& deployment) const {
  if (deployment.timing.clock_error_us != timing_.clock_error_us ||
      deployment.timing.path_delay_us != timing_.path_delay_us) {
    return "must restart to apply clock_error_ms and path_delay_ms";
  }
  return deployment.get_node_name(self_) == start_name_ ? "" : "must restart with its new --name";
}

void RevisionFollower::apply_pending_deployment() {
  const Deployment& deployment = pending_->deployment;
  try {
    if (!is_transport_updated_) {
      runtime_.apply_deployment(deployment);
      certificate_expiry_us_ = read_earliest_expiry_us(deployment, self_);
      is_transport_updated_ = true;
    }
    if (!handle_deployment_(*pending_)) return;
  } catch (const UnappliedChange& change) {
    restart_reason_ = change.what();
  } catch (const std::exception& error) {
    return record_failure(
        fmt::format("cannot apply revision {}: {}", pending_->id.number, error.what()));
  }
  applied_ = *std::exchange(pending_, std::nullopt);
  log_info("applied revision {}", applied_.id.number);
  report_us_ = 0;
  problem_ = restart_reason_;
}

void RevisionFollower::record_failure(const std::string& problem) {
  failure_us_ = runtime_.get_time_us();
  if (std::exchange(problem_, problem) == problem) return;
  log_error("{}", problem);
  report_us_ = 0;
}

void RevisionFollower::start_report(int64_t now_us) {
  report_us_ = now_us;
  const auto header = std::make_shared<pb::RevisionMessage>();
  const auto revision = std::make_shared<RevisionPointer>();
  start_task(
      [this, header, revision] {
        *revision = read_copied_revision();
        describe_node_keys(get_installed().deployment, self_, *header->mutable_report());
      },
      [this, header, revision](const std::string& error) {
        if (*revision) copied_revision_ = *revision;
        pb::NodeReport& report = *header->mutable_report();
        report.set_received_number(get_received_number());
        report.set_applied_number(applied_.id.number);
        report.set_installed_number(get_installed().id.number);
        report.set_installed_digest(get_installed().id.digest);
        report.set_shard_count(applied_.deployment.get_shard_count());
        report.set_certificate_expiry_us(certificate_expiry_us_);
        report.set_problem(problem_.empty() ? error : problem_);
        send_report(make_message(Channel::kRevision, *header));
      });
}

void RevisionFollower::send_report(const Message& message) {
  constexpr size_t kMaxQueuedBytes = size_t{2} << 20;  // Above an uploader's window.
  Transport& transport = runtime_.get_transport();
  for (NodeId node{Role::kCollector, 0}; node.index < applied_.deployment.collectors.size();
       ++node.index) {
    if (node == self_) {
      if (server_ != nullptr) server_->handle_message(runtime_.get_time_us(), self_, message);
    } else if (transport.get_queued_bytes(node) <= kMaxQueuedBytes) {
      transport.send_message(node, message);
    }
  }
  // A node that has missed a change of all collectors' addresses reaches only the controllers.
  pb::RevisionMessage header;
  header.mutable_report()->set_received_number(get_received_number());
  for (NodeId node{Role::kController, 0}; node.index < applied_.deployment.controllers.size();
       ++node.index) {
    if (self_.role != Role::kController && transport.get_queued_bytes(node) == 0) {
      transport.send_message(node, make_message(Channel::kRevision, header));
    }
  }
}

}  // namespace flowstitch
