// Writes generated long-term totals of today and of DAY_COUNT earlier days directly into a
// collector's data directory:
//   write_totals DATA_DIRECTORY DAY_COUNT ROUTER_COUNT SEED
// Rates are skewed, have a daily cycle, growth and 5% of noise, and the small ports, prefixes and
// pairs change places. The sixth hour of the tenth newest day is an outage. Prints the mean bytes
// per day of each kind of file, and the CPU seconds per day that a replica spends on them.
#include <cmath>
#include <filesystem>
#include <random>

#include "collector/billing/billing_object.h"
#include "collector/billing/billing_store.h"
#include "collector/replication/local_store.h"
#include "collector/totals/day_file.h"
#include "collector/totals/series_keys.h"
#include "collector/totals/totals_saver.h"

namespace flowstitch::collector {
namespace {

constexpr Timing kGeneratedTiming;
constexpr uint64_t kStepEpochCount = kFiveMinutesUs / kGeneratedTiming.epoch_us;
// Both are those of `generate --family hierarchy`, which has 337 edge routers among 400.
constexpr double kLinksPerRouter = 7.6;
constexpr double kEdgeShare = 0.84;
constexpr size_t kMaxWriterThreadCount = 8;

struct GeneratedSeries {
  std::string key;
  double step_bytes = 0;
};
using GeneratedTables = std::array<std::vector<GeneratedSeries>, kSeriesTableCount>;

GeneratedTables make_series(size_t router_count) {
  GeneratedTables tables;
  const auto add_series = [&](SeriesTable table, std::string key, double max_bps, double skew) {
    const double bps = max_bps / std::pow(static_cast<double>(tables[table].size() + 1), skew);
    tables[table].push_back({std::move(key), bps * convert_to_seconds(kFiveMinutesUs) / 8});
  };
  const auto make_hops = [&](size_t index) {
    return make_hops_key(index % router_count, (index + 1 + index / router_count) % router_count);
  };
  const auto routers = static_cast<double>(router_count);
  for (size_t index = 0;
       index < static_cast<size_t>(std::min(kLinksPerRouter, routers - 1) * routers); ++index) {
    add_series(kLinkSeries, make_hops(index), 2e11, 0.7);
  }
  for (size_t index = 0; index < 4 * static_cast<size_t>(kEdgeShare * routers); ++index) {
    add_series(
        kPortSeries,
        make_port_key(index / 4, index / 2 % 2 == 0 ? "customer-1" : "peer-1", index % 2 == 1),
        1e11, 0.7);
  }
  for (size_t index = 0; index < std::min<size_t>(8, router_count - 1) * router_count; ++index) {
    add_series(kPairSeries, make_hops(index), 5e10, 0.7);
  }
  for (const uint64_t protocol : {6, 17, 50, 47, 1, 58}) {
    add_series(kProtocolSeries, make_protocol_key(protocol), 1e12, 2);
  }
  for (uint64_t index = 0; index < std::min(4 * kKeptSeriesCount, 8 * router_count); ++index) {
    for (const SeriesTable table : {kSourcePortSeries, kDestinationPortSeries}) {
      add_series(table, make_service_key(6, 443 + 101 * index), 3e11, 1);
    }
    for (const SeriesTable table : {kSourcePrefixSeries, kDestinationPrefixSeries}) {
      add_series(table, make_prefix_key(uint64_t{4} << 48 | (0x0A0000 + 37 * index) << 24), 5e10,
                 0.8);
    }
  }
  return tables;
}

pb::Totals make_piece(const GeneratedTables& tables, size_t router_count, int64_t start_us,
                      double growth, std::mt19937_64& random) {
  pb::Totals totals = make_empty_totals(start_us, kFiveMinutesUs, 1);
  totals.set_first_epoch(kGeneratedTiming.get_epoch(start_us));
  totals.set_first_stored_epoch(totals.first_epoch());
  totals.set_last_epoch(totals.first_epoch() + kStepEpochCount - 1);
  totals.set_version(start_us);
  const double factor =
      growth * (1 + 0.4 * std::sin(2 * M_PI * static_cast<double>(start_us % kDayUs) / kDayUs));
  for (size_t table = 0; table < kSeriesTableCount; ++table) {
    std::lognormal_distribution noise(0.0, table < kPairSeries ? 0.05 : 0.3);
    CellsByKey cells;
    Cell sum{.incomplete_count = table == kPortSeries ? kStepEpochCount : 0,
             .epoch_count = kStepEpochCount};
    for (const auto& [key, step_bytes] : tables[table]) {
      Cell cell{static_cast<uint64_t>(step_bytes * factor * noise(random))};
      cell.packets = cell.bytes / (700 + random() % 50);
      if (table >= kPairSeries) cell.flow_count = cell.packets / (1000 + random() % 50) + 1;
      if (table == kPairSeries) cell.sample_count = cell.bytes >> 25;
      sum.add_cell(cell);
      cell.incomplete_count = -sum.incomplete_count;
      cells[key] = cell;
    }
    if (table > kPairSeries) sum.expected_coverage_ppm = kStepEpochCount * kPartsPerMillion;
    if (table > kPairSeries) sum.max_uncovered_ppm = kPartsPerMillion / 10;
    cells[""] = sum;
    keep_largest_series(cells,
                        get_kept_series_count(static_cast<SeriesTable>(table), router_count));
    totals.set_tables(static_cast<int>(table), encode_table(cells));
  }
  return totals;
}

class DayWriter {
 public:
  explicit DayWriter(std::string directory) : directory_(std::move(directory)) {}

