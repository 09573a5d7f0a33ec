#include "controller/etcd/member_pool.h"

#include <algorithm>
#include <utility>

#include "common/base/error.h"

namespace flowstitch::controller {
namespace {

constexpr int64_t kConnectTimeoutUs = kSecondUs;
// Only a handshake presents a renewed certificate, or lets etcd refuse a revoked one.
constexpr int64_t kMaxConnectionAgeUs = 60 * kSecondUs;
constexpr int64_t kProbeIntervalUs = 10 * kSecondUs;
constexpr int64_t kProbeTimeoutUs = 300 * kMillisecondUs;  // Well below a lease's renewal margin.

}  // namespace

MemberPool::MemberPool(const Deployment& deployment, const std::string& owner_directory,
                       size_t nearest_member) {
  for (const EtcdMemberConfig& member : deployment.etcd_members) {
    members_.push_back({.address = member.client_address,
                        .tls = deployment.get_etcd_tls_files(owner_directory),
                        .connect_timeout_us = kConnectTimeoutUs});
  }
  if (members_.empty()) throw InputError("{} has no etcd member", deployment.get_config_path());
  member_index_ = nearest_index_ = nearest_member % members_.size();
  const HttpClient checked_client(members_[member_index_]);
}

MemberPool::Connection MemberPool::take_connection(int64_t read_timeout_us) {
  const int64_t now_us = read_clock_us(CLOCK_MONOTONIC);
  const std::scoped_lock lock(mutex_);
  std::erase_if(idle_connections_, [&](const Connection& idle) {
    return idle.member_index != member_index_ || now_us - idle.start_us >= kMaxConnectionAgeUs;
  });
  const auto idle =
      std::ranges::find(idle_connections_, read_timeout_us, &Connection::read_timeout_us);
  if (idle != idle_connections_.end()) {
    Connection connection = std::move(*idle);
    idle_connections_.erase(idle);
    return connection;
  }
  HttpClientOptions options = members_[member_index_];
  options.read_timeout_us = read_timeout_us;
  try {
    return {std::make_unique<HttpClient>(options), member_index_, read_timeout_us, now_us};
  } catch (const InputError& error) {
    throw UnavailableError("{}", error.what());
  }
}

void MemberPool::return_connection(Connection connection) {
  const std::scoped_lock lock(mutex_);
  if (connection.member_index == member_index_) has_failed_ = false;
  idle_connections_.push_back(std::move(connection));
}

void MemberPool::report_failure(size_t member_index, bool may_be_running) {
  const std::scoped_lock lock(mutex_);
  if (member_index != member_index_) return;
  has_failed_ = may_be_running && !has_failed_;
  if (has_failed_) return;
  member_index_ = (member_index_ + 1) % members_.size();
  probe_us_ = read_clock_us(CLOCK_MONOTONIC);
}

void MemberPool::probe_nearest_member() {
  std::unique_lock lock(mutex_);
  const int64_t now_us = read_clock_us(CLOCK_MONOTONIC);
  if (member_index_ == nearest_index_ || now_us - probe_us_ < kProbeIntervalUs) return;
  probe_us_ = now_us;
  lock.unlock();
  HttpClientOptions options = members_[nearest_index_];
  options.connect_timeout_us = options.read_timeout_us = kProbeTimeoutUs;
  try {
    // etcd answers with status 503 without a quorum.
    if (HttpClient(options).send_request({.path = "/health"}).status != 200) return;
  } catch (const Error&) {
    return;
  }
  lock.lock();
  member_index_ = nearest_index_;
  has_failed_ = false;
}

}  // namespace flowstitch::controller
