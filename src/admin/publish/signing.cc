#include "admin/publish/signing.h"

#include <algorithm>
#include <filesystem>

#include "admin/authority/issuer.h"
#include "admin/authority/secrets.h"
#include "admin/publish/working_copy.h"
#include "common/base/error.h"
#include "common/base/file.h"
#include "common/config/signature.h"

namespace flowstitch::admin {
namespace {

namespace fs = std::filesystem;

constexpr const char* kAuthorityKeysPath = "authority/hash.keys";

// An unchanged envelope is reused, so that shard 0 stores it once.
void add_hash_keys(const Deployment& deployment, const RevisionPointer& parent,
                   FileContents& files) {
  const HashKeys keys = load_hash_keys(get_authority_directory(deployment));
  const bool has_same_keys = parent && decrypt_hash_keys(deployment, *parent) == keys;
  files[kAuthorityKeysPath] =
      encrypt_bytes(format_hash_keys(keys), deployment.get_authority_path());
  for (NodeId node{Role::kRouter, 0}; node.index < deployment.routers.size(); ++node.index) {
    if (deployment.routers[node.index].retired_epoch) continue;
    const std::string certificate_path = deployment.get_tls_files(node).certificate_path;
    const fs::path certificate =
        fs::path(certificate_path).lexically_relative(deployment.directory);
    const std::string path = certificate.parent_path() / kHashKeysFileName;
    const bool is_unchanged = has_same_keys && parent->has_content(path) &&
                              parent->has_content(certificate) &&
                              *parent->find_content(certificate) == read_file(certificate_path);
    files[path] = is_unchanged ? *parent->find_content(path)
                               : encrypt_bytes(format_hash_keys(keys), certificate_path);
  }
}

FileContents collect_files(const Deployment& deployment, const SigningOptions& options) {
  using enum PublishedFile::Kind;
  FileContents files = options.replacements;
  files.merge(read_configuration(deployment));
  const auto add_file = [&](const std::string& path) {
    const fs::path source_path = fs::path(deployment.directory) / path;
    if (!files.contains(path) && fs::exists(source_path)) files[path] = read_file(source_path);
  };
  add_file(fs::path("authority") / kKnownCertificatesFileName);
  for (const NodeId node : list_nodes(deployment)) {
    for (const PublishedFile& file : list_published_files(deployment, node)) {
      if (file.kind != kSecret && file.kind != kTable) add_file(file.path);
    }
  }
  add_hash_keys(deployment, options.parent, files);
  return files;
}

// The plain files of a cluster may differ from a revision of release 0.6.0, so the collector checks
// the first successor.
void check_changes(const Deployment& next, const SigningOptions& options) {
  if (std::ranges::any_of(next.collectors, &CollectorConfig::is_draft)) {
    throw InputError("each `draft` key in {} must be on a line of its own", kConfigFileName);
  }
  if (!options.parent || !options.parent->get_index().has_lineage()) {
    if (!options.is_offline) return;
    throw InputError(
        "--offline needs the file {}/{} of an earlier publication; until the first, nodes read the "
        "plain files",
        next.directory, kRevisionFileName);
  }
  const Deployment& running = options.parent->get_deployment();
  check_transition(running, next);
  if (options.is_offline && next.collectors.size() > running.collectors.size()) {
    throw InputError("--offline cannot add a shard, which every existing shard must acknowledge");
  }
}

}  // namespace

RevisionPointer create_revision(const Deployment& deployment, const SigningOptions& options) {
  load_initial_topology(deployment);
  const std::string access_path = get_access_list_path(deployment.get_authority_path());
  if (load_access_list(access_path) == AccessList()) save_access_list(access_path, {});
  update_node_directories(deployment);

  pb::Revision message;
  pb::RevisionIndex index;
  index.set_format_version(kRevisionFormatVersion);
  index.set_number(options.number);
  index.set_time_us(options.time_us);
  index.mutable_lineage()->set_agreed_number(
      options.is_offline && options.parent ? options.parent->get_index().lineage().agreed_number()
                                           : options.number);
  if (options.parent && options.names_ancestors) set_parent(options.parent->get_message(), index);
  for (const auto& [path, content] : collect_files(deployment, options)) {
    (*message.mutable_contents())[path] = content;
    (*index.mutable_digests())[path] = compute_digest(content);
  }
  message.set_index(index.SerializeAsString());
  message.set_signature(sign_bytes(kSignaturePrefix + message.index(),
                                   deployment.get_authority_path(),
                                   get_authority_directory(deployment) / "ca.key"));
  auto revision = std::make_shared<Revision>(message.SerializeAsString(), deployment.directory);
  check_changes(revision->get_deployment(), options);
  return revision;
}

// A revision of release 0.6.0, or from a router's host, has only the envelopes of routers.
HashKeys decrypt_hash_keys(const Deployment& deployment, const Revision& revision) {
  std::vector<std::pair<std::string, std::string>> envelopes = {
      {kAuthorityKeysPath, get_authority_directory(deployment) / "ca.key"}};
  const Deployment& published = revision.get_deployment();
  const size_t router_count = std::min(published.routers.size(), deployment.routers.size());
  for (NodeId node{Role::kRouter, 0}; node.index < router_count; ++node.index) {
    envelopes.emplace_back(fs::path("nodes") / published.get_node_name(node) / kHashKeysFileName,
                           deployment.get_tls_files(node).key_path);
  }
  for (const auto& [path, key_path] : envelopes) {
    if (!revision.has_content(path)) continue;
    try {
      return parse_hash_keys(path, decrypt_bytes(*revision.find_content(path), key_path));
    } catch (const Error&) {
      continue;  // The directory has another key for this router.
    }
  }
  return {};
}

}  // namespace flowstitch::admin
