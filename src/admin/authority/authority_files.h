// The certificates and shared secrets of the administration directory.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "admin/authority/issuer.h"
#include "common/config/access_list.h"

namespace flowstitch {

// Every certificate of the deployment.
std::vector<CertificateRequest> list_certificates(const Deployment& deployment);

inline bool is_etcd_certificate(const Deployment& deployment, const CertificateRequest& request) {
  return request.files.authority_path != deployment.get_authority_path();
}

// `text` is a PEM certificate of the authority of `request`.
bool is_certificate_text_revoked(const Deployment& deployment, const CertificateRequest& request,
                                 std::string_view text);
// False if the certificate's file is absent.
bool is_certificate_revoked(const Deployment& deployment, const CertificateRequest& request);

// Copies the file `name` from authority/ to `directory`.
void copy_secret(const Deployment& deployment, std::string_view name,
                 const std::filesystem::path& directory);

template <typename Edit>
void edit_access_list(const Deployment& deployment, Edit edit) {
  const std::string path = get_access_list_path(deployment.get_authority_path());
  AccessList list = load_access_list(path);
  edit(list);
  save_access_list(path, list);
}

}  // namespace flowstitch
