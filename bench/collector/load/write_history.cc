// Writes synthetic batches, manifests and routes into a collector's data directory, and prints the
// expected answers as JSON. The second form prints the same flows as CSV instead.
//   write_history DATA_DIRECTORY SEED FIRST_EPOCH EPOCH_COUNT ROUTER_COUNT RECORDS_PER_ROUTER
//   write_history --csv          SEED FIRST_EPOCH EPOCH_COUNT ROUTER_COUNT RECORDS_PER_ROUTER
#include <fmt/compile.h>
#include <fmt/ranges.h>

#include <deque>
#include <map>
#include <unordered_map>

#include "bench/collector/load/synthetic_records.h"
#include "bench/collector/load/tree_routes.h"
#include "collector/replication/local_store.h"
#include "common/base/parallel.h"
#include "common/batch/address_range.h"
#include "common/batch/batch_encoder.h"
#include "common/protocol/format_versions.h"
#include "common/protocol/manifest.pb.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kMaxWriterThreadCount = 32;
constexpr Epoch kBeaconInterval = 5;
constexpr uint64_t kBeaconRank = 2'000'000;  // Beyond those of generate_records.
// The aggregations cover the last week, and the last day for sources.
constexpr std::array<size_t, 4> kGroupedEpochCounts = {10'080, 10'080, 1440, 10'080};

struct HistoryWorkload {
  uint64_t seed = 0;
  Epoch first_epoch = 0;
  size_t epoch_count = 0;
  size_t router_count = 0;
  size_t record_count = 0;

  AddressRange make_range(uint64_t rank, uint32_t prefix_length) const {
    return make_prefix_range(make_numeric_address(make_ranked_address(seed, rank, 4), 4),
                             prefix_length);
  }

  std::vector<FlowRecord> make_records(Epoch epoch, RouterId router) const {
    std::vector<FlowRecord> records = generate_records(seed, epoch, router, record_count);
    if (epoch % kBeaconInterval == 0 && router == mix_hash(seed, epoch) % router_count) {
      const auto is_ipv4 = [](const FlowRecord& record) { return record.key.ip_version == 4; };
      std::ranges::find_if(records, is_ipv4)->key.dst_addr =
          make_ranked_address(seed, kBeaconRank, 4);
    }
    return records;
  }
};

using BytesByKey = std::unordered_map<uint64_t, uint64_t>;

// A direct evaluation of the benchmark's queries.
struct ExpectedAnswers {
  explicit ExpectedAnswers(const HistoryWorkload& workload)
      : ranges{workload.make_range(kBeaconRank + 1, 32), workload.make_range(kBeaconRank, 32),
               workload.make_range(kBeaconRank, 24), workload.make_range(900'000, 32),
               workload.make_range(6000, 32)} {}

  // `epoch_age` is 0 in the last epoch.
  void add_record(const FlowRecord& record, size_t epoch_age) {
    const NumericKey key = make_numeric_key(record.key);
    for (size_t index = 0; index < ranges.size(); ++index) {
      const auto is_match = [&](const NumericAddress& address) {
        return ranges[index].first <= address && address <= ranges[index].last;
      };
      if (!is_match(key.source) && !is_match(key.destination)) continue;
      ++row_counts[index];
      byte_counts[index] += record.parts[0].bytes;
    }
    const std::array<uint64_t, 4> keys = {key.protocol, key.dst_port, hash_address(0, key.source),
                                          pack_hops(record.context.router, record.context.next)};
    for (size_t index = 0; index < keys.size(); ++index) {
      if (epoch_age < kGroupedEpochCounts[index])
        bytes[index][keys[index]] += record.parts[0].bytes;
    }
  }

  void add_answers(const ExpectedAnswers& other) {
    for (size_t index = 0; index < ranges.size(); ++index) {
      row_counts[index] += other.row_counts[index];
      byte_counts[index] += other.byte_counts[index];
    }
    for (size_t index = 0; index < bytes.size(); ++index) {
      for (const auto& [key, sum] : other.bytes[index]) bytes[index][key] += sum;
    }
  }

  void print_json() const {
    std::vector<std::string> addresses;
    for (const AddressRange& range : ranges) addresses.push_back(format_address_range(range));
    std::vector<std::vector<uint64_t>> top_bytes;
    for (const BytesByKey& sums : bytes) {
      std::vector<uint64_t>& values = top_bytes.emplace_back();
      for (const auto& [key, sum] : sums) values.push_back(sum);
      std::ranges::sort(values, std::greater());
      values.resize(std::min<size_t>(values.size(), 10));
    }
    fmt::print(R"({{"addresses":{},"row_counts":{},"byte_counts":{},"top_bytes":{},)"
               "\"grouped_epoch_counts\":{}}}\n",
               addresses, row_counts, byte_counts, top_bytes, kGroupedEpochCounts);
  }

  std::array<AddressRange, 5> ranges;  // Absent, the beacon, its /24, rare and frequent.
  std::array<uint64_t, 5> row_counts{};
  std::array<uint64_t, 5> byte_counts{};
  std::array<BytesByKey, 4> bytes;  // By protocol, destination port, source and link.
};

std::string encode_counters(Epoch epoch, std::span<const FlowRecord> records) {
  std::map<uint32_t, Counters> contexts;
  for (const FlowRecord& record : records) {
    add_counters(record.parts[0],
                 contexts[pack_hops(record.context.previous, record.context.next)]);
  }
  pb::Manifest manifest;
  manifest.set_format_version(kManifestFormatVersion);
  pb::Measurement& measurement = *manifest.mutable_measurement();
  measurement.set_begin_us(Timing().get_start_us(epoch));
  measurement.set_end_us(Timing().get_end_us(epoch));
  for (const auto& [hops, counters] : contexts) {
    pb::ContextMeasurement& context = *measurement.add_contexts();
    context.set_hops(hops);
    context.set_packet_count(counters.packets);
    context.set_byte_count(counters.bytes);
  }
  return manifest.SerializeAsString();
}

ObjectRecord make_object(const ObjectId& id, std::string content) {
  const ObjectInfo info{id, compute_checksum(content), static_cast<uint32_t>(content.size())};
  return {info, SharedBytes(std::move(content))};
}

void write_history(const std::string& directory, const HistoryWorkload& workload) {
  const std::unique_ptr<Disk> disk = open_disk(directory);
  std::vector answers(get_usable_core_count(kMaxWriterThreadCount), ExpectedAnswers(workload));
  std::deque<LocalStore> stores;  // One for each thread, so that their syncs overlap.
  while (stores.size() < answers.size()) stores.emplace_back(*disk);
  run_tasks(workload.epoch_count, {answers.size()}, [&](size_t index, size_t thread_index) {
    const Epoch epoch = workload.first_epoch + index;
    std::vector objects = {make_object({epoch, ObjectKind::kRoutingHistory, 0, 1},
                                       encode_routes(epoch, workload.router_count))};
    for (RouterId router = 0; router < workload.router_count; ++router) {
      const auto add_object = [&](ObjectKind kind, std::string content) {
        objects.push_back(make_object({epoch, kind, router, 1}, std::move(content)));
      };
      const std::vector<FlowRecord> records = workload.make_records(epoch, router);
      for (const FlowRecord& record : records)
        answers[thread_index].add_record(record, workload.epoch_count - 1 - index);
      add_object(ObjectKind::kBatch,
                 encode_batch({.epoch = epoch, .incarnation = 1, .router = router}, records));
      add_object(ObjectKind::kManifest, encode_counters(epoch, records));
    }
    stores[thread_index].write_objects(std::move(objects));
    stores[thread_index].write_index_files();
  });
  for (const ExpectedAnswers& other : std::span(answers).subspan(1)) answers[0].add_answers(other);
  answers[0].print_json();
}

void print_flows(const HistoryWorkload& workload) {
  for (size_t index = 0; index < workload.epoch_count * workload.router_count; ++index) {
    const Epoch epoch = workload.first_epoch + index / workload.router_count;
    fmt::memory_buffer text;
    for (const FlowRecord& record : workload.make_records(epoch, index % workload.router_count)) {
      const NumericKey key = make_numeric_key(record.key);
      const Counters& counters = record.parts[0];
      fmt::format_to(
          fmt::appender(text), FMT_COMPILE("{},{},{},{},{},{},{},{},{},{},{},{},{},{},{},{}\n"),
          epoch, key.source.high, key.source.low, key.destination.high, key.destination.low,
          key.src_port, key.dst_port, key.protocol, record.tcp_flags, record.context.previous,
          record.context.router, record.context.next, counters.packets, counters.bytes,
          counters.first_us, counters.last_us - counters.first_us);
    }
    fmt::print("{}", std::string_view(text.data(), text.size()));
  }
}

}  // namespace
}  // namespace flowstitch::collector

int main(int argument_count, char** arguments) {
  using namespace flowstitch::collector;
  const std::vector<std::string> values(arguments + 1, arguments + argument_count);
  const auto get_number = [&](size_t index) { return std::stoull(values.at(index)); };
  const HistoryWorkload workload{get_number(1), get_number(2), get_number(3), get_number(4),
                                 get_number(5)};
  values[0] == "--csv" ? print_flows(workload) : write_history(values[0], workload);
}
