#include "common/revision/node_files.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <chrono>
#include <filesystem>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "common/base/error.h"
#include "common/base/file.h"
#include "common/config/access_list.h"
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

// Installed shared files and their marker get this modification time, which tells them from copies.
fs::file_time_type get_revision_time(const Revision& revision) {
  const std::chrono::microseconds time(std::min(revision.get_time_us(), read_clock_us()));
  return std::chrono::file_clock::from_sys(std::chrono::system_clock::time_point(time));
}

void set_file_time(const fs::path& path, fs::file_time_type time) {
  std::error_code error;  // A file of another owner keeps its time.
  fs::last_write_time(path, time, error);
}

// The result has the revocations of both the file and the revision, and the tokens of one of them.
void install_access_list(const Revision& revision, const fs::path& path, bool keeps_local_tokens) {
  const std::string& content = *revision.find_content(kAccessFileName);
  const AccessList published = parse_access_list_text(path, content);
  const std::optional<AccessList> local = load_if_valid(load_access_list, path);
  AccessList merged = keeps_local_tokens && local ? *local : published;
  merged.merge_revocations(published);
  if (local) merged.merge_revocations(*local);
  const fs::file_time_type time = keeps_local_tokens && fs::exists(path)
                                      ? fs::last_write_time(path)
                                      : get_revision_time(revision);
  if (merged == published) {
    write_if_changed(path, content);
  } else if (merged != local) {
    save_access_list(path, merged);
  }
  set_file_time(path, time);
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

std::string merge_certificates(const std::string& installed, std::string published) {
  const std::string end_line = "-----END CERTIFICATE-----\n";
  for (const absl::string_view part : absl::StrSplit(installed, end_line, absl::SkipEmpty())) {
    const std::string certificate = std::string(part) + end_line;
    if (published.find(certificate) == std::string::npos) published += certificate;
  }
  return published;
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

// Returns what `file` must contain after the installation, or nothing if it stays as it is.
std::optional<std::string> prepare_content(const Revision& revision, const Deployment& running,
                                           const PublishedFile& file) {
  using enum PublishedFile::Kind;
  const fs::path path = fs::path(running.directory) / file.path;
  const std::string* content = revision.find_content(file.path);
  // The etcd member may run on another host.
  if (content == nullptr || !fs::exists(path.parent_path())) return std::nullopt;
  // A new key may not have been copied yet.
  if (file.kind == kCertificate &&
      (!matches_private_key(*content, fs::path(path).replace_extension("key")) ||
       has_expired(*content, path))) {
    return std::nullopt;
  }
  if (file.kind == kSecret) {
    return merge_hash_keys(path, decrypt_bytes(*content, path.parent_path() / "node.key"));
  }
  if (path.filename() == kEtcdRevocationListFileName &&
      !std::ranges::includes(
          parse_revocation_list(*content, running.get_etcd_tls_files("").authority_path),
          load_etcd_revocations(running, path.parent_path()))) {
    throw InputError("it lacks revocations of {}; publish again", path.string());
  }
  if (path.filename() == kKnownCertificatesFileName && fs::exists(path)) {
    return merge_certificates(read_file(path), *content);
  }
  if (path.filename() == "etcd.yaml" && fs::exists(path)) {
    return keep_etcd_paths(read_file(path), *content);
  }
  return *content;
}

// Whether the shared file was replaced after both the last installation and the signing of
// `revision`. Without a marker, the node's key tells when the host was set up; if that was after
// the signing, every file is a copy, of whatever age.
bool is_later_copy(const Revision& revision, const fs::path& path, const fs::path& node_directory) {
  if (!fs::exists(path)) return false;
  const fs::file_time_type time = fs::last_write_time(path);
  if (time <= get_revision_time(revision) || time > fs::file_time_type::clock::now()) return false;
  const fs::path marker_path = get_revision_marker_path(path.parent_path());
  if (fs::exists(marker_path)) return time > fs::last_write_time(marker_path);
  return fs::last_write_time(node_directory / "node.key") <= get_revision_time(revision);
}

// The shared files, other than access.toml, that are later copies and differ from `revision`.
std::set<std::string> list_later_files(const Revision& revision, const fs::path& directory,
                                       const fs::path& node_directory,
                                       const std::vector<PublishedFile>& files) {
  std::set<std::string> paths;
  for (const PublishedFile& file : files) {
    const std::string* content = revision.find_content(file.path);
    // A revision without such a table leaves that of the host as it is.
    if (content == nullptr && file.path != kDemandsFileName) continue;
    if (file.kind == PublishedFile::Kind::kShared && file.path != kAccessFileName &&
        is_later_copy(revision, directory / file.path, node_directory) &&
        (content == nullptr || *content != read_file(directory / file.path))) {
      paths.insert(file.path);
    }
  }
  return paths;
}

// Whether a shared file that is valid under `running` is certain to be valid under `next`.
bool is_valid_after_transition(const std::string& path, const Deployment& running,
                               const Deployment& next) {
  if (path == kConfigFileName || path == kTopologyFileName) return false;
  for (size_t id = 0; id < running.routers.size(); ++id) {
    const RouterConfig& before = running.routers[id];
    const RouterConfig& after = next.routers[id];
    const bool is_retired = after.retired_epoch && !before.retired_epoch;
    if (after.name != before.name || (is_retired && path == kDemandsFileName)) return false;
  }
  return true;
}

}  // namespace

LoadedDeployment load_node_deployment(const std::string& config_path) {
  const std::string text = read_file(config_path);
  const Deployment deployment = parse_deployment_text(config_path, text);
  return {.deployment = deployment,
          .config_digest = compute_digest(text),
          .topology_digest = read_file_digest(fs::path(deployment.directory) / kTopologyFileName)};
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

void install_revocations(const Revision& revision, const std::string& directory) {
  const FileDescriptor lock = lock_revision_files(directory);
  install_access_list(revision, fs::path(directory) / kAccessFileName, /*keeps_local_tokens=*/true);
}

// The markers are written last, so a node that crashes installs the revision again.
std::string install_revision(const Revision& revision, const Deployment& running, NodeId node,
                             size_t fixed_collector_count) {
  const Deployment& next = revision.get_deployment();
  const fs::path directory = running.directory;
  const FileDescriptor lock = lock_revision_files(directory);
  const fs::path access_path = directory / kAccessFileName;
  const uint64_t shared_number = read_revision_marker(directory);
  std::string node_directory = running.get_node_directory(node);
  if (!fs::exists(node_directory)) node_directory = next.get_node_directory(node);  // Renamed.
  if (combine_markers(shared_number, read_revision_marker(node_directory)) >=
      revision.get_number()) {
    install_access_list(revision, access_path, /*keeps_local_tokens=*/true);
    return "";
  }
  check_transition(running, next, fixed_collector_count);
  std::vector<PublishedFile> files = list_published_files(next, node);
  for (const PublishedFile& file : files) revision.find_content(file.path);  // Throws if absent.
  for (const std::string path : kTableFileNames) {
    if (std::ranges::count(files, path, &PublishedFile::path) == 0 && revision.has_content(path) &&
        fs::exists(directory / path)) {
      files.push_back({path});
    }
  }
  // Another node of this host may have installed a later revision.
  const bool is_superseded = shared_number > revision.get_number();
  const std::set<std::string> later_paths =
      list_later_files(revision, directory, node_directory, files);
  // The shared files name each other's routers, so a later one may make all of them stay. A copy of
  // the node's directory came with all shared files.
  const bool has_later_node_files = read_revision_marker(node_directory) >= revision.get_number();
  const bool has_later_files = std::ranges::any_of(later_paths, [&](const std::string& path) {
    return has_later_node_files || !is_valid_after_transition(path, running, next);
  });
  const auto keeps_shared_file = [&](const std::string& path) {
    return is_superseded || has_later_files || later_paths.contains(path);
  };
  install_access_list(revision, access_path,
                      is_superseded || is_later_copy(revision, access_path, node_directory));
  // It names routers, so a crash must not leave the former one beside the new deployment.toml.
  if (node.role == Role::kController && !keeps_shared_file(kDemandsFileName)) {
    fs::remove(directory / kDemandsFileName);
  }
  const std::string next_directory =
      has_later_files ? node_directory : next.get_node_directory(node);
  fs::rename(node_directory, next_directory);
  for (const PublishedFile& file : files) {
    const fs::path path = directory / file.path;
    const bool is_shared = file.kind == PublishedFile::Kind::kShared;
    if (path == access_path || (is_shared && keeps_shared_file(file.path))) continue;
    const std::optional<std::string> content = prepare_content(revision, running, file);
    if (!content) continue;
    write_if_changed(path, *content, file.kind == PublishedFile::Kind::kSecret ? 0600 : 0644);
    if (is_shared) set_file_time(path, get_revision_time(revision));
  }
  if (shared_number < revision.get_number()) {
    write_revision_marker(directory, revision.get_number());
    set_file_time(get_revision_marker_path(directory), get_revision_time(revision));
  }
  write_revision_marker(next_directory, revision.get_number());
  if (later_paths.empty() || is_superseded || has_later_node_files) return "";
  return fmt::format("keeps its {}, which was modified after revision {} was signed",
                     *later_paths.begin(), revision.get_number());
}

void describe_node_files(const LoadedDeployment& loaded, NodeId node, pb::NodeReport& report) {
  const Deployment& deployment = loaded.deployment;
  const fs::path directory = deployment.directory;
  report.set_shard_count(deployment.get_shard_count());
  report.set_files_digest(combine_file_digests(loaded.config_digest, loaded.topology_digest,
                                               read_file_digest(directory / kAccessFileName)));
  const std::string node_directory = deployment.get_node_directory(node);
  report.set_installed_number(
      std::max(read_revision_marker(directory), read_revision_marker(node_directory)));
  const auto access =
      AccessListWatcher(get_access_list_path(deployment.get_authority_path())).get_list();
  report.mutable_revoked_keys()->insert(access->revoked_keys.begin(), access->revoked_keys.end());
  for (const std::string& proof : access->revocation_proofs) report.add_revocation_proofs(proof);
  const std::string access_path = directory / kAccessFileName;
  if (const auto list = load_if_valid(load_access_list, access_path);
      list && fs::exists(access_path)) {
    report.set_has_access_list(true);
    for (const auto& [name, token] : list->tokens) report.add_token_digests(token.digest);
  }
  for (const PublishedFile& file : list_published_files(deployment, node)) {
    if (file.path.ends_with(".crt") && fs::exists(directory / file.path)) {
      report.mutable_certificates()->append(read_file(directory / file.path));
    }
  }
  if (node.role == Role::kController) {
    const fs::path path = get_etcd_directory(deployment, node.index) / kEtcdRevocationListFileName;
    if (fs::exists(path)) report.set_etcd_revocation_list(read_file(path));
  }
  if (node.role != Role::kRouter) return;
  const HashKeys keys = load_hash_keys(node_directory);
  for (const auto& [id, key] : keys) report.add_hash_key_ids(id);
  report.set_encrypted_hash_keys(
      encrypt_bytes(format_hash_keys(keys), deployment.get_tls_files(node).certificate_path));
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
