// Creates and reads the certificates, keys and tokens of a deployment.
#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <map>
#include <set>
#include <string>

#include "common/config/deployment.h"

namespace flowstitch {

// In the directory of each etcd member: the revoked etcd certificates, as a CRL in DER.
inline constexpr std::string_view kEtcdRevocationListFileName = "etcd.crl";

// Holds the authorities' keys and the originals of the shared secrets. No node needs it.
std::filesystem::path get_authority_directory(const Deployment& deployment);
std::filesystem::path get_etcd_directory(const Deployment& deployment, size_t member_index);

// Writes deployment.toml, the initial topology, the etcd configuration and every secret that does
// not exist yet. `topology` must have the routers of `deployment`, in the same order.
void initialize_deployment(const Deployment& deployment, const Topology& topology);

// Writes what the nodes' directories lack, including certificates for changed host names.
void update_node_directories(const Deployment& deployment);

// Replaces every node, etcd and operator certificate. The authorities stay.
void renew_certificates(const Deployment& deployment);

// Revokes the keys of the node with this directory name, such as "router-ams", and issues
// certificates with new keys. Returns the node's directory. Throws InputError for an unknown node.
std::string replace_node_key(const Deployment& deployment, const std::string& node_name);

// Adds serial numbers to the list of every etcd member. Returns how many of them are new.
size_t extend_etcd_revocation_list(const Deployment& deployment,
                                   std::set<std::string> serial_numbers);

// The serial numbers in the etcd.crl of `directory`. Empty if the file is absent or invalid.
std::set<std::string> load_etcd_revocations(const Deployment& deployment,
                                            const std::filesystem::path& directory);

// The directories whose current certificate is revoked. Only a restored backup has any.
std::set<std::string> list_revoked_directories(const Deployment& deployment);

// Returns the token, of which only a digest is stored. Throws InputError if `name` is in use.
std::string create_named_token(const Deployment& deployment, const std::string& name,
                               bool is_administrative);
void revoke_named_token(const Deployment& deployment, const std::string& name);

// Appends a random flow hash key to every router's key file and returns its id, which exceeds
// `max_used_id` and every id in the file.
uint32_t add_hash_key(const Deployment& deployment, uint32_t max_used_id = 0);

using HashKeys = std::map<uint32_t, std::array<uint8_t, 16>>;  // By key id.

HashKeys load_hash_keys(const std::string& owner_directory);
// `path` is for the error message.
HashKeys parse_hash_keys(const std::string& path, const std::string& text);
std::string format_hash_keys(const HashKeys& keys);
// Replaces the authority's key file and that of every router.
void save_hash_keys(const Deployment& deployment, const HashKeys& keys);

std::string load_api_token(const std::string& owner_directory);

}  // namespace flowstitch
