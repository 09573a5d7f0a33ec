#include "common/upload/batch_cutter.h"

#include <algorithm>

#include "common/base/hash_ranges.h"
#include "common/batch/batch_reader.h"
#include "common/batch/flow_fingerprint.h"
#include "common/protocol/fence.h"
#include "common/protocol/manifest.h"
#include "common/protocol/range_table.h"
#include "common/upload/batch_splitter.h"

namespace flowstitch {
namespace {

using RangesByHops = std::map<uint32_t, HashRanges>;

RangesByHops unite_moved_ranges(const std::set<std::string>& partial_fences) {
  RangesByHops moved;
  for (const std::string& content : partial_fences) {
    for (const auto& [context, ranges] : decode_range_table(0, decode_partial_fence(content))) {
      HashRanges& hashes = moved[pack_hops(context.previous, context.next)];
      hashes = unite_ranges(hashes, ranges);
    }
  }
  return moved;
}

// Returns nothing if no record remains. Adds the fingerprints of the others to `removed_flows`.
std::optional<UploadObject> cut_batch(UploadObject batch, RangesByHops& moved, FlowHasher& hasher,
                                      std::vector<uint64_t>& removed_flows) {
  const BatchReader reader(batch.object.content.view());
  std::vector<uint32_t> rows;
  for (uint32_t row = 0; row < reader.get_record_count(); ++row) {
    const FlowRecord record = reader.read_record(row);
    if (contains_hash(moved[pack_hops(record.context.previous, record.context.next)],
                      hasher.hash_key(record.key).position)) {
      removed_flows.push_back(compute_flow_fingerprint(record.key));
    } else {
      rows.push_back(row);
    }
  }
  if (rows.empty()) return std::nullopt;
  BatchInfo info = reader.get_info();
  batch.object.id.sequence = info.sequence =
      BatchSequence{BatchSequence::decode(info.sequence).index, /*is_exempt=*/true}.encode();
  batch.record_count = static_cast<uint32_t>(rows.size());
  batch.object.content =
      SharedBytes(encode_batch(info, batch.record_count, [&](uint32_t index, FlowRecord& record) {
        record = reader.read_record(rows[index]);
      }));
  return batch;
}

// The moved ranges count as evicted, which still explains the refusals that they caused.
void remove_claims(RangesByHops& moved, pb::Manifest& manifest) {
  std::vector<Claim> claims;
  for (const Claim& claim : decode_claim_table(manifest.claims())) {
    for (const HashRange& range : subtract_ranges({claim.range}, moved[claim.hops]))
      claims.emplace_back(claim).range = range;
    for (const HashRange& range : intersect_ranges({claim.range}, moved[claim.hops])) {
      claims.emplace_back(claim).range = range;
      claims.back().retained_share = 0;
    }
  }
  *manifest.mutable_claims() = encode_claim_table(normalize_claims(std::move(claims)));
}

void remove_audited_records(std::vector<uint64_t> removed_flows, pb::Manifest& manifest) {
  if (!manifest.measurement().has_audit_list()) return;
  std::ranges::sort(removed_flows);
  auto& audited =
      *manifest.mutable_measurement()->mutable_audit_list()->mutable_record_fingerprints();
  const auto is_removed = [&](uint64_t flow) {
    return std::ranges::binary_search(removed_flows, flow);
  };
  audited.erase(std::remove_if(audited.begin(), audited.end(), is_removed), audited.end());
}

}  // namespace

std::vector<UploadObject> cut_batches(const std::vector<UploadObject>& objects,
                                      const std::set<std::string>& partial_fences,
                                      const std::map<uint32_t, HashKey>& hash_keys) {
  UploadObject manifest_object = objects.back();
  if (manifest_object.object.id.kind != ObjectKind::kManifest)
    throw InputError("the batches to cut have no manifest");
  auto manifest = parse_proto<pb::Manifest>(manifest_object.object.content.view());
  const auto key = hash_keys.find(manifest.hash_key_id());
  if (key == hash_keys.end())
    throw InputError("hash.keys lacks the key {} of the batches to cut", manifest.hash_key_id());
  FlowHasher hasher(key->second);
  RangesByHops moved = unite_moved_ranges(partial_fences);

  std::vector<UploadObject> results;
  std::set<uint32_t> replaced_sequences;
  std::vector<uint64_t> removed_flows;
  for (const UploadObject& batch : std::span(objects).first(objects.size() - 1)) {
    replaced_sequences.insert(batch.object.id.sequence);
    if (auto result = cut_batch(batch, moved, hasher, removed_flows))
      results.push_back(std::move(*result));
  }
  const bool has_format_1 = manifest.format_version() == 1;
  upgrade_manifest(manifest);
  remove_claims(moved, manifest);
  if (has_format_1) downgrade_manifest(manifest);
  remove_audited_records(std::move(removed_flows), manifest);
  replace_batch_references(replaced_sequences, results, manifest);
  manifest_object.object.content = SharedBytes(manifest.SerializeAsString());
  results.push_back(std::move(manifest_object));
  return results;
}

}  // namespace flowstitch
