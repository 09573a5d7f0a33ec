#include "collector/node/stored_revision.h"

#include <optional>
#include <string>

#include "common/base/error.h"
#include "common/config/certificate.h"
#include "common/config/revision_marker.h"
#include "common/protocol/message.h"
#include "common/revision/revision.h"

namespace flowstitch::collector {
namespace {

// Empty if the file is absent or damaged. Another deployment's signature cannot be verified.
std::optional<uint64_t> read_stored_shard_seed(Disk& disk) {
  try {
    auto revision =
        parse_proto<pb::Revision>(disk.read_at("revision", 0, disk.get_used_bytes("revision")));
    auto index = parse_proto<pb::RevisionIndex>(revision.index());
    const std::string& text = (*revision.mutable_contents())[kConfigFileName];
    if ((*index.mutable_digests())[kConfigFileName] != compute_digest(text)) return std::nullopt;
    return parse_deployment_text(kConfigFileName, text).shard_seed;
  } catch (const Error&) {
    return std::nullopt;
  }
}

}  // namespace

void check_stored_revision(Disk& disk, uint64_t shard_seed) {
  const uint64_t stored_seed = read_stored_shard_seed(disk).value_or(shard_seed);
  if (stored_seed == shard_seed) return;
  throw InputError(
      "the data directory belongs to another deployment: its file `revision` has shard_seed {}, "
      "expected {}; use this shard's directory or an empty one",
      static_cast<int64_t>(stored_seed), static_cast<int64_t>(shard_seed));
}

}  // namespace flowstitch::collector
