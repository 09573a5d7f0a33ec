// A revision is a numbered copy of a deployment's files, signed by the node authority.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "common/config/deployment.h"
#include "common/revision/revision.pb.h"

namespace flowstitch {

inline constexpr uint32_t kRevisionFormatVersion = 1;
// The same key signs certificates, whose encoding cannot begin with these bytes.
inline constexpr const char* kSignaturePrefix = "flowstitch revision\n";

inline constexpr const char* kConfigFileName = "deployment.toml";
inline constexpr const char* kTopologyFileName = "initial-topology.toml";
inline constexpr const char* kAccessFileName = "access.toml";
inline constexpr const char* kDemandsFileName = "demands.csv";
inline constexpr const char* kInterfacesFileName = "interfaces.csv";
inline constexpr const char* kOspfRoutersFileName = "ospf-routers.csv";
inline constexpr const char* kIsisRoutersFileName = "isis-routers.csv";
// The tables that `publish` takes as options.
inline constexpr std::array kHostTableFileNames = {kInterfacesFileName, kOspfRoutersFileName,
                                                   kIsisRoutersFileName};

struct PublishedFile {
  enum class Kind {
    kShared,       // In the deployment directory.
    kPlain,        // This and the following kinds are in the directory of a node or etcd member.
    kCertificate,  // Its key has the same path, with the extension .key.
    kSecret,       // Encrypted for the node.crt of its directory.
  };

  std::string path;  // Relative to the deployment directory.
  Kind kind = Kind::kShared;
};

// The files that `node` installs if a revision has them, in the order of installation.
std::vector<PublishedFile> list_published_files(const Deployment& deployment, NodeId node);

// The tables of all roles. Nodes that share a host share deployment.toml, so each must also update
// the others' tables, which name its routers.
inline constexpr std::array kTableFileNames = {kDemandsFileName, kInterfacesFileName,
                                               kOspfRoutersFileName, kIsisRoutersFileName};

// Combines the results of compute_digest for deployment.toml, initial-topology.toml and
// access.toml.
std::string combine_file_digests(const std::string& config_digest,
                                 const std::string& topology_digest,
                                 const std::string& access_digest);

// The greatest revision number that the node knows. It ignores revisions up to that number.
uint64_t get_known_revision_number(const pb::NodeReport& report);

// Throws InputError if data that was stored under `running` would be misread under `next`.
// Only the collectors from index `fixed_collector_count` on may get another first_epoch.
void check_transition(const Deployment& running, const Deployment& next,
                      size_t fixed_collector_count = SIZE_MAX);

// A revision whose signature and contents have been verified.
class Revision {
 public:
  // Verifies `bytes` against the ca.crt in `directory`. Throws InputError.
  Revision(std::string_view bytes, const std::string& directory);

  uint64_t get_number() const { return index_.number(); }
  int64_t get_time_us() const { return index_.time_us(); }
  const Deployment& get_deployment() const { return deployment_; }
  std::string get_files_digest() const;

  // Null if the index lacks `path`. Throws InputError if only the content is absent.
  const std::string* find_content(const std::string& path) const;
  bool has_content(const std::string& path) const { return message_.contents().contains(path); }

  // Returns a serialized pb::Revision with the contents that `node` needs.
  std::string serialize_for_node(NodeId node) const;
  // The same with the access list, the certificates and the CRLs.
  std::string serialize_for_recovery() const;
  // The contents of the files whose path ends with `extension`.
  std::vector<std::string> list_contents(std::string_view extension) const;

 private:
  pb::Revision message_;
  pb::RevisionIndex index_;
  Deployment deployment_;
};

}  // namespace flowstitch
