#include "collector/samples/egress_table.h"

#include "collector/samples/sample_reader.h"
#include "common/base/error.h"

namespace flowstitch::collector {

// The level tells the packets of a flow apart. That of a repeated packet differs between the ends.
uint64_t EgressTable::make_element(const SampledPacket& packet) {
  uint64_t hash = packet.role == SampleRole::kRepeated ? UINT64_MAX : packet.level;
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
    if (sample_epoch == epoch_ ? packet.is_counted() : packet.role == adjacent_role)
      packets_.insert(make_element(packet) | (first_index + packet.port));
  }
}

Egress EgressTable::find_egress(const SampledPacket& packet) const {
  const auto element = packets_.find(make_element(packet));
  Egress egress = element == packets_.end() ? Egress{.min_level = max_min_level_}
                                            : egresses_[*element & kIndexMask];
  // A repeated packet follows its flow, whatever its level.
  if (packet.role == SampleRole::kRepeated) egress.min_level = 0;
  return egress;
}

}  // namespace flowstitch::collector
