#include "admin/publish/working_copy.h"

#include <algorithm>
#include <filesystem>
#include <regex>
#include <sstream>

#include "admin/authority/authority_files.h"
#include "admin/authority/secrets.h"
#include "admin/publish/signing.h"
#include "common/base/error.h"
#include "common/base/file.h"
#include "common/revision/node_files.h"

namespace flowstitch::admin {
namespace {

namespace fs = std::filesystem;

constexpr std::array kConfigurationFileNames = {kConfigFileName,      kTopologyFileName,
                                                kDemandsFileName,     kInterfacesFileName,
                                                kOspfRoutersFileName, kIsisRoutersFileName};

bool is_host_table(const std::string& name) {
  return std::ranges::count(kHostTableFileNames, name) > 0;
}

// Hosts may have tables of their own, so a revision has only those that are in authority/.
fs::path get_source_path(const Deployment& deployment, const std::string& name) {
  return (is_host_table(name) ? get_authority_directory(deployment)
                              : fs::path(deployment.directory)) /
         name;
}

// Keeps the operator's comments, which save_deployment would not.
std::string remove_draft_lines(const std::string& text) {
  const std::regex pattern(R"(\s*draft\s*=)");
  std::string result;
  for (size_t begin = 0; begin < text.size();) {
    const size_t end = std::min(text.find('\n', begin), text.size() - 1) + 1;
    const std::string line = text.substr(begin, end - begin);
    if (!std::regex_search(line, pattern, std::regex_constants::match_continuous)) result += line;
    begin = end;
  }
  return result;
}

std::string compute_file_digest(const FileContents& files, const std::string& name) {
  return files.contains(name) ? compute_digest(files.at(name)) : "";
}

std::string compute_configuration_digest(const FileContents& files) {
  std::string text;
  for (const char* name : kConfigurationFileNames) text += compute_file_digest(files, name) + "\n";
  return compute_digest(text);
}

std::string compute_configuration_digest(const Revision& revision) {
  const auto& digests = revision.get_index().digests();
  std::string text;
  for (const std::string name : kConfigurationFileNames) {
    text += (digests.contains(name) ? digests.at(name) : "") + "\n";
  }
  return compute_digest(text);
}

// Results of compute_configuration_digest. Empty if unknown.
struct BaseDigests {
  std::string merged;  // Of the last revision that the directory includes.
  std::string sent;    // Of the last revision that it has signed.
  // Results of compute_file_digest for the directory's own tables at that signing, which the
  // revision may have replaced.
  std::map<std::string, std::string> tables;
};

fs::path get_base_path(const Deployment& deployment) {
  return get_authority_directory(deployment) / "base";
}

BaseDigests load_base_digests(const Deployment& deployment) {
  const fs::path path = get_base_path(deployment);
  std::istringstream stream(fs::exists(path) ? read_file(path) : "");
  BaseDigests digests;
  std::getline(stream, digests.merged);
  std::getline(stream, digests.sent);
  for (const char* name : kHostTableFileNames) std::getline(stream, digests.tables[name]);
  return digests;
}

void save_base_digests(const Deployment& deployment, BaseDigests digests) {
  std::string text = digests.merged + "\n" + digests.sent + "\n";
  for (const char* name : kHostTableFileNames) text += digests.tables[name] + "\n";
  write_file(get_base_path(deployment), text);
}

void record_merged_revision(const Deployment& deployment, const Revision& revision) {
  save_base_digests(deployment, {compute_configuration_digest(revision)});
  write_revision_marker(get_authority_directory(deployment), revision.get_id());
}

// A revision from a router's host lacks the demands, which are only a prior and can be omitted.
void write_configuration(const Deployment& deployment, const Revision& revision) {
  for (const std::string name : kConfigurationFileNames) {
    const fs::path path = get_source_path(deployment, name);
    if (!revision.has_content(name)) {
      fs::remove(path);
    } else if (const std::string& content = *revision.find_content(name); is_host_table(name)) {
      store_table(deployment, name, content);
    } else if (!fs::exists(path) || read_file(path) != content) {
      write_file(path, content);
    }
  }
}

// Without `is_descendant`, the directory's last revision is on another branch than `parent`.
void merge_configuration(const Deployment& deployment, const Revision& parent, bool is_descendant,
                         bool is_forced, Messages& messages) {
  const FileContents files = read_configuration(deployment);
  const std::string local = compute_configuration_digest(files);
  const std::string published = compute_configuration_digest(parent);
  const BaseDigests base = load_base_digests(deployment);
  if (local == published || (is_descendant && published == base.merged)) return;
  if (published == base.sent) {
    // That publication was interrupted before it stored the tables of its options.
    for (const auto& [name, digest] : base.tables) {
      if (parent.has_content(name) && compute_file_digest(files, name) == digest)
        store_table(deployment, name, *parent.find_content(name));
    }
    return;
  }
  if (local != base.merged || !is_descendant) {
    const fs::path rejected_directory = fs::path(deployment.directory) / "rejected";
    if (!is_forced) {
      throw InputError(
          "the cluster has revision {}, whose configuration differs from the edited one in {}; "
          "--force takes that of the cluster, and moves the edited files to {}",
          parent.get_number(), deployment.directory, rejected_directory.string());
    }
    for (const auto& [name, content] : files) {
      write_file(rejected_directory / name, read_file(get_source_path(deployment, name)));
    }
    messages.push_back(
        fmt::format("Moved the edited files to {}; repeat the edits that still apply",
                    rejected_directory.string()));
  }
  write_configuration(deployment, parent);
  messages.push_back(fmt::format("Took the configuration of revision {}", parent.get_number()));
}

void revoke_token(const std::string& name, const std::string& digest, AccessList& list) {
  list.add_revocations({{digest, "token " + name}});
}

// A token leaves the list only by a revocation, so the union of two lists undoes no removal.
void merge_tokens(const Revision& parent, bool is_outdated, AccessList& list, Messages& messages) {
  for (const auto& [name, token] : parent.parse_access_list().tokens) {
    if (list.revoked_keys.contains(token.digest)) continue;
    const auto local = list.tokens.find(name);
    const bool is_listed = local != list.tokens.end() && local->second.digest == token.digest;
    if (is_outdated) {
      if (!is_listed)
        messages.push_back(fmt::format("Took token {} of revision {}", name, parent.get_number()));
      list.tokens[name] = token;
    } else if (!is_listed) {
      revoke_token(name, token.digest, list);
    }
  }
}

// Release 0.5.0 revoked a token by removing it, perhaps after the directory's backup.
void revoke_unconfirmed_tokens(const Deployment& deployment,
                               const std::set<std::string>& accepted_digests, AccessList& list,
                               Messages& messages) {
  const std::set<std::string> unverified_digests = load_unverified_tokens(deployment);
  for (const auto& [name, token] : std::map(list.tokens)) {
    if (!unverified_digests.contains(token.digest) || accepted_digests.contains(token.digest))
      continue;
    revoke_token(name, token.digest, list);
    messages.push_back(fmt::format("Revoked token {}, which no collector accepts", name));
  }
}

void merge_access_lists(const Deployment& deployment, const KnownRevisions& known, bool is_outdated,
                        Messages& messages) {
  const std::string path = get_access_list_path(deployment.get_authority_path());
  const AccessList original = load_access_list(path);
  AccessList list = original;
  for (const RevisionPointer& revision : known.revisions) {
    list.add_revocations(revision->parse_access_list().revoked_keys);
  }
  list.add_revocations(known.confirmed_revocations);
  for (const auto& [digest, owner] : list.revoked_keys) {
    if (!original.revoked_keys.contains(digest))
      messages.push_back("Took the revocation of " + owner);
  }
  if (known.token_digests)
    revoke_unconfirmed_tokens(deployment, *known.token_digests, list, messages);
  if (const RevisionPointer parent = known.get_newest())
    merge_tokens(*parent, is_outdated, list, messages);
  if (list != original || !fs::exists(path)) save_access_list(path, list);
}

void merge_certificate_revocations(const Deployment& deployment, const KnownRevisions& known,
                                   Messages& messages) {
  SerialNumbers serial_numbers;
  std::string certificates;
  for (const RevisionPointer& revision : known.revisions) {
    for (const auto& [path, content] : revision->get_message().contents()) {
      if (path.ends_with(".crt")) certificates += content;
      if (!path.ends_with(".crl")) continue;
      serial_numbers.merge(
          parse_revocation_list(content, deployment.get_etcd_tls_files("").authority_path));
    }
  }
  if (const size_t count = extend_etcd_revocation_list(deployment, serial_numbers); count > 0) {
    messages.push_back(fmt::format("Took the revocation of {} etcd certificates", count));
  }
  for (const std::string& owner : recover_certificates(deployment, certificates)) {
    messages.push_back(fmt::format("Revoked a later key of {} too", owner));
  }
}

// The parent's certificate counts unless the directory has renewed or revoked it.
void merge_certificates(const Deployment& deployment, const Revision& parent, bool is_outdated) {
  std::map<std::pair<std::string, std::string>, std::string>
      published_paths;  // By name and authority.
  for (const CertificateRequest& request : list_certificates(parent.get_deployment())) {
    published_paths[{request.common_name, request.files.authority_path}] =
        fs::path(request.files.certificate_path).lexically_relative(deployment.directory);
  }
  for (const CertificateRequest& request : list_certificates(deployment)) {
    const std::string& published_path =
        published_paths[{request.common_name, request.files.authority_path}];
    if (!parent.has_content(published_path)) continue;
    const std::string& text = *parent.find_content(published_path);
    const std::string& path = request.files.certificate_path;
    if (fs::exists(path) && read_file(path) == text) continue;
    const auto order = compare_renewals(path, text);
    const bool is_renewed = is_outdated ? order > 0 : order != std::partial_ordering::unordered;
    if (!is_renewed && !is_certificate_text_revoked(deployment, request, text))
      write_file(path, text);
  }
}

void check_private_keys(const Deployment& deployment, Messages& messages) {
  const std::set<std::string> revoked_directories = list_revoked_directories(deployment);
  std::set<std::string> directories = revoked_directories;
  for (const CertificateRequest& request : list_certificates(deployment)) {
    const TlsFiles& files = request.files;
    if (fs::exists(files.certificate_path) &&
        !matches_private_key(read_file(files.certificate_path), files.key_path)) {
      directories.insert(fs::path(files.key_path).parent_path().string());
    }
  }
  const auto describe_directory = [](const std::string& directory) {
    return directory +
           " lacks the current private key; copy that directory back from its host, or "
           "run `flowstitch revoke` if it is lost";
  };
  for (const std::string& directory : directories)
    messages.push_back(describe_directory(directory));
  // A revision would encrypt the hash keys for the holder of the revoked key.
  for (NodeId node{Role::kRouter, 0}; node.index < deployment.routers.size(); ++node.index) {
    const std::string directory = deployment.get_node_directory(node);
    if (!deployment.routers[node.index].retired_epoch && revoked_directories.contains(directory)) {
      throw InputError("{}", describe_directory(directory));
    }
  }
}

}  // namespace

void KnownRevisions::add_revision(const RevisionPointer& revision) {
  if (!revision) return;
  for (RevisionPointer& known : revisions) {
    if (known->get_message().index() != revision->get_message().index()) continue;
    if (revision->get_message().contents().size() > known->get_message().contents().size())
      known = revision;
    return;
  }
  revisions.push_back(revision);
}

// Of two branches, the one that shard 0 has agreed on wins.
RevisionPointer KnownRevisions::get_newest() const {
  if (revisions.empty()) return nullptr;
  return std::ranges::max(revisions, {}, [](const RevisionPointer& revision) {
    return std::pair(revision->get_index().lineage().agreed_number(), revision->get_number());
  });
}

FileContents read_configuration(const Deployment& deployment) {
  FileContents files;
  for (const std::string name : kConfigurationFileNames) {
    const fs::path path = get_source_path(deployment, name);
    if (fs::exists(path)) files[name] = read_file(path);
  }
  files[kConfigFileName] = remove_draft_lines(files[kConfigFileName]);
  return files;
}

Deployment merge_revisions(const Deployment& deployment, const KnownRevisions& known,
                           bool is_forced, Messages& messages) {
  const RevisionPointer parent = known.get_newest();
  const RevisionId base = read_revision_marker(get_authority_directory(deployment));
  // Release 0.6.0 recorded only the number.
  const bool is_outdated = parent && parent->get_id() != base &&
                           (parent->get_number() > base.number || !base.digest.empty());
  if (is_outdated)
    merge_configuration(deployment, *parent, parent->follows(base), is_forced, messages);
  Deployment merged = load_deployment(deployment.get_config_path());
  for (NodeId node{Role::kRouter, 0}; node.index < merged.routers.size(); ++node.index) {
    move_renamed_directory(merged, node);
  }
  merge_access_lists(merged, known, is_outdated, messages);
  merge_certificate_revocations(merged, known, messages);
  if (parent) merge_certificates(merged, *parent, is_outdated);
  if (is_outdated) record_merged_revision(merged, *parent);
  merge_hash_keys(merged, known);
  check_private_keys(merged, messages);
  return merged;
}

void merge_hash_keys(const Deployment& deployment, const KnownRevisions& known) {
  const HashKeys original = load_hash_keys(get_authority_directory(deployment));
  HashKeys keys = original;
  for (const RevisionPointer& revision : known.revisions)
    keys.merge(decrypt_hash_keys(deployment, *revision));
  if (const RevisionPointer parent = known.get_newest()) {
    for (const auto& [id, key] : decrypt_hash_keys(deployment, *parent)) keys[id] = key;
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

void record_signed_revision(const Deployment& deployment, const Revision& revision) {
  BaseDigests base = load_base_digests(deployment);
  base.sent = compute_configuration_digest(revision);
  const FileContents files = read_configuration(deployment);
  for (auto& [name, digest] : base.tables) digest = compute_file_digest(files, name);
  save_base_digests(deployment, std::move(base));
}

void record_published_revision(const Deployment& deployment, const Revision& revision) {
  write_file(fs::path(deployment.directory) / kRevisionFileName,
             revision.get_message().SerializeAsString());
  write_configuration(deployment, revision);
  clear_unverified_tokens(deployment);
  record_merged_revision(deployment, revision);
}

}  // namespace flowstitch::admin
