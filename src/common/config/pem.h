// Owns OpenSSL objects and converts them from and to bytes.
#pragma once

#include <openssl/err.h>
#include <openssl/pem.h>

#include <memory>
#include <string>
#include <string_view>

#include "common/base/error.h"
#include "common/base/file.h"

namespace flowstitch {

template <typename Type>
using Handle = std::unique_ptr<Type, void (*)(Type*)>;

inline void check_result(bool succeeded, std::string_view operation) {
  if (!succeeded) {
    throw Error("cannot {}: {}", operation, ERR_error_string(ERR_get_error(), nullptr));
  }
}

inline const uint8_t* get_unsigned_data(std::string_view bytes) {
  return reinterpret_cast<const uint8_t*>(bytes.data());
}

// `bytes` must outlive the result.
inline Handle<BIO> open_input_stream(std::string_view bytes) {
  return {BIO_new_mem_buf(bytes.data(), static_cast<int>(bytes.size())), BIO_vfree};
}

// Returns the bytes that serialize(BIO*) writes.
template <typename Serialize>
std::string serialize_to_string(std::string_view operation, Serialize serialize) {
  const Handle<BIO> stream(BIO_new(BIO_s_mem()), BIO_vfree);
  check_result(serialize(stream.get()), operation);
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(stream.get(), &data);
  return {data, size};
}

// `path` is for the error message.
inline Handle<X509> parse_certificate(std::string_view text, const std::string& path) {
  Handle<X509> certificate(
      PEM_read_bio_X509(open_input_stream(text).get(), nullptr, nullptr, nullptr), X509_free);
  if (!certificate) throw InputError("{} is not a valid PEM file", path);
  return certificate;
}

inline Handle<X509> read_certificate(const std::string& path) {
  return parse_certificate(read_file(path), path);
}

inline Handle<EVP_PKEY> read_private_key(const std::string& path) {
  const std::string text = read_file(path);
  Handle<EVP_PKEY> key(
      PEM_read_bio_PrivateKey(open_input_stream(text).get(), nullptr, nullptr, nullptr),
      EVP_PKEY_free);
  if (!key) throw InputError("{} is not a valid PEM file", path);
  return key;
}

}  // namespace flowstitch
