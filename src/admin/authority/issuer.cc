#include "admin/authority/issuer.h"

#include <openssl/x509v3.h>

#include <algorithm>
#include <filesystem>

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

// OpenSSL signs with any key, so a wrong one would replace valid files with invalid ones.
struct Authority {
  Authority(const std::string& certificate_path, const std::string& key_path)
      : certificate(read_certificate(certificate_path)), key(read_private_key(key_path)) {
    if (X509_check_private_key(certificate.get(), key.get()) != 1) {
      throw InputError("{} is not the key of {}", key_path, certificate_path);
    }
  }

  Handle<X509> certificate;
  Handle<EVP_PKEY> key;
};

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
  const Handle<X509> former = std::filesystem::exists(request.files.certificate_path)
                                  ? read_certificate(request.files.certificate_path)
                                  : Handle<X509>(nullptr, X509_free);
  const auto key = former ? Handle<EVP_PKEY>(X509_get_pubkey(former.get()), EVP_PKEY_free)
                          : load_or_create_key(request.files.key_path);
  const auto certificate =
      create_certificate(request.common_name, key.get(), kCertificateValidityDays);
  if (request.keeps_serial_number && former) {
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

std::string sign_bytes(std::string_view bytes, const std::string& authority_path,
                       const std::string& key_path) {
  const Authority authority(authority_path, key_path);
  const Handle<EVP_MD_CTX> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  size_t size = EVP_PKEY_get_size(authority.key.get());
  std::string signature(size, '\0');
  check_result(
      EVP_DigestSignInit(context.get(), nullptr, EVP_sha256(), nullptr, authority.key.get()) == 1 &&
          EVP_DigestSign(context.get(), reinterpret_cast<uint8_t*>(signature.data()), &size,
                         get_unsigned_data(bytes), bytes.size()) == 1,
      "sign with " + key_path);
  signature.resize(size);
  return signature;
}

}  // namespace flowstitch
