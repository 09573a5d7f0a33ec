// Skewed flow records for the ingest and query benchmarks.
#pragma once

#include <algorithm>
#include <cmath>
#include <random>
#include <vector>

#include "common/base/time.h"
#include "common/batch/numeric_key.h"

namespace flowstitch::collector {

inline constexpr size_t kRecordsPerRouter = 30'000;

// The address of popularity `rank`, from 1. Its bits are random, so no prefix helps compression.
inline IpAddress make_ranked_address(uint64_t seed, uint64_t rank, uint8_t ip_version) {
  const uint64_t bits = mix_hash(mix_hash(mix_hash(1, seed), rank), 1);
  if (ip_version == 4) return NumericAddress{4, bits << 32, 0}.get_bytes();
  return NumericAddress{6, bits >> 3 | uint64_t{1} << 61, mix_hash(bits, rank)}.get_bytes();
}

// A bijection whose results look random.
inline uint32_t permute_number(uint32_t number) {
  constexpr uint32_t kOddMultiplier = 0x9E3779B1;
  for (int round = 0; round < 3; ++round) number = (number ^ number >> 15) * kOddMultiplier;
  return number;
}

// Sources and destinations have log-uniform ranks up to a million, 15% of flows are IPv6, both
// ports are random, and packet counts are Pareto distributed.
inline std::vector<FlowRecord> generate_records(uint64_t seed, Epoch epoch, RouterId router,
                                                size_t record_count = kRecordsPerRouter) {
  std::mt19937_64 random(mix_hash(mix_hash(mix_hash(2, seed), epoch), router));
  const auto draw_share = [&] { return std::uniform_real_distribution<>()(random); };
  const auto draw_rank = [&](double limit) {
    return static_cast<uint32_t>(std::pow(limit, draw_share()));
  };
  const Timing timing;
  std::vector<FlowRecord> records(record_count);
  // Independent ports would give two records the same key in 4% of epochs of 5 million.
  uint32_t record_number = mix_hash(seed, epoch) + router * kRecordsPerRouter;
  for (FlowRecord& record : records) {
    FlowKey& key = record.key;
    key.ip_version = draw_share() < 0.15 ? 6 : 4;
    key.src_addr = make_ranked_address(seed, draw_rank(1e6), key.ip_version);
    key.dst_addr = make_ranked_address(seed, draw_rank(1e6), key.ip_version);
    const uint32_t ports = permute_number(record_number++);
    key.src_port = ports >> 16;
    key.dst_port = ports;
    const bool is_tcp = draw_share() < 0.8;
    key.protocol = is_tcp ? 6 : 17;
    record.tcp_flags = is_tcp ? random() % 32 : 0;
    record.context = {static_cast<RouterId>(draw_rank(12)), router,
                      static_cast<RouterId>(draw_rank(12))};
    record.version = 1;
    const auto ttl = static_cast<uint8_t>(64 - draw_rank(16));
    record.parts[0].ttl = {ttl, ttl};
    Counters& counters = record.parts[0];
    counters.packets = static_cast<uint64_t>(std::min(std::pow(1 - draw_share(), -1 / 1.2), 1e7));
    counters.bytes =
        static_cast<uint64_t>(static_cast<double>(counters.packets) * (60 + 1440 * draw_share()));
    counters.last_us = counters.first_us = timing.get_start_us(epoch) + random() % timing.epoch_us;
    if (counters.packets > 1)
      counters.last_us += random() % (timing.get_end_us(epoch) - counters.first_us);
  }
  return records;
}

}  // namespace flowstitch::collector
