#include "tests/simulation/run_checker.h"

#include "collector/replication/run_contents.h"
#include "common/batch/batch_reader.h"
#include "common/protocol/object_ids.h"

namespace flowstitch::simulation {
namespace {

std::set<ObjectId> read_segment_batches(std::string_view segment) {
  std::set<ObjectId> ids;
  for (const ObjectLocation& location : scan_object_file(segment).objects) {
    if (location.info.id.kind == ObjectKind::kBatch && location.info.size > 0 &&
        has_valid_content(segment, location)) {
      ids.insert(location.info.id);
    }
  }
  return ids;
}

}  // namespace

void RunChecker::observe_batch(uint16_t collector_index, const StoredObject& batch) {
  std::vector<FlowRecord>& records = get_batch(collector_index, batch.id).records;
  if (records.empty() && !batch.content.empty()) records = decode_batch(batch.content.view());
}

std::set<ObjectId> RunChecker::read_run(uint16_t collector_index, const SharedBytes& run) {
  const collector::RunFilePointer file = collector::make_memory_run_file(run);
  std::set<ObjectId> ids;
  if (run.empty() || !collector::find_damaged_pages(*file, 0, file->get_page_count()).empty())
    return ids;
  const collector::RunName name = collector::read_run_summary(file).name;
  for (const auto& [id, content] :
       collector::restore_run_batches(file, name.first, name.last, {})) {
    if (decode_batch(content.view()) == get_batch(collector_index, id).records) ids.insert(id);
  }
  return ids;
}

void RunChecker::observe_run(uint16_t collector_index, const SharedBytes& run) {
  for (const ObjectId& id : read_run(collector_index, run)) {
    get_batch(collector_index, id).run_replicas.set(collector_index % kReplicaCount);
    if (storage_.count_synced_copies(collector_index / kReplicaCount, id) == kReplicaCount)
      continue;
    checker_.add_violation(
        Property::kNestedRuns,
        fmt::format("a run of collector {} lists {}, which a replica has never held",
                    collector_index, format_object_id(id)));
  }
}

void RunChecker::check_removal(uint16_t collector_index, const MemoryDisk& disk,
                               const std::string& path, Epoch first_retained_epoch) {
  MemoryDisk synced_disk = disk;
  synced_disk.lose_unsynced_data([](size_t) { return 0; });
  if (synced_disk.get_used_bytes(path) == 0) return;
  const bool is_run = path.ends_with(".run");
  const SharedBytes file = synced_disk.map_file(path);
  std::set<ObjectId> ids =
      is_run ? read_run(collector_index, file) : read_segment_batches(file.view());
  std::erase_if(ids, [&](const ObjectId& id) { return id.epoch < first_retained_epoch; });
  if (ids.empty()) return;
  checker_.increment_counter(is_run ? "superseded_run" : "replaced_segment");
  synced_disk.remove_path(path);

  std::set<ObjectId> kept_ids;
  const std::string directory = path.substr(0, path.rfind('/'));
  for (const std::string& name : synced_disk.list_directory(directory)) {
    if (name.ends_with(".objects"))
      kept_ids.merge(
          read_segment_batches(synced_disk.map_file(fmt::format("{}/{}", directory, name)).view()));
  }
  std::set<ObjectId> listed_ids;
  for (const std::string& file_name : synced_disk.list_directory(collector::kRunDirectory)) {
    const auto name = collector::parse_run_name(file_name);
    if (name && name->overlaps_epochs(ids.begin()->epoch, ids.rbegin()->epoch)) {
      listed_ids.merge(read_run(collector_index, synced_disk.map_file(get_run_path(*name))));
    }
  }
  for (const ObjectId& id : ids) {
    const bool has_peer_run = std::bitset(get_batch(collector_index, id).run_replicas)
                                  .reset(collector_index % kReplicaCount)
                                  .any();
    if (kept_ids.contains(id) || (listed_ids.contains(id) && (is_run || has_peer_run))) continue;
    checker_.add_violation(
        Property::kReplacedBatches,
        fmt::format("collector {} deletes {} with {}, although {} no synced run of it",
                    collector_index, path, format_object_id(id),
                    listed_ids.contains(id) ? "its peers have" : "it has"));
  }
}

}  // namespace flowstitch::simulation
