#include "common/upload/counter_manifest.h"

#include "common/protocol/manifest.pb.h"

namespace flowstitch {

std::optional<StoredObject> make_counter_manifest(const StoredObject& original,
                                                  bool may_be_stored) {
  pb::Manifest source;
  if (!source.ParseFromArray(original.content.data(), static_cast<int>(original.content.size())) ||
      source.record_budget() == 0) {
    return std::nullopt;
  }
  const bool has_measurement = !may_be_stored && source.has_measurement();
  if (!has_measurement && source.port_readings().empty()) return std::nullopt;
  pb::Manifest manifest;
  manifest.set_format_version(source.format_version());
  manifest.set_retained_share(1);
  if (source.has_link()) *manifest.mutable_link() = source.link();
  manifest.set_clock_error_us(source.clock_error_us());
  *manifest.mutable_port_readings() = source.port_readings();
  pb::Measurement& measurement = *manifest.mutable_measurement();
  if (has_measurement) {
    measurement = source.measurement();
    measurement.mutable_audit_list()->clear_record_fingerprints();
    manifest.set_hash_key_id(source.hash_key_id());
    *manifest.mutable_drops() = source.drops();
    *manifest.mutable_observed_hops() = source.observed_hops();
    if (source.has_key_changes()) *manifest.mutable_key_changes() = source.key_changes();
    if (source.has_link_readings()) *manifest.mutable_link_readings() = source.link_readings();
  } else {
    measurement.set_begin_us(source.measurement().begin_us());
    measurement.set_end_us(source.measurement().begin_us());
  }
  ObjectId id = original.id;
  ++id.sequence;
  return StoredObject{id, SharedBytes(manifest.SerializeAsString())};
}

}  // namespace flowstitch
