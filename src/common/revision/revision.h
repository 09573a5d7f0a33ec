// A revision is a numbered copy of a deployment's files, which names its ancestors and is signed by
// the node authority. See docs/internals/revisions.md.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/config/access_list.h"
#include "common/config/deployment.h"
#include "common/revision/lineage.h"

namespace flowstitch {

inline constexpr uint32_t kRevisionFormatVersion = 1;
// The same key signs certificates, whose encoding cannot begin with these bytes.
inline constexpr const char* kSignaturePrefix = "flowstitch revision\n";

inline constexpr const char* kRevisionFileName = "revision";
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
    kShared,       // Nodes read it from the revision, and write a copy for client commands.
    kTable,        // In the deployment directory.
    kPlain,        // This and the following kinds are in the directory of a node or etcd member.
    kCertificate,  // Its key has the same path, with the extension .key.
    kSecret,       // Encrypted for the node.crt of its directory.
  };

  std::string path;  // Relative to the deployment directory.
  Kind kind = Kind::kShared;
};

// The files that `node` installs if a revision has them, in the order of installation.
std::vector<PublishedFile> list_published_files(const Deployment& deployment, NodeId node);

// The newest revision that the node knows. It accepts only successors of that.
RevisionId get_known_revision(const pb::NodeReport& report);

// Throws InputError if data that was stored under `running` would be misread under `next`.
void check_transition(const Deployment& running, const Deployment& next);

// A revision whose signature and contents have been verified.
class Revision {
 public:
  // Verifies `bytes` against the ca.crt in `directory`. Throws InputError.
  Revision(std::string_view bytes, const std::string& directory);

  const pb::Revision& get_message() const { return message_; }
  const pb::RevisionIndex& get_index() const { return index_; }
  const RevisionId& get_id() const { return id_; }
  uint64_t get_number() const { return index_.number(); }
  int64_t get_time_us() const { return index_.time_us(); }
  const Deployment& get_deployment() const { return deployment_; }
  AccessList parse_access_list() const;

  bool follows(const RevisionId& id) const { return is_successor(index_, id); }
  bool includes(const RevisionId& id) const { return id == id_ || follows(id); }

  // Null if the index lacks `path`. Throws InputError if only the content is absent.
  const std::string* find_content(const std::string& path) const;
  bool has_content(const std::string& path) const { return message_.contents().contains(path); }

  // Whether the deployment has `node`, and the revision has the contents that it needs.
  bool is_complete_for(NodeId node) const;
  // Returns a serialized pb::Revision with those contents.
  std::string serialize_for_node(NodeId node) const;

 private:
  pb::Revision message_;
  pb::RevisionIndex index_;
  RevisionId id_;
  Deployment deployment_;
};

using RevisionPointer = std::shared_ptr<const Revision>;

// Reads the file `revision` in `file_directory`, and verifies it against the ca.crt in `directory`.
// Null if it is absent, and with a warning if it is invalid.
RevisionPointer load_revision(const std::string& file_directory, const std::string& directory);

}  // namespace flowstitch
