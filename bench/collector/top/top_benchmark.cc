// Adds up one second of reports from 2,000 routers. At each, 40,000 packets per second enter, with
// Zipf-distributed addresses, and 50 of them belong to one attack.
#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "collector/top/top_summary.h"
#include "router/top/report_builder.h"

namespace flowstitch::collector {
namespace {

constexpr RouterId kRouterCount = 2000;
constexpr TopWindow kWindowCount = 4;
constexpr size_t kBatchSize = 200;
constexpr size_t kBatchesPerWindow = 50;
constexpr uint32_t kVictim = 0xC0000201;

IpAddress make_address(uint32_t number) {
  return NumericAddress{4, uint64_t{number} << 32}.get_bytes();
}

// Most of a router's busy addresses are its own.
IpAddress draw_address(RouterId router, std::mt19937_64& random) {
  const auto rank =
      static_cast<uint32_t>(std::exp(std::uniform_real_distribution(2., 14.)(random)));
  return make_address(mix_hash(router % 500, rank));
}

RouterTopReports generate_reports(RouterId router, std::mt19937_64& random) {
  RouterTopReports result{router};
  const std::vector<std::string> port_names = {"", "transit-1", "transit-2", "peering"};
  router::TopCounter counter(0, random(), [&](TopWindow, const auto& counts, bool /*has_drops*/) {
    result.reports.emplace_back(build_top_report(counts, port_names, random).SerializeAsString());
  });
  std::array<router::ParsedPacket, kBatchSize> packets;
  std::array<float, kBatchSize> new_flow_counts{};
  std::array<uint16_t, kBatchSize> indexes{};
  std::iota(indexes.begin(), indexes.end(), 0);
  for (size_t batch = 0; batch < kWindowCount * kBatchesPerWindow; ++batch) {
    for (size_t index = 0; index < kBatchSize; ++index) {
      const auto port = static_cast<uint16_t>(random());
      packets[index] = {
          .key = {draw_address(router, random), draw_address(router, random), 443, port, 6},
          .ip_length = static_cast<uint32_t>(40 + random() % 1460),
          .time_us = static_cast<int64_t>(batch / kBatchesPerWindow) * kTopWindowUs,
          .input_port = static_cast<uint16_t>(1 + port % 3)};
      new_flow_counts[index] = random() % 8 == 0;
      if (random() % 800 == 0) packets[index].key.dst_addr = make_address(kVictim);
    }
    counter.add_packets(packets.data(), new_flow_counts.data(), indexes);
  }
  counter.close_windows(kWindowCount * kTopWindowUs);
  return result;
}

int run_benchmark() {
  std::mt19937_64 random(1);
  std::vector<RouterTopReports> routers;
  size_t byte_count = 0;
  for (RouterId router = 0; router < kRouterCount; ++router) {
    routers.push_back(generate_reports(router, random));
    for (const SharedBytes& report : routers.back().reports) byte_count += report.size();
  }
  fmt::print("{} bytes per router and second\n", byte_count / kRouterCount);
  const NumericAddress victim = make_numeric_address(make_address(kVictim), 4);
  for (const auto& [name, query] : {std::pair("watch", TopQuery{.window_count = kWindowCount,
                                                       .min_rates = {50'000, 1e9},
                                                       .limit = 10'000}),
                                    {"top", TopQuery{.window_count = kWindowCount}}}) {
    std::vector<int64_t> times_us;
    for (int repeat = 0; repeat < 9; ++repeat) {
      const int64_t start_us = read_clock_us(CLOCK_THREAD_CPUTIME_ID);
      const TopSummary summary = summarize_top_reports(routers, query, {});
      times_us.push_back(read_clock_us(CLOCK_THREAD_CPUTIME_ID) - start_us);
      if (summary.pinned_addresses.empty() || summary.pinned_addresses.front() != victim) {
        fmt::print(stderr, "the attack's destination is not the first pinned address\n");
        return 1;
      }
    }
    std::ranges::sort(times_us);
    fmt::print("{}: {} to {}, median {} CPU us per answer\n", name, times_us.front(),
               times_us.back(), times_us[times_us.size() / 2]);
  }
  return 0;
}

}  // namespace
}  // namespace flowstitch::collector

int main() { return flowstitch::collector::run_benchmark(); }
