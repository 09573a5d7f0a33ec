// Writes skewed flows into a collector's data directory, and prints the hunts' addresses, their
// expected answers and the CPU time of each step as JSON. FORM is one of:
//   runs     The state after compaction: saved runs, stubs and rollups.
//   batches  The state after the uploads.
//   rows     As `runs`, and DATA_DIRECTORY/../rows/EPOCH in ClickHouse's RowBinary format.
//
//   write_hunt_history DATA_DIRECTORY FORM THREADS SEED FIRST_EPOCH EPOCH_COUNT ROUTERS RECORDS
#include <absl/container/flat_hash_set.h>
#include <fmt/ranges.h>

#include <condition_variable>
#include <filesystem>
#include <fstream>
#include <future>
#include <map>
#include <mutex>

#include "bench/collector/hunts/skewed_flows.h"
#include "bench/collector/load/tree_routes.h"
#include "collector/index/address_rollup.h"
#include "collector/index/flow_rollup.h"
#include "collector/index/partial_file.h"
#include "collector/index/run_builder.h"
#include "collector/merge/epoch_merger.h"
#include "collector/replication/local_store.h"
#include "collector/replication/run_contents.h"
#include "collector/runs/run_records.h"
#include "common/protocol/format_versions.h"
#include "common/protocol/manifest.pb.h"

