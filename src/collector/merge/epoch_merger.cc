#include "collector/merge/epoch_merger.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "collector/merge/flow_resolver.h"
#include "collector/merge/overlay_format.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kMaxCachedPairCount = 1 << 18;
// Each partition costs a binary search and a cache miss per column in each batch, but a large one
// does not fit the cache.
size_t choose_partition_size(size_t batch_count) {
  constexpr size_t kMinSize = 25'000;
  constexpr size_t kMaxCachedSize = 200'000;
  constexpr size_t kPreferredRowsPerBatch = 256;
  constexpr size_t kMinRowsPerBatch = 64;
  return std::max(std::clamp(batch_count * kPreferredRowsPerBatch, kMinSize, kMaxCachedSize),
                  batch_count * kMinRowsPerBatch);
}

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

class EpochMerger {
 public:
  EpochMerger(const MergeInput& input, const Timing& timing, const PathPredicate& may_share_path,
              const MergeOptions& options)
      : input_(input),
        options_(options),
        timing_(timing),
        selector_(timing, input.get_epoch(),
                  input.is_legacy() ? add_cache(may_share_path) : PathPredicate(),
                  {.current = has_batch_with_ttls(input.get_batches()),
                   .previous = has_batch_with_ttls(input.get_previous_batches())}),
        changes_(input.get_batches().size()) {}

  std::string merge_batches() {
    if (changes_.empty()) return write_overlay();
    open_batches();
    const SecondKeys second_keys(input_, timing_, batches_[0].get_info().shard);
    const size_t partition_size =
        options_.partition_size.value_or(choose_partition_size(changes_.size()));
    KeyPartitions partitions(get_own_batches(), partition_size, batches_.size());
    std::vector<BatchKeys> keys(options_.threads.thread_count);
    run_tasks(batches_.size(), options_.threads, [&](size_t index, size_t thread_index) {
      check_memory();
      keys[thread_index].decode_batch(batches_[index]);
      std::vector<TtlClass> classes = compute_ttl_classes(batches_[index], selector_.get_prover());
      if (index < changes_.size()) second_keys.mark_rows(batches_[index], classes);
      partitions.add_batch(index, keys[thread_index], std::move(classes));
    });
    resolve_flows(partitions, second_keys);
    return write_overlay();
  }

 private:
  std::span<const BatchReader> get_own_batches() const {
    return std::span(batches_).first(changes_.size());
  }

  // All replicas merge the same epoch, so the kernel would end all three, and again after each
  // start. A small merge always proceeds, because it is not what fills the memory.
  void check_memory() const {
    const uint64_t limit_bytes = options_.memory_limit_bytes;
    if (batch_bytes_ <= limit_bytes / 64 || options_.read_used_bytes() <= limit_bytes / 8 * 7)
      return;
    throw UnavailableError(
        "merging epoch {} would exceed this collector's memory limit of {} MiB; raise the limit "
        "and restart the collector",
        input_.get_epoch(), limit_bytes >> 20);
  }

  void open_batches() {
    batches_.reserve(changes_.size() + input_.get_previous_batches().size());
    for (const auto objects : {input_.get_batches(), input_.get_previous_batches()}) {
      for (const StoredObject& object : objects) batches_.push_back(open_stored_batch(object));
    }
    // A mapped file that fails during the merge raises SIGBUS, but copies must not fill the memory.
    const bool should_copy = batch_bytes_ <= options_.memory_limit_bytes / 16;
    run_tasks(batches_.size(), options_.threads, [&](size_t index, size_t /*thread_index*/) {
      check_memory();
      if (should_copy) batches_[index].enable_section_copies();
      batches_[index].load_all_sections();
      if (index < changes_.size())
        changes_[index].states.resize(batches_[index].get_record_count());
    });
  }

  void resolve_flows(const KeyPartitions& partitions, const SecondKeys& second_keys) {
    const size_t thread_count = options_.threads.thread_count;
    std::vector groupers(thread_count, KeyGrouper(batches_, changes_.size(), partitions));
    std::vector resolvers(thread_count, FlowResolver(batches_, changes_, selector_, second_keys));
    const auto resolve_partition = [&](size_t partition, size_t thread_index) {
      check_memory();
      groupers[thread_index].find_groups(
          partition, [&](RecordGroup group) { resolvers[thread_index].resolve_flow(group); });
    };
    run_tasks(partitions.get_partition_count(), options_.threads, resolve_partition);
  }

  std::string write_overlay() {
    std::vector<std::string> overlays(changes_.size());
    std::vector<size_t> flow_counts(changes_.size());
    run_tasks(changes_.size(), options_.threads, [&](size_t index, size_t /*thread_index*/) {
      const std::vector<uint32_t> states = std::move(changes_[index].states);
      flow_counts[index] = std::ranges::count_if(
          states, [](uint32_t state) { return !unpack_record_state(state).is_secondary; });
      overlays[index] = encode_batch_overlay(states, std::move(changes_[index].overrides));
    });
    OverlayHeader header{.revision = input_.compute_revision(timing_)};
    for (size_t index = 0; index < changes_.size(); ++index) {
      header.record_count += batches_[index].get_record_count();
      header.flow_count += flow_counts[index];
    }
    SectionWriter writer(kOverlayFormat);
    append_value(header, writer.get_output());
    writer.end_section();
    for (const std::string& overlay : overlays) {
      check_memory();
      writer.get_output() += overlay;
      writer.end_section();
    }
    overlays.clear();
    return writer.finish_file();
  }

  const MergeInput& input_;
  const MergeOptions options_;
  const size_t batch_bytes_ = count_batch_bytes(input_);
  const Timing timing_;
  const PartSelector selector_;
  std::vector<BatchReader> batches_;  // This epoch's, then the previous epoch's.
  std::vector<BatchChanges> changes_;
};

}  // namespace

size_t count_batch_bytes(const MergeInput& input) {
  size_t byte_count = 0;
  for (const auto batches : {input.get_batches(), input.get_previous_batches()}) {
    for (const StoredObject& batch : batches) byte_count += batch.content.size();
  }
  return byte_count;
}

std::string merge_epoch(const MergeInput& input, const Timing& timing,
                        const PathPredicate& may_share_path, const MergeOptions& options) {
  return EpochMerger(input, timing, may_share_path, options).merge_batches();
}

}  // namespace flowstitch::collector
