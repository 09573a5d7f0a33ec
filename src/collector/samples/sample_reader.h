#pragma once

#include <functional>
#include <span>
#include <stop_token>

#include "common/base/context.h"
#include "common/edge_sample/edge_sample.h"
#include "common/protocol/object_store.h"

namespace flowstitch::collector {

// The samples of this many routers are in memory at once.
inline constexpr size_t kSampleReadRouterCount = 32;

using EdgeSampleVisitor = std::function<void(const ObjectId& id, const EdgeSample& sample)>;

// Reads the saved samples of a period, from one snapshot of the local shard. Thread-safe, if other
// threads inherit the SnapshotScope. Every function throws UnavailableError.
class SampleReader {
 public:
  // Uses the thread's snapshot if it has one, which should reach kMaxSampleSequence past `last`.
  SampleReader(ObjectStore& store, Epoch first, Epoch last, std::stop_token cancellation);

  // Of the epochs whose objects may include samples of the period, ascending.
  const std::vector<EpochDigest>& get_digests() const { return digests_; }
  // The epochs of the period that may have samples, ascending.
  std::vector<Epoch> list_sampled_epochs() const;

  // Both visit those of the ascending `routers`. `direction` is as for decode_edge_sample.
  void visit_samples(Epoch sampled_epoch, std::span<const RouterId> routers,
                     std::optional<SampleDirection> direction,
                     const EdgeSampleVisitor& visit) const;
  // Without `sequence`, it visits the samples of all epochs of the period.
  void visit_objects(Epoch stored_epoch, std::optional<uint32_t> sequence,
                     std::span<const RouterId> routers, std::optional<SampleDirection> direction,
                     const EdgeSampleVisitor& visit) const;

 private:
  ObjectStore& store_;
  Epoch first_;
  Epoch last_;
  std::stop_token cancellation_;
  SnapshotScope scope_;
  std::vector<EpochDigest> digests_;
};

// The results of hash_port_name, by the index of a port.
std::vector<uint64_t> list_port_ids(const EdgeSample& sample);

// The ids from 0 to `router_count` - 1.
std::vector<RouterId> list_router_ids(size_t router_count);

}  // namespace flowstitch::collector
