// Turns the edge samples of one shard into packets with weights, whose sums are unbiased estimates.
#pragma once

#include <functional>
#include <span>
#include <stop_token>
#include <vector>

#include "collector/samples/sample_reader.h"
#include "common/base/parallel.h"

namespace flowstitch::collector {

// A scan reads the objects of this many epochs after its period.
inline constexpr Epoch kSampleScanMargin = kMaxSampleSequence + 1;

// The ends of the network whose routers and ports the rows have. With kEgress, the rows stand for
// the leaving packets, and otherwise for the entering ones.
enum class SampleEnds { kIngress, kEgress, kBoth };

struct WeightedPacket {
  FlowKey key;
  // A similar row that was not sampled could stand for copy_count times this many bytes.
  uint64_t threshold = 0;
  uint64_t packets = 0;  // copy_count divided by the probability of the row, rounded at random.
  uint64_t bytes = 0;
  uint64_t ingress_port = 0;  // Both are results of hash_port_name.
  uint64_t egress_port = 0;
  uint32_t length = 0;
  RouterId ingress_router = kNoRouter;
  RouterId egress_router = kNoRouter;  // Stays so if no scanned router has seen the packet leave.
  uint8_t tcp_flags = 0;
  uint8_t copy_count = 1;  // Identical packets that were sampled together.
};

struct SampleRows {
  Epoch epoch = 0;
  std::span<const WeightedPacket> packets;  // From one sample.
};

struct SampleScan {
  SampleEnds ends = SampleEnds::kIngress;
  Epoch first = 0;
  Epoch last = 0;
  // Ascending. See list_router_ids.
  std::vector<RouterId> ingress_routers;
  std::vector<RouterId> egress_routers;
  ThreadOptions threads;
  std::stop_token cancellation;
  // Optional. Called on several threads, with the share of the scan that a step has added.
  std::function<void(double share)> handle_progress;
};

// Called on several threads at once.
using SampleRowHandler = std::function<void(const SampleRows& rows, size_t thread_index)>;

// Returns a hash of the digests of the scanned epochs. Throws UnavailableError.
uint64_t scan_samples(ObjectStore& store, const SampleScan& scan,
                      const SampleRowHandler& handle_rows);

}  // namespace flowstitch::collector
