#include "common/revision/node_files.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <filesystem>
#include <functional>
#include <optional>
#include <utility>
#include <vector>

#include "common/base/error.h"
#include "common/base/file.h"
#include "common/base/log.h"
#include "common/config/access_list.h"
#include "common/config/certificate.h"
#include "common/config/revision_marker.h"
#include "common/config/secrets.h"
#include "common/config/signature.h"
#include "common/revision/revision.h"

namespace flowstitch {
namespace {

namespace fs = std::filesystem;

// Empty if the file is invalid, which a revision then repairs.
template <typename Result>
std::optional<Result> load_if_valid(Result (*load)(const std::string&), const std::string& path) {
  try {
    return load(path);
  } catch (const InputError&) {
    return std::nullopt;
  }
}

void write_if_changed(const fs::path& path, const std::string& content, mode_t mode = 0644) {
  if (!fs::exists(path) || read_file(path) != content) write_file(path, content, mode);
}

std::string merge_hash_keys(const fs::path& path, const std::string& content) {
  const HashKeys published = parse_hash_keys(path, content);
  HashKeys merged = load_if_valid(load_hash_keys, path.parent_path()).value_or(HashKeys());
  for (const auto& [id, key] : published) {
    if (merged.emplace(id, key).first->second == key) continue;
    throw InputError("its hash key {} differs from that in {}; publish again", id, path.string());
  }
  return merged == published ? content : format_hash_keys(merged);
}

// The start of each quoted path in an etcd.yaml, such as `"/etc/flowstitch/`. Empty if unknown.
std::string find_etcd_path_prefix(const std::string& config) {
  const size_t end = config.find("etcd-ca.crt\"");
  const size_t begin = config.rfind('"', end);
  return end == std::string::npos || begin == std::string::npos ? ""
                                                                : config.substr(begin, end - begin);
}

// A revision has the paths of the administration directory, which may have moved.
std::string keep_etcd_paths(const std::string& installed, const std::string& published) {
  const std::string prefix = find_etcd_path_prefix(installed);
  if (prefix.empty()) return published;
  return absl::StrReplaceAll(published, {{find_etcd_path_prefix(published), prefix}});
}

// There, the plain files are the administrator's working copy.
bool is_administration_directory(const fs::path& directory) {
  return fs::exists(directory / "authority/ca.key");
}

// A node whose etcd.crl is ahead shares the administration directory, or has had a copy.
bool extends_revocation_list(const Deployment& deployment, const fs::path& path,
                             const std::string& content) {
  const SerialNumbers installed = load_etcd_revocations(deployment, path.parent_path());
  const SerialNumbers published =
      parse_revocation_list(content, deployment.get_etcd_tls_files("").authority_path);
  if (std::ranges::includes(published, installed)) return true;
  if (std::ranges::includes(installed, published)) return false;
  throw InputError(
      "it lacks revocations of {}; copy that file to the administration host, and publish again",
      path.string());
}

// Returns what `file` must contain after the installation, or nothing if it stays as it is.
std::optional<std::string> prepare_content(const Revision& revision, const PublishedFile& file) {
  using enum PublishedFile::Kind;
  const Deployment& deployment = revision.get_deployment();
  const fs::path path = fs::path(deployment.directory) / file.path;
  const std::string* content = revision.find_content(file.path);
  // The etcd member may run on another host.
  if (content == nullptr || !fs::exists(path.parent_path())) return std::nullopt;
  // A new key may not have been copied yet, and a renewal may not have been published yet.
  if (file.kind == kCertificate &&
      (!matches_private_key(*content, fs::path(path).replace_extension("key")) ||
       has_expired(*content, path) ||
       (is_administration_directory(deployment.directory) &&
        compare_renewals(path, *content) >= 0))) {
    return std::nullopt;
  }
  if (file.kind == kSecret) {
    return merge_hash_keys(path, decrypt_bytes(*content, path.parent_path() / "node.key"));
  }
  if (path.filename() == kEtcdRevocationListFileName &&
      !extends_revocation_list(deployment, path, *content)) {
    return std::nullopt;
  }
  if (path.filename() == "etcd.yaml" && fs::exists(path)) {
    return keep_etcd_paths(read_file(path), *content);
  }
  return *content;
}

void write_access_list(const Revision& revision, const fs::path& path) {
  AccessList list = revision.parse_access_list();
  const std::optional<AccessList> local = load_if_valid(load_access_list, path);
  if (local) list.add_revocations(local->revoked_keys);
  if (list != local) save_access_list(path, list);
}

// `is_superseded` means that another node of this host has installed a later revision.
void write_node_files(const Revision& revision, NodeId node, bool is_superseded) {
  using enum PublishedFile::Kind;
  const fs::path directory = revision.get_deployment().directory;
  for (const PublishedFile& file : list_published_files(revision.get_deployment(), node)) {
    const fs::path path = directory / file.path;
    if (file.kind == kTable && is_superseded) continue;
    if (file.kind == kShared && (is_superseded || is_administration_directory(directory))) continue;
    if (file.path == kAccessFileName) {
      write_access_list(revision, path);
    } else if (const std::optional<std::string> content = prepare_content(revision, file)) {
      write_if_changed(path, *content, file.kind == kSecret ? 0600 : 0644);
    } else if (file.path == kDemandsFileName) {
      fs::remove(path);
    }
  }
}

// The nodes of a host share the file, and each may have received other contents.
void write_host_revision(const Revision& revision, const RevisionPointer& stored) {
  pb::Revision message = revision.get_message();
  if (stored && stored->get_message().index() == message.index()) {
    const auto& contents = stored->get_message().contents();
    message.mutable_contents()->insert(contents.begin(), contents.end());
    if (message.contents().size() == contents.size()) return;
  }
  write_file(fs::path(revision.get_deployment().directory) / kRevisionFileName,
             message.SerializeAsString());
}

void apply_access_list(const Revision& revision) {
  AccessListWatcher(get_access_list_path(revision.get_deployment().get_authority_path()))
      .set_published_list(revision.parse_access_list());
}

// The marker is written last, so a node that crashes installs the revision again.
void write_revision_files(const Revision& revision, NodeId node) {
  const Deployment& deployment = revision.get_deployment();
  const FileDescriptor lock = lock_revision_files(deployment.directory);
  const RevisionPointer stored = load_revision(deployment.directory, deployment.directory);
  const bool is_superseded = stored && stored->follows(revision.get_id());
  move_renamed_directory(deployment, node);
  const std::string node_directory = deployment.get_node_directory(node);
  if (read_revision_marker(node_directory) != revision.get_id()) {
    write_node_files(revision, node, is_superseded);
  }
  if (!is_superseded) write_host_revision(revision, stored);
  write_revision_marker(node_directory, revision.get_id());
}

LoadedDeployment make_loaded_deployment(const RevisionPointer& revision, bool is_installed) {
  const auto& digests = revision->get_index().digests();
  return {revision->get_deployment(), revision, revision->get_id(), is_installed,
          digests.at(kConfigFileName) + digests.at(kTopologyFileName)};
}

// Returns the id of the starting node, or throws InputError.
using NodeFinder = std::function<NodeId(const Deployment&)>;

RevisionId read_node_marker(const Deployment& deployment, NodeId node) {
  if (!deployment.parse_node_id(format_node_id(node))) return {};  // The role reports that.
  move_renamed_directory(deployment, node);
  return read_revision_marker(deployment.get_node_directory(node));
}

LoadedDeployment load_plain_files(const std::string& config_path, const NodeFinder& find_node) {
  const std::string text = read_file(config_path);
  Deployment deployment = parse_deployment_text(config_path, text);
  const NodeId node = find_node(deployment);
  if (!is_draft_collector(deployment, node)) {
    std::erase_if(deployment.collectors, std::mem_fn(&CollectorConfig::is_draft));
  }
  const std::string links = read_shared_file(deployment, kTopologyFileName).value_or("");
  return {.deployment = deployment,
          .id = read_node_marker(deployment, node),
          .files_digest = compute_digest(text) + compute_digest(links)};
}

// Empty, with a warning, unless the node can start with `revision`.
std::optional<NodeId> find_node_of_revision(const Revision& revision, const NodeFinder& find_node) {
  const Deployment& deployment = revision.get_deployment();
  try {
    const NodeId node = find_node(deployment);
    if (!deployment.parse_node_id(format_node_id(node))) {
      throw InputError("it lacks {}", format_node_id(node));
    }
    const RevisionId marker = read_node_marker(deployment, node);
    if (revision.includes(marker) ||
        (marker.digest.empty() && marker.number == revision.get_number()))
      return node;
    throw InputError("it does not descend from revision {}, which this node has installed",
                     marker.number);
  } catch (const InputError& error) {
    log_warning("ignoring revision {} in {}: {}", revision.get_number(), deployment.directory,
                error.what());
    return std::nullopt;
  }
}

LoadedDeployment load_revision_or_files(const std::string& config_path,
                                        const NodeFinder& find_node) {
  const std::string directory = fs::absolute(config_path).parent_path();
  const RevisionPointer revision = load_revision(directory, directory);
  const auto node = revision ? find_node_of_revision(*revision, find_node) : std::nullopt;
  if (!node) return load_plain_files(config_path, find_node);
  bool is_installed = revision->is_complete_for(*node);
  try {
    if (is_installed) write_revision_files(*revision, *node);
  } catch (const std::runtime_error& error) {
    log_error("cannot install revision {}: {}", revision->get_number(), error.what());
    is_installed = false;
  }
  apply_access_list(*revision);
  if (fs::exists(config_path) &&
      read_file(config_path) != *revision->find_content(kConfigFileName)) {
    log_warning("{} differs from revision {}, which applies until `flowstitch publish` replaces it",
                config_path, revision->get_number());
  }
  return make_loaded_deployment(revision, is_installed);
}

}  // namespace

uint64_t LoadedDeployment::get_agreed_number() const {
  return revision ? revision->get_index().lineage().agreed_number() : 0;
}

bool is_draft_collector(const Deployment& deployment, NodeId node) {
  return node.role == Role::kCollector && node.index < deployment.collectors.size() &&
         deployment.collectors[node.index].is_draft;
}

LoadedDeployment load_node_deployment(const std::string& config_path, NodeId node) {
  return load_revision_or_files(config_path, [node](const Deployment&) { return node; });
}

LoadedDeployment load_router_deployment(const std::string& config_path, const std::string& name) {
  return load_revision_or_files(config_path, [&](const Deployment& deployment) {
    return NodeId{Role::kRouter, deployment.get_router_id(name)};
  });
}

// Release 0.6.0 let operators copy plain files over a revision, so a node that has installed a
// revision of that release keeps them until the next one.
bool needs_revision(const LoadedDeployment& current, const Revision& revision, NodeId node) {
  const RevisionId& id = revision.get_id();
  if (id.number < current.id.number || !revision.is_complete_for(node)) return false;
  if (id.number == current.id.number) {
    if (current.id.digest.empty() && !current.revision) return !id.digest.empty();
    return id == current.id && !current.is_installed;
  }
  if (revision.follows(current.id)) return true;
  throw InputError("revision {} does not descend from this node's revision {}", id.number,
                   current.id.number);
}

LoadedDeployment install_revision(const RevisionPointer& revision, const Deployment& running,
                                  NodeId node) {
  check_transition(running, revision->get_deployment());
  apply_access_list(*revision);  // Also if the disk is full.
  write_revision_files(*revision, node);
  return make_loaded_deployment(revision, /*is_installed=*/true);
}

void move_renamed_directory(const Deployment& deployment, NodeId node) {
  const fs::path directory = deployment.get_node_directory(node);
  if (fs::exists(directory)) return;
  std::error_code error;
  for (const auto& entry : fs::directory_iterator(directory.parent_path(), error)) {
    const fs::path path = entry.path() / "node.crt";
    if (!fs::exists(path, error)) continue;
    const std::vector<CertificateSummary> certificates =
        parse_signed_certificates(read_file(path), deployment.get_authority_path());
    if (std::ranges::count(certificates, format_node_id(node), &CertificateSummary::common_name) >
        0) {
      return fs::rename(entry.path(), directory);
    }
  }
}

void describe_node_keys(const Deployment& deployment, NodeId node, pb::NodeReport& report) {
  if (node.role == Role::kController) {
    report.set_etcd_revocation_count(
        load_etcd_revocations(deployment, get_etcd_directory(deployment, node.index)).size());
  }
  if (node.role != Role::kRouter) return;
  for (const auto& [id, key] : load_hash_keys(deployment.get_node_directory(node)))
    report.add_hash_key_ids(id);
}

int64_t read_earliest_expiry_us(const Deployment& deployment, NodeId node) {
  int64_t expiry_seconds = read_certificate_expiry(deployment.get_authority_path());
  for (const PublishedFile& file : list_published_files(deployment, node)) {
    const fs::path path = fs::path(deployment.directory) / file.path;
    if (file.kind != PublishedFile::Kind::kCertificate || !fs::exists(path)) continue;
    expiry_seconds = std::min(expiry_seconds, read_certificate_expiry(path));
  }
  return expiry_seconds * kSecondUs;
}

}  // namespace flowstitch
