#pragma once

#include <absl/container/flat_hash_set.h>

#include <vector>

#include "common/base/context.h"
#include "common/batch/numeric_key.h"
#include "common/edge_sample/edge_sample.h"

namespace flowstitch::collector {

struct Egress {
  RouterId router = kNoRouter;
  SampleLevel min_level = 0;  // A packet of a lower level would not have been found.
  uint64_t port = 0;          // A result of hash_port_name.
};

// Where the sampled packets that entered the network in one epoch have left it.
class EgressTable {
 public:
  explicit EgressTable(Epoch epoch) : epoch_(epoch) {}

  // `sample` is of the table's epoch or an adjacent one.
  void add_sample(Epoch sample_epoch, RouterId router, const EdgeSample& sample);
  // The router is kNoRouter if no sample has the packet.
  Egress find_egress(const SampledPacket& packet) const;

 private:
  // An element of the set has a packet's hash above these bits, and an index of its egress in them.
  static constexpr int kIndexBitCount = 22;
  static constexpr uint64_t kIndexMask = (uint64_t{1} << kIndexBitCount) - 1;

  struct ElementHash {
    size_t operator()(uint64_t element) const { return mix_hash(0, element >> kIndexBitCount); }
  };
  struct ElementEqual {
    bool operator()(uint64_t left, uint64_t right) const { return (left ^ right) <= kIndexMask; }
  };

  static uint64_t make_element(const SampledPacket& packet);

  Epoch epoch_;
  SampleLevel max_min_level_ = 0;
  std::vector<Egress> egresses_;
  absl::flat_hash_set<uint64_t, ElementHash, ElementEqual> packets_;
};

}  // namespace flowstitch::collector
