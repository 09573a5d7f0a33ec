#include "collector/merge/epoch_merger.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <set>
#include <utility>

#include "collector/merge/batch_copier.h"
#include "collector/merge/overlay_format.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kMaxCachedPairCount = 1 << 18;
constexpr uint64_t kLimitBytesPerLoadedByte = 16;

// Each copy of the result has its own cache.
PathPredicate add_cache(const PathPredicate& may_share_path) {
  return [&may_share_path, cache = absl::flat_hash_map<std::pair<uint64_t, uint64_t>, bool>()](
             const Context& first, const Context& second) mutable {
    if (cache.size() == kMaxCachedPairCount) cache.clear();
    const auto [position, is_new] = cache.try_emplace(std::minmax({first.pack(), second.pack()}));
    if (is_new) position->second = may_share_path(first, second);
    return position->second;
  };
}

// The epoch's, then the previous epoch's.
std::vector<const StoredObject*> list_batch_objects(const MergeInput& input) {
  std::vector<const StoredObject*> objects;
  for (const auto batches : {input.get_batches(), input.get_previous_batches()}) {
    for (const StoredObject& batch : batches) objects.push_back(&batch);
  }
  return objects;
}

std::vector<ObjectId> list_input_ids(const MergeInput& input) {
  std::vector<ObjectId> ids;
  for (const auto objects :
       {input.get_previous_batches(), input.get_batches(), input.get_manifests()}) {
    for (const StoredObject& object : objects) ids.push_back(object.id);
  }
  return ids;
}

}  // namespace

size_t count_batch_bytes(const MergeInput& input) {
  size_t byte_count = 0;
  for (const StoredObject* batch : list_batch_objects(input)) byte_count += batch->content.size();
  return byte_count;
}

EpochMerger::EpochMerger(Epoch epoch, const Timing& timing, MergeOptions options)
    : epoch_(epoch), timing_(timing), options_(std::move(options)) {}

size_t EpochMerger::count_memory_bytes() const {
  size_t byte_count = 0;
  for (const auto& [id, keys] : keys_)
    byte_count += sizeof(BatchKeys) + std::span(keys->entries).size_bytes();
  if (!result_) return byte_count;
  for (const auto& [id, batch] : result_->batches) byte_count += batch.overlay.size();
  return byte_count;
}

void EpochMerger::share_keys(const EpochMerger& other) {
  keys_.insert(other.keys_.lower_bound({epoch_ - 1}), other.keys_.lower_bound({epoch_ + 1}));
}

// All replicas merge the same epoch, so the kernel would end all three, and again after each
// start. A small merge always proceeds, because it is not what fills the memory.
TaskRunner EpochMerger::make_task_runner(const MergeInput& input) const {
  const uint64_t limit_bytes = options_.memory_limit_bytes;
  const bool is_small = count_batch_bytes(input) <= limit_bytes / 64;
  return [=, this](size_t task_count, const std::function<void(size_t, size_t)>& run_task) {
    run_tasks(task_count, options_.threads, [&](size_t task_index, size_t thread_index) {
      if (!is_small && options_.read_used_bytes() > limit_bytes / 8 * 7) {
        throw UnavailableError(
            "merging epoch {} would exceed this collector's memory limit of {} MiB; raise the "
            "limit and restart the collector",
            epoch_, limit_bytes >> 20);
      }
      run_task(task_index, thread_index);
    });
  };
}

void EpochMerger::decode_objects(const MergeInput& input) {
  std::vector<const StoredObject*> batches = list_batch_objects(input);
  std::erase_if(batches, [&](const StoredObject* batch) { return keys_.contains(batch->id); });
  std::vector<const StoredObject*> manifests;
  for (const StoredObject& manifest : input.get_manifests()) {
    if (!manifests_.contains(manifest.id)) manifests.push_back(&manifest);
  }
  std::vector<std::shared_ptr<const BatchKeys>> keys(batches.size());
  std::vector<std::optional<pb::Manifest>> fields(manifests.size());
  std::vector<std::pair<BatchCopier, KeyDecoder>> buffers(options_.threads.thread_count);
  make_task_runner(input)(keys.size() + fields.size(), [&](size_t task, size_t thread_index) {
    auto& [copier, decoder] = buffers[thread_index];
    if (task < keys.size()) {
      keys[task] = decoder.decode_keys(copier.copy_batch(*batches[task]), timing_);
    } else {
      const size_t index = task - keys.size();
      fields[index] = decode_merged_fields(manifests[index]->content.view());
    }
  });
  for (size_t index = 0; index < keys.size(); ++index)
    keys_.emplace(batches[index]->id, std::move(keys[index]));
  for (size_t index = 0; index < fields.size(); ++index)
    manifests_.emplace(manifests[index]->id, std::move(fields[index]));
}

