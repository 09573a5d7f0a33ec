// The functions of secrets.h that revoke keys and tokens.
#include <algorithm>
#include <filesystem>
#include <iterator>
#include <map>
#include <sstream>

#include "admin/authority/authority_files.h"
#include "admin/authority/secrets.h"
#include "common/base/error.h"
#include "common/base/file.h"
#include "common/base/log.h"
#include "common/config/pem.h"

namespace flowstitch {
namespace {

namespace fs = std::filesystem;

using Certificates = std::vector<CertificateSummary>;

std::string read_optional_file(const fs::path& path) {
  return fs::exists(path) ? read_file(path) : "";
}

std::string get_etcd_authority_path(const Deployment& deployment) {
  return deployment.get_etcd_tls_files("").authority_path;
}

fs::path get_unverified_tokens_path(const Deployment& deployment) {
  return get_authority_directory(deployment) / "unverified-tokens";
}

// The certificate that replace_node_key last issued for `request`.
fs::path get_replacement_path(const Deployment& deployment, const CertificateRequest& request) {
  return get_authority_directory(deployment) / "replacements" / (request.common_name + ".crt");
}

Certificates load_known_certificates(const Deployment& deployment,
                                     const std::string& authority_path) {
  return parse_signed_certificates(
      read_optional_file(get_authority_directory(deployment) / kKnownCertificatesFileName),
      authority_path);
}

// Nodes revoke by key and etcd by serial number, so one certificate for each of these is enough.
void add_known_certificates(const Deployment& deployment, const std::string& authority_path,
                            const Certificates& certificates) {
  const auto get_identity = [&](const CertificateSummary& certificate) {
    const bool is_node = authority_path == deployment.get_authority_path();
    return certificate.key_digest + (is_node ? "" : certificate.serial_number);
  };
  std::set<std::string> identities;
  for (const CertificateSummary& known : load_known_certificates(deployment, authority_path)) {
    identities.insert(get_identity(known));
  }
  std::string texts;
  for (const CertificateSummary& certificate : certificates) {
    if (identities.insert(get_identity(certificate)).second) texts += certificate.text;
  }
  const fs::path path = get_authority_directory(deployment) / kKnownCertificatesFileName;
  if (!texts.empty() || !fs::exists(path)) write_file(path, read_optional_file(path) + texts);
}

// Release 0.5.0 kept revoked certificates, and those that a renewal gave a new serial number.
void add_directory_etcd_certificates(const Deployment& deployment) {
  const fs::path directory = get_authority_directory(deployment);
  std::string texts = read_optional_file(directory / "etcd-revoked.crt");
  for (const CertificateRequest& request : list_certificates(deployment)) {
    if (!is_etcd_certificate(deployment, request)) continue;
    texts += read_optional_file(directory / "etcd-renewed" / (request.common_name + ".crt"));
    texts += read_optional_file(request.files.certificate_path);
  }
  const std::string authority_path = get_etcd_authority_path(deployment);
  add_known_certificates(deployment, authority_path,
                         parse_signed_certificates(texts, authority_path));
}

// The known certificates with the name of `request`, whatever their keys.
Certificates load_owner_certificates(const Deployment& deployment,
                                     const CertificateRequest& request) {
  Certificates certificates = load_known_certificates(deployment, request.files.authority_path);
  std::erase_if(certificates, [&](const auto& certificate) {
    return certificate.common_name != request.common_name;
  });
  return certificates;
}

std::string get_owner_name(const CertificateRequest& request) {
  return fs::path(request.files.key_path).parent_path().filename();
}

// Returns false if all of `certificates`, which belong to `request`, were revoked already.
bool revoke_certificates(const Deployment& deployment, const CertificateRequest& request,
                         const Certificates& certificates) {
  if (is_etcd_certificate(deployment, request)) {
    SerialNumbers numbers;
    for (const auto& certificate : certificates) numbers.insert(certificate.serial_number);
    return extend_etcd_revocation_list(deployment, numbers) > 0;
  }
  bool has_changed = false;
  edit_access_list(deployment, [&](AccessList& list) {
    for (const CertificateSummary& certificate : certificates) {
      if (list.revoked_keys.contains(certificate.key_digest)) continue;
      list.add_revocations({{certificate.key_digest, get_owner_name(request)}});
      has_changed = true;
    }
  });
  return has_changed;
}

void replace_key(const Deployment& deployment, const CertificateRequest& request) {
  const TlsFiles& files = request.files;
  // Issuing comes first, so that nothing changes if the authority's key is absent.
  CertificateRequest replacement = request;
  replacement.files.key_path += ".new";
  replacement.files.certificate_path += ".new";
  issue_certificate(replacement);
  add_directory_etcd_certificates(deployment);
  Certificates certificates = load_owner_certificates(deployment, request);
  const Certificates current =
      parse_signed_certificates(read_file(files.certificate_path), files.authority_path);
  if (current.empty()) {
    throw InputError("{} is not a certificate of {}", files.certificate_path, files.authority_path);
  }
  certificates.push_back(current.front());
  if (!revoke_certificates(deployment, request, certificates)) {
    log_warning(
        "{} was revoked already, and no later key is known; `flowstitch publish` revokes one that "
        "it finds in the cluster",
        files.certificate_path);
  }
  const std::string text = read_file(replacement.files.certificate_path);
  fs::rename(replacement.files.key_path, files.key_path);
  fs::rename(replacement.files.certificate_path, files.certificate_path);
  write_file(get_replacement_path(deployment, request), text);
  add_known_certificates(deployment, files.authority_path,
                         parse_signed_certificates(text, files.authority_path));
}

// A replacement covers every other key that was issued until then. Returns false if it missed none.
bool complete_replacement(const Deployment& deployment, const CertificateRequest& request) {
  const fs::path path = get_replacement_path(deployment, request);
  if (!fs::exists(path) || !fs::exists(request.files.certificate_path)) return false;
  const Certificates replacement =
      parse_signed_certificates(read_file(path), request.files.authority_path);
  // A revoked replacement has been replaced itself, after the directory's backup.
  if (replacement.empty() || is_certificate_revoked(deployment, request)) return false;
  const std::string current_digest = read_key_digest(request.files.certificate_path);
  Certificates certificates = load_owner_certificates(deployment, request);
  std::erase_if(certificates, [&](const CertificateSummary& certificate) {
    return certificate.key_digest == current_digest ||
           certificate.start_seconds > replacement.front().start_seconds;
  });
  return !certificates.empty() && revoke_certificates(deployment, request, certificates);
}

}  // namespace

bool is_certificate_text_revoked(const Deployment& deployment, const CertificateRequest& request,
                                 std::string_view text) {
  if (is_etcd_certificate(deployment, request)) {
    const SerialNumbers revoked =
        load_etcd_revocations(deployment, get_authority_directory(deployment));
    return std::ranges::any_of(parse_serial_numbers(text),
                               [&](const std::string& number) { return revoked.contains(number); });
  }
  const auto certificate = parse_certificate(text, request.files.certificate_path);
  return load_access_list(get_access_list_path(deployment.get_authority_path()))
      .revoked_keys.contains(compute_key_digest(certificate.get()));
}

bool is_certificate_revoked(const Deployment& deployment, const CertificateRequest& request) {
  const std::string& path = request.files.certificate_path;
  return fs::exists(path) && is_certificate_text_revoked(deployment, request, read_file(path));
}

std::string replace_node_key(const Deployment& deployment, const std::string& node_name) {
  std::string node_directory;
  for (const CertificateRequest& request : list_certificates(deployment)) {
    if (get_owner_name(request) != node_name) continue;
    replace_key(deployment, request);
    node_directory = fs::path(request.files.key_path).parent_path();
  }
  if (!node_directory.empty()) return node_directory;
  throw InputError("'{}' is neither 'operator' nor the name of a node's directory in {}/nodes",
                   node_name, deployment.directory);
}

std::set<std::string> recover_certificates(const Deployment& deployment,
                                           const std::string& certificate_texts) {
  const std::vector<CertificateRequest> requests = list_certificates(deployment);
  std::set<std::string> current_digests;
  for (const CertificateRequest& request : requests) {
    const std::string& path = request.files.certificate_path;
    if (fs::exists(path)) current_digests.insert(read_key_digest(path));
  }
  const std::string node_authority_path = deployment.get_authority_path();
  Certificates certificates = parse_signed_certificates(certificate_texts, node_authority_path);
  std::erase_if(certificates, [&](const auto& certificate) {
    return current_digests.contains(certificate.key_digest);
  });
  add_known_certificates(deployment, node_authority_path, certificates);
  const std::string etcd_authority_path = get_etcd_authority_path(deployment);
  add_known_certificates(deployment, etcd_authority_path,
                         parse_signed_certificates(certificate_texts, etcd_authority_path));
  extend_etcd_revocation_list(deployment, {});
  std::set<std::string> owner_names;
  for (const CertificateRequest& request : requests) {
    if (complete_replacement(deployment, request)) owner_names.insert(get_owner_name(request));
  }
  return owner_names;
}

// The list is the union of all copies, so the loss of one file undoes no revocation.
size_t extend_etcd_revocation_list(const Deployment& deployment, SerialNumbers serial_numbers) {
  const fs::path directory = get_authority_directory(deployment);
  const fs::path path = directory / kEtcdRevocationListFileName;
  const std::string authority_path = get_etcd_authority_path(deployment);
  const SerialNumbers listed = load_etcd_revocations(deployment, directory);
  serial_numbers.insert(listed.begin(), listed.end());
  serial_numbers.merge(parse_serial_numbers(read_optional_file(directory / "etcd-revoked.crt")));
  for (size_t index = 0; index < deployment.etcd_members.size(); ++index) {
    serial_numbers.merge(load_etcd_revocations(deployment, get_etcd_directory(deployment, index)));
  }
  add_directory_etcd_certificates(deployment);
  std::map<std::string, SerialNumbers> numbers_by_key;
  for (const CertificateSummary& known : load_known_certificates(deployment, authority_path)) {
    numbers_by_key[known.key_digest].insert(known.serial_number);
  }
  const auto is_revoked = [&](const std::string& number) {
    return serial_numbers.contains(number);
  };
  for (auto& [key_digest, numbers] : numbers_by_key) {
    if (std::ranges::any_of(numbers, is_revoked)) serial_numbers.merge(numbers);
  }
  if (serial_numbers != listed || !fs::exists(path)) {
    write_file(path,
               create_revocation_list(serial_numbers, authority_path, directory / "etcd-ca.key"));
  }
  for (size_t index = 0; index < deployment.etcd_members.size(); ++index) {
    copy_secret(deployment, kEtcdRevocationListFileName, get_etcd_directory(deployment, index));
  }
  return serial_numbers.size() - listed.size();
}

std::set<std::string> list_revoked_directories(const Deployment& deployment) {
  std::set<std::string> directories;
  for (const CertificateRequest& request : list_certificates(deployment)) {
    if (is_certificate_revoked(deployment, request)) {
      directories.insert(fs::path(request.files.key_path).parent_path().string());
    }
  }
  return directories;
}

void revoke_named_token(const Deployment& deployment, const std::string& name) {
  edit_access_list(deployment, [&](AccessList& list) {
    const auto token = list.tokens.find(name);
    if (token == list.tokens.end()) throw InputError("no token is named '{}'", name);
    list.add_revocations({{token->second.digest, "token " + name}});
  });
}

std::set<std::string> load_unverified_tokens(const Deployment& deployment) {
  const fs::path path = get_unverified_tokens_path(deployment);
  if (!fs::exists(path) && fs::exists(path.parent_path())) {
    const AccessList list = load_access_list(get_access_list_path(deployment.get_authority_path()));
    std::string text;
    for (const auto& [name, token] : list.tokens) text += token.digest + "\n";
    write_file(path, text);
  }
  std::istringstream stream(read_optional_file(path));
  return {std::istream_iterator<std::string>(stream), std::istream_iterator<std::string>()};
}

void clear_unverified_tokens(const Deployment& deployment) {
  write_file(get_unverified_tokens_path(deployment), "");
}

}  // namespace flowstitch
