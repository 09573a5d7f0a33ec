#include "common/revision/revision.h"

#include <algorithm>
#include <filesystem>

#include "common/base/file.h"
#include "common/base/log.h"
#include "common/config/certificate.h"
#include "common/config/revision_marker.h"
#include "common/config/secrets.h"
#include "common/config/signature.h"
#include "common/protocol/message.h"

namespace flowstitch {
namespace {

namespace fs = std::filesystem;

// Collectors and controllers pass revisions on, so they need every file.
bool is_relay(NodeId node) {
  return node.role == Role::kCollector || node.role == Role::kController;
}

void check_node_count(std::string_view role, size_t running_count, size_t next_count) {
  if (next_count >= running_count) return;
  throw InputError("{} has {} {}, but the cluster has {}; none can be removed from the list",
                   kConfigFileName, next_count, role, running_count);
}

}  // namespace

std::vector<PublishedFile> list_published_files(const Deployment& deployment, NodeId node) {
  using enum PublishedFile::Kind;
  std::vector<PublishedFile> files = {{kAccessFileName}, {kConfigFileName}, {kTopologyFileName}};
  for (const char* name : kHostTableFileNames) files.push_back({name, kTable});
  const auto add_file = [&](const fs::path& path, PublishedFile::Kind kind) {
    files.push_back({path.lexically_relative(deployment.directory), kind});
  };
  const fs::path directory = deployment.get_node_directory(node);
  add_file(deployment.get_tls_files(node).certificate_path, kCertificate);
  if (node.role == Role::kRouter) add_file(directory / kHashKeysFileName, kSecret);
  // It grows with the square of the router count, so a copy for each router would be too large.
  if (node.role != Role::kRouter) files.push_back({kDemandsFileName});
  if (node.role != Role::kController) return files;
  add_file(deployment.get_etcd_tls_files(directory).certificate_path, kCertificate);
  if (node.index >= deployment.etcd_members.size()) return files;
  const fs::path member_directory = get_etcd_directory(deployment, node.index);
  add_file(deployment.get_etcd_tls_files(member_directory).certificate_path, kCertificate);
  add_file(member_directory / kEtcdRevocationListFileName, kPlain);
  add_file(deployment.get_etcd_config_path(node.index), kPlain);
  return files;
}

RevisionId get_known_revision(const pb::NodeReport& report) {
  const uint64_t number =
      std::max({report.received_number(), report.applied_number(), report.installed_number()});
  return {number, number == report.installed_number() ? report.installed_digest() : ""};
}

void check_transition(const Deployment& running, const Deployment& next) {
  if (next.timing.epoch_us != running.timing.epoch_us || next.shard_seed != running.shard_seed) {
    throw InputError("epoch_seconds must stay {} and shard_seed {}: stored data depends on them",
                     convert_to_seconds(running.timing.epoch_us),
                     static_cast<int64_t>(running.shard_seed));
  }
  check_node_count("routers", running.routers.size(), next.routers.size());
  // A restored directory that adds the routers again may give them each other's ids.
  for (size_t id = 0; id < running.routers.size(); ++id) {
    if (next.routers[id].first_epoch == running.routers[id].first_epoch) continue;
    throw InputError("router id {} belongs to '{}' with first_epoch {}, not {}", id,
                     running.routers[id].name, running.routers[id].first_epoch,
                     next.routers[id].first_epoch);
  }
  check_node_count("controllers", running.controllers.size(), next.controllers.size());
  const size_t collector_count =
      std::ranges::count(running.collectors, false, &CollectorConfig::is_draft);
  check_node_count("collectors", collector_count, next.collectors.size());
  for (size_t index = 0; index < collector_count; ++index) {
    if (next.collectors[index].first_epoch == running.collectors[index].first_epoch) continue;
    throw InputError("first_epoch of collector {} must stay {}: routers divide their flows by it",
                     index, running.collectors[index].first_epoch);
  }
}

Revision::Revision(std::string_view bytes, const std::string& directory)
    : message_(parse_proto<pb::Revision>(bytes)), deployment_{directory} {
  if (!is_valid_signature(kSignaturePrefix + message_.index(), message_.signature(),
                          deployment_.get_authority_path())) {
    throw InputError("the revision is not signed by {}", deployment_.get_authority_path());
  }
  index_ = parse_proto<pb::RevisionIndex>(message_.index());
  if (index_.format_version() != kRevisionFormatVersion) {
    throw InputError("revision {} has format version {}, expected {}", get_number(),
                     index_.format_version(), kRevisionFormatVersion);
  }
  for (const auto& [path, content] : message_.contents()) {
    const auto digest = index_.digests().find(path);
    if (digest == index_.digests().end() || digest->second != compute_digest(content)) {
      throw InputError("{} differs from the signed index of revision {}", path, get_number());
    }
  }
  for (const char* path : {kConfigFileName, kTopologyFileName, kAccessFileName}) {
    if (find_content(path) == nullptr) throw InputError("revision {} lacks {}", get_number(), path);
  }
  deployment_ =
      parse_deployment_text(deployment_.get_config_path(), *find_content(kConfigFileName));
  auto files = std::make_shared<FileContents>();
  for (const char* path : {kTopologyFileName, kDemandsFileName}) {
    if (has_content(path)) (*files)[path] = *find_content(path);
  }
  deployment_.signed_files = std::move(files);
  id_ = compute_revision_id(message_);
}

AccessList Revision::parse_access_list() const {
  return parse_access_list_text(kAccessFileName, *find_content(kAccessFileName));
}

const std::string* Revision::find_content(const std::string& path) const {
  if (!index_.digests().contains(path)) return nullptr;
  const auto content = message_.contents().find(path);
  if (content == message_.contents().end()) {
    throw InputError("revision {} arrived without {}", get_number(), path);
  }
  return &content->second;
}

bool Revision::is_complete_for(NodeId node) const {
  if (!deployment_.parse_node_id(format_node_id(node))) return false;
  if (is_relay(node)) return message_.contents().size() == index_.digests().size();
  return std::ranges::all_of(list_published_files(deployment_, node), [&](const auto& file) {
    return has_content(file.path) || !index_.digests().contains(file.path);
  });
}

std::string Revision::serialize_for_node(NodeId node) const {
  if (!is_complete_for(node)) {
    throw InputError("revision {} lacks {} or its files", get_number(), format_node_id(node));
  }
  if (is_relay(node)) return message_.SerializeAsString();
  pb::Revision selection;
  selection.set_index(message_.index());
  selection.set_signature(message_.signature());
  for (const PublishedFile& file : list_published_files(deployment_, node)) {
    if (const std::string* content = find_content(file.path)) {
      (*selection.mutable_contents())[file.path] = *content;
    }
  }
  return selection.SerializeAsString();
}

RevisionPointer load_revision(const std::string& file_directory, const std::string& directory) {
  const fs::path path = fs::path(file_directory) / kRevisionFileName;
  if (!fs::exists(path)) return nullptr;
  try {
    return std::make_shared<Revision>(read_file(path), directory);
  } catch (const InputError& error) {
    log_warning("ignoring {}: {}", path.string(), error.what());
    return nullptr;
  }
}

}  // namespace flowstitch
