// Times the report and the path listings of an epoch, with no cached routes, and checks sampled
// paths against the definition. See the script `run` for the usage.
#include <filesystem>

#include "bench/collector/coverage/simulated_epoch.h"
#include "collector/api/pair_listing.h"
#include "collector/api/path_listing.h"
#include "collector/history/history_builder.h"
#include "common/base/error.h"
#include "common/base/file.h"
#include "common/base/parallel.h"
#include "common/protocol/manifest.h"
#include "common/storage/object_file.h"
#include "tests/collector/coverage/reference_coverage.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kCheckedPathCount = 30;

void save_epoch(const EpochSnapshot& snapshot, const std::string& directory) {
  std::vector<ObjectRecord> records;
  for (const auto& [id, content] : snapshot.objects) {
    records.push_back(
        {{id, compute_checksum(content.view()), static_cast<uint32_t>(content.size())}, content});
  }
  std::filesystem::remove(directory + "/0.objects");
  uint64_t file_size = 0;
  append_records(*open_disk(directory), "0.objects", records, file_size);
}

EpochSnapshot load_epoch(const std::string& directory) {
  EpochSnapshot snapshot;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (entry.path().extension() != ".objects") continue;
    const SharedBytes file(read_file(entry.path(), entry.file_size()));
    for (const auto& [info, offset] : scan_object_file(file.view()).objects) {
      snapshot.epoch = info.id.epoch;
      snapshot.objects.push_back({info.id, file.substr(offset, info.size)});
    }
  }
  std::ranges::sort(snapshot.objects, {}, &StoredObject::id);
  return snapshot;
}

// A stored epoch, with its manifests as routers of this release write them. They supply the clock
// error and the edge routers.
struct BenchmarkEpoch {
  explicit BenchmarkEpoch(const std::string& directory)
      : snapshot(load_epoch(directory)), inputs({.clock_error_us = 0}, snapshot.epoch, {}) {
    std::vector<StoredObject> batches;
    for (auto& [id, content] : snapshot.objects) {
      if (id.kind != ObjectKind::kManifest) continue;
      const pb::Manifest& manifest =
          inputs.manifests.emplace(id.source, decode_manifest(content.view()))->second;
      content = SharedBytes(manifest.SerializeAsString());
      manifest_bytes += content.size();
      inputs.timing.clock_error_us =
          std::max(inputs.timing.clock_error_us, manifest.clock_error_us());
      is_edge.resize(id.source + 1);
      is_edge[id.source] = std::ranges::any_of(manifest.observed_hops(), [](uint32_t hops) {
        return unpack_hops(0, hops).previous == kNoRouter;
      });
      for (const pb::BatchReference& batch : manifest.batches()) {
        batches.push_back(
            {{id.epoch, ObjectKind::kBatch, id.source, id.incarnation, batch.sequence()}});
      }
    }
    // A report reads only the ids of the batches, so the directory need not have them.
    std::erase_if(snapshot.objects,
                  [](const auto& object) { return object.id.kind == ObjectKind::kBatch; });
    snapshot.objects.insert(snapshot.objects.end(), batches.begin(), batches.end());
    std::ranges::sort(snapshot.objects, {}, &StoredObject::id);
  }

  EpochSnapshot snapshot;
  EpochInputs inputs;
  std::vector<bool> is_edge;
  size_t manifest_bytes = 0;
};

void print_duration(std::string_view name, const std::function<void()>& run_phase) {
  const int64_t start_us = read_clock_us(CLOCK_MONOTONIC);
  const int64_t start_cpu_us = read_clock_us(CLOCK_PROCESS_CPUTIME_ID);
  run_phase();
  fmt::print("{}: {} ms elapsed, {} ms of CPU\n", name,
             (read_clock_us(CLOCK_MONOTONIC) - start_us) / kMillisecondUs,
             (read_clock_us(CLOCK_PROCESS_CPUTIME_ID) - start_cpu_us) / kMillisecondUs);
}

// Coverage can fall only at the start of a routed interval or as a window reaches the end of a
// claim or the start of a drop.
void check_path(const EpochInputs& inputs, const RoutedPath& path, double coverage) {
  const ReferenceCoverage reference(inputs,
                                    list_path_contexts({path.routers.begin(), path.routers.end()}));
  std::set<int64_t> window_starts_us;
  for (const auto& [first_us, last_us] : path.intervals) {
    window_starts_us.insert(first_us);
    for (const int64_t end_us : reference.list_end_times_us()) {
      window_starts_us.insert(std::clamp(end_us - inputs.timing.get_guard_us(), first_us, last_us));
    }
  }
  const double expected = reference.compute_coverage(window_starts_us);
  if (std::abs(coverage - expected) > 1e-9) {
    throw Error("a path has coverage {}, expected {}", coverage, expected);
  }
}

void check_paths(const EpochInputs& inputs, const EpochReport& report) {
  const std::vector<RouterId>& routers = report.get_edge_routers();
  std::mt19937 random(1);
  for (size_t count = 0; count < kCheckedPathCount; ++count) {
    visit_selected_paths(report.get_paths(),
                         {.ingress = routers[random() % routers.size()],
                          .egress = routers[random() % routers.size()],
                          .limit = 1},
                         std::bind_front(check_path, std::cref(inputs)));
  }
}