MergedManifests EpochMerger::list_manifests(const MergeInput& input) const {
  MergedManifests manifests;
  for (const auto& [id, content] : input.get_manifests()) {
    if (const auto& fields = manifests_.at(id)) manifests.emplace_back(id, &*fields);
  }
  return manifests;
}

uint16_t EpochMerger::get_shard(const MergeInput& input) const {
  return keys_.at(input.get_batches()[0].id)->info.shard;
}

bool EpochMerger::has_named_batches(const MergeInput& input) const {
  const auto is_decoded = [&](const StoredObject& object) {
    return manifests_.contains(object.id);
  };
  return !input.get_batches().empty() && keys_.contains(input.get_batches()[0].id) &&
         std::ranges::all_of(input.get_manifests(), is_decoded) &&
         std::ranges::all_of(list_manifests(input), [&](const auto& manifest) {
           return has_all_batches(manifest.first, *manifest.second, input.get_batches(),
                                  get_shard(input));
         });
}

EpochMerger::Result EpochMerger::take_last_result(const Result& next) {
  std::optional<Result> last = std::exchange(result_, std::nullopt);
  // The legacy rules also depend on the routing histories.
  const bool is_continued = last && std::ranges::includes(next.input_ids, last->input_ids) &&
                            next.bounds == last->bounds && next.upgraded == last->upgraded &&
                            !next.upgraded.is_legacy() &&
                            next.second_keys.has_equal_rules(last->second_keys);
  return is_continued ? *std::move(last) : Result();
}

// A manifest states which discards of its process are certain, so it changes that one's batches.
std::vector<JoinedBatch> EpochMerger::list_batches(const MergeInput& input, const Result& last,
                                                   const PartProver& prover) const {
  const auto is_new = [&](const ObjectId& id) {
    return !std::ranges::binary_search(last.input_ids, id);
  };
  std::set<std::pair<RouterId, uint64_t>> changed_processes;
  for (const auto& [id, content] : input.get_manifests()) {
    if (is_new(id)) changed_processes.emplace(id.source, id.incarnation);
  }
  std::vector<JoinedBatch> batches;
  for (const StoredObject* object : list_batch_objects(input)) {
    const ObjectId& id = object->id;
    const BatchKeys& keys = *keys_.at(id);
    JoinedBatch& batch =
        batches.emplace_back(&keys, keys.info.clock_error_us,
                             is_new(id) || changed_processes.contains({id.source, id.incarnation}));
    if (prover.is_clock_unusable(batch.clock_error_us)) batch.max_class = kSelfConflictingClass;
  }
  return batches;
}

std::vector<RecordGroups> EpochMerger::join_keys(std::span<const JoinedBatch> batches,
                                                 size_t own_batch_count, const PartProver& prover,
                                                 const TaskRunner& runner) const {
  std::vector<RecordGroups> partitions(kKeyBucketCount);
  std::vector joiners(options_.threads.thread_count, KeyJoiner(batches, own_batch_count, timing_,
                                                               prover, options_.partition_size));
  runner(kKeyBucketCount, [&](size_t bucket, size_t thread_index) {
    partitions[bucket] = joiners[thread_index].find_groups(bucket);
  });
  return partitions;
}

// Each call of resolve_groups reads most batches again, so it gets as many partitions as fit.
void EpochMerger::resolve_flows(std::span<const RecordGroups> partitions,
                                std::span<const ResolvedBatch> batches,
                                const FlowResolver& resolver, const TaskRunner& runner) const {
  const size_t max_count =
      std::min(options_.max_loaded_count,
               options_.memory_limit_bytes / kLimitBytesPerLoadedByte / kLoadedRecordBytes);
  std::vector resolvers(options_.threads.thread_count, resolver);
  for (size_t begin = 0, end = 0; begin < partitions.size(); begin = end) {
    size_t member_count = partitions[end++].members.size();
    while (end < partitions.size() && member_count + partitions[end].members.size() <= max_count)
      member_count += partitions[end++].members.size();
    if (member_count > 0)
      resolve_groups(partitions.subspan(begin, end - begin), batches, resolvers, runner);
  }
}