  EpochDigest write_objects(Resolution resolution, std::span<const pb::Totals> parts) {
    const Epoch partition = get_totals_partition(resolution, parts[0].start_us() / kDayUs);
    std::vector<ObjectRecord> records;
    for (const pb::Totals& part : parts) {
      const auto [id, content] =
          make_billing_object(partition, ObjectKind::kLongTermTotals, 0, part.SerializeAsString());
      records.push_back(
          {{id, compute_checksum(content.view()), static_cast<uint32_t>(content.size())}, content});
    }
    const std::scoped_lock lock(mutex_);
    store_.write_objects(std::move(records));
    store_.write_index_files();
    return {partition, store_.sum_digests(partition, partition)};
  }

  // With its day file.
  void write_partition(Resolution resolution, std::span<const pb::Totals> parts) {
    const auto [partition, digest] = write_objects(resolution, parts);
    for (const pb::Totals& part : parts) object_bytes[resolution] += part.ByteSizeLong();
    const std::string cache =
        fmt::format("{}/{}/cache", directory_, get_epoch_directory(partition));
    std::filesystem::create_directory(cache);
    const int64_t start_us = read_clock_us(CLOCK_THREAD_CPUTIME_ID);
    write_day_file(cache, kGeneratedTiming, digest, parts);
    cpu_us += read_clock_us(CLOCK_THREAD_CPUTIME_ID) - start_us;
    file_bytes[resolution] += std::filesystem::file_size(cache + "/totals.day");
  }

  ByResolution<std::atomic<uint64_t>> object_bytes{};
  ByResolution<std::atomic<uint64_t>> file_bytes{};
  std::atomic<int64_t> cpu_us = 0;

 private:
  const std::string directory_;
  const std::unique_ptr<Disk> disk_ = open_disk(directory_);
  std::mutex mutex_;
  LocalStore store_{*disk_};
};

void write_totals(const std::vector<std::string>& arguments) {
  DayWriter writer(arguments.at(0));
  const size_t day_count = std::stoul(arguments.at(1));
  const size_t router_count = std::stoul(arguments.at(2));
  const uint64_t seed = std::stoull(arguments.at(3));
  const GeneratedTables tables = make_series(router_count);
  const int64_t today = read_clock_us() / kDayUs;
  run_tasks(day_count, {get_usable_core_count(kMaxWriterThreadCount)},
            [&](size_t age, size_t /*thread_index*/) {
              std::mt19937_64 random(seed * day_count + age);
              const int64_t day_us = (today - 1 - static_cast<int64_t>(age)) * kDayUs;
              std::vector<pb::Totals> parts;
              for (int64_t offset_us = 0; offset_us < kDayUs; offset_us += kFiveMinutesUs) {
                if (age == 9 && offset_us / kHourLengthUs == 5) continue;
                parts.push_back(make_piece(tables, router_count, day_us + offset_us,
                                           std::pow(0.999, age), random));
              }
              writer.write_partition(kFiveMinutes, parts);
              const int64_t start_us = read_clock_us(CLOCK_THREAD_CPUTIME_ID);
              const pb::Totals hourly = sum_hours(kGeneratedTiming, parts);
              writer.cpu_us += read_clock_us(CLOCK_THREAD_CPUTIME_ID) - start_us;
              writer.write_partition(kHourly, {&hourly, 1});
            });
  fmt::print(
      R"({{"five_minute_bytes": {}, "five_minute_file_bytes": {}, "hourly_bytes": {}, "hourly_file_bytes": {}, "cpu_seconds": {}}})"
      "\n",
      writer.object_bytes[kFiveMinutes] / day_count, writer.file_bytes[kFiveMinutes] / day_count,
      writer.object_bytes[kHourly] / day_count, writer.file_bytes[kHourly] / day_count,
      convert_to_seconds(writer.cpu_us) / static_cast<double>(day_count));
}

}  // namespace
}  // namespace flowstitch::collector

int main(int argument_count, char** arguments) {
  flowstitch::collector::write_totals({arguments + 1, arguments + argument_count});
}
