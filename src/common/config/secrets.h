// Reads the keys and tokens in a node's directory.
#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <map>
#include <set>
#include <string>
#include <string_view>

#include "common/config/deployment.h"

namespace flowstitch {

// In the directory of each etcd member: the revoked etcd certificates, as a CRL in DER.
inline constexpr std::string_view kEtcdRevocationListFileName = "etcd.crl";

std::filesystem::path get_etcd_directory(const Deployment& deployment, size_t member_index);

// The serial numbers in the etcd.crl of `directory`. Empty if the file is absent or invalid.
std::set<std::string> load_etcd_revocations(const Deployment& deployment,
                                            const std::filesystem::path& directory);

using HashKeys = std::map<uint32_t, std::array<uint8_t, 16>>;  // By key id.

HashKeys load_hash_keys(const std::string& owner_directory);
// `path` is for the error message.
HashKeys parse_hash_keys(const std::string& path, const std::string& text);
std::string format_hash_keys(const HashKeys& keys);

std::string load_api_token(const std::string& owner_directory);

}  // namespace flowstitch
