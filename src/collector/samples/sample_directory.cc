#include "collector/samples/sample_directory.h"

#include <map>

#include "common/base/cancellation.h"
#include "common/protocol/object_ids.h"

namespace flowstitch::collector {
namespace {

// The keys are {kSampledEpochTable, sequence, router} and {kFirstPortTable + direction, port id,
// router}.
constexpr uint64_t kSampledEpochTable = 0;
constexpr uint64_t kFirstPortTable = 1;

using DirectoryEntries = std::map<SortKey, std::string>;

// The value of an entry of kSampledEpochTable is an ascending array of these. The epochs are those
// of the objects' ids.
struct ObservedRun {
  Epoch first = 0;
  Epoch last = 0;
  int64_t observed_us = 0;
  uint64_t max_min_level = 0;
};

void append_run(const ObservedRun& run, std::vector<ObservedRun>& runs) {
  if (runs.empty() || runs.back().last + 1 != run.first ||
      runs.back().observed_us != run.observed_us)
    return runs.push_back(run);
  runs.back().last = run.last;
  runs.back().max_min_level = std::max(runs.back().max_min_level, run.max_min_level);
}

void combine_directory_values(const SortKey& key, std::span<const std::string_view> values,
                              std::string& output) {
  if (key.high != kSampledEpochTable) {
    output += values.front();
    return;
  }
  std::vector<ObservedRun> runs;
  for (const std::string_view value : values) {
    for (ByteCursor cursor(value); cursor.get_remaining_size() > 0;)
      append_run(cursor.read_value<ObservedRun>(), runs);
  }
  append_values(runs, output);
}

// All samples of `entries` have one epoch. A router has several if it restarted.
void add_directory_entries(const ObjectId& id, const EdgeSample& sample,
                           DirectoryEntries& entries) {
  std::string& value = entries[{kSampledEpochTable, id.sequence, id.source}];
  ObservedRun run =
      value.empty() ? ObservedRun{id.epoch, id.epoch} : ByteCursor(value).read_value<ObservedRun>();
  run.observed_us += sample.observed_us;
  for (uint64_t table = kFirstPortTable; const DirectionSample& direction : sample.directions) {
    run.max_min_level = std::max<uint64_t>(run.max_min_level, direction.min_level);
    std::vector<bool> is_used(sample.port_names.size());
    for (const SampledPacket& packet : direction.packets) is_used[packet.port] = true;
    for (size_t port = 1; port < is_used.size(); ++port) {
      const std::string& name = sample.port_names[port];
      if (is_used[port]) entries.try_emplace({table, hash_port_name(name), id.source}, name);
    }
    ++table;
  }
  value.clear();
  append_value(run, value);
}

std::vector<SortKeyRange> list_requested_keys(const SampleDirectoryRequest& request) {
  std::vector<SortKeyRange> ranges;
  if (request.needs_epochs)
    ranges.push_back({{kSampledEpochTable}, {kSampledEpochTable, UINT64_MAX, UINT64_MAX}});
  for (uint64_t table = kFirstPortTable; const auto& ports : request.ports) {
    if (!ports) ranges.push_back({{table}, {table, UINT64_MAX, UINT64_MAX}});
    for (const uint64_t port : ports.value_or(std::vector<uint64_t>()))
      ranges.push_back({{table, port}, {table, port, UINT64_MAX}});
    ++table;
  }
  return ranges;
}

// Collects entries on one thread.
struct DirectoryPart {
  // `epochs` are those for which the entry is current, ascending.
  void add_entry(const SortKey& key, std::string_view value,
                 std::span<const EpochIdentity> epochs) {
    if (key.high != kSampledEpochTable) {
      ports.try_emplace(key, value);
      return;
    }
    std::vector<ObservedRun>& router_runs = runs[key];
    for (ByteCursor cursor(value); cursor.get_remaining_size() > 0;) {
      const auto run = cursor.read_value<ObservedRun>();
      for (auto next = std::ranges::lower_bound(epochs, run.first, {}, &EpochIdentity::epoch);
           next != epochs.end() && next->epoch <= run.last; ++next) {
        append_run({next->epoch, next->epoch, run.observed_us, run.max_min_level}, router_runs);
      }
    }
  }

