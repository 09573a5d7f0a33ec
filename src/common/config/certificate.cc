#include "common/config/certificate.h"

#include <absl/strings/escaping.h>
#include <openssl/x509v3.h>

#include <array>
#include <filesystem>
#include <memory>

#include "common/base/error.h"
#include "common/base/file.h"
#include "common/config/pem.h"

namespace flowstitch {
namespace {

std::string format_serial_number(const ASN1_INTEGER* number) {
  const Handle<char> text(i2s_ASN1_INTEGER(nullptr, number),
                          [](char* data) { OPENSSL_free(data); });
  check_result(text != nullptr, "format a serial number");
  return text.get();
}

std::vector<Handle<X509>> parse_certificates(std::string_view texts) {
  std::vector<Handle<X509>> certificates;
  const Handle<BIO> input = open_input_stream(texts);
  // An invalid block does not hide those that follow.
  for (size_t former_size = 0; BIO_ctrl_pending(input.get()) != former_size;) {
    former_size = BIO_ctrl_pending(input.get());
    X509* certificate = PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr);
    if (certificate != nullptr) certificates.emplace_back(certificate, X509_free);
  }
  ERR_clear_error();  // The end of the input counts as an error.
  return certificates;
}

// `description` is for the error message.
int64_t convert_to_unix_seconds(const ASN1_TIME* time, const std::string& description) {
  tm fields{};
  check_result(ASN1_TIME_to_tm(time, &fields), "read " + description);
  return timegm(&fields);
}

}  // namespace

bool matches_private_key(std::string_view certificate_text, const std::string& key_path) {
  return std::filesystem::exists(key_path) &&
         X509_check_private_key(
             parse_certificate(certificate_text, "the certificate for " + key_path).get(),
             read_private_key(key_path).get()) == 1;
}

std::partial_ordering compare_renewals(const std::string& path, std::string_view certificate_text) {
  const auto installed = parse_certificates(std::filesystem::exists(path) ? read_file(path) : "");
  const auto other = parse_certificate(certificate_text, "the certificate for " + path);
  if (installed.empty() ||
      compute_key_digest(installed[0].get()) != compute_key_digest(other.get())) {
    return std::partial_ordering::unordered;
  }
  return ASN1_TIME_compare(X509_get0_notBefore(installed[0].get()),
                           X509_get0_notBefore(other.get())) <=> 0;
}

bool has_expired(std::string_view certificate_text, const std::string& path) {
  const auto certificate = parse_certificate(certificate_text, path);
  return X509_cmp_current_time(X509_get0_notAfter(certificate.get())) < 0;
}

SerialNumbers parse_serial_numbers(std::string_view certificate_texts) {
  SerialNumbers numbers;
  for (const Handle<X509>& certificate : parse_certificates(certificate_texts)) {
    numbers.insert(format_serial_number(X509_get0_serialNumber(certificate.get())));
  }
  return numbers;
}

std::vector<CertificateSummary> parse_signed_certificates(std::string_view certificate_texts,
                                                          const std::string& authority_path) {
  const auto authority = read_certificate(authority_path);
  std::vector<CertificateSummary> summaries;
  for (const Handle<X509>& handle : parse_certificates(certificate_texts)) {
    X509* certificate = handle.get();
    if (X509_verify(certificate, X509_get0_pubkey(authority.get())) != 1) continue;
    std::array<char, 65> name{};
    X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), NID_commonName, name.data(),
                              name.size());
    summaries.push_back(
        {serialize_to_string("encode a certificate",
                             [&](BIO* stream) { return PEM_write_bio_X509(stream, certificate); }),
         name.data(), format_serial_number(X509_get0_serialNumber(certificate)),
         compute_key_digest(certificate),
         convert_to_unix_seconds(X509_get0_notBefore(certificate), "a certificate's start time")});
  }
  ERR_clear_error();
  return summaries;
}

SerialNumbers parse_revocation_list(std::string_view list, const std::string& authority_path) {
  if (list.empty()) return {};
  const Handle<X509_CRL> parsed(d2i_X509_CRL_bio(open_input_stream(list).get(), nullptr),
                                X509_CRL_free);
  const auto authority = read_certificate(authority_path);
  if (!parsed || X509_CRL_verify(parsed.get(), X509_get0_pubkey(authority.get())) != 1) {
    ERR_clear_error();
    return {};
  }
  SerialNumbers numbers;
  const auto* entries = X509_CRL_get_REVOKED(parsed.get());
  for (int index = 0; index < sk_X509_REVOKED_num(entries); ++index) {
    numbers.insert(format_serial_number(
        X509_REVOKED_get0_serialNumber(sk_X509_REVOKED_value(entries, index))));
  }
  return numbers;
}

int64_t read_certificate_expiry(const std::string& certificate_path) {
  const auto certificate = read_certificate(certificate_path);
  return convert_to_unix_seconds(X509_get0_notAfter(certificate.get()),
                                 "the expiry time of " + certificate_path);
}

std::string compute_digest(std::string_view bytes) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  check_result(EVP_Digest(bytes.data(), bytes.size(), reinterpret_cast<uint8_t*>(digest.data()),
                          nullptr, EVP_sha256(), nullptr),
               "compute a digest");
  return absl::BytesToHexString(digest);
}

std::string compute_key_digest(const X509* certificate) {
  const ASN1_BIT_STRING* key = X509_get0_pubkey_bitstr(certificate);
  return compute_digest({reinterpret_cast<const char*>(ASN1_STRING_get0_data(key)),
                         static_cast<size_t>(ASN1_STRING_length(key))});
}

std::string read_key_digest(const std::string& certificate_path) {
  return compute_key_digest(read_certificate(certificate_path).get());
}

}  // namespace flowstitch
