#include "collector/samples/sample_reader.h"

#include <numeric>

#include "common/base/cancellation.h"

namespace flowstitch::collector {

SampleReader::SampleReader(ObjectStore& store, Epoch first, Epoch last,
                           std::stop_token cancellation)
    : store_(store),
      first_(std::max(first, kFirstTimedEpoch)),
      last_(last),
      cancellation_(std::move(cancellation)),
      scope_(SnapshotScope::get_snapshot()
                 ? SnapshotScope::get_snapshot()
                 : store.pin_epochs(first_ - 1, last + kMaxSampleSequence)) {
  if (first_ <= last) digests_ = store.read_quorum_digests(first_, last + kMaxSampleSequence);
}

std::vector<Epoch> SampleReader::list_sampled_epochs() const {
  std::vector<Epoch> epochs;
  for (const EpochDigest& stored : digests_) {
    const Epoch first = epochs.empty() ? first_ : epochs.back() + 1;
    for (Epoch epoch = std::max(first, stored.epoch - kMaxSampleSequence);
         epoch <= std::min(stored.epoch, last_); ++epoch) {
      epochs.push_back(epoch);
    }
  }
  return epochs;
}

void SampleReader::visit_samples(Epoch sampled_epoch, std::span<const RouterId> routers,
                                 std::optional<SampleDirection> direction,
                                 const EdgeSampleVisitor& visit) const {
  for (uint32_t sequence = 0; sequence <= kMaxSampleSequence; ++sequence)
    visit_objects(sampled_epoch + sequence, sequence, routers, direction, visit);
}

void SampleReader::visit_objects(Epoch stored_epoch, std::optional<uint32_t> sequence,
                                 std::span<const RouterId> routers,
                                 std::optional<SampleDirection> direction,
                                 const EdgeSampleVisitor& visit) const {
  if (!std::ranges::binary_search(digests_, stored_epoch, {}, &EpochDigest::epoch)) return;
  while (!routers.empty()) {
    check_not_cancelled(cancellation_);
    const auto sources = routers.first(std::min(routers.size(), kSampleReadRouterCount));
    routers = routers.subspan(sources.size());
    const auto is_selected = [&](const ObjectId& id) {
      const Epoch epoch = get_sampled_epoch(id);
      return id.sequence == sequence.value_or(id.sequence) && first_ <= epoch && epoch <= last_ &&
             std::ranges::binary_search(sources, id.source);
    };
    for (const auto& [id, content] :
         store_.read_matching_objects(stored_epoch, ObjectKind::kEdgeSample, is_selected)) {
      visit(id, decode_edge_sample(content.view(), direction));
    }
  }
}

std::vector<uint64_t> list_port_ids(const EdgeSample& sample) {
  std::vector<uint64_t> ids;
  std::ranges::transform(sample.port_names, std::back_inserter(ids), hash_port_name);
  return ids;
}

std::vector<RouterId> list_router_ids(size_t router_count) {
  std::vector<RouterId> routers(router_count);
  std::iota(routers.begin(), routers.end(), 0);
  return routers;
}

}  // namespace flowstitch::collector