namespace flowstitch::collector {
namespace {

constexpr std::array<size_t, 2> kListSizes = {10'000, 100'000};
constexpr uint64_t kLargeBytes = 100'000'000;

AddressRange make_ipv4_range(uint64_t host, uint32_t length = kIpv4BitCount) {
  return make_prefix_range({4, host << 32, 0}, length);
}

// A direct evaluation of the hunts on the merged batches.
class ExpectedAnswers {
 public:
  explicit ExpectedAnswers(const SkewedWorkload& workload)
      : prefixes_{{"beacon", make_ipv4_range(kBeaconServer)},
                  {"command_server", make_ipv4_range(kCommandServer)},
                  {"net24", make_ipv4_range(workload.get_client(20'000'001), 24)},
                  {"busy_server", make_ipv4_range(workload.get_server(109))},
                  {"net16", make_ipv4_range(workload.get_client(123'456), 16)}} {
    for (const size_t size : kListSizes) {
      auto& [name, hosts] = lists_.emplace_back(fmt::format("list{}", size), 0);
      for (const uint32_t host : workload.make_block_list(size)) hosts.insert(host);
    }
  }

  // Thread-safe.
  void add_flows(std::span<const FlowRow> flows) {
    std::vector<std::pair<std::string_view, uint64_t>> matches;
    for (const FlowRow& flow : flows) {
      const NumericKey key = make_numeric_key(flow.key);
      const auto add_if = [&](bool is_match, std::string_view name) {
        if (is_match) matches.emplace_back(name, flow.counters.bytes);
      };
      add_if(key.dst_port == kScannedPort, "port");
      add_if(flow.counters.bytes > kLargeBytes, "large_flows");
      if (flow.key.ip_version != 4) continue;
      const auto is_listed = [&](const auto& has_host) {
        return has_host(key.source.high >> 32) || has_host(key.destination.high >> 32);
      };
      for (const auto& entry : prefixes_) {
        const AddressRange& range = entry.second;
        add_if(is_listed([&](uint64_t host) {
                 return range.first.high >> 32 <= host && host <= range.last.high >> 32;
               }),
               entry.first);
      }
      for (const auto& entry : lists_)
        add_if(is_listed([&](uint64_t host) { return entry.second.contains(host); }), entry.first);
    }
    const std::lock_guard lock(mutex_);
    flow_count_ += flows.size();
    for (const auto& [name, bytes] : matches) {
      ++totals_[name][0];
      totals_[name][1] += bytes;
    }
  }

  void write_lists(const std::filesystem::path& directory) const {
    for (const auto& [name, hosts] : lists_) {
      std::ofstream file(directory / (name + ".txt"));
      for (const uint32_t host : hosts) file << format_address_range(make_ipv4_range(host)) << '\n';
    }
  }

  std::string format_members() const {
    std::map<std::string, std::string> prefixes;
    for (const auto& [name, range] : prefixes_) prefixes[name] = format_address_range(range);
    return fmt::format(R"("flow_count":{},"prefixes":{},"totals":{})", flow_count_, prefixes,
                       totals_);
  }

 private:
  const std::vector<std::pair<std::string, AddressRange>> prefixes_;
  std::vector<std::pair<std::string, absl::flat_hash_set<uint32_t>>> lists_;
  std::mutex mutex_;
  uint64_t flow_count_ = 0;
  std::map<std::string_view, std::array<uint64_t, 2>> totals_;  // Flows and bytes.
};

// The columns are those of clickhouse_hunts.py. An IPv4 address is mapped to IPv6.
void append_row_binary(const FlowRow& flow, std::string& output) {
  append_value(static_cast<uint32_t>(flow.epoch), output);
  for (IpAddress address : {flow.key.src_addr, flow.key.dst_addr}) {
    if (flow.key.ip_version == 4)
      address = {0, 0, 0,   0,   0,          0,          0,          0,
                 0, 0, 255, 255, address[0], address[1], address[2], address[3]};
    append_value(address, output);
  }
  const Counters& counters = flow.counters;
  append_value(std::array{flow.key.src_port, flow.key.dst_port}, output);
  append_value(std::array{flow.key.protocol, flow.tcp_flags}, output);
  append_value(flow.context, output);
  append_value(flow.version, output);
  append_value(std::array{counters.packets, counters.bytes}, output);
  append_value(counters.first_us, output);
  append_value(static_cast<uint32_t>(counters.last_us - counters.first_us), output);
}

StoredObject make_manifest(Epoch epoch, RouterId router) {
  pb::Manifest manifest;
  manifest.set_format_version(kManifestFormatVersion);
  manifest.mutable_measurement()->set_begin_us(Timing().get_start_us(epoch));
  manifest.mutable_measurement()->set_end_us(Timing().get_end_us(epoch));
  return {{epoch, ObjectKind::kManifest, router, 1}, SharedBytes(manifest.SerializeAsString())};
}

class HistoryWriter {
 public:
  HistoryWriter(const std::filesystem::path& directory, std::string form,
                const SkewedWorkload& workload, Epoch first_epoch)
      : directory_(directory),
        form_(std::move(form)),
        workload_(workload),
        disk_(open_disk(directory)),
        answers_(workload),
        digests_{{first_epoch - 1, 0}} {
    answers_.write_lists(directory.parent_path());
  }

  void write_hour(Epoch first, Epoch end, size_t thread_count) {
    std::vector<RunInput> runs(end - first);
    run_tasks(runs.size(), {thread_count}, [&](size_t index, size_t /*thread_index*/) {
      runs[index] = write_epoch(first + index);
    });
    if (form_ == "batches") return;
    if (rollup_task_.valid()) rollup_task_.get();
    const RunWriterOptions options{{thread_count}, thread_count << 28};
    const std::string path = directory_ / fmt::format("{}.run", first);
    measure_step("hour_run", thread_count, [&] {
      PartialFile file(path);
      merge_runs(runs, options, std::bind_front(&PartialFile::append_bytes, &file));
      file.finish_file();
    });
    runs = {{std::make_shared<const Run>(open_run_file(path))}};
    IndexMetadata metadata{Timing().epoch_us, {}, pack_timing_bounds({})};
    for (const RunEpoch& epoch : runs[0].run->get_epochs()) {
      runs[0].epochs.push_back(epoch.identity.epoch);
      metadata.epochs.push_back(epoch.identity);
    }
    measure_step("verification", thread_count, [&] { verify_run(*runs[0].run, options.threads); });
    // It takes one thread, so the next hour need not wait.
    rollup_task_ = std::async(std::launch::async, [=, this] {
      measure_step("address_rollup", 1, [&] {
        write_address_rollup(runs, metadata, {.memory_bytes = options.memory_bytes},
                             prepare_path(locate_hour_file(kAddressRollup, first)));
      });
    });
    std::filesystem::create_directories(directory_ / kRunDirectory);
    std::filesystem::rename(path,
                            directory_ / get_run_path(read_run_summary(open_run_file(path)).name));
  }

  void print_results() {
    if (rollup_task_.valid()) rollup_task_.get();
    fmt::print(R"({{{},"cpu_seconds":{},"epoch_run_bytes":{}}})"
               "\n",
               answers_.format_members(), cpu_seconds_, epoch_run_bytes_.load());
  }

 private:
  std::string prepare_path(const IndexLocation& location) const {
    const auto directory = directory_ / fmt::format("epochs/{}/cache", location.directory_epoch);
    create_directories(directory);
    return directory / location.name;
  }

  // With several threads, no other step may run meanwhile.
  void measure_step(const std::string& name, size_t thread_count,
                    const std::function<void()>& run_step) {
    const clockid_t clock = thread_count == 1 ? CLOCK_THREAD_CPUTIME_ID : CLOCK_PROCESS_CPUTIME_ID;
    const int64_t start_us = read_clock_us(clock);
    run_step();
    const std::lock_guard lock(mutex_);
    cpu_seconds_[name] += convert_to_seconds(read_clock_us(clock) - start_us);
  }

  // Returns the identity of the epoch, once its predecessor has been stored too.
  EpochIdentity store_objects(const EpochSnapshot& snapshot) {
    std::vector<ObjectRecord> records;
    for (const auto& [id, content] : snapshot.objects) {
      const ObjectInfo info{id, compute_checksum(content.view()),
                            static_cast<uint32_t>(content.size())};
      records.push_back(id.kind == ObjectKind::kBatch && form_ != "batches"
                            ? make_stub(id)
                            : ObjectRecord{info, content});
    }
    const Epoch epoch = snapshot.epoch;
    std::unique_lock lock(mutex_);
    store_.write_objects(std::move(records));
    store_.write_index_files();
    digests_[epoch] = store_.sum_digests(epoch, epoch);
    stored_condition_.notify_all();
    stored_condition_.wait(lock, [&] { return digests_.contains(epoch - 1); });
    return {epoch, digests_[epoch], digests_[epoch - 1]};
  }

  // No flow has packets near the end of its epoch, so merge needs no previous epoch.
  RunInput write_epoch(Epoch epoch) {
    auto snapshot =
        std::make_shared<EpochSnapshot>(EpochSnapshot{epoch, 0, workload_.make_batches(epoch)});
    for (RouterId router = 0; router < workload_.router_count; ++router)
      snapshot->objects.push_back(make_manifest(epoch, router));
    snapshot->objects.push_back({{epoch, ObjectKind::kRoutingHistory, 0, 1},
                                 SharedBytes(encode_routes(epoch, workload_.router_count))});
    const EpochIdentity identity = store_objects(*snapshot);
    const MergeInput input{snapshot};
    const MergedEpoch merged(
        input, SharedBytes(merge_epoch(input, {}, [](const auto&...) { return true; })));
    std::ofstream row_file;
    if (form_ == "rows") row_file.open(directory_.parent_path() / fmt::format("rows/{}", epoch));
    merged.scan_rows(RowKind::kFlows, [&](std::span<const FlowRow> flows) {
      answers_.add_flows(flows);
      if (!row_file.is_open()) return;
      std::string rows;
      for (const FlowRow& flow : flows) append_row_binary(flow, rows);
      row_file << rows;
    });
    if (form_ == "batches") return {};
    measure_step("flow_rollup", 1, [&] {
      SortedFileWriter writer(prepare_path(locate_epoch_file(kFlowRollup, epoch)));
      write_flow_rollup(merged, {}, {}, writer);
      writer.finish_file(encode_index_metadata(
          kFlowRollup, {Timing().epoch_us, {identity}, pack_timing_bounds({})}));
    });
    EpochRows rows = describe_epoch_rows(merged, {});
    rows.description.identity = identity;
    std::string bytes;
    measure_step("epoch_run", 1, [&] {
      write_epoch_run(rows, {.memory_bytes = get_default_run_options().memory_bytes},
                      [&](std::string_view pages) { bytes += pages; });
    });
    bytes.shrink_to_fit();
    epoch_run_bytes_ += bytes.size();
    return {std::make_shared<const Run>(make_memory_run_file(SharedBytes(std::move(bytes)))),
            {epoch}};
  }

  const std::filesystem::path directory_;
  const std::string form_;
  const SkewedWorkload workload_;
  const std::unique_ptr<Disk> disk_;
  ExpectedAnswers answers_;
  std::mutex mutex_;
  std::condition_variable stored_condition_;
  LocalStore store_{*disk_};
  std::map<Epoch, uint64_t> digests_;
  std::map<std::string, double> cpu_seconds_;
  std::atomic<uint64_t> epoch_run_bytes_ = 0;
  std::future<void> rollup_task_;
};

}  // namespace
}  // namespace flowstitch::collector

int main(int argument_count, char** arguments) {
  using namespace flowstitch;
  using namespace flowstitch::collector;
  const std::vector<std::string> values(arguments + 1, arguments + argument_count);
  const auto get_number = [&](size_t index) { return std::stoull(values.at(index)); };
  HistoryWriter writer(values.at(0), values.at(1), {get_number(3), get_number(6), get_number(7)},
                       get_number(4));
  const Epoch end = get_number(4) + get_number(5);
  for (Epoch first = get_number(4); first < end; first = get_hour_begin(first) + kEpochsPerHour)
    writer.write_hour(first, std::min(get_hour_begin(first) + kEpochsPerHour, end), get_number(2));
  writer.print_results();
}
