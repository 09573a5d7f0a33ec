#include "common/revision/directory_recovery.h"

#include <algorithm>
#include <map>

#include "common/base/error.h"
#include "common/config/access_list.h"
#include "common/config/certificate.h"
#include "common/config/secrets.h"
#include "common/config/signature.h"
#include "common/revision/node_files.h"

namespace flowstitch {
namespace {

// Reports are not signed by the authority, so one compromised node must not change the directory.
constexpr size_t kMinReportCount = 2;
// Nor may it exhaust the revision numbers.
constexpr uint64_t kMaxReportedNumber = UINT32_MAX;

using Messages = std::vector<std::string>;

void recover_revocations(const Deployment& deployment, const pb::NodeReports& reports,
                         Messages& messages) {
  const std::string path = get_access_list_path(deployment.get_authority_path());
  const AccessList original = load_access_list(path);
  AccessList list = original;
  std::map<std::string, size_t> report_counts;
  SerialNumbers serial_numbers;
  for (const auto& [node_id, report] : reports.reports()) {
    for (const auto& [digest, owner] : report.revoked_keys()) {
      if (list.revoked_keys.contains(digest) || ++report_counts[digest] < kMinReportCount) continue;
      list.add_revocations({{digest, owner}});
      messages.push_back(fmt::format("Recovered the revocation of {}", owner));
    }
    serial_numbers.merge(parse_revocation_list(report.etcd_revocation_list(),
                                               deployment.get_etcd_tls_files("").authority_path));
  }
  for (const auto& [node_id, report] : reports.reports()) {
    for (const auto& [digest, owner] : report.revoked_keys()) {
      if (list.revoked_keys.contains(digest)) continue;
      messages.push_back(
          fmt::format("Only {} has revoked {}, so its files will differ; to confirm that, copy the "
                      "[[revoked_key]] with sha256 {} from its access.toml to {}",
                      node_id, owner, digest, path));
    }
  }
  if (list != original) save_access_list(path, list);
  if (const size_t count = extend_etcd_revocation_list(deployment, serial_numbers); count > 0) {
    messages.push_back(fmt::format("Recovered the revocation of {} etcd certificates", count));
  }
}

// Empty if the router has another private key than the directory.
HashKeys decrypt_reported_keys(const Deployment& deployment, const std::string& node_id,
                               const pb::NodeReport& report) {
  const auto node = deployment.parse_node_id(node_id);
  if (!node || report.encrypted_hash_keys().empty()) return {};
  try {
    return parse_hash_keys(node_id, decrypt_bytes(report.encrypted_hash_keys(),
                                                  deployment.get_tls_files(*node).key_path));
  } catch (const Error&) {
    return {};
  }
}

void recover_hash_keys(const Deployment& deployment, const pb::NodeReports& reports,
                       Messages& messages) {
  std::map<uint32_t, std::map<HashKeys::mapped_type, size_t>> report_counts;
  for (const auto& [node_id, report] : reports.reports()) {
    for (const auto& [id, key] : decrypt_reported_keys(deployment, node_id, report)) {
      ++report_counts[id][key];
    }
  }
  const HashKeys original = load_hash_keys(get_authority_directory(deployment));
  HashKeys keys = original;
  for (auto& [id, counts] : report_counts) {
    const auto [key, count] =
        *std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second; });
    if (count < kMinReportCount || (keys.contains(id) && counts[keys[id]] == count)) continue;
    keys[id] = key;
    messages.push_back(fmt::format("Recovered hash key {}", id));
  }
  if (keys != original) save_hash_keys(deployment, keys);
  for (const auto& [id, key] : original) {
    if (keys.at(id) == key) continue;
    throw InputError(
        "the routers already have another hash key {}, which has now replaced that in {}; run "
        "`flowstitch rotate-key` again, and then publish",
        id, deployment.directory);
  }
}

bool has_later_certificates(const Deployment& deployment, const pb::NodeReports& reports) {
  return std::any_of(reports.reports().begin(), reports.reports().end(), [&](const auto& entry) {
    const auto node = deployment.parse_node_id(entry.first);
    return node &&
           entry.second.certificate_expiry_us() > read_earliest_expiry_us(deployment, *node);
  });
}

void check_private_keys(const Deployment& deployment, Messages& messages) {
  for (const std::string& directory : list_revoked_directories(deployment)) {
    messages.push_back(
        fmt::format("{} has a revoked key; copy the directory back from its host, or run "
                    "`flowstitch revoke` if it is lost",
                    directory));
    // A revision would encrypt the hash keys for the holder of the revoked key.
    for (NodeId node{Role::kRouter, 0}; node.index < deployment.routers.size(); ++node.index) {
      if (!deployment.routers[node.index].retired_epoch &&
          deployment.get_node_directory(node) == directory) {
        throw InputError("{}", messages.back());
      }
    }
  }
}

}  // namespace

uint64_t get_known_revision_number(const pb::NodeReport& report) {
  return std::min(kMaxReportedNumber, std::max({report.received_number(), report.applied_number(),
                                                report.installed_number()}));
}

std::vector<std::string> recover_directory(const Deployment& deployment,
                                           const pb::NodeReports& reports, bool is_outdated) {
  Messages messages;
  recover_revocations(deployment, reports, messages);
  recover_hash_keys(deployment, reports, messages);
  check_private_keys(deployment, messages);
  if (is_outdated || has_later_certificates(deployment, reports)) {
    renew_certificates(deployment);
    messages.emplace_back("Renewed the certificates, because nodes may have later ones");
  }
  return messages;
}

}  // namespace flowstitch
