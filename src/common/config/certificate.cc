#include "common/config/certificate.h"

#include <absl/strings/escaping.h>
#include <openssl/hmac.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <memory>

#include "common/base/error.h"
#include "common/base/file.h"
#include "common/config/pem.h"

namespace flowstitch {
namespace {

constexpr int kAuthorityValidityDays = 20 * 365;
constexpr int kCertificateValidityDays = 2 * 365;
constexpr int kSerialNumberBits = 127;

template <typename Serialize>
void write_pem(const std::string& path, mode_t mode, Serialize serialize) {
  write_file(path, serialize_to_string("encode " + path, serialize), mode);
}

Handle<EVP_PKEY> load_or_create_key(const std::string& path) {
  if (std::filesystem::exists(path)) return read_private_key(path);
  Handle<EVP_PKEY> key(EVP_EC_gen("P-256"), EVP_PKEY_free);
  check_result(key != nullptr, "generate a key");
  write_pem(path, 0600, [&](BIO* stream) {
    return PEM_write_bio_PrivateKey(stream, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
  return key;
}

Handle<X509> create_certificate(const std::string& common_name, EVP_PKEY* key, int validity_days) {
  Handle<X509> certificate(X509_new(), X509_free);
  X509* fields = certificate.get();
  const Handle<BIGNUM> serial(BN_new(), BN_free);
  const auto* name = reinterpret_cast<const unsigned char*>(common_name.c_str());
  check_result(X509_set_version(fields, X509_VERSION_3) &&
                   BN_rand(serial.get(), kSerialNumberBits, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) &&
                   BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(fields)) &&
                   X509_time_adj_ex(X509_getm_notBefore(fields), -1, 0, nullptr) &&
                   X509_time_adj_ex(X509_getm_notAfter(fields), validity_days, 0, nullptr) &&
                   X509_NAME_add_entry_by_NID(X509_get_subject_name(fields), NID_commonName,
                                              MBSTRING_UTF8, name, -1, -1, 0) &&
                   X509_set_pubkey(fields, key),
               "create the certificate of " + common_name);
  return certificate;
}

using Extensions = std::vector<std::pair<int, std::string>>;

void sign_and_write(X509* certificate, const Extensions& extensions, X509* issuer,
                    EVP_PKEY* issuer_key, const std::string& path) {
  check_result(X509_set_issuer_name(certificate, X509_get_subject_name(issuer)), "set the issuer");
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  for (const auto& [id, value] : extensions) {
    const Handle<X509_EXTENSION> extension(
        X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str()), X509_EXTENSION_free);
    check_result(extension && X509_add_ext(certificate, extension.get(), -1),
                 "add the extension " + value);
  }
  check_result(X509_sign(certificate, issuer_key, EVP_sha256()) > 0, "sign " + path);
  write_pem(path, 0644, [&](BIO* stream) { return PEM_write_bio_X509(stream, certificate); });
}

std::string format_alternative_names(const std::vector<std::string>& hosts) {
  std::string names;
  for (const std::string& host : hosts) {
    const Handle<ASN1_OCTET_STRING> address(a2i_IPADDRESS(host.c_str()), ASN1_OCTET_STRING_free);
    names += fmt::format("{}{}:{}", names.empty() ? "" : ",", address ? "IP" : "DNS", host);
  }
  return names;
}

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

void create_authority(const std::string& common_name, const std::string& certificate_path,
                      const std::string& key_path) {
  const auto key = load_or_create_key(key_path);
  const auto certificate = create_certificate(common_name, key.get(), kAuthorityValidityDays);
  sign_and_write(certificate.get(),
                 {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                  {NID_key_usage, "critical,keyCertSign,cRLSign"},
                  {NID_subject_key_identifier, "hash"}},
                 certificate.get(), key.get(), certificate_path);
}

void issue_certificate(const CertificateRequest& request) {
  const Authority issuer(request.files.authority_path, request.authority_key_path);
  const auto key = load_or_create_key(request.files.key_path);
  const auto certificate =
      create_certificate(request.common_name, key.get(), kCertificateValidityDays);
  if (request.keeps_serial_number && std::filesystem::exists(request.files.certificate_path)) {
    const auto former = read_certificate(request.files.certificate_path);
    check_result(X509_set_serialNumber(certificate.get(), X509_get_serialNumber(former.get())),
                 "set the serial number");
  }
  const bool is_server = !request.hosts.empty();
  Extensions extensions{{NID_basic_constraints, "critical,CA:FALSE"},
                        {NID_key_usage, "critical,digitalSignature"},
                        {NID_ext_key_usage, is_server ? "clientAuth,serverAuth" : "clientAuth"},
                        {NID_authority_key_identifier, "keyid"}};
  if (is_server) {
    extensions.emplace_back(NID_subject_alt_name, format_alternative_names(request.hosts));
  }
  sign_and_write(certificate.get(), extensions, issuer.certificate.get(), issuer.key.get(),
                 request.files.certificate_path);
}

bool is_issued(const CertificateRequest& request) {
  if (!std::filesystem::exists(request.files.certificate_path) ||
      has_expired(read_file(request.files.certificate_path), request.files.certificate_path)) {
    return false;
  }
  return std::ranges::all_of(request.hosts, [&](const std::string& host) {
    const auto certificate = read_certificate(request.files.certificate_path);
    return X509_check_ip_asc(certificate.get(), host.c_str(), 0) == 1 ||
           X509_check_host(certificate.get(), host.c_str(), host.size(), 0, nullptr) == 1;
  });
}

bool matches_private_key(std::string_view certificate_text, const std::string& key_path) {
  return std::filesystem::exists(key_path) &&
         X509_check_private_key(
             parse_certificate(certificate_text, "the certificate for " + key_path).get(),
             read_private_key(key_path).get()) == 1;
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

std::string create_revocation_list(const SerialNumbers& serial_numbers,
                                   const std::string& authority_path,
                                   const std::string& authority_key_path) {
  const Authority issuer(authority_path, authority_key_path);
  const Handle<X509_CRL> list(X509_CRL_new(), X509_CRL_free);
  const Handle<ASN1_TIME> now(X509_gmtime_adj(nullptr, 0), ASN1_TIME_free);
  for (const std::string& text : serial_numbers) {
    const Handle<ASN1_INTEGER> number(s2i_ASN1_INTEGER(nullptr, text.c_str()), ASN1_INTEGER_free);
    Handle<X509_REVOKED> entry(X509_REVOKED_new(), X509_REVOKED_free);
    check_result(number && X509_REVOKED_set_serialNumber(entry.get(), number.get()) &&
                     X509_REVOKED_set_revocationDate(entry.get(), now.get()) &&
                     X509_CRL_add0_revoked(list.get(), entry.release()),
                 "revoke a certificate");
  }
  X509* authority = issuer.certificate.get();
  return serialize_to_string("create a revocation list", [&](BIO* stream) {
    return X509_CRL_set_version(list.get(), X509_CRL_VERSION_2) &&
           X509_CRL_set_issuer_name(list.get(), X509_get_subject_name(authority)) &&
           X509_CRL_set1_lastUpdate(list.get(), now.get()) &&
           X509_CRL_set1_nextUpdate(list.get(), X509_get0_notAfter(authority)) &&
           X509_CRL_sign(list.get(), issuer.key.get(), EVP_sha256()) > 0 &&
           i2d_X509_CRL_bio(stream, list.get());
  });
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

std::string compute_keyed_digest(std::string_view key, std::string_view bytes) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  check_result(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
                    reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size(),
                    reinterpret_cast<uint8_t*>(digest.data()), nullptr) != nullptr,
               "compute a keyed digest");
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
