#include "router/node/port_reporter.h"

#include <functional>
#include <utility>
#include <vector>

namespace flowstitch::router {
namespace {

void add_port_readings(const std::shared_ptr<PortCounters>& ports, Epoch epoch,
                       pb::Manifest& manifest) {
  for (const PortReading& reading : ports->read_epoch(epoch)) {
    pb::PortReading& message = *manifest.add_port_readings();
    message.set_begin_us(reading.begin_us);
    message.set_end_us(reading.end_us);
    message.set_counted_us(reading.counted_us);
    pb::PortMeasurement& counts = *message.mutable_counts();
    counts.set_name(reading.name);
    counts.set_ingress_packet_count(reading.received.packet_count);
    counts.set_ingress_byte_count(reading.received.byte_count);
    counts.set_egress_packet_count(reading.transmitted.packet_count);
    counts.set_egress_byte_count(reading.transmitted.byte_count);
  }
}

pb::Manifest make_port_manifest(const Timing& timing, Epoch epoch) {
  pb::Manifest manifest;
  // It has no claims, and is written before the release of any collector is known.
  manifest.set_format_version(1);
  manifest.set_retained_share(1);
  manifest.set_clock_error_us(timing.clock_error_us);
  manifest.mutable_measurement()->set_begin_us(timing.get_start_us(epoch));
  manifest.mutable_measurement()->set_end_us(timing.get_start_us(epoch));
  return manifest;
}

}  // namespace

void report_port_counters(const std::shared_ptr<PortCounters>& ports, const RouterOptions& options,
                          RouterEnvironment& environment, int64_t now_us) {
  const Timing timing = options.timing;
  environment.complete_manifest = [ports, complete_manifest = environment.complete_manifest](
                                      Epoch epoch, pb::Manifest& manifest) {
    if (complete_manifest) complete_manifest(epoch, manifest);
    add_port_readings(ports, epoch, manifest);
  };
  environment.handle_closed_epoch = [ports, timing,
                                     upload_objects = environment.handle_closed_epoch,
                                     run_after_spooling = environment.run_after_spooling](
                                        int64_t upload_us, std::vector<UploadObject> objects) {
    const Epoch epoch = objects.back().object.id.epoch;
    upload_objects(upload_us, std::move(objects));
    if (timing.get_end_us(epoch) <= upload_us)
      run_after_spooling([ports, epoch] { ports->mark_epoch_saved(epoch); });
  };
  for (Epoch epoch = ports->get_first_unsaved_epoch(); epoch < timing.get_epoch(now_us); ++epoch) {
    pb::Manifest manifest = make_port_manifest(timing, epoch);
    add_port_readings(ports, epoch, manifest);
    const ObjectId id{epoch, ObjectKind::kManifest, options.sampler.router, options.incarnation};
    UploadObject object{{id, SharedBytes(manifest.SerializeAsString())}};
    object.known_shard_count = options.shards.get_shard_count();
    environment.handle_closed_epoch(now_us, {std::move(object)});
  }
}

}  // namespace flowstitch::router
