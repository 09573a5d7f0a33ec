#include "common/revision/server.h"

#include <utility>

#include "common/base/elapsed.h"
#include "common/base/file.h"
#include "common/base/log.h"
#include "common/revision/channel.h"

namespace flowstitch {

RevisionServer::RevisionServer(const Deployment& deployment, NodeId self,
                               const std::string& data_directory, Transport& transport)
    : self_(self),
      path_(data_directory.empty() ? "" : data_directory + "/" + kRevisionFileName),
      report_interval_us_(get_node_report_interval_us(deployment.timing)),
      transport_(transport) {
  if (!path_.empty()) revision_ = load_revision(data_directory, deployment.directory);
}

void RevisionServer::handle_message(int64_t now_us, NodeId source, const Message& message) {
  if (message.channel != Channel::kRevision) return;
  const auto header = parse_proto<pb::RevisionMessage>(message.header.view());
  if (header.has_report()) {
    send_offer(source, header.report());
    const std::lock_guard lock(mutex_);
    reports_[source] = {header.report(), now_us};
    return;
  }
  const RevisionPointer revision = get_revision();
  if (!header.is_request() || !revision) return;
  const SharedBytes payload(revision->serialize_for_node(source));
  // The answer to an earlier request may still be queued.
  if (transport_.get_queued_bytes(source) >= payload.size()) return;
  pb::RevisionMessage answer;
  answer.set_payload_number(revision->get_number());
  transport_.send_message(source, make_message(Channel::kRevision, answer, payload));
}

void RevisionServer::handle_tick(int64_t now_us) {
  constexpr int64_t kMaxMissedReportCount = 3;
  const uint64_t number = get_number();
  const bool is_new = std::exchange(offered_number_, number) != number;
  if (!is_new && !has_elapsed(now_us, check_us_, report_interval_us_)) return;
  check_us_ = now_us;
  const std::lock_guard lock(mutex_);
  for (auto& [node, received] : reports_) {
    received.is_recent =
        !has_elapsed(now_us, received.received_us, kMaxMissedReportCount * report_interval_us_);
    if (is_new) send_offer(node, received.report);
  }
}

void RevisionServer::send_offer(NodeId node, const pb::NodeReport& report) {
  if (node == self_ || report.received_number() >= offered_number_) return;
  pb::RevisionMessage offer;
  offer.set_offered_number(offered_number_);
  transport_.send_message(node, make_message(Channel::kRevision, offer));
}

bool RevisionServer::store_revision(const RevisionPointer& revision) {
  const std::lock_guard write_lock(write_mutex_);
  if (const RevisionPointer stored = get_revision(); stored && !revision->follows(stored->get_id()))
    return false;
  const std::string bytes = revision->serialize_for_node(self_);
  try {
    if (!path_.empty()) write_file(path_, bytes);
  } catch (const Error& error) {
    log_error("keeping revision {} in memory: {}", revision->get_number(), error.what());
  }
  const std::lock_guard lock(mutex_);
  revision_ = revision;
  return true;
}

RevisionPointer RevisionServer::get_revision() const {
  const std::lock_guard lock(mutex_);
  return revision_;
}

uint64_t RevisionServer::get_number() const {
  const std::lock_guard lock(mutex_);
  return revision_ ? revision_->get_number() : 0;
}

std::map<NodeId, ReceivedReport> RevisionServer::get_reports() const {
  const std::lock_guard lock(mutex_);
  return reports_;
}

}  // namespace flowstitch
