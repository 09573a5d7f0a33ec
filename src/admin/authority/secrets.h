// Creates and revokes the certificates, keys and tokens of a deployment.
#pragma once

#include <cstdint>
#include <filesystem>
#include <set>
#include <string>

#include "common/config/secrets.h"

namespace flowstitch {

// In authority/ and in each revision: the certificates that a backup may lack.
inline constexpr std::string_view kKnownCertificatesFileName = "known-certificates.crt";

// Holds the authorities' keys and the originals of the shared secrets. No node needs it.
std::filesystem::path get_authority_directory(const Deployment& deployment);

// Writes deployment.toml, the initial topology, the etcd configuration and every secret that does
// not exist yet. `topology` must have the routers of `deployment`, in the same order.
void initialize_deployment(const Deployment& deployment, const Topology& topology);

// Writes what the nodes' directories lack, including certificates for changed host names.
void update_node_directories(const Deployment& deployment);

// Writes a table such as ospf-routers.csv to the directory, and makes it part of later revisions.
void store_table(const Deployment& deployment, const std::string& file_name, std::string_view text);

// Replaces every node, etcd and operator certificate. The authorities stay.
void renew_certificates(const Deployment& deployment);

// Revokes every known key of the node with this directory name, such as "router-ams", and issues
// certificates with new keys. Returns the node's directory. Throws InputError for an unknown node.
std::string replace_node_key(const Deployment& deployment, const std::string& node_name);

// Stores those of the PEM certificates that an authority has signed, for later revocations. Revokes
// those that an earlier replace_node_key missed, and returns the names of their owners.
std::set<std::string> recover_certificates(const Deployment& deployment,
                                           const std::string& certificate_texts);

// The digests of the tokens that the directory had when release 0.5.0 last wrote it. That release
// left no trace of a token that it revoked, so `publish` compares them with the cluster's once.
std::set<std::string> load_unverified_tokens(const Deployment& deployment);
void clear_unverified_tokens(const Deployment& deployment);

// Adds serial numbers to the list of every etcd member, with those of all known certificates for
// the same keys. Returns how many of them are new.
size_t extend_etcd_revocation_list(const Deployment& deployment,
                                   std::set<std::string> serial_numbers);

// The directories whose current certificate is revoked. Only a restored backup has any.
std::set<std::string> list_revoked_directories(const Deployment& deployment);

// Returns the token, of which only a digest is stored. Throws InputError if `name` is in use.
std::string create_named_token(const Deployment& deployment, const std::string& name,
                               bool is_administrative);
void revoke_named_token(const Deployment& deployment, const std::string& name);

// Appends a random flow hash key to every router's key file and returns its id, which exceeds
// `max_used_id` and every id in the file.
uint32_t add_hash_key(const Deployment& deployment, uint32_t max_used_id = 0);

// Replaces the authority's key file and that of every router.
void save_hash_keys(const Deployment& deployment, const HashKeys& keys);

}  // namespace flowstitch
