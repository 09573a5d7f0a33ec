// The functions of Sampler that connect its FloodDetector.
#include "router/sampling/sampler.h"

namespace flowstitch::router {

void Sampler::start_flood_epoch() {
  flood_detector_.start_epoch(epoch_start_us_, table_.get_capacity());
  for (const FloodStatus& status : table_.get_floods()) flood_detector_.inherit_flood(status.flood);
  inherit_floods({});
}

void Sampler::inherit_floods(std::span<const Flood> floods) {
  for (const Flood& flood : floods) flood_detector_.inherit_flood(flood);
  for (const Flood& flood : flood_detector_.get_floods()) shedder_.add_flood(table_, flood);
}

// Flood flows stay out of the sketches, which would otherwise lose their precision for other flows.
void Sampler::count_flood_packets() {
  size_t kept_count = 0;
  size_t rank = 0;
  for (size_t index = 0; index < batch_.size; ++index) {
    const std::optional<double> flood_flow_count =
        flood_detector_.count_packet(batch_.parsed[index], batch_.hashes[index]);
    if (flood_flow_count) new_flow_counts_[index] = static_cast<float>(*flood_flow_count);
    if (rank == new_flows_.size || new_flows_.indexes[rank] != index) continue;
    ++rank;
    if (!flood_flow_count) new_flows_.indexes[kept_count++] = static_cast<uint16_t>(index);
  }
  new_flows_.size = kept_count;
}

void Sampler::sample_new_flow(size_t index) {
  const ContextIndex context = packet_contexts_[index];
  const EffectiveClaim* claim = find_claim(context, batch_.hashes[index].position);
  flood_detector_.add_sampled_flow(batch_.parsed[index], context,
                                   claim != nullptr && claim->state == ClaimState::kActive);
}

void Sampler::detect_floods() {
  const size_t former_count = flood_detector_.get_floods().size();
  flood_detector_.finish_batch(
      batch_.parsed[batch_.size - 1], batch_.size, [this](const SampledFlow& flow) {
        ContextTraffic& traffic = traffic_[flow.context];
        const double count = std::min<double>(flow.weight, traffic.new_flow_count);
        traffic.flow_count = std::max(traffic.flow_count - count, 0.0);
        traffic.new_flow_count -= count;
      });
  if (flood_detector_.get_floods().size() == former_count) return;
  for (const Flood& flood : flood_detector_.get_floods().subspan(former_count))
    shedder_.add_flood(table_, flood);
  count_optional_records();
}

}  // namespace flowstitch::router
