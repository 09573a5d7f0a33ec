#include "collector/samples/egress_table.h"

#include "collector/samples/sample_reader.h"
#include "common/base/error.h"

namespace flowstitch::collector {

// The level and the fingerprint tell the packets of a flow apart. The level of a repeated packet
// differs between the ends.
uint64_t EgressTable::make_element(const SampledPacket& packet) {
  uint64_t hash = packet.role == SampleRole::kRepeated
                      ? UINT64_MAX
                      : uint64_t{packet.level} << 8 | packet.fingerprint;
  for (const uint64_t word : std::bit_cast<std::array<uint64_t, 5>>(packet.key))
    hash = mix_hash(mix_hash(hash, 1), word);
  return hash & ~kIndexMask;
}

void EgressTable::add_sample(Epoch sample_epoch, RouterId router, const EdgeSample& sample) {
  const auto& [min_level, packets] = sample[SampleDirection::kLeaving];
  max_min_level_ = std::max(max_min_level_, min_level);
  const size_t first_index = egresses_.size();
  for (const uint64_t port : list_port_ids(sample)) egresses_.push_back({router, min_level, port});
  if (egresses_.size() > kIndexMask)
    throw InputError("the samples of epoch {} have more than {} ports", epoch_, kIndexMask);
  const SampleRole adjacent_role =
      sample_epoch > epoch_ ? SampleRole::kPreviousEpoch : SampleRole::kNextEpoch;
  for (const SampledPacket& packet : packets) {
    if (sample_epoch == epoch_ ? !packet.is_counted() : packet.role != adjacent_role) continue;
    const uint64_t element = make_element(packet) | (first_index + packet.port);
    const auto [position, is_new] = packets_.insert(element);
    // Identical packets may leave in several samples. The lowest threshold decides whether any has
    // them, so it must also give their weight.
    if (!is_new && min_level < egresses_[*position & kIndexMask].min_level) {
      packets_.erase(position);
      packets_.insert(element);
    }
  }
}

Egress EgressTable::find_egress(const SampledPacket& packet) const {
  const auto element = packets_.find(make_element(packet));
  return element == packets_.end() ? Egress{.min_level = max_min_level_}
                                   : egresses_[*element & kIndexMask];
}

}  // namespace flowstitch::collector
