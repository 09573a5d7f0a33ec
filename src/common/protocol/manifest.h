// Reads the manifests of all releases. See docs/formats/manifest.md.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "common/base/time.h"
#include "common/flow/flood_prefix.h"
#include "common/protocol/claim.h"
#include "common/protocol/manifest.pb.h"
#include "common/protocol/object.h"

namespace flowstitch {

enum class ManifestKind : uint8_t {
  kRecording,     // Of a process that ran in the epoch.
  kPortReadings,  // No process ran in the epoch, and only the kernel counted.
  kLostRecords,   // Replaces a kRecording whose batches could not be saved, and has its counters.
};

// Returns the manifest in format 2, whichever format `content` has. Its `versions` and `drops` are
// ascending by begin_us. Throws InputError.
pb::Manifest decode_manifest(std::string_view content);
// The same, but returns nothing instead of throwing.
std::optional<pb::Manifest> try_decode_manifest(std::string_view content);
// The same with only what get_manifest_kind and get_process_end_us read, and `link`. It decodes
// no claim and no audit list.
std::optional<pb::Manifest> try_decode_manifest_header(std::string_view content);

// Throws InputError if a time lies outside the epoch of `id`, or if the fields contradict each
// other. Such a manifest proves no coverage.
void validate_manifest(const Timing& timing, const ObjectId& id, const pb::Manifest& manifest);

// Sets only the address, the length and the side.
void encode_flood_prefix(const FloodPrefix& prefix, pb::FloodPrefix& message);
// Returns nothing if the address or the length is invalid.
std::optional<FloodPrefix> decode_flood_prefix(const pb::FloodPrefix& message);

// As decode_claim_table, with retained shares that also hold for the flows of flood prefixes.
std::vector<Claim> decode_claims(const pb::Manifest& manifest);

ManifestKind get_manifest_kind(const ObjectId& id, const pb::Manifest& manifest);

// The time until which the process recorded or measured, or 0 if it did neither.
int64_t get_process_end_us(const pb::Manifest& manifest);

// Converts format 1 to format 2, and leaves format 2 unchanged. Throws InputError.
void upgrade_manifest(pb::Manifest& manifest);
// The reverse, for collectors of release 0.6.0. Format 1 has one retained share, so all claims get
// the least one apart from those of evicted ranges.
void downgrade_manifest(pb::Manifest& manifest);

}  // namespace flowstitch
