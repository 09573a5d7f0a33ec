#include "common/revision/node_files.h"

#include <algorithm>
#include <filesystem>

#include "common/base/error.h"
#include "common/base/file.h"
#include "common/config/certificate.h"
#include "common/config/revision_marker.h"
#include "common/config/secrets.h"
#include "common/config/signature.h"
#include "common/revision/revision.h"

namespace flowstitch {
namespace {

namespace fs = std::filesystem;

std::string read_file_digest(const fs::path& path) {
  return fs::exists(path) ? compute_digest(read_file(path)) : "";
}

// A host that was set up without the shared marker has shared files as recent as its node's.
uint64_t combine_markers(uint64_t shared_number, uint64_t node_number) {
  return shared_number == 0 ? node_number : std::min(shared_number, node_number);
}

void install_file(const fs::path& path, PublishedFile::Kind kind, std::string content) {
  using enum PublishedFile::Kind;
  // The etcd member runs on another host, or its new key has not been copied yet.
  if (!fs::exists(path.parent_path()) ||
      (kind == kCertificate &&
       !matches_private_key(content, fs::path(path).replace_extension("key")))) {
    return;
  }
  if (kind == kSecret) content = decrypt_bytes(content, path.parent_path() / "node.key");
  if (fs::exists(path) && read_file(path) == content) return;
  write_file(path, content, kind == kSecret ? 0600 : 0644);
}

}  // namespace

LoadedDeployment load_node_deployment(const std::string& config_path) {
  const std::string text = read_file(config_path);
  const Deployment deployment = parse_deployment_text(config_path, text);
  return {.deployment = deployment,
          .config_digest = compute_digest(text),
          .topology_digest = read_file_digest(fs::path(deployment.directory) / kTopologyFileName)};
}

// The markers are written last, so a node that crashes installs the revision again.
void install_revision(const Revision& revision, const Deployment& running, NodeId node) {
  const Deployment& next = revision.get_deployment();
  const fs::path directory = running.directory;
  const FileDescriptor lock = lock_revision_files(directory);
  const uint64_t shared_number = read_revision_marker(directory);
  std::string node_directory = running.get_node_directory(node);
  if (!fs::exists(node_directory)) node_directory = next.get_node_directory(node);  // Renamed.
  if (combine_markers(shared_number, read_revision_marker(node_directory)) >=
      revision.get_number()) {
    return;
  }
  check_transition(running, next);
  std::vector<std::pair<PublishedFile, const std::string*>> files;
  for (const PublishedFile& file : list_published_files(next, node)) {
    // Another node of this host may have installed a later revision.
    if (file.kind == PublishedFile::Kind::kShared && shared_number > revision.get_number())
      continue;
    files.emplace_back(file, revision.find_content(file.path));
  }
  // It names routers, so a crash must not leave the former one beside the new deployment.toml.
  if (node.role == Role::kController && shared_number <= revision.get_number()) {
    fs::remove(directory / kDemandsFileName);
  }
  fs::rename(node_directory, next.get_node_directory(node));
  for (const auto& [file, content] : files) {
    if (content != nullptr) install_file(directory / file.path, file.kind, *content);
  }
  write_revision_marker(directory, std::max(shared_number, revision.get_number()));
  write_revision_marker(next.get_node_directory(node), revision.get_number());
}

void describe_node_files(const LoadedDeployment& loaded, NodeId node, pb::NodeReport& report) {
  const Deployment& deployment = loaded.deployment;
  const fs::path directory = deployment.directory;
  report.set_shard_count(deployment.get_shard_count());
  report.set_files_digest(combine_file_digests(loaded.config_digest, loaded.topology_digest,
                                               read_file_digest(directory / kAccessFileName)));
  if (node.role != Role::kRouter) return;
  for (const auto& [id, key] : load_hash_keys(deployment.get_node_directory(node))) {
    report.add_hash_key_ids(id);
  }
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
