#include <fmt/core.h>

#include <random>

#include "common/base/hash_ranges.h"
#include "common/base/time.h"
#include "common/protocol/manifest.h"
#include "router/sampling/claim_ledger.h"

namespace flowstitch::router {
namespace {

constexpr int64_t kEpochUs = 60 * kSecondUs;
constexpr double kChangedContextShare = 0.05;  // Of each version.

HashRanges draw_ranges(std::mt19937& random) {
  constexpr uint64_t kSliceCount = 64;
  constexpr uint64_t kSliceWidth = kHashSpaceSize / kSliceCount;
  HashRanges ranges;
  for (uint64_t count = 1 + random() % 4; count > 0; --count) {
    const uint64_t first = random() % kSliceCount;
    const uint64_t end = std::min(first + 1 + random() % 8, kSliceCount);
    ranges.push_back({first * kSliceWidth, end * kSliceWidth});
  }
  return normalize_ranges(ranges);
}

// Each version deactivates the one before its predecessor.
ClaimLedger build_ledger(uint32_t context_count, uint32_t version_count) {
  std::mt19937 random(1);
  ClaimLedger ledger;
  RouterAssignment assignment;
  RangesByHops ranges;
  for (uint32_t number = 1; number <= version_count; ++number) {
    for (uint32_t hops = 0; hops < context_count; ++hops) {
      if (number == 1 || std::bernoulli_distribution(kChangedContextShare)(random))
        ranges[hops] = draw_ranges(random);
    }
    if (assignment.versions.size() == 2) assignment.versions.erase(assignment.versions.begin());
    assignment.versions.push_back(
        std::make_shared<RouterVersion>(RouterVersion{number, 0, ranges}));
    ledger.apply_assignment(assignment, kEpochUs * (number - 1) / version_count);
    ledger.revoke_optional_claims();
  }
  return ledger;
}

pb::Manifest write_manifest(const ClaimLedger& ledger) {
  pb::Manifest manifest;
  manifest.set_format_version(2);
  manifest.set_retained_share(1);
  ledger.write_claims(0, kEpochUs, manifest);
  return manifest;
}

double measure_mean_cpu_us(const auto& run_once) {
  constexpr int64_t kDurationUs = 100 * kMillisecondUs;
  const int64_t start_us = read_clock_us(CLOCK_THREAD_CPUTIME_ID);
  for (int count = 1;; ++count) {
    run_once();
    const int64_t elapsed_us = read_clock_us(CLOCK_THREAD_CPUTIME_ID) - start_us;
    if (elapsed_us >= kDurationUs) return static_cast<double>(elapsed_us) / count;
  }
}

void print_row(uint32_t context_count, uint32_t version_count) {
  const ClaimLedger ledger = build_ledger(context_count, version_count);
  pb::Manifest manifest = write_manifest(ledger);
  const std::string format_2 = manifest.SerializeAsString();
  downgrade_manifest(manifest);
  const std::string format_1 = manifest.SerializeAsString();
  const auto measure_decoding_us = [](const std::string& content) {
    return measure_mean_cpu_us([&] { decode_claims(decode_manifest(content)); });
  };
  fmt::print("{:8} {:8} {:8} {:8} {:12.1f} {:12.1f} {:12.1f}\n", context_count, version_count,
             format_1.size(), format_2.size(), measure_decoding_us(format_1),
             measure_decoding_us(format_2), measure_mean_cpu_us([&] { write_manifest(ledger); }));
}

}  // namespace
}  // namespace flowstitch::router

int main() {
  fmt::print("contexts versions  bytes_1  bytes_2  decode_1_us  decode_2_us   write_2_us\n");
  for (const uint32_t context_count : {40, 1000}) {
    for (const uint32_t version_count : {1, 10, 50})
      flowstitch::router::print_row(context_count, version_count);
  }
}
