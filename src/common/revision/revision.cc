#include "common/revision/revision.h"

#include <algorithm>
#include <filesystem>

#include "common/config/certificate.h"
#include "common/config/revision_marker.h"
#include "common/config/secrets.h"
#include "common/config/signature.h"
#include "common/protocol/message.h"

namespace flowstitch {
namespace {

namespace fs = std::filesystem;

// One compromised node must not exhaust the revision numbers.
constexpr uint64_t kMaxReportedNumber = UINT32_MAX;

void check_node_count(std::string_view role, size_t running_count, size_t next_count) {
  if (next_count >= running_count) return;
  throw InputError("{} has {} {}, but the cluster has {}; none can be removed from the list",
                   kConfigFileName, next_count, role, running_count);
}

}  // namespace

std::vector<PublishedFile> list_published_files(const Deployment& deployment, NodeId node) {
  using enum PublishedFile::Kind;
  std::vector<PublishedFile> files = {{kAccessFileName}, {kConfigFileName}, {kTopologyFileName}};
  const auto add_file = [&](const fs::path& path, PublishedFile::Kind kind) {
    files.push_back({path.lexically_relative(deployment.directory), kind});
  };
  const fs::path directory = deployment.get_node_directory(node);
  add_file(deployment.get_tls_files(node).certificate_path, kCertificate);
  if (node.role == Role::kRouter) {
    files.push_back({kInterfacesFileName});
    add_file(directory / kHashKeysFileName, kSecret);
  }
  if (node.role == Role::kFeed) {
    files.insert(files.end(), {{kOspfRoutersFileName}, {kIsisRoutersFileName}});
  }
  if (node.role != Role::kController) return files;
  files.push_back({kDemandsFileName});
  add_file(deployment.get_etcd_tls_files(directory).certificate_path, kCertificate);
  add_file(directory / kKnownCertificatesFileName, kPlain);
  if (node.index >= deployment.etcd_members.size()) return files;
  const fs::path member_directory = get_etcd_directory(deployment, node.index);
  add_file(deployment.get_etcd_tls_files(member_directory).certificate_path, kCertificate);
  add_file(member_directory / kEtcdRevocationListFileName, kPlain);
  add_file(deployment.get_etcd_config_path(node.index), kPlain);
  return files;
}

std::string combine_file_digests(const std::string& config_digest,
                                 const std::string& topology_digest,
                                 const std::string& access_digest) {
  return compute_digest(config_digest + topology_digest + access_digest);
}

uint64_t get_known_revision_number(const pb::NodeReport& report) {
  return std::min(kMaxReportedNumber, std::max({report.received_number(), report.applied_number(),
                                                report.installed_number()}));
}

void check_transition(const Deployment& running, const Deployment& next,
                      size_t fixed_collector_count) {
  if (next.timing.epoch_us != running.timing.epoch_us || next.shard_seed != running.shard_seed) {
    throw InputError("epoch_seconds must stay {} and shard_seed {}: stored data depends on them",
                     convert_to_seconds(running.timing.epoch_us),
                     static_cast<int64_t>(running.shard_seed));
  }
  check_node_count("routers", running.routers.size(), next.routers.size());
  // A restored directory that adds the routers again may give them each other's ids.
  for (size_t id = 0; id < running.routers.size(); ++id) {
    if (next.routers[id].first_epoch == running.routers[id].first_epoch) continue;
    throw InputError(
        "router id {} belongs to '{}' with first_epoch {}, not {}; after a restore, copy the "
        "shared files and that router's directory back from its host",
        id, running.routers[id].name, running.routers[id].first_epoch,
        next.routers[id].first_epoch);
  }
  check_node_count("controllers", running.controllers.size(), next.controllers.size());
  check_node_count("collectors", running.collectors.size(), next.collectors.size());
  for (size_t index = 0; index < std::min(running.collectors.size(), fixed_collector_count);
       ++index) {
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
}

std::string Revision::get_files_digest() const {
  const auto& digests = index_.digests();
  return combine_file_digests(digests.at(kConfigFileName), digests.at(kTopologyFileName),
                              digests.at(kAccessFileName));
}

const std::string* Revision::find_content(const std::string& path) const {
  if (!index_.digests().contains(path)) return nullptr;
  const auto content = message_.contents().find(path);
  if (content == message_.contents().end()) {
    throw InputError("revision {} arrived without {}", get_number(), path);
  }
  return &content->second;
}

std::string Revision::serialize_for_node(NodeId node) const {
  if (node.role == Role::kCollector) {
    for (const auto& [path, digest] : index_.digests()) find_content(path);
    return message_.SerializeAsString();
  }
  if (node.role == Role::kController) return message_.SerializeAsString();  // It relays them too.
  if (!deployment_.parse_node_id(format_node_id(node))) {
    throw InputError("revision {} has no {}", get_number(), format_node_id(node));
  }
  pb::Revision selection;
  selection.set_index(message_.index());
  selection.set_signature(message_.signature());
  for (const PublishedFile& file : list_published_files(deployment_, node)) {
    if (const std::string* content = find_content(file.path)) {
      (*selection.mutable_contents())[file.path] = *content;
    }
  }
  for (const std::string path : kTableFileNames) {
    // It grows with the square of the router count, so a copy for each router would be too large.
    if (path == kDemandsFileName && node.role == Role::kRouter) continue;
    if (has_content(path)) (*selection.mutable_contents())[path] = *find_content(path);
  }
  return selection.SerializeAsString();
}

std::string Revision::serialize_for_recovery() const {
  pb::Revision selection = message_;
  for (const auto& [path, content] : message_.contents()) {
    const bool is_needed =
        path.ends_with(".toml") || path.ends_with(".crt") || path.ends_with(".crl");
    if (!is_needed) selection.mutable_contents()->erase(path);
  }
  return selection.SerializeAsString();
}

std::vector<std::string> Revision::list_contents(std::string_view extension) const {
  std::vector<std::string> contents;
  for (const auto& [path, content] : message_.contents()) {
    if (path.ends_with(extension)) contents.push_back(content);
  }
  return contents;
}

}  // namespace flowstitch
