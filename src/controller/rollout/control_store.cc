#include "controller/rollout/control_store.h"

#include <cstdlib>

#include "common/base/error.h"
#include "common/base/log.h"

namespace flowstitch::controller {
namespace {

constexpr char kLeaderKey[] = "/flowstitch/v1/leader";
constexpr char kRequestPrefix[] = "/flowstitch/v1/requests/";
constexpr std::string_view kDrainPrefix = "/flowstitch/v1/requests/drain/";
constexpr char kHashKeyRequestKey[] = "/flowstitch/v1/requests/hash-key";
constexpr std::string_view kSkipPrefix = "/flowstitch/v1/requests/skips-number/";
constexpr char kVersionPrefix[] = "/flowstitch/v1/versions/";
// Sorts after the numbered chunks of its version. Its put is the commit.
constexpr std::string_view kLastChunkName = "last";
constexpr size_t kChunkBytes = size_t{1} << 20;  // etcd refuses requests above 1.5 MiB.

std::string get_version_prefix(uint32_t version) {
  return fmt::format("{}{:010}/", kVersionPrefix, version);
}

std::string get_drain_key(RouterId router) { return fmt::format("{}{:05}", kDrainPrefix, router); }

uint32_t parse_number(const std::string& text) {
  return static_cast<uint32_t>(std::strtoul(text.c_str(), nullptr, /*base=*/10));
}

OperatorRequests parse_requests(const EtcdResult& result) {
  OperatorRequests requests;
  for (const auto& [key, value] : result.values) {
    if (key == kHashKeyRequestKey) {
      requests.hash_key_id = parse_number(value);
    } else if (key.starts_with(kDrainPrefix)) {
      requests.drained_routers.insert(
          static_cast<RouterId>(parse_number(key.substr(kDrainPrefix.size()))));
    } else if (key.starts_with(kSkipPrefix)) {
      requests.skipping_controllers.insert(
          static_cast<uint16_t>(parse_number(key.substr(kSkipPrefix.size()))));
    }
  }
  return requests;
}

// Skips the chunks of a version whose commit was interrupted.
std::vector<VersionPointer> parse_versions(const EtcdResult& result) {
  std::vector<VersionPointer> versions;
  std::map<std::string, std::string> contents;
  for (const auto& [key, value] : result.values) {
    if (!key.starts_with(kVersionPrefix)) continue;
    std::string& content = contents[key.substr(0, key.rfind('/'))];
    content += value;
    if (key.ends_with(kLastChunkName)) versions.push_back(decode_version(content));
  }
  return versions;
}

}  // namespace

void request_drain(EtcdClient& etcd, RouterId router, bool is_drained) {
  const std::string key = get_drain_key(router);
  etcd.run_transaction(is_drained ? EtcdTransaction{.puts = {{key, ""}}}
                                  : EtcdTransaction{.deletions = {make_prefix_range(key)}});
}

void request_hash_key(EtcdClient& etcd, uint32_t key_id) {
  etcd.run_transaction({.puts = {{kHashKeyRequestKey, std::to_string(key_id)}}});
}

OperatorRequests read_requests(EtcdClient& etcd) {
  return parse_requests(etcd.run_transaction({.reads = {make_prefix_range(kRequestPrefix)}}));
}

std::vector<VersionPointer> read_active_versions(EtcdClient& etcd) {
  return parse_versions(etcd.run_transaction({.reads = {make_prefix_range(kVersionPrefix)}}));
}

ControlStore::ControlStore(EtcdClient& etcd, uint16_t controller_index, int64_t lease_seconds)
    : etcd_(etcd), controller_index_(controller_index), lease_seconds_(lease_seconds) {}

CampaignResult ControlStore::run_campaign(bool may_revoke) {
  end_term();
  const std::string skip_key = fmt::format("{}{:05}", kSkipPrefix, controller_index_);
  const EtcdResult leader = etcd_.run_transaction(
      {.reads = {make_prefix_range(kLeaderKey), make_prefix_range(skip_key)}});
  if (!leader.values.contains(skip_key)) etcd_.run_transaction({.puts = {{skip_key, ""}}});
  for (const auto& [key, lease] : leader.leases) {
    const std::optional<EtcdLeaseTime> time = etcd_.read_lease_time(lease);
    if (time && time->was_renewed_in_last_second()) return {.has_seen_renewal = true};
    if (!time || !may_revoke) return {};
    log_warning("revoking a lease of {} s that its leader no longer renews", time->granted_seconds);
    etcd_.revoke_lease(lease);
  }
  lease_ = etcd_.grant_lease(lease_seconds_);
  const EtcdResult result =
      etcd_.run_transaction({.condition = EtcdCondition{kLeaderKey, 0},
                             .puts = {{kLeaderKey, std::to_string(controller_index_), lease_}}});
  if (!result.has_succeeded) return {.has_seen_renewal = true};
  term_ = result.revision;
  return {.term = TermId{term_, lease_}};
}

std::optional<Term> ControlStore::open_term(const TermId& id) {
  term_ = id.revision;
  lease_ = id.lease;
  const EtcdResult result = run_as_leader(
      {.reads = {make_prefix_range(kRequestPrefix), make_prefix_range(kVersionPrefix)}});
  if (!result.has_succeeded) return {};
  Term term{.number = static_cast<uint64_t>(term_), .requests = parse_requests(result)};
  try {
    term.versions = parse_versions(result);
  } catch (const InputError& error) {
    log_error("a version in etcd is damaged, so the collectors' copies are used: {}", error.what());
  }
  return term;
}

void ControlStore::end_term() {
  term_ = 0;
  if (lease_ != 0) etcd_.revoke_lease(lease_);
  lease_ = 0;
}

std::optional<OperatorRequests> ControlStore::confirm_term() {
  etcd_.renew_lease(lease_);
  const EtcdResult result = run_as_leader({.reads = {make_prefix_range(kRequestPrefix)}});
  if (!result.has_succeeded) return {};
  return parse_requests(result);
}

bool ControlStore::commit_version(const Version& version) {
  const std::string prefix = get_version_prefix(version.get_number());
  const auto get_chunk_key = [&](size_t index) { return fmt::format("{}{:04}", prefix, index); };
  std::string_view content = version.content.view();
  size_t chunk_index = 0;
  for (; content.size() > kChunkBytes; content.remove_prefix(kChunkBytes), ++chunk_index) {
    const EtcdPut put{get_chunk_key(chunk_index), std::string(content.substr(0, kChunkBytes))};
    if (!write_as_leader({.puts = {put}})) return false;
  }
  // An interrupted commit of the same number may have left more chunks.
  const std::string last_key = prefix + std::string(kLastChunkName);
  return write_as_leader({.deletions = {{get_chunk_key(chunk_index), last_key}},
                          .puts = {{last_key, std::string(content)}}});
}

bool ControlStore::deactivate_versions_before(uint32_t version) {
  return write_as_leader({.deletions = {{kVersionPrefix, get_version_prefix(version)}}});
}

bool ControlStore::remove_drain_request(RouterId router) {
  return write_as_leader({.deletions = {make_prefix_range(get_drain_key(router))}});
}

bool ControlStore::write_as_leader(EtcdTransaction transaction) {
  try {
    return run_as_leader(std::move(transaction)).has_succeeded;
  } catch (const UnavailableError&) {
    term_ = 0;
    throw;
  }
}

EtcdResult ControlStore::run_as_leader(EtcdTransaction transaction) {
  if (term_ == 0) return {};
  // Revisions repeat after etcd has lost its data, but lease ids do not.
  transaction.condition = {kLeaderKey, term_, lease_};
  return etcd_.run_transaction(transaction);
}

}  // namespace flowstitch::controller
