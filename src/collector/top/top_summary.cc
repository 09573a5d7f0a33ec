#include "collector/top/top_summary.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <map>

#include "common/protocol/top.pb.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kMaxIngressCount = 10;
constexpr int kMajorityValueCount = 2 * kTopFieldCount;
constexpr int kIngressValueCount = 3;

struct TopAddressHash {
  size_t operator()(const NumericAddress& address) const { return hash_address(seed, address); }
  uint64_t seed = generate_hash_seed();
};

template <typename Value>
using TopAddressMap = absl::flat_hash_map<NumericAddress, Value, TopAddressHash>;

struct TopTotals {
  // A flow count is a sum of samples, each of which stands for at most `flow_weight` flows.
  void add_counts(uint64_t packets, uint64_t bytes, float flows, float flow_weight) {
    packet_count += packets;
    byte_count += bytes;
    flow_count += flows;
    flow_variance += flows * std::max(flow_weight - 1, 0.F);
  }

  TopRates compute_rates(double seconds) const {
    constexpr double kStandardDeviationCount = 3;
    const auto packets = static_cast<double>(packet_count);
    const double flows = flow_count - kStandardDeviationCount * std::sqrt(flow_variance);
    return {packets / seconds, 8 * static_cast<double>(byte_count) / seconds,
            std::clamp(flows, 0.0, packets) / seconds};
  }

  uint64_t packet_count = 0;
  uint64_t byte_count = 0;
  double flow_count = 0;
  float flow_variance = 0;
  uint32_t entry_count = 0;
  uint64_t estimated_packet_count = 0;
};

struct RankedAddress {
  double rank;
  const NumericAddress* address;
  const TopTotals* totals;
};

struct RowDetails {
  std::array<absl::flat_hash_map<uint32_t, uint64_t>, kTopFieldCount> votes;  // By value.
  std::map<std::pair<RouterId, std::string>, int64_t> ingress_packet_counts;
};

bool is_valid_count(float count) { return std::isfinite(count) && count >= 0; }

