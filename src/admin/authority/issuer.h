// What needs the private key of an authority.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/config/certificate.h"
#include "common/config/deployment.h"

namespace flowstitch {

struct CertificateRequest {
  std::string common_name;
  std::vector<std::string> hosts;  // Empty for a client that is never a server.
  TlsFiles files;                  // authority_path is read; the other two are written.
  std::string authority_key_path;
  bool keeps_serial_number = false;  // That of the existing certificate, if there is one.
};

// Writes a self-signed authority and its private key.
void create_authority(const std::string& common_name, const std::string& certificate_path,
                      const std::string& key_path);

// Writes a certificate. A renewal keeps the public key, so it needs no private key and replaces
// exactly one file.
void issue_certificate(const CertificateRequest& request);

// Whether the certificate exists, has not expired and names every one of request.hosts.
bool is_issued(const CertificateRequest& request);

// Returns a CRL in DER.
std::string create_revocation_list(const SerialNumbers& serial_numbers,
                                   const std::string& authority_path,
                                   const std::string& authority_key_path);

// ECDSA with SHA-256. Throws InputError unless `key_path` holds the key of `authority_path`.
std::string sign_bytes(std::string_view bytes, const std::string& authority_path,
                       const std::string& key_path);

}  // namespace flowstitch
