#include "admin/publish/signing.h"

#include <algorithm>
#include <filesystem>

#include "admin/authority/issuer.h"
#include "admin/authority/secrets.h"
#include "common/base/file.h"
#include "common/config/revision_marker.h"
#include "common/config/signature.h"

namespace flowstitch {
namespace {

namespace fs = std::filesystem;

// Hosts may have tables of their own, so a revision has only those that `publish` was given.
fs::path get_source_path(const Deployment& deployment, const PublishedFile& file) {
  const bool is_table = std::ranges::count(kHostTableFileNames, file.path) > 0;
  return (is_table ? get_authority_directory(deployment) : fs::path(deployment.directory)) /
         file.path;
}

}  // namespace

std::string create_revision(const Deployment& deployment, uint64_t number, int64_t now_us,
                            const FileContents& new_tables) {
  load_initial_topology(deployment);
  load_hash_keys(get_authority_directory(deployment));
  const std::string access_path = get_access_list_path(deployment.get_authority_path());
  if (load_access_list(access_path) == AccessList()) save_access_list(access_path, {});
  update_node_directories(deployment);

  pb::Revision revision;
  pb::RevisionIndex index;
  index.set_format_version(kRevisionFormatVersion);
  index.set_number(number);
  index.set_time_us(now_us);
  for (const auto& [path, content] : new_tables) {
    (*revision.mutable_contents())[path] = content;
    (*index.mutable_digests())[path] = compute_digest(content);
  }
  for (const NodeId node : list_nodes(deployment)) {
    for (const PublishedFile& file : list_published_files(deployment, node)) {
      const bool is_secret = file.kind == PublishedFile::Kind::kSecret;
      if (is_secret && deployment.routers[node.index].retired_epoch) continue;
      const fs::path source_path = get_source_path(deployment, file);
      if (index.digests().contains(file.path) || !fs::exists(source_path)) continue;
      std::string& content = (*revision.mutable_contents())[file.path] = read_file(source_path);
      if (is_secret) {
        content = encrypt_bytes(content, deployment.get_tls_files(node).certificate_path);
      }
      (*index.mutable_digests())[file.path] = compute_digest(content);
    }
  }
  revision.set_index(index.SerializeAsString());
  revision.set_signature(sign_bytes(kSignaturePrefix + revision.index(),
                                    deployment.get_authority_path(),
                                    get_authority_directory(deployment) / "ca.key"));
  return revision.SerializeAsString();
}

}  // namespace flowstitch
