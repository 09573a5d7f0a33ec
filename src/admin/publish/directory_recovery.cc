#include "admin/publish/directory_recovery.h"

#include <algorithm>
#include <filesystem>
#include <map>
#include <optional>
#include <set>

#include "admin/authority/secrets.h"
#include "common/base/error.h"
#include "common/base/file.h"
#include "common/config/access_list.h"
#include "common/config/certificate.h"
#include "common/config/revision_marker.h"
#include "common/config/signature.h"
#include "common/protocol/message.h"
#include "common/revision/node_files.h"
#include "common/revision/revision.h"

namespace flowstitch {
namespace {

namespace fs = std::filesystem;

// Reports are not signed by the authority, so one compromised node must not change the directory.
constexpr size_t kMinReportCount = 2;

using Messages = std::vector<std::string>;

// Empty unless the authority has signed it.
std::optional<Revision> parse_reported_revision(const Deployment& deployment,
                                                const pb::NodeReports& reports) {
  try {
    return Revision(reports.revision(), deployment.directory);
  } catch (const Error&) {
    return std::nullopt;
  }
}

// The collectors accept operator/api.token, and a revision overwrites it with the authority's.
void check_api_token(const Deployment& deployment) {
  const fs::path directory = get_authority_directory(deployment);
  if (load_api_token(directory) == load_api_token(deployment.get_operator_directory())) return;
  throw InputError(
      "{} differs from operator/api.token, which the collectors accept; after a restore, copy a "
      "collector's api.token to both; to replace the token, run `flowstitch init --update`",
      (directory / kApiTokenFileName).string());
}

// Reports follow from the epochs in which each router was active or an edge router, so a backup
// must not change those that have begun by undoing a later revision.
void check_node_history(const Deployment& deployment, const Revision& revision) {
  const auto make_error = [&](const std::string& difference) {
    return InputError("{}, unlike {}; after a restore, copy the shared files back from a host",
                      difference, deployment.get_config_path());
  };
  const Deployment& published = revision.get_deployment();
  for (const NodeId node : list_nodes(published)) {
    if (deployment.parse_node_id(format_node_id(node))) continue;
    throw make_error(
        fmt::format("revision {} has {}", revision.get_number(), published.get_node_name(node)));
  }
  const Epoch open_epoch = deployment.timing.get_epoch(read_clock_us());
  for (size_t id = 0; id < published.routers.size(); ++id) {
    const RouterConfig& router = published.routers[id];
    const RouterConfig& restored = deployment.routers[id];
    const auto make_router_error = [&](std::string_view state, Epoch epoch) {
      return make_error(fmt::format("router '{}' is {} in epoch {} by revision {}", router.name,
                                    state, epoch, revision.get_number()));
    };
    std::set<Epoch> changed_epochs;
    for (const RouterConfig* config : {&router, &restored}) {
      if (config->retired_epoch) changed_epochs.insert(*config->retired_epoch);
      for (const auto& [begin, end] : config->former_retirements)
        changed_epochs.insert({begin, end});
    }
    for (const Epoch epoch : changed_epochs) {
      if (epoch > open_epoch || restored.is_active(epoch) == router.is_active(epoch)) continue;
      throw make_router_error(router.is_active(epoch) ? "active" : "retired", epoch);
    }
    const Epoch edge_epoch = std::max(router.first_epoch, router.first_edge_epoch);
    if (router.is_edge && edge_epoch <= open_epoch && !restored.is_edge_in(edge_epoch)) {
      throw make_router_error("an edge router", edge_epoch);
    }
  }
}

// The hosts' tables name routers. A backup may undo a rename only if it replaces them too, and
// otherwise replaces them only on request, because its tables may lack an added router.
void check_tables(const Deployment& deployment, const Revision& revision,
                  const pb::NodeReports& reports, const FileContents& new_tables) {
  const auto [router, restored] =
      std::ranges::mismatch(revision.get_deployment().routers, deployment.routers, {},
                            &RouterConfig::name, &RouterConfig::name);
  const bool undoes_rename = router != revision.get_deployment().routers.end();
  const auto index =
      parse_proto<pb::RevisionIndex>(parse_proto<pb::Revision>(reports.revision()).index());
  for (const std::string name : kHostTableFileNames) {
    if (new_tables.contains(name)) continue;
    const fs::path path = get_authority_directory(deployment) / name;
    const auto digest = index.digests().find(name);
    const bool is_published = digest != index.digests().end();
    if (undoes_rename && !fs::exists(path) && (is_published || name == kInterfacesFileName)) {
      throw InputError(
          "router '{}' is named '{}' by revision {}, and the new revision has no {} to replace the "
          "hosts'; copy the shared files back from a host, or publish with that table",
          restored->name, router->name, revision.get_number(), name);
    }
    if (!undoes_rename && is_published && fs::exists(path) &&
        compute_digest(read_file(path)) != digest->second) {
      throw InputError(
          "{} differs from that of revision {}; publish with the table that the hosts "
          "should have, as by --{}",
          path.string(), revision.get_number(), path.stem().string());
    }
  }
}

AccessList parse_published_list(const std::optional<Revision>& revision) {
  if (!revision) return {};
  return parse_access_list_text(kAccessFileName, *revision->find_content(kAccessFileName));
}

// Release 0.5.0 revoked a token by removing it. The cluster has had it if it has a later revision
// than the directory, or if the revision lists it.
void recover_removed_tokens(const Deployment& deployment, const pb::NodeReports& reports,
                            const std::optional<Revision>& revision, AccessList& list,
                            Messages& messages) {
  const std::set<std::string> unverified_digests = load_unverified_tokens(deployment);
  const uint64_t signed_number = read_revision_marker(get_authority_directory(deployment));
  const AccessList published = parse_published_list(revision);
  const std::map<std::string, NamedToken> tokens = list.tokens;
  for (const auto& entry : tokens) {
    const std::string& digest = entry.second.digest;
    if (!unverified_digests.contains(digest)) continue;
    const bool is_published = std::ranges::any_of(
        published.tokens, [&](const auto& other) { return other.second.digest == digest; });
    const uint64_t min_number = is_published ? revision->get_number() : signed_number + 1;
    size_t report_count = 0;
    for (const auto& [node_id, report] : reports.reports()) {
      report_count += report.has_access_list() &&
                      std::max(report.applied_number(), report.installed_number()) >= min_number &&
                      std::ranges::count(report.token_digests(), digest) == 0;
    }
    const bool is_unlisted = revision && !is_published && revision->get_number() >= min_number;
    if (!is_unlisted && report_count < kMinReportCount) continue;
    add_proven_revocation(deployment, digest, "token " + entry.first, list);
    messages.push_back(fmt::format("Revoked token {}, which the cluster has removed", entry.first));
  }
}

void recover_access_list(const Deployment& deployment, const pb::NodeReports& reports,
                         const std::optional<Revision>& revision, Messages& messages) {
  const std::string path = get_access_list_path(deployment.get_authority_path());
  const AccessList original = load_access_list(path);
  AccessList list = original;
  list.merge_revocations(parse_published_list(revision));
  std::map<std::string, size_t> report_counts;
  std::map<std::string, std::string> proofs;  // By digest and owner.
  for (const auto& [node_id, report] : reports.reports()) {
    for (const auto& [digest, owner] : report.revoked_keys()) {
      std::string& proof = proofs[digest + '\n' + owner];
      if (proof.empty()) proof = compute_revocation_proof(deployment, digest, owner);
      if (!proof.empty() && std::ranges::count(report.revocation_proofs(), proof) > 0) {
        list.merge_revocations({.revoked_keys = {{digest, owner}}, .revocation_proofs = {proof}});
      } else if (++report_counts[digest] >= kMinReportCount) {
        list.add_revocations({{digest, owner}});
      }
    }
  }
  for (const auto& [digest, owner] : list.revoked_keys) {
    if (original.revoked_keys.contains(digest)) continue;
    messages.push_back(fmt::format("Recovered the revocation of {}", owner));
  }
  recover_removed_tokens(deployment, reports, revision, list, messages);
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
}

// CRLs and certificates count by their signatures.
void recover_signed_files(const Deployment& deployment, const pb::NodeReports& reports,
                          const std::optional<Revision>& revision, Messages& messages) {
  std::vector<std::string> lists;
  std::string certificates;
  if (revision) {
    lists = revision->list_contents(".crl");
    for (const std::string& text : revision->list_contents(".crt")) certificates += text;
  }
  for (const auto& [node_id, report] : reports.reports()) {
    lists.push_back(report.etcd_revocation_list());
    certificates += report.certificates();
  }
  SerialNumbers serial_numbers;
  for (const std::string& list : lists) {
    serial_numbers.merge(
        parse_revocation_list(list, deployment.get_etcd_tls_files("").authority_path));
  }
  if (const size_t count = extend_etcd_revocation_list(deployment, serial_numbers); count > 0) {
    messages.push_back(fmt::format("Recovered the revocation of {} etcd certificates", count));
  }
  for (const std::string& owner : recover_certificates(deployment, certificates)) {
    messages.push_back(fmt::format("Revoked a key of {} that was issued after the backup", owner));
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

// Returns the id of a key that the directory had with other bytes, or 0.
uint32_t recover_hash_keys(const Deployment& deployment, const pb::NodeReports& reports,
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
    if (keys.at(id) != key) return id;
  }
  return 0;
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

// The node's certificate by its report, or else by `later_revision`, which may be null.
std::optional<CertificateSummary> find_node_certificate(const Deployment& deployment, NodeId node,
                                                        const pb::NodeReports& reports,
                                                        const Revision* later_revision) {
  const std::string node_id = format_node_id(node);
  const auto report = reports.reports().find(node_id);
  std::string texts = report == reports.reports().end() ? "" : report->second.certificates();
  if (later_revision != nullptr && later_revision->get_deployment().parse_node_id(node_id)) {
    const fs::path path = later_revision->get_deployment().get_tls_files(node).certificate_path;
    const std::string* text =
        later_revision->find_content(path.lexically_relative(deployment.directory));
    if (text != nullptr) texts += *text;
  }
  for (const auto& certificate :
       parse_signed_certificates(texts, deployment.get_authority_path())) {
    if (certificate.common_name == node_id) return certificate;
  }
  return std::nullopt;
}

// A node skips a certificate for another key than its own, and cannot decrypt such hash keys.
void check_node_keys(const Deployment& deployment, const pb::NodeReports& reports,
                     const Revision* later_revision, bool is_outdated, Messages& messages) {
  const AccessList list = load_access_list(get_access_list_path(deployment.get_authority_path()));
  std::string names;
  bool is_key_absent = false;
  for (const NodeId node : list_nodes(deployment)) {
    if (node.role == Role::kRouter && deployment.routers[node.index].retired_epoch) continue;
    const auto certificate = find_node_certificate(deployment, node, reports, later_revision);
    const TlsFiles files = deployment.get_tls_files(node);
    if (!certificate || list.revoked_keys.contains(certificate->key_digest) ||
        matches_private_key(certificate->text, files.key_path)) {
      continue;
    }
    const bool is_reported_as_revoked =  // By check_private_keys.
        fs::exists(files.certificate_path) &&
        list.revoked_keys.contains(read_key_digest(files.certificate_path));
    if (is_reported_as_revoked) continue;
    names += (names.empty() ? "" : ", ") + deployment.get_node_name(node);
    is_key_absent |= !fs::exists(files.key_path);
  }
  if (names.empty()) return;
  messages.push_back(fmt::format(
      "{}/nodes lacks the keys of {}; copy each such directory back from its host, or run "
      "`flowstitch init --update` and `flowstitch revoke` if it is lost",
      deployment.directory, names));
  if (is_outdated || is_key_absent) throw InputError("{}", messages.back());
}

}  // namespace

std::vector<std::string> recover_directory(const Deployment& deployment,
                                           const pb::NodeReports& reports, bool is_outdated,
                                           const FileContents& new_tables) {
  Messages messages;
  const std::optional<Revision> revision = parse_reported_revision(deployment, reports);
  const uint64_t signed_number = read_revision_marker(get_authority_directory(deployment));
  const Revision* later_revision =
      revision && revision->get_number() > signed_number ? &*revision : nullptr;
  check_api_token(deployment);
  if (later_revision != nullptr) {
    check_node_history(deployment, *later_revision);
    check_tables(deployment, *later_revision, reports, new_tables);
  }
  for (NodeId node{Role::kRouter, 0}; node.index < deployment.routers.size(); ++node.index) {
    move_renamed_directory(deployment, node);
  }
  recover_access_list(deployment, reports, revision, messages);
  recover_signed_files(deployment, reports, revision, messages);
  if (const uint32_t id = recover_hash_keys(deployment, reports, messages); id != 0) {
    throw InputError(
        "the routers already have another hash key {}, which has now replaced that in {}; run "
        "`flowstitch rotate-key` again, and then publish",
        id, deployment.directory);
  }
  check_private_keys(deployment, messages);
  check_node_keys(deployment, reports, later_revision, is_outdated, messages);
  if (is_outdated || has_later_certificates(deployment, reports)) {
    renew_certificates(deployment);
    messages.emplace_back("Renewed the certificates, because nodes may have later ones");
  }
  return messages;
}

uint32_t prepare_key_rotation(const Deployment& deployment, const pb::NodeReports& reports,
                              int64_t now_us) {
  Messages messages;
  recover_hash_keys(deployment, reports, messages);
  for (const std::string& message : messages) fmt::print(stderr, "{}\n", message);
  // An id that an earlier rotation chose in this way is less than the present time.
  const auto time_based_id = static_cast<uint32_t>(now_us / kSecondUs);
  uint32_t max_id = 0;
  for (NodeId node{Role::kRouter, 0}; node.index < deployment.routers.size(); ++node.index) {
    if (deployment.routers[node.index].retired_epoch) continue;
    const auto report = reports.reports().find(format_node_id(node));
    if (report == reports.reports().end() || report->second.hash_key_ids().empty()) {
      return time_based_id;
    }
    max_id = std::max(max_id, std::ranges::max(report->second.hash_key_ids()));
  }
  return std::min(max_id, time_based_id);  // A compromised router must not exhaust the ids.
}

}  // namespace flowstitch
