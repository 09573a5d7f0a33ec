#include "admin/authority/secrets.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <openssl/rand.h>

#include <algorithm>
#include <filesystem>
#include <iomanip>
#include <sstream>

#include "admin/authority/authority_files.h"
#include "common/base/error.h"
#include "common/base/file.h"
#include "common/config/access_list.h"
#include "common/config/certificate.h"

namespace flowstitch {
namespace {

namespace fs = std::filesystem;

constexpr mode_t kSecretMode = 0600;
constexpr size_t kApiTokenBytes = 32;

std::string generate_hex(size_t byte_count) {
  std::string bytes(byte_count, '\0');
  if (RAND_bytes(reinterpret_cast<uint8_t*>(bytes.data()), static_cast<int>(byte_count)) != 1) {
    throw Error("the random number generator failed");
  }
  return absl::BytesToHexString(bytes);
}

std::string generate_hash_key_line(uint32_t id) {
  return fmt::format("{} {}\n", id, generate_hex(sizeof(HashKeys::mapped_type)));
}

// etcd binds only to IP addresses, so a member with a DNS name listens on all interfaces.
std::string format_listen_url(Address address) {
  const bool is_numeric = address.host.find_first_not_of("0123456789.") == std::string::npos ||
                          address.host.find(':') != std::string::npos;
  if (!is_numeric && address.host != "localhost") address.host = "0.0.0.0";
  return "https://" + format_address(address);
}

void write_etcd_config(const Deployment& deployment, size_t member_index) {
  std::string members;
  for (size_t index = 0; index < deployment.etcd_members.size(); ++index) {
    members += fmt::format("{}etcd-{}=https://{}", index == 0 ? "" : ",", index,
                           format_address(deployment.etcd_members[index].peer_address));
  }
  const TlsFiles tls = deployment.get_etcd_tls_files(get_etcd_directory(deployment, member_index));
  std::ostringstream security;
  security << "\n  client-cert-auth: true\n  trusted-ca-file: " << std::quoted(tls.authority_path)
           << "\n  cert-file: " << std::quoted(tls.certificate_path)
           << "\n  key-file: " << std::quoted(tls.key_path);
  std::ostringstream revocation_list;  // A stream quotes a path.
  revocation_list << get_etcd_directory(deployment, member_index) / kEtcdRevocationListFileName;
  const EtcdMemberConfig& member = deployment.etcd_members[member_index];
  // etcd advises a heartbeat per round trip and an election timeout of ten, and allows 50 s. The
  // default path delay is far above the delay between sites, for which etcd's own default suffices.
  const int64_t path_delay_us = deployment.timing.path_delay_us;
  const int64_t heartbeat_ms = path_delay_us <= Timing().path_delay_us
                                   ? 100
                                   : std::min<int64_t>(2 * path_delay_us / kMillisecondUs, 5000);
  // A multihomed peer connects from addresses that its certificate does not name. etcd 3.4 ignores
  // the flag for that when it has a file, so the file sets the flag's field, SkipClientSANVerify.
  // The same holds for CRLFile, which etcd reads at each handshake.
  // With --config-file, etcd 3.4 serves the JSON gateway only if the file enables it.
  // A member keeps its log in memory until a snapshot: by default 100,000 entries, or gigabytes.
  // It then still keeps 5,000 entries for slow peers, a field for which etcd 3.4 has no flag.
  write_file(
      deployment.get_etcd_config_path(member_index),
      fmt::format("name: etcd-{0}\ndata-dir: data\nlogger: zap\nlog-level: warn\n"
                  "enable-grpc-gateway: true\npre-vote: true\n"
                  "snapshot-count: 100\nSnapshotCatchUpEntries: 100\n"
                  "auto-compaction-mode: revision\nauto-compaction-retention: '100'\n"
                  "listen-client-urls: {1}\nadvertise-client-urls: https://{2}\n"
                  "listen-peer-urls: {3}\ninitial-advertise-peer-urls: https://{4}\n"
                  "initial-cluster: {5}\nheartbeat-interval: {7}\nelection-timeout: {8}\n"
                  "ClientTLSInfo:\n  CRLFile: {9}\n"
                  "PeerTLSInfo:\n  SkipClientSANVerify: true\n  CRLFile: {9}\n"
                  "client-transport-security:{6}\npeer-transport-security:{6}\n",
                  member_index, format_listen_url(member.client_address),
                  format_address(member.client_address), format_listen_url(member.peer_address),
                  format_address(member.peer_address), members, security.str(), heartbeat_ms,
                  10 * heartbeat_ms, revocation_list.str()));
}

void copy_shared_secrets(const Deployment& deployment) {
  for (NodeId node{Role::kRouter, 0}; node.index < deployment.routers.size(); ++node.index) {
    copy_secret(deployment, kHashKeysFileName, deployment.get_node_directory(node));
  }
  for (NodeId node{Role::kCollector, 0}; node.index < deployment.collectors.size(); ++node.index) {
    copy_secret(deployment, kApiTokenFileName, deployment.get_node_directory(node));
  }
  copy_secret(deployment, kApiTokenFileName, deployment.get_operator_directory());
}

// A new serial number would make a revoked etcd key valid again.
void reissue_certificate(const Deployment& deployment, const CertificateRequest& request) {
  if (is_etcd_certificate(deployment, request) && is_certificate_revoked(deployment, request))
    return;
  issue_certificate(request);
}

}  // namespace

std::vector<CertificateRequest> list_certificates(const Deployment& deployment) {
  const fs::path authority_directory = get_authority_directory(deployment);
  std::vector<CertificateRequest> requests;
  const auto add_node = [&](Role role, size_t index, std::vector<std::string> hosts) {
    const NodeId node{role, static_cast<uint16_t>(index)};
    requests.push_back({format_node_id(node), std::move(hosts), deployment.get_tls_files(node),
                        authority_directory / "ca.key"});
    return node;
  };
  const auto add_etcd_user = [&](const fs::path& directory, std::vector<std::string> hosts) {
    requests.push_back({directory.filename(), std::move(hosts),
                        deployment.get_etcd_tls_files(directory),
                        authority_directory / "etcd-ca.key", /*keeps_serial_number=*/true});
  };
  for (size_t index = 0; index < deployment.routers.size(); ++index) {
    add_node(Role::kRouter, index, {});
  }
  for (size_t index = 0; index < deployment.collectors.size(); ++index) {
    const CollectorConfig& collector = deployment.collectors[index];
    add_node(Role::kCollector, index, {collector.address.host, collector.api_address.host});
  }
  for (size_t index = 0; index < deployment.controllers.size(); ++index) {
    const NodeId node = add_node(Role::kController, index, {deployment.controllers[index].host});
    add_etcd_user(deployment.get_node_directory(node), {});
  }
  for (size_t index = 0; index < deployment.etcd_members.size(); ++index) {
    const EtcdMemberConfig& member = deployment.etcd_members[index];
    add_etcd_user(get_etcd_directory(deployment, index),
                  {member.client_address.host, member.peer_address.host});
  }
  add_node(Role::kFeed, 0, {});
  add_etcd_user(deployment.get_operator_directory(), {});
  return requests;
}

void copy_secret(const Deployment& deployment, std::string_view name, const fs::path& directory) {
  const std::string content = read_file(get_authority_directory(deployment) / name);
  if (!fs::exists(directory / name) || read_file(directory / name) != content) {
    write_file(directory / name, content, kSecretMode);
  }
}

fs::path get_authority_directory(const Deployment& deployment) {
  return deployment.directory + "/authority";
}

void initialize_deployment(const Deployment& deployment, const Topology& topology) {
  save_deployment(deployment);
  save_initial_topology(deployment, topology);
  // ca.crt is written last. Once it exists, a missing original is an error and is not replaced.
  if (!fs::exists(deployment.get_authority_path())) {
    const fs::path directory = get_authority_directory(deployment);
    write_file(directory / kHashKeysFileName, generate_hash_key_line(1), kSecretMode);
    write_file(directory / kApiTokenFileName, generate_hex(kApiTokenBytes) + "\n", kSecretMode);
    clear_unverified_tokens(deployment);
    create_authority("flowstitch etcd authority", deployment.get_etcd_tls_files("").authority_path,
                     directory / "etcd-ca.key");
    create_authority("flowstitch node authority", deployment.get_authority_path(),
                     directory / "ca.key");
  }
  update_node_directories(deployment);
}

void update_node_directories(const Deployment& deployment) {
  for (const CertificateRequest& request : list_certificates(deployment)) {
    if (!is_issued(request)) reissue_certificate(deployment, request);
  }
  extend_etcd_revocation_list(deployment, {});
  for (size_t index = 0; index < deployment.etcd_members.size(); ++index) {
    write_etcd_config(deployment, index);
  }
  copy_shared_secrets(deployment);
}

void store_table(const Deployment& deployment, const std::string& file_name,
                 std::string_view text) {
  write_file(get_authority_directory(deployment) / file_name, text);
  write_file(fs::path(deployment.directory) / file_name, text);
}

void renew_certificates(const Deployment& deployment) {
  for (const CertificateRequest& request : list_certificates(deployment)) {
    reissue_certificate(deployment, request);
  }
  extend_etcd_revocation_list(deployment, {});
}

std::string create_named_token(const Deployment& deployment, const std::string& name,
                               bool is_administrative) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) ||
           std::string_view("-_.@").find(character) != std::string_view::npos;
  };
  if (name.empty() || !std::ranges::all_of(name, is_allowed)) {
    throw InputError("token name '{}' must consist of ASCII letters, digits and -_.@", name);
  }
  std::string token = generate_hex(kApiTokenBytes);
  load_unverified_tokens(deployment);  // Fixes that set, which must not include the new token.
  edit_access_list(deployment, [&](AccessList& list) {
    if (!list.tokens.insert({name, {compute_digest(token), is_administrative}}).second) {
      throw InputError("a token named '{}' exists; revoke it first", name);
    }
  });
  return token;
}

uint32_t add_hash_key(const Deployment& deployment, uint32_t max_used_id) {
  HashKeys keys = load_hash_keys(get_authority_directory(deployment));
  const uint32_t id = std::max(keys.rbegin()->first, max_used_id) + 1;
  keys.merge(parse_hash_keys("the new hash key", generate_hash_key_line(id)));
  save_hash_keys(deployment, keys);
  return id;
}

void save_hash_keys(const Deployment& deployment, const HashKeys& keys) {
  write_file(get_authority_directory(deployment) / kHashKeysFileName, format_hash_keys(keys),
             kSecretMode);
  copy_shared_secrets(deployment);
}

}  // namespace flowstitch