// Returns the list of `direction`, or null if `bytes` is malformed.
const pb::TopAddresses* parse_top_report(const SharedBytes& bytes, TopDirection direction,
                                         pb::TopReport& report) {
  if (!report.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return nullptr;
  const pb::TopAddresses& list =
      direction == kTopSources ? report.sources() : report.destinations();
  const int count = list.packet_counts_size();
  const int64_t ipv6_count = count - int64_t{list.ipv4_count()};
  const bool is_valid = ipv6_count >= 0 &&
                        list.addresses().size() ==
                            list.ipv4_count() * sizeof(uint32_t) + ipv6_count * sizeof(IpAddress) &&
                        list.byte_counts_size() == count && list.flow_counts_size() == count &&
                        list.estimated_packet_counts_size() == count &&
                        list.majorities_size() == kMajorityValueCount * count &&
                        list.ingress_ports_size() % kIngressValueCount == 0 &&
                        is_valid_count(report.flow_count()) &&
                        is_valid_count(report.flow_weight()) &&
                        std::ranges::all_of(list.flow_counts(), is_valid_count);
  return is_valid ? &list : nullptr;
}

NumericAddress read_top_address(const pb::TopAddresses& list, size_t index) {
  const size_t ipv4_count = list.ipv4_count();
  const char* bytes = list.addresses().data();
  if (index < ipv4_count) {
    uint32_t address = 0;
    memcpy(&address, bytes + index * sizeof(address), sizeof(address));
    return {4, uint64_t{be32toh(address)} << kIpv4BitCount};
  }
  IpAddress address;
  memcpy(&address, bytes + ipv4_count * sizeof(uint32_t) + (index - ipv4_count) * sizeof(address),
         sizeof(address));
  return make_numeric_address(address, 6);
}

// Moves the `count` greatest to the front, descending, and removes the others.
void keep_greatest(size_t count, std::vector<RankedAddress>& addresses) {
  const auto end = addresses.begin() + static_cast<ptrdiff_t>(std::min(count, addresses.size()));
  std::ranges::partial_sort(addresses, end, [](const auto& first, const auto& second) {
    return std::tie(second.rank, *first.address) < std::tie(first.rank, *second.address);
  });
  addresses.erase(end, addresses.end());
}

class TopSummarizer {
 public:
  TopSummarizer(std::span<const RouterTopReports> routers, const TopQuery& query)
      : routers_(routers),
        query_(query),
        seconds_(convert_to_seconds(query.window_count * kTopWindowUs)),
        has_min_rates_(std::ranges::count(query.min_rates, std::optional<double>()) <
                       kTopMetricCount),
        prefixes_(query.prefixes) {
    // Prefixes are nested or disjoint, so only the outermost ones remain.
    std::ranges::sort(prefixes_, [](const AddressRange& first, const AddressRange& second) {
      return std::tie(first.first, second.last) < std::tie(second.first, first.last);
    });
    const auto nested = std::ranges::unique(
        prefixes_, [](const auto& outer, const auto& inner) { return inner.last <= outer.last; });
    prefixes_.erase(nested.begin(), nested.end());
  }

  TopSummary summarize(std::span<const NumericAddress> pinned_addresses) && {
    add_reports();
    select_rows();
    if (!summary_.rows.empty()) add_details();
    select_pins(pinned_addresses);
    return std::move(summary_);
  }

 private:
  bool matches_prefixes(const NumericAddress& address) const {
    if (prefixes_.empty()) return true;
    const auto prefix = std::ranges::lower_bound(prefixes_, address, {}, &AddressRange::last);
    return prefix != prefixes_.end() && prefix->first <= address;
  }

  // The greatest ratio of a rate to its minimum.
  double compare_with_min_rates(const TopRates& rates) const {
    double ratio = 0;
    for (size_t metric = 0; metric < kTopMetricCount; ++metric) {
      const std::optional<double>& min_rate = query_.min_rates[metric];
      if (min_rate) ratio = std::max(ratio, *min_rate == 0 ? INFINITY : rates[metric] / *min_rate);
    }
    return ratio;
  }

  void add_reports() {
    TopTotals total;
    uint64_t max_packet_error = 0;
    for (const RouterTopReports& router : routers_) {
      TopWindow valid_count = 0;
      bool has_drops = false;
      for (const SharedBytes& bytes : router.reports) {
        const pb::TopAddresses* list = parse_top_report(bytes, query_.direction, report_);
        if (list == nullptr) continue;
        ++valid_count;
        has_drops |= report_.has_drops();
        max_packet_error += list->max_packet_error();
        total.add_counts(report_.packet_count(), report_.byte_count(), report_.flow_count(),
                         report_.flow_weight());
        add_addresses(*list);
      }
      if (valid_count < query_.window_count) summary_.missing_routers.push_back(router.router);
      if (has_drops) summary_.dropping_routers.push_back(router.router);
    }
    summary_.total = total.compute_rates(seconds_);
    summary_.max_error_packets_per_second = static_cast<double>(max_packet_error) / seconds_;
  }

  void add_addresses(const pb::TopAddresses& list) {
    for (int index = 0; index < list.packet_counts_size(); ++index) {
      const NumericAddress address = read_top_address(list, index);
      if (!matches_prefixes(address)) continue;
      TopTotals& totals = totals_[address];
      totals.add_counts(list.packet_counts(index), list.byte_counts(index), list.flow_counts(index),
                        report_.flow_weight());
      totals.estimated_packet_count += list.estimated_packet_counts(index);
      ++totals.entry_count;
    }
  }

  void select_rows() {
    std::vector<RankedAddress> listed;
    for (const auto& [address, totals] : totals_) {
      const TopRates rates = totals.compute_rates(seconds_);
      if (has_min_rates_ && compare_with_min_rates(rates) < 1) continue;
      listed.push_back({rates[query_.order], &address, &totals});
    }
    summary_.is_truncated = listed.size() > query_.limit;
    keep_greatest(query_.limit, listed);
    for (const auto& [rank, address, totals] : listed) {
      summary_.rows.push_back({*address, totals->compute_rates(seconds_),
                               static_cast<double>(totals->estimated_packet_count) / seconds_});
    }
  }

  // A second pass, because few of the addresses have a row.
  void add_details() {
    TopAddressMap<RowDetails> details;
    for (const TopRow& row : summary_.rows) details[row.address];
    for (const RouterTopReports& router : routers_) {
      for (const SharedBytes& bytes : router.reports) {
        const pb::TopAddresses* list = parse_top_report(bytes, query_.direction, report_);
        if (list != nullptr) add_list_details(router.router, *list, details);
      }
    }
    for (TopRow& row : summary_.rows) write_details(details[row.address], row);
  }

  void add_list_details(RouterId router, const pb::TopAddresses& list,
                        TopAddressMap<RowDetails>& details) const {
    int port_offset = 0;
    for (int index = 0; index < list.packet_counts_size(); ++index) {
      const auto entry = details.find(read_top_address(list, index));
      if (entry == details.end()) continue;
      auto& [votes, ingress_packet_counts] = entry->second;
      for (int field = 0; field < kTopFieldCount; ++field) {
        const int offset = index * kMajorityValueCount + 2 * field;
        votes[field][list.majorities(offset)] += list.majorities(offset + 1);
      }
      int64_t other_packet_count = list.packet_counts(index);
      for (; port_offset < list.ingress_ports_size(); port_offset += kIngressValueCount) {
        const uint32_t* triple = &list.ingress_ports()[port_offset];
        if (std::cmp_greater(triple[0], index)) break;
        const auto name = report_.port_names().find(triple[1]);
        if (std::cmp_less(triple[0], index) || name == report_.port_names().end()) continue;
        ingress_packet_counts[{router, name->second}] += triple[2];
        other_packet_count -= triple[2];
      }
      if (other_packet_count > 0) ingress_packet_counts[{router, ""}] += other_packet_count;
    }
  }

  void write_details(const RowDetails& details, TopRow& row) const {
    constexpr double kMinMainShare = 0.2;
    for (size_t field = 0; field < kTopFieldCount; ++field) {
      const auto& [value, votes] = *std::ranges::max_element(
          details.votes[field], {},
          [](const auto& entry) { return std::pair(entry.second, entry.first); });
      if (static_cast<double>(votes) / seconds_ >= kMinMainShare * row.rates[kTopPackets]) {
        row.main_values[field] = value;
      }
    }
    for (const auto& [key, packet_count] : details.ingress_packet_counts) {
      row.ingress_router_count += row.ingress.empty() || row.ingress.back().router != key.first;
      row.ingress.push_back({key.first, key.second, static_cast<double>(packet_count) / seconds_});
    }
    std::ranges::stable_sort(row.ingress, std::greater(), &TopIngress::packets_per_second);
    row.ingress.resize(std::min(row.ingress.size(), kMaxIngressCount));
  }

  // An address that is light at every router appears only in the samples of a few. If their
  // estimate could earn it a row, all routers count it exactly from then on.
  void select_pins(std::span<const NumericAddress> pinned_addresses) {
    constexpr size_t kMaxRequestPinCount = kMaxPinnedAddressCount / 2;
    constexpr size_t kMaxNewPinCount = 16;
    constexpr double kMinUndercount = 1.05;
    constexpr double kMinShareOfBar = 0.5;
    const double least_row_rate =
        summary_.is_truncated ? summary_.rows.back().rates[query_.order] : 0;
    const auto is_pinned = [&](const NumericAddress& address) {
      return std::ranges::binary_search(pinned_addresses, address);
    };
    std::vector<RankedAddress> candidates;
    for (const auto& [address, totals] : totals_) {
      if (totals.entry_count < 2) continue;
      const auto packet_count = static_cast<double>(std::max<uint64_t>(totals.packet_count, 1));
      const double factor = static_cast<double>(totals.estimated_packet_count) / packet_count;
      const TopRates estimates = {factor * packet_count / seconds_,
                                  factor * 8 * static_cast<double>(totals.byte_count) / seconds_,
                                  factor * std::min(totals.flow_count, packet_count) / seconds_};
      const double ratio = has_min_rates_ ? compare_with_min_rates(estimates) : INFINITY;
      if (ratio < kMinShareOfBar || estimates[query_.order] < kMinShareOfBar * least_row_rate ||
          (factor < kMinUndercount && !is_pinned(address))) {
        continue;
      }
      candidates.push_back(
          {std::isinf(ratio) ? estimates[query_.order] : ratio, &address, &totals});
    }
    keep_greatest(std::min(query_.limit + kMaxNewPinCount / 2, kMaxRequestPinCount), candidates);
    size_t new_count = 0;
    for (const RankedAddress& candidate : candidates) {
      if (!is_pinned(*candidate.address) && ++new_count > kMaxNewPinCount) continue;
      summary_.pinned_addresses.push_back(*candidate.address);
    }
    summary_.has_new_pins = new_count > 0;
  }

  const std::span<const RouterTopReports> routers_;
  const TopQuery& query_;
  const double seconds_;
  const bool has_min_rates_;
  std::vector<AddressRange> prefixes_;  // Sorted and disjoint.
  pb::TopReport report_;
  TopAddressMap<TopTotals> totals_;
  TopSummary summary_;
};

}  // namespace

TopSummary summarize_top_reports(std::span<const RouterTopReports> routers, const TopQuery& query,
                                 std::span<const NumericAddress> pinned_addresses) {
  return TopSummarizer(routers, query).summarize(pinned_addresses);
}

}  // namespace flowstitch::collector
