#include "common/config/secrets.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <openssl/crypto.h>

#include <sstream>

#include "common/base/error.h"
#include "common/base/file.h"
#include "common/config/certificate.h"

namespace flowstitch {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMinApiTokenLength = 16;

}  // namespace

fs::path get_etcd_directory(const Deployment& deployment, size_t member_index) {
  return fs::path(deployment.get_etcd_config_path(member_index)).parent_path();
}

std::string format_hash_keys(const HashKeys& keys) {
  std::string text;
  for (const auto& [id, key] : keys) {
    text += fmt::format("{} {}\n", id, absl::BytesToHexString(std::string(key.begin(), key.end())));
  }
  return text;
}

HashKeys load_hash_keys(const std::string& owner_directory) {
  const std::string path = fs::path(owner_directory) / kHashKeysFileName;
  return parse_hash_keys(path, read_file(path));
}

HashKeys parse_hash_keys(const std::string& path, const std::string& text) {
  std::istringstream stream(text);
  HashKeys keys;
  do {
    uint32_t id = 0;
    std::string hex;
    HashKeys::mapped_type key{};
    size_t size = 0;
    if (!(stream >> id >> hex) || id == 0 ||
        !OPENSSL_hexstr2buf_ex(key.data(), key.size(), &size, hex.c_str(), '\0') ||
        size != key.size() || !keys.emplace(id, key).second) {
      throw InputError("{}: entry {} must be a new positive id and {} hexadecimal digits", path,
                       keys.size() + 1, 2 * key.size());
    }
  } while (!(stream >> std::ws).eof());
  return keys;
}

std::string load_api_token(const std::string& owner_directory) {
  const std::string path = fs::path(owner_directory) / kApiTokenFileName;
  std::string token = read_file(path);
  absl::StripAsciiWhitespace(&token);
  if (token.size() < kMinApiTokenLength) {
    throw InputError("{}: the token must have at least {} characters", path, kMinApiTokenLength);
  }
  return token;
}

SerialNumbers load_etcd_revocations(const Deployment& deployment, const fs::path& directory) {
  const fs::path path = directory / kEtcdRevocationListFileName;
  return parse_revocation_list(fs::exists(path) ? read_file(path) : "",
                               deployment.get_etcd_tls_files("").authority_path);
}

}  // namespace flowstitch
