#include "collector/top/top_summary.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <ranges>
#include <utility>

#include "collector/top/report_reader.h"
#include "collector/top/threshold_table.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kMaxIngressCount = 10;
// An address is worth counting exactly if its estimate reaches this share of what a row needs.
constexpr double kMinPinnedShare = 0.5;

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
  TopRates estimates{};
};

struct RankedAddress {
  double rank;
  const NumericAddress* address;
  const TopTotals* totals;
};

// Both are about the addresses with one hash, in the unit of TopSummarizer::compute_rank.
struct FilterCell {
  float estimate_sum = 0;     // No address has a greater estimate or lower bound.
  float max_lower_bound = 0;  // One address has at least this lower bound.
};

struct RowDetails {
  std::array<absl::flat_hash_map<uint32_t, uint64_t>, kTopFieldCount> votes;  // By value.
  std::map<std::pair<RouterId, std::string>, int64_t> ingress_packet_counts;
};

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
        has_min_rates_(!query.thresholds.empty() || query.min_rates != TopMinRates()),
        thresholds_(query),
        reader_(query.direction) {}

  TopSummary summarize(std::span<const NumericAddress> pinned_addresses) && {
    add_reports();
    add_addresses(compute_min_estimate());
    select_rows();
    if (!summary_.rows.empty()) add_details();
    select_pins(pinned_addresses);
    return std::move(summary_);
  }

 private:
  // With minimums, the greatest ratio of a rate to its minimum, and otherwise the sorted rate.
  double compute_rank(const TopRates& rates, const TopMinRates& min_rates) const {
    if (!has_min_rates_) return rates[query_.order];
    double ratio = 0;
    for (size_t metric = 0; metric < kTopMetricCount; ++metric) {
      const std::optional<double>& min_rate = min_rates[metric];
      if (min_rate) ratio = std::max(ratio, *min_rate == 0 ? 1 : rates[metric] / *min_rate);
    }
    return ratio;
  }

  // At least the entry's lower bounds.
  TopRates estimate_rates(const pb::TopCounts& counts, int index) const {
    const double packet_count = std::max(counts.packet_counts(index), 1U);
    const double estimate = std::max<double>(counts.estimated_packet_counts(index), packet_count);
    const double factor = estimate / (packet_count * seconds_);
    return {estimate / seconds_, factor * 8 * static_cast<double>(counts.byte_counts(index)),
            factor * counts.flow_counts(index)};
  }

  void add_entry(const pb::TopCounts& counts, int index, TopTotals& totals) const {
    totals.add_counts(counts.packet_counts(index), counts.byte_counts(index),
                      counts.flow_counts(index), reader_.get_report().flow_weight());
  }

  FilterCell& find_cell(const NumericAddress& address) {
    return cells_[hash_(address) & (cells_.size() - 1)];
  }

  // Calls visit(RouterId, const NumericAddress&, int index) while `reader_` has the entry's report.
  template <typename Visitor>
  void visit_addresses(Visitor visit) {
    for (const auto& [router, bytes] : valid_reports_) {
      reader_.open_report(*bytes);
      for (int index = 0; index < reader_.get_address_count(); ++index) {
        visit(router, reader_.get_address(index), index);
      }
    }
  }

  // Most entries are samples of light addresses. The cells keep them out of `totals_`, which would
  // not fit in the processor's cache.
  void add_reports() {
    constexpr size_t kCellsPerRouter = 32;
    cells_.resize(std::bit_ceil(kCellsPerRouter * routers_.size() + 4 * query_.limit));
    TopTotals total;
    uint64_t max_packet_error = 0;
    for (const RouterTopReports& router : routers_) {
      TopWindow valid_count = 0;
      bool has_drops = false;
      for (const SharedBytes& bytes : router.reports) {
        const pb::TopCounts* counts = reader_.open_report(bytes) ? reader_.read_counts() : nullptr;
        if (counts == nullptr) continue;
        valid_reports_.emplace_back(router.router, &bytes);
        ++valid_count;
        const pb::TopReport& report = reader_.get_report();
        has_drops |= report.has_drops();
        max_packet_error += reader_.get_list().max_packet_error();
        total.add_counts(report.packet_count(), report.byte_count(), report.flow_count(),
                         report.flow_weight());
        add_to_cells(*counts);
      }
      if (valid_count < query_.window_count) summary_.missing_routers.push_back(router.router);
      if (has_drops) summary_.dropping_routers.push_back(router.router);
    }
    summary_.total = total.compute_rates(seconds_);
    summary_.max_error_packets_per_second = static_cast<double>(max_packet_error) / seconds_;
  }

  void add_to_cells(const pb::TopCounts& counts) {
    for (int index = 0; index < reader_.get_address_count(); ++index) {
      const NumericAddress address = reader_.get_address(index);
      const TopMinRates* min_rates = thresholds_.find_min_rates(address);
      if (min_rates == nullptr) continue;
      FilterCell& cell = find_cell(address);
      cell.estimate_sum +=
          static_cast<float>(compute_rank(estimate_rates(counts, index), *min_rates));
      if (has_min_rates_) continue;
      TopTotals totals;
      add_entry(counts, index, totals);
      const auto lower_bound = static_cast<float>(totals.compute_rates(seconds_)[query_.order]);
      cell.max_lower_bound = std::max(cell.max_lower_bound, lower_bound);
    }
  }

  // An address with a lower estimate gets neither a row nor a pin.
  double compute_min_estimate() const {
    if (has_min_rates_) return kMinPinnedShare;
    std::vector<float> bounds(cells_.size());
    std::ranges::transform(cells_, bounds.begin(), &FilterCell::max_lower_bound);
    const auto first_omitted = bounds.begin() + static_cast<ptrdiff_t>(query_.limit);
    std::ranges::nth_element(bounds, first_omitted, std::greater());
    return kMinPinnedShare * *first_omitted;
  }

  void add_addresses(double min_estimate) {
    visit_addresses([&](RouterId /*router*/, const NumericAddress& address, int index) {
      if (find_cell(address).estimate_sum < min_estimate ||
          thresholds_.find_min_rates(address) == nullptr) {
        return;
      }
      const pb::TopCounts& counts = *reader_.read_counts();
      TopTotals& totals = totals_[address];
      add_entry(counts, index, totals);
      std::ranges::transform(totals.estimates, estimate_rates(counts, index),
                             totals.estimates.begin(), std::plus());
      ++totals.entry_count;
    });
  }

  void select_rows() {
    std::vector<RankedAddress> listed;
    for (const auto& [address, totals] : totals_) {
      const TopRates rates = totals.compute_rates(seconds_);
      if (has_min_rates_ && compute_rank(rates, *thresholds_.find_min_rates(address)) < 1) continue;
      listed.push_back({rates[query_.order], &address, &totals});
    }
    summary_.is_truncated = listed.size() > query_.limit;
    keep_greatest(query_.limit, listed);
    for (const auto& [rank, address, totals] : listed) {
      summary_.rows.push_back(
          {*address, totals->compute_rates(seconds_), totals->estimates[kTopPackets]});
    }
  }

  void add_details() {
    TopAddressMap<RowDetails> details;
    for (const TopRow& row : summary_.rows) details[row.address];
    visit_addresses([&](RouterId router, const NumericAddress& address, int index) {
      const auto entry = details.find(address);
      if (entry != details.end()) add_entry_details(router, index, entry->second);
    });
    for (TopRow& row : summary_.rows) write_details(details[row.address], row);
  }

  void add_entry_details(RouterId router, int index, RowDetails& row) {
    const pb::TopDetails* details = reader_.read_details();
    if (details == nullptr) return;
    for (int field = 0; field < kTopFieldCount; ++field) {
      const int offset = index * TopReportReader::kMajorityValueCount + 2 * field;
      row.votes[field][details->majorities(offset)] += details->majorities(offset + 1);
    }
    const auto get_triple = [&](int number) {
      return &details->ingress_ports()[number * TopReportReader::kIngressValueCount];
    };
    const int triple_count = details->ingress_ports_size() / TopReportReader::kIngressValueCount;
    int64_t other_packet_count = reader_.read_counts()->packet_counts(index);
    const auto numbers = std::views::iota(0, triple_count);
    for (const int number :
         std::ranges::equal_range(numbers, static_cast<uint32_t>(index), {},
                                  [&](int other) { return get_triple(other)[0]; })) {
      const uint32_t* triple = get_triple(number);
      if (std::cmp_greater_equal(triple[1], details->port_names_size())) continue;
      row.ingress_packet_counts[{router, details->port_names(static_cast<int>(triple[1]))}] +=
          triple[2];
      other_packet_count -= triple[2];
    }
    if (other_packet_count > 0) row.ingress_packet_counts[{router, ""}] += other_packet_count;
  }

  void write_details(const RowDetails& details, TopRow& row) const {
    constexpr double kMinMainShare = 0.2;
    for (size_t field = 0; field < kTopFieldCount && !details.votes[field].empty(); ++field) {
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
    const double least_row_rate =
        summary_.is_truncated ? summary_.rows.back().rates[query_.order] : 0;
    const auto is_pinned = [&](const NumericAddress& address) {
      return std::ranges::binary_search(pinned_addresses, address);
    };
    std::vector<RankedAddress> candidates;
    for (const auto& [address, totals] : totals_) {
      const double rank = compute_rank(totals.estimates, *thresholds_.find_min_rates(address));
      const bool is_undercounted = totals.estimates[kTopPackets] * seconds_ >=
                                   kMinUndercount * static_cast<double>(totals.packet_count);
      if (totals.entry_count >= 2 && (!has_min_rates_ || rank >= kMinPinnedShare) &&
          totals.estimates[query_.order] >= kMinPinnedShare * least_row_rate &&
          (is_undercounted || is_pinned(address))) {
        candidates.push_back({rank, &address, &totals});
      }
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
  const ThresholdTable thresholds_;
  TopReportReader reader_;
  std::vector<std::pair<RouterId, const SharedBytes*>> valid_reports_;
  const TopAddressHash hash_;
  std::vector<FilterCell> cells_;
  TopAddressMap<TopTotals> totals_;
  TopSummary summary_;
};

}  // namespace

TopSummary summarize_top_reports(std::span<const RouterTopReports> routers, const TopQuery& query,
                                 std::span<const NumericAddress> pinned_addresses) {
  return TopSummarizer(routers, query).summarize(pinned_addresses);
}

}  // namespace flowstitch::collector
