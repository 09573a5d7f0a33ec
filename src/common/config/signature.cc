#include "common/config/signature.h"

#include <openssl/cms.h>

#include "common/config/pem.h"

namespace flowstitch {
bool is_valid_signature(std::string_view bytes, std::string_view signature,
                        const std::string& authority_path) {
  const Handle<X509> authority = read_certificate(authority_path);
  const Handle<EVP_MD_CTX> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  return EVP_DigestVerifyInit(context.get(), nullptr, EVP_sha256(), nullptr,
                              X509_get0_pubkey(authority.get())) == 1 &&
         EVP_DigestVerify(context.get(), get_unsigned_data(signature), signature.size(),
                          get_unsigned_data(bytes), bytes.size()) == 1;
}

std::string encrypt_bytes(std::string_view bytes, const std::string& certificate_path) {
  const Handle<X509> certificate = read_certificate(certificate_path);
  const Handle<CMS_ContentInfo> envelope(
      CMS_encrypt(nullptr, nullptr, EVP_aes_256_cbc(), CMS_BINARY | CMS_PARTIAL),
      CMS_ContentInfo_free);
  return serialize_to_string("encrypt for " + certificate_path, [&](BIO* stream) {
    return envelope && CMS_add1_recipient_cert(envelope.get(), certificate.get(), 0) != nullptr &&
           CMS_final(envelope.get(), open_input_stream(bytes).get(), nullptr, CMS_BINARY) == 1 &&
           i2d_CMS_bio(stream, envelope.get()) == 1;
  });
}

std::string decrypt_bytes(std::string_view envelope, const std::string& key_path) {
  const Handle<EVP_PKEY> key = read_private_key(key_path);
  const Handle<CMS_ContentInfo> content(d2i_CMS_bio(open_input_stream(envelope).get(), nullptr),
                                        CMS_ContentInfo_free);
  return serialize_to_string("decrypt with " + key_path, [&](BIO* stream) {
    return content &&
           CMS_decrypt(content.get(), key.get(), nullptr, nullptr, stream, CMS_BINARY) == 1;
  });
}

}  // namespace flowstitch
