// Parses, hashes, selects and counts 6 million shuffled Ethernet frames of 745,000 flows on 64
// contexts. Each context owns 20% of the hash space in 16 ranges, which fills a table of 150,000
// records. The frames exceed the processor's caches, as those from a network card would.
// With the argument `entering`, all packets come from outside, so the live view and the edge sample
// get them too. The argument `unsampled` omits the edge sample.
#include <fmt/core.h>
#include <unistd.h>

#include <numeric>
#include <set>
#include <utility>

#include "bench/router/metering/synthetic_trace.h"
#include "common/base/hash_ranges.h"
#include "router/sampling/sampler.h"
#include "router/top/report_builder.h"

namespace flowstitch::router {
namespace {

constexpr size_t kFlowCount = 745'000;
constexpr size_t kPacketCount = 6'000'000;
constexpr uint32_t kRecordBudget = 150'000;
constexpr RouterId kNeighborCount = 8;
constexpr uint64_t kRangeCount = 16;
constexpr size_t kEpochCount = 9;
constexpr HashKey kHashKey = {1, 2, 3};

struct Workload {
  RouterVersionPointer version;
  std::vector<uint8_t> frames;
  std::vector<Packet> packets;
  Counters expected;  // Of the selected packets.
};

std::vector<RouterId> list_previous_hops(bool is_entering) {
  std::vector<RouterId> hops(is_entering ? 1 : kNeighborCount);
  std::iota(hops.begin(), hops.end(), is_entering ? kNoRouter : 0);
  return hops;
}

RouterVersionPointer generate_version(bool is_entering, std::mt19937_64& random) {
  constexpr uint64_t kStride = kHashSpaceSize / kRangeCount;
  constexpr uint64_t kWidth = kStride / 5;
  RouterVersion version{.number = 1};
  for (const RouterId previous : list_previous_hops(is_entering)) {
    for (RouterId next = 0; next < kNeighborCount; ++next) {
      for (uint64_t index = 0; index < kRangeCount; ++index) {
        const uint64_t begin = index * kStride + random() % (kStride - kWidth);
        version.ranges[pack_hops(previous, next)].push_back({begin, begin + kWidth});
      }
    }
  }
  return std::make_shared<const RouterVersion>(std::move(version));
}

Workload generate_workload(bool is_entering) {
  const std::vector<RouterId> previous_hops = list_previous_hops(is_entering);
  std::mt19937_64 random(1);
  Workload workload{.version = generate_version(is_entering, random)};
  std::vector<FlowKey> keys(kFlowCount);
  std::ranges::generate(keys, [&] { return generate_flow_key(random); });
  FlowHasher hasher(kHashKey);
  workload.frames.reserve(kPacketCount * kSnapLength);
  workload.packets.reserve(kPacketCount);
  for (const uint32_t flow : generate_packet_flows(kFlowCount, kPacketCount, random)) {
    const size_t ip_length = generate_ip_length(random);
    Frame frame = build_captured_frame(keys[flow], ip_length);
    // The packets of a flow differ in the IPv4 identification, or in TCP's sequence number.
    store_big_endian_16(frame, keys[flow].ip_version == 4 ? 18 : 60, random());
    const Packet packet{.time_us = static_cast<int64_t>(workload.packets.size()),
                        .data = workload.frames.data() + workload.frames.size(),
                        .size = static_cast<uint16_t>(frame.size()),
                        .link_type = kLinkTypeEthernet,
                        .previous = previous_hops[flow % previous_hops.size()],
                        .next = static_cast<RouterId>(flow / kNeighborCount % kNeighborCount)};
    workload.packets.push_back(packet);
    workload.frames.insert(workload.frames.end(), frame.begin(), frame.end());
    if (contains_hash(workload.version->ranges.at(pack_hops(packet.previous, packet.next)),
                      hasher.hash_key(keys[flow]).position)) {
      ++workload.expected.packets;
      workload.expected.bytes += ip_length;
    }
  }
  return workload;
}

Counters sum_selected_packets(const Sampler& sampler) {
  Counters total{sampler.get_refusals().packet_count, sampler.get_refusals().byte_count};
  sampler.visit_records([&](const FlowRecord& record) {
    total.packets += record.sum_parts().packets;
    total.bytes += record.sum_parts().bytes;
  });
  return total;
}

int run_benchmark(bool is_entering, bool has_edge_sample) {
  const Workload workload = generate_workload(is_entering);
  std::mt19937_64 random(1);
  uint64_t entering_count = 0;
  const auto handle_window = [&](TopWindow, const WindowCounts& counts, bool /*has_drops*/) {
    entering_count += build_top_report(counts, {}, random).packet_count();
  };
  TopCounter top_counter(0, 1, handle_window);
  EdgeSampler edge_sampler(Timing(), 1);
  Sampler sampler({.record_budget = kRecordBudget,
                   .top_counter = &top_counter,
                   .edge_sampler = has_edge_sample ? &edge_sampler : nullptr},
                  kHashKey);
  sampler.set_claims({{workload.version->number, workload.version->ranges}});
  const std::string table_path = fmt::format("/dev/shm/flowstitch-benchmark-{}", getpid());
  std::vector<double> rates;
  for (size_t epoch = 0; epoch < kEpochCount; ++epoch) {
    const int64_t start_us = read_clock_us(CLOCK_THREAD_CPUTIME_ID);
    // As in a router, the table is a new file on a tmpfs. The previous one is freed after encoding.
    const RecordStore closed_records =
        sampler.start_epoch(0, create_record_store(kRecordBudget, table_path));
    sampler.get_meter().start_epoch(0);
    unlink(table_path.c_str());
    sampler.allow_huge_pages();
    top_counter = TopCounter(0, epoch, handle_window);
    sampler.process_packets(workload.packets);
    top_counter.close_windows(kPacketCount);
    const std::string sample = encode_edge_sample(edge_sampler.take_sample());
    const int64_t cpu_us = read_clock_us(CLOCK_THREAD_CPUTIME_ID) - start_us;
    rates.push_back(kPacketCount / static_cast<double>(cpu_us));
    if (sum_selected_packets(sampler) != workload.expected) {
      fmt::print(stderr, "the records do not sum to the selected packets and bytes\n");
      return 1;
    }
    if ((sample.size() > kMaxEdgeSampleBytes / 4) != (is_entering && has_edge_sample)) {
      fmt::print(stderr, "the edge sample has {} bytes\n", sample.size());
      return 1;
    }
    if (std::exchange(entering_count, 0) != (is_entering ? kPacketCount : 0)) {
      fmt::print(stderr, "the live view's reports do not sum to the entering packets\n");
      return 1;
    }
  }
  std::ranges::sort(rates);
  fmt::print("{} records, {:.1f}% of packets selected\n", sampler.get_record_count(),
             100.0 * static_cast<double>(workload.expected.packets) / kPacketCount);
  fmt::print("packet path: {:.1f} to {:.1f}, median {:.1f} M packets/CPU s\n", rates.front(),
             rates.back(), rates[rates.size() / 2]);
  return 0;
}

}  // namespace
}  // namespace flowstitch::router

int main(int argument_count, char** arguments) {
  const std::set<std::string_view> words(arguments + 1, arguments + argument_count);
  return flowstitch::router::run_benchmark(words.contains("entering"),
                                           !words.contains("unsampled"));
}