std::string EpochMerger::merge_objects(const MergeInput& input,
                                       const PathPredicate& may_share_path) {
  const std::span<const StoredObject> own_objects = input.get_batches();
  if (own_objects.empty()) return write_overlay(input, {});
  decode_objects(input);
  const auto has_ttls = [&](const StoredObject& batch) { return keys_.at(batch.id)->has_ttls; };
  const MergeBounds bounds = input.find_bounds(timing_);
  Result next{list_input_ids(input),
              {pack_timing_bounds(bounds.timing), bounds.has_changed},
              {.current = std::ranges::any_of(own_objects, has_ttls),
               .previous = std::ranges::any_of(input.get_previous_batches(), has_ttls)},
              {list_manifests(input), own_objects, bounds.timing, get_shard(input)}};
  Result last = take_last_result(next);
  next.batches = std::move(last.batches);
  const PartSelector selector(
      bounds.timing, epoch_,
      next.upgraded.is_legacy() ? add_cache(may_share_path) : PathPredicate(), next.upgraded,
      bounds.has_changed);

  std::vector<JoinedBatch> joined = list_batches(input, last, selector.get_prover());
  std::vector<ResolvedBatch> resolved;
  std::vector<ResolvedBatch> unmarked;
  for (const StoredObject* object : list_batch_objects(input)) {
    JoinedBatch& batch = joined[resolved.size()];
    resolved.push_back({object, static_cast<uint32_t>(batch.keys->entries.size())});
    if (object->id.epoch != epoch_) continue;
    const auto [entry, is_new] = next.batches.try_emplace(object->id);
    resolved.back().result = &entry->second;
    batch.max_class = std::min(batch.max_class, next.second_keys.get_max_class());
    if (is_new && !next.second_keys.is_empty()) unmarked.push_back(resolved.back());
  }
  const TaskRunner runner = make_task_runner(input);
  std::vector<BatchCopier> copiers(options_.threads.thread_count);
  runner(unmarked.size(), [&](size_t index, size_t thread_index) {
    unmarked[index].result->marked_rows =
        next.second_keys.mark_rows(copiers[thread_index].copy_batch(*unmarked[index].object));
  });
  for (size_t index = 0; index < own_objects.size(); ++index) {
    const std::vector<bool>& marked_rows = resolved[index].result->marked_rows;
    if (!marked_rows.empty()) joined[index].marked_rows = &marked_rows;
  }
  resolve_flows(join_keys(joined, own_objects.size(), selector.get_prover(), runner), resolved,
                FlowResolver(selector, next.second_keys), runner);
  return write_overlay(input, result_.emplace(std::move(next)).batches);
}

std::string EpochMerger::write_overlay(const MergeInput& input,
                                       const std::map<ObjectId, BatchResult>& results) const {
  OverlayHeader header{.revision = input.compute_revision(timing_)};
  uint64_t byte_count = 0;
  size_t file_size = 0;
  for (const auto& [id, result] : results) {
    const BatchKeys& keys = *keys_.at(id);
    header.record_count += keys.entries.size();
    header.flow_count += keys.entries.size() - result.secondary_count;
    byte_count += keys.byte_count - result.removed_bytes;
    file_size += result.overlay.size() + sizeof(SectionEntry);
  }
  SectionWriter writer(kOverlayFormat);
  append_value(header, writer.get_output());
  append_value(byte_count, writer.get_output());
  writer.end_section();
  writer.get_output().reserve(writer.get_output().size() + file_size + 2 * sizeof(SectionEntry));
  for (const auto& [id, result] : results) {
    writer.get_output() += result.overlay;
    writer.end_section();
  }
  return writer.finish_file();
}

std::string merge_epoch(const MergeInput& input, const Timing& timing,
                        const PathPredicate& may_share_path, const MergeOptions& options) {
  return EpochMerger(input.get_epoch(), timing, options).merge_objects(input, may_share_path);
}

}  // namespace flowstitch::collector
