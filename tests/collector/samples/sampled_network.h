#pragma once

#include <deque>

#include "collector/samples/sample_scanner.h"
#include "common/rows/estimate.h"
#include "router/edge/edge_sampler.h"
#include "tests/support/frame_builder.h"
#include "tests/support/memory_object_store.h"

namespace flowstitch::collector {

inline constexpr Epoch kFirstSampledEpoch = 30'000'000;

struct SentPacket {
  uint16_t dst_port = 0;
  uint16_t src_port = 0;
  uint32_t length = 100;
  uint16_t identification = 0;
  RouterId ingress = 0;
  RouterId egress = 1;  // kDiscardHop if it never leaves.
  router::PortIndex port = 1;
  int64_t offset_us = kSecondUs;  // In the open epoch.
};

struct SampledSum {
  uint64_t packets = 0;
  uint64_t bytes = 0;
  EstimateSpread spread;

  void add_row(const WeightedPacket& row) {
    packets += row.packets;
    bytes += row.bytes;
    spread.add_packet(row.length, static_cast<double>(row.packets), static_cast<double>(row.bytes),
                      static_cast<double>(row.threshold), row.copy_count);
  }
};

// Routers with the production sampler, whose samples go to one store. Router N names its ports
// "N-1" and "N-2".
class SampledNetwork {
 public:
  SampledNetwork(size_t router_count, uint8_t seed) : hasher_(HashKey{seed}) {
    while (samplers_.size() < router_count) {
      samplers_.emplace_back(Timing(), seed * router_count + samplers_.size())
          .start_epoch(Timing().get_start_us(epoch_));
    }
  }

  MemoryObjectStore& get_store() { return store_; }

  void send_packet(const SentPacket& packet) {
    capture_packet(packet, SampleDirection::kEntering);
    if (is_router(packet.egress)) capture_packet(packet, SampleDirection::kLeaving);
  }

  void capture_packet(const SentPacket& sent, SampleDirection direction) {
    const FlowKey key{{10}, {20}, sent.src_port, sent.dst_port, IPPROTO_UDP};
    Frame frame = build_ip_headers(key, sent.length);
    store_big_endian_16(frame, 4, sent.identification);
    const bool is_entering = direction == SampleDirection::kEntering;
    const router::Packet packet{.time_us = Timing().get_start_us(epoch_) + sent.offset_us,
                                .data = frame.data(),
                                .size = static_cast<uint16_t>(frame.size()),
                                .previous = is_entering ? kNoRouter : sent.ingress,
                                .next = is_entering ? sent.egress : kNoRouter,
                                .input_port = is_entering ? sent.port : router::kNoPort,
                                .output_port = is_entering ? router::kNoPort : sent.port};
    router::ParsedPacket parsed;
    router::PacketDetails details;
    router::ParseStatusCounts counts{};
    router::parse_packets({&packet, 1}, &parsed, &details, counts);
    const FlowHash hash = hasher_.hash_key(key);
    samplers_[is_entering ? sent.ingress : sent.egress].add_packets(
        {{&parsed, 1}, &details, &hash, &packet});
  }

  // The sample of `silent_router` is lost.
  void finish_epoch(RouterId silent_router = kNoRouter) {
    ++epoch_;
    for (RouterId router = 0; router < samplers_.size(); ++router) {
      EdgeSample sample = samplers_[router].take_sample();
      sample.observed_us = Timing().epoch_us;
      sample.port_names = {"", fmt::format("{}-1", router), fmt::format("{}-2", router)};
      samplers_[router].start_epoch(Timing().get_start_us(epoch_));
      if (router == silent_router) continue;
      store_.write_quorum({{epoch_, ObjectKind::kEdgeSample, router, 1, 1},
                           SharedBytes(encode_edge_sample(std::move(sample)))});
    }
  }

  // Over the finished epochs, by the result of `get_key` for a row.
  template <typename KeyGetter>
  std::map<uint64_t, SampledSum> sum_rows(SampleEnds ends, KeyGetter get_key) {
    const std::vector<RouterId> routers = list_router_ids(samplers_.size());
    std::map<uint64_t, SampledSum> sums;
    scan_samples(store_, {ends, kFirstSampledEpoch, epoch_ - 1, routers, routers},
                 [&](const SampleRows& rows, size_t /*thread_index*/) {
                   for (const WeightedPacket& row : rows.packets) sums[get_key(row)].add_row(row);
                 });
    return sums;
  }

 private:
  Epoch epoch_ = kFirstSampledEpoch;
  FlowHasher hasher_;
  std::deque<router::EdgeSampler> samplers_;
  MemoryObjectStore store_;
};

}  // namespace flowstitch::collector
