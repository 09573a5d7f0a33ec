// X.509 certificates with P-256 keys, which browsers, OpenSSL and etcd all accept.
#pragma once

#include <openssl/types.h>

#include <compare>
#include <cstdint>
#include <set>
#include <string>
#include <string_view>
#include <vector>

namespace flowstitch {

// False if `key_path` is absent or holds another key than that of the PEM certificate.
bool matches_private_key(std::string_view certificate_text, const std::string& key_path);

// Compares the issue time of the file at `path` with that of the PEM certificate. Unordered unless
// both certify the same key.
std::partial_ordering compare_renewals(const std::string& path, std::string_view certificate_text);

// Whether the validity of the PEM certificate has ended. `path` is for the error message.
bool has_expired(std::string_view certificate_text, const std::string& path);

using SerialNumbers = std::set<std::string>;  // As i2s_ASN1_INTEGER formats them.

// Those of the concatenated PEM certificates.
SerialNumbers parse_serial_numbers(std::string_view certificate_texts);

struct CertificateSummary {
  std::string text;  // PEM.
  std::string common_name;
  std::string serial_number;
  std::string key_digest;
  int64_t start_seconds = 0;  // The start of the validity, in Unix seconds.
};

// Those of the concatenated PEM certificates that the authority has signed.
std::vector<CertificateSummary> parse_signed_certificates(std::string_view certificate_texts,
                                                          const std::string& authority_path);

// Those that a CRL in DER revokes. Empty unless `list` is a CRL that the authority has signed.
SerialNumbers parse_revocation_list(std::string_view list, const std::string& authority_path);

// Returns the end of the certificate's validity in Unix seconds. Throws InputError.
int64_t read_certificate_expiry(const std::string& certificate_path);

// SHA-256 in hexadecimal.
std::string compute_digest(std::string_view bytes);
// The digest of the certificate's public key, which renewals do not change.
std::string compute_key_digest(const X509* certificate);
// Throws InputError.
std::string read_key_digest(const std::string& certificate_path);

}  // namespace flowstitch