void time_path_listings(const EpochReport& report) {
  Deployment deployment;
  const std::vector<RouterRecording>& routers = report.get_recordings().routers;
  while (deployment.routers.size() < routers.size()) {
    deployment.routers.push_back({fmt::format("router{}", deployment.routers.size())});
  }
  const auto time_listing = [&](std::string_view name, const PathSelection& selection) {
    size_t byte_count = 0;
    print_duration(name, [&] {
      write_paths(deployment, report, selection, /*has_details=*/selection.limit.has_value(),
                  [&](std::string_view bytes) { byte_count += bytes.size(); });
      fmt::print("{} KiB for ", byte_count >> 10);
    });
  };
  const auto hub = static_cast<RouterId>(
      std::ranges::max_element(routers, {},
                               [](const auto& router) { return router.observed_hops.size(); }) -
      routers.begin());
  const RouterId edge = report.get_edge_routers().back();
  time_listing("the 50 worst paths", {.limit = 50});
  time_listing("the 50 worst paths through an edge router", {.router = edge, .limit = 50});
  time_listing("the 50 worst paths through the largest router", {.router = hub, .limit = 50});
  time_listing("all paths through an edge router", {.router = edge});
  time_listing("all paths through the largest router", {.router = hub});
  print_duration("the web page's pairs", [&] {
    size_t byte_count = 0;
    write_pairs(deployment, report, /*max_size=*/500,
                [&](auto bytes) { byte_count += bytes.size(); });
    fmt::print("{} KiB for ", byte_count >> 10);
  });
}

// The first report lacks the routing history and the manifest of one edge router.
void time_revisions(const BenchmarkEpoch& epoch, const CoverageConfig& config,
                    const EpochReport& complete, const EpochHistoryPointer& history) {
  const auto first_routes = std::make_shared<EpochHistory>();
  first_routes->states = {history->states.front()};
  first_routes->periods = {{0, INT64_MAX, 0}};
  EpochSnapshot early = epoch.snapshot;
  std::erase_if(early.objects, [&](const StoredObject& object) {
    return object.id.kind == ObjectKind::kManifest &&
           object.id.source == complete.get_edge_routers().back();
  });
  std::unique_ptr<EpochReport> report;
  const auto time_revision = [&](std::string_view name, const EpochSnapshot& snapshot,
                                 const EpochHistoryPointer& routes) {
    print_duration(name, [&] {
      report = std::make_unique<EpochReport>(config, snapshot, routes, nullptr, report.get());
    });
  };
  time_revision("a first report on known routes", early, first_routes);
  time_revision("its revision for a late manifest", epoch.snapshot, first_routes);
  time_revision("its revision for the history", epoch.snapshot, history);
  if (report->get_summary().SerializeAsString() != complete.get_summary().SerializeAsString()) {
    throw Error("the revised report differs from one that was computed at once");
  }
}

void run_benchmark(const std::string& directory, bool times_listings) {
  const BenchmarkEpoch epoch(directory);
  const CoverageConfig config{.timing = epoch.inputs.timing,
                              .router_count = epoch.is_edge.size(),
                              .thread_count = get_usable_core_count(kMaxReportThreadCount)};
  HistoryBuilder builder(config.timing, {}, epoch.is_edge);
  EpochHistoryPointer history;
  std::optional<EpochReport> report;
  print_duration("the report", [&] {
    history = builder.build_history(epoch.snapshot);
    report.emplace(config, epoch.snapshot, history);
  });
  if (!history->is_complete()) throw Error("{}", history->incomplete_reason);
  const pb::CoverageSummary& summary = report->get_summary();
  fmt::print("{} routers, {} routing states, {} MiB of manifests, {} paths, {} fully covered\n",
             config.router_count, history->states.size(), epoch.manifest_bytes >> 20,
             summary.path_count(), summary.full_path_count());
  fmt::print(
      "min_listed_coverage {:.6f}, expected_coverage {:.6f}, unlisted_path_coverage {:.6f}\n",
      summary.min_listed_coverage(), summary.expected_coverage(), summary.unlisted_path_coverage());
  check_paths(epoch.inputs, *report);
  if (!times_listings) return;
  time_revisions(epoch, config, *report, history);
  time_path_listings(*report);
}

}  // namespace
}  // namespace flowstitch::collector

int main(int argument_count, char** argument_values) {
  using namespace flowstitch;
  using enum testbed::TopologyFamily;
  const std::map<std::string, testbed::TopologyFamily> families = {
      {"hierarchy", kHierarchy}, {"mesh", kMesh}, {"rings", kRings}, {"dense", kDense}};
  const std::vector<std::string> arguments(argument_values + 1, argument_values + argument_count);
  if (arguments.size() == 5 && arguments[0] == "simulate" && families.contains(arguments[2])) {
    collector::save_epoch(
        collector::simulate_epoch(families.at(arguments[2]), std::stoul(arguments[3]),
                                  std::stoul(arguments[4])),
        arguments[1]);
  } else if (arguments.size() == 2 && (arguments[0] == "report" || arguments[0] == "listings")) {
    collector::run_benchmark(arguments[1], arguments[0] == "listings");
  } else {
    fmt::print(stderr,
               "Usage: coverage_bench simulate EPOCH_DIRECTORY hierarchy|mesh|rings|dense "
               "ROUTER_COUNT SEED\n       coverage_bench report|listings EPOCH_DIRECTORY\n");
    return 2;
  }
}