  DirectoryEntries ports;
  std::map<SortKey, std::vector<ObservedRun>> runs;
};

pb::SampleDirectory combine_directory_parts(const SampleDirectoryRequest& request,
                                            std::span<DirectoryPart> parts) {
  DirectoryPart whole;
  for (DirectoryPart& part : parts) {
    whole.ports.merge(part.ports);
    for (const auto& [key, runs] : part.runs)
      std::ranges::copy(runs, std::back_inserter(whole.runs[key]));
  }
  pb::SampleDirectory directory;
  for (auto& [key, runs] : whole.runs) {
    std::ranges::sort(runs, {}, &ObservedRun::first);
    std::vector<ObservedRun> joined_runs;
    for (const ObservedRun& run : runs) append_run(run, joined_runs);
    for (const ObservedRun& run : joined_runs) {
      const Epoch first = std::max(run.first - key.middle, request.first);
      const Epoch last = std::min(run.last - key.middle, request.last);
      if (first > last) continue;
      pb::SampledEpochs& epochs = *directory.add_epochs();
      epochs.set_router(static_cast<uint32_t>(key.low));
      epochs.set_first(first);
      epochs.set_last(last);
      epochs.set_observed_us(run.observed_us);
      epochs.set_max_min_level(static_cast<uint32_t>(run.max_min_level));
    }
  }
  for (const auto& [key, name] : whole.ports) {
    pb::SampledPort& port = *directory.add_ports();
    port.set_router(static_cast<uint32_t>(key.low));
    port.set_name(name);
    port.set_is_leaving(key.high != kFirstPortTable);
  }
  return directory;
}

}  // namespace

const IndexKind kSampleDirectoryIndex{
    .name = "sample.rollup", .version = 1, .combine_values = combine_directory_values};

pb::SampleDirectory read_sample_directory(ObjectStore& store, const Timing& timing,
                                          const SampleDirectoryRequest& request) {
  const SampleReader reader(store, request.first, request.last, request.cancellation);
  const std::vector<SortKeyRange> ranges = list_requested_keys(request);
  std::vector<DirectoryPart> parts(request.threads.thread_count);
  const auto read_file = [&](const IndexFile& file, auto epochs, size_t thread_index) {
    visit_verified_entries(file.get_entries(), ranges, [&](const SortKey& key, auto value) {
      if (std::ranges::binary_search(request.routers, key.low))
        parts[thread_index].add_entry(key, value, epochs);
    });
    return true;
  };
  const std::vector<EpochIdentity> remaining =
      read_index_files(store, kSampleDirectoryIndex, timing,
                       read_epoch_identities(store, std::max(request.first, kFirstTimedEpoch),
                                             request.last + kMaxSampleSequence),
                       request.threads, request.cancellation, read_file);
  run_tasks(remaining.size(), request.threads, [&](size_t index, size_t thread_index) {
    DirectoryEntries entries;
    reader.visit_objects(remaining[index].epoch, {}, request.routers, {},
                         [&](const ObjectId& id, const EdgeSample& sample) {
                           add_directory_entries(id, sample, entries);
                         });
    for (const SortKeyRange& range : ranges) {
      for (auto entry = entries.lower_bound(range.first);
           entry != entries.end() && entry->first <= range.last; ++entry) {
        parts[thread_index].add_entry(entry->first, entry->second, {&remaining[index], 1});
      }
    }
  });
  return combine_directory_parts(request, parts);
}

IndexBuilder make_sample_directory_builder(
    ObjectStore& store, const Timing& timing,
    const std::function<EpochSnapshotPointer(const EpochIdentity&)>& read_snapshot) {
  const auto write_directory = [&store, read_snapshot](const IndexMetadata& metadata,
                                                       const std::string& path,
                                                       const std::stop_token& stop) {
    DirectoryEntries entries;
    const EpochSnapshotPointer snapshot = read_snapshot(metadata.epochs[0]);
    for (const StoredObject& object : snapshot->objects) {
      if (object.id.kind != ObjectKind::kEdgeSample) continue;
      check_not_cancelled(stop);
      const std::optional<SharedBytes> content = store.read_local_object(object.id);
      if (!content) throw UnavailableError("{} is unreadable", format_object_id(object.id));
      add_directory_entries(object.id, decode_edge_sample(content->view()), entries);
    }
    SortedFileWriter writer(path);
    for (const auto& [key, value] : entries) writer.add_entry(key, value);
    writer.finish_file(encode_index_metadata(kSampleDirectoryIndex, metadata));
  };
  return {store, kSampleDirectoryIndex, timing.epoch_us, write_directory,
          pack_timing_bounds(timing)};
}

}  // namespace flowstitch::collector
