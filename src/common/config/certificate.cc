#include "common/config/certificate.h"

#include <absl/strings/escaping.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <filesystem>
#include <memory>

#include "common/base/error.h"
#include "common/base/file.h"

namespace flowstitch {
namespace {

constexpr int kAuthorityValidityDays = 20 * 365;
constexpr int kCertificateValidityDays = 2 * 365;
constexpr int kSerialNumberBits = 127;

template <typename Type>
using Handle = std::unique_ptr<Type, void (*)(Type*)>;

void check_result(bool succeeded, std::string_view operation) {
  if (!succeeded) {
    throw Error("cannot {}: {}", operation, ERR_error_string(ERR_get_error(), nullptr));
  }
}

template <typename Type>
Handle<Type> read_pem(const std::string& path,
                      Type* (*parse)(BIO*, Type**, pem_password_cb*, void*),
                      void (*release)(Type*)) {
  const std::string text = read_file(path);
  const Handle<BIO> stream(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_vfree);
  Handle<Type> object(parse(stream.get(), nullptr, nullptr, nullptr), release);
  if (!object) throw InputError("{} is not a valid PEM file", path);
  return object;
}

template <typename Serialize>
void write_pem(const std::string& path, mode_t mode, Serialize serialize) {
  const Handle<BIO> stream(BIO_new(BIO_s_mem()), BIO_vfree);
  check_result(serialize(stream.get()), "encode " + path);
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(stream.get(), &data);
  write_file(path, {data, size}, mode);
}

Handle<EVP_PKEY> load_or_create_key(const std::string& path) {
  if (std::filesystem::exists(path)) return read_pem(path, PEM_read_bio_PrivateKey, EVP_PKEY_free);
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
  const auto issuer = read_pem(request.files.authority_path, PEM_read_bio_X509, X509_free);
  const auto issuer_key =
      read_pem(request.authority_key_path, PEM_read_bio_PrivateKey, EVP_PKEY_free);
  // X509_sign accepts any key, so a renewal would replace valid certificates with invalid ones.
  if (X509_check_private_key(issuer.get(), issuer_key.get()) != 1) {
    throw InputError("{} is not the key of {}", request.authority_key_path,
                     request.files.authority_path);
  }
  const auto key = load_or_create_key(request.files.key_path);
  const auto certificate =
      create_certificate(request.common_name, key.get(), kCertificateValidityDays);
  const bool is_server = !request.hosts.empty();
  Extensions extensions{{NID_basic_constraints, "critical,CA:FALSE"},
                        {NID_key_usage, "critical,digitalSignature"},
                        {NID_ext_key_usage, is_server ? "clientAuth,serverAuth" : "clientAuth"},
                        {NID_authority_key_identifier, "keyid"}};
  if (is_server) {
    extensions.emplace_back(NID_subject_alt_name, format_alternative_names(request.hosts));
  }
  sign_and_write(certificate.get(), extensions, issuer.get(), issuer_key.get(),
                 request.files.certificate_path);
}

int64_t read_certificate_expiry(const std::string& certificate_path) {
  const auto certificate = read_pem(certificate_path, PEM_read_bio_X509, X509_free);
  tm expiry{};
  check_result(ASN1_TIME_to_tm(X509_get0_notAfter(certificate.get()), &expiry),
               "read the expiry time of " + certificate_path);
  return timegm(&expiry);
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
  return compute_key_digest(read_pem(certificate_path, PEM_read_bio_X509, X509_free).get());
}

}  // namespace flowstitch
