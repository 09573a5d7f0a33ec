#include "collector/merge/group_resolver.h"

#include <algorithm>
#include <array>
#include <deque>

#include "collector/merge/batch_copier.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kRecordPrefetchDistance = 8;

struct LoadedRecord {
  MergeRecord record;
  const FlowOverride* flow = nullptr;  // If this record represents a flow with other values.
};

// Where a row of a batch is among the members.
struct MemberPosition {
  uint32_t member;
  uint16_t partition;
  uint16_t row;
};

uint64_t sum_removed_bytes(const MergeRecord& record, uint32_t removed_parts) {
  uint64_t byte_count = 0;
  for (size_t index = 0; index < record.parts.size(); ++index)
    byte_count += (removed_parts >> index & 1) * record.parts[index].bytes;
  return byte_count;
}

// The rows are distinct, so the index of each is its rank in a bitmap.
void sort_by_row(std::vector<MemberPosition>& positions) {
  RankBitmapBuilder builder(kMaxBatchRecordCount);
  for (const MemberPosition& position : positions) builder.set_bit(position.row, true);
  std::string bytes;
  builder.append_to(bytes);
  ByteCursor cursor(bytes);
  const RankBitmap rows(cursor, kMaxBatchRecordCount);
  std::vector<MemberPosition> sorted(positions.size());
  for (const MemberPosition& position : positions) sorted[rows.get_rank(position.row)] = position;
  positions = std::move(sorted);
}

class GroupResolver {
 public:
  GroupResolver(std::span<const RecordGroups> partitions, std::span<const ResolvedBatch> batches)
      : partitions_(partitions),
        batches_(batches),
        positions_(batches.size()),
        records_(partitions.size()),
        flows_(partitions.size()) {}

  void resolve_flows(std::span<FlowResolver> resolvers, const TaskRunner& run_in_parallel) {
    // Task 0 runs beside the allocations.
    run_in_parallel(partitions_.size() + 1, [&](size_t task, size_t /*thread_index*/) {
      if (task == 0) return find_positions();
      records_[task - 1].resize(partitions_[task - 1].members.size());
    });
    std::vector<ThreadBuffers> buffers(resolvers.size());
    run_in_parallel(read_batches_.size(), [&](size_t task, size_t thread_index) {
      load_records(read_batches_[task], buffers[thread_index]);
    });
    run_in_parallel(partitions_.size(), [&](size_t partition, size_t thread_index) {
      resolve_partition(partition, resolvers[thread_index]);
    });
    std::erase_if(read_batches_, [&](size_t index) { return batches_[index].result == nullptr; });
    run_in_parallel(read_batches_.size(), [&](size_t task, size_t /*thread_index*/) {
      update_result(read_batches_[task]);
    });
  }

 private:
  struct ThreadBuffers {
    BatchCopier copier;
    std::vector<FlowRecord> records;
  };

  LoadedRecord& get_record(const MemberPosition& position) {
    return records_[position.partition][position.member];
  }

  // GCC removes the calls of a function that only prefetches, unless it inlines them first.
  [[gnu::always_inline]] void prefetch_record(std::span<const MemberPosition> positions,
                                              size_t index) {
    const LoadedRecord& upcoming =
        get_record(positions[std::min(index + kRecordPrefetchDistance, positions.size() - 1)]);
    __builtin_prefetch(&upcoming);
    __builtin_prefetch(&upcoming.record.parts);
    __builtin_prefetch(&upcoming.flow);
  }

  void find_positions() {
    for (size_t partition = 0; partition < partitions_.size(); ++partition) {
      uint32_t member = 0;
      for (const auto [batch_index, row] : partitions_[partition].members) {
        positions_[batch_index].push_back(
            {member++, static_cast<uint16_t>(partition), static_cast<uint16_t>(row)});
      }
    }
    for (size_t index = 0; index < batches_.size(); ++index) {
      if (!positions_[index].empty()) read_batches_.push_back(index);
    }
  }

  // Reading batch after batch, instead of flow after flow, keeps each batch's columns in the cache.
  void load_records(size_t batch_index, ThreadBuffers& buffers) {
    std::vector<MemberPosition>& positions = positions_[batch_index];
    sort_by_row(positions);
    const BatchReader batch = buffers.copier.copy_batch(*batches_[batch_index].object);
    const bool is_previous = batches_[batch_index].result == nullptr;
    std::array<uint32_t, kBlockSize> rows;
    for (size_t begin = 0; begin < positions.size();) {
      size_t count = 0;
      for (const MemberPosition& position : std::span(positions).subspan(begin)) {
        if (position.row >= positions[begin].row + kBlockSize) break;
        rows[count++] = position.row;
      }
      buffers.records.resize(std::max(buffers.records.size(), count));
      batch.read_records({rows.data(), count}, buffers.records.data());
      for (const FlowRecord& record : std::span(buffers.records).first(count)) {
        prefetch_record(positions, begin);
        get_record(positions[begin++]).record = {record, batch.get_info(), is_previous};
      }
    }
  }

  void resolve_partition(size_t partition, FlowResolver& resolver) {
    const auto get_key = [](const LoadedRecord* loaded) -> auto& { return loaded->record.key; };
    std::vector<LoadedRecord*> group;
    std::vector<MergeRecord*> flow_records;
    uint32_t member = 0;
    for (const uint32_t end : partitions_[partition].group_ends) {
      for (group.clear(); member < end; ++member) group.push_back(&records_[partition][member]);
      if (std::ranges::adjacent_find(group, std::not_equal_to(), get_key) != group.end())
        std::ranges::stable_sort(group, {}, get_key);
      for (auto first = group.begin(); first != group.end(); first += std::ssize(flow_records)) {
        flow_records.clear();
        for (auto next = first; next != group.end() && get_key(*next) == get_key(*first); ++next)
          flow_records.push_back(&(*next)->record);
        if (const auto flow = resolver.resolve_flow(flow_records))
          first[flow->row]->flow = &flows_[partition].emplace_back(*flow);
      }
    }
  }

  void update_result(size_t batch_index) {
    const std::span<const MemberPosition> positions = positions_[batch_index];
    BatchResult& result = *batches_[batch_index].result;
    const uint32_t record_count = batches_[batch_index].record_count;
    BatchChanges former = decode_batch_overlay(result.overlay, record_count);
    BatchChanges changes{.overrides = std::move(former.overrides)};
    std::erase_if(changes.overrides, [&](const FlowOverride& flow) {
      return std::ranges::binary_search(positions, flow.row, {}, &MemberPosition::row);
    });
    const auto add_state = [&](uint32_t row, uint64_t state) {
      if (state == 0) return;
      changes.rows.push_back(row);
      changes.states.push_back(state);
    };
    size_t former_index = 0;
    // Keeps the former states of the rows before `row`, and returns that of `row`.
    const auto take_former_state = [&](uint32_t row) {
      for (; former_index < former.rows.size() && former.rows[former_index] <= row;
           ++former_index) {
        if (former.rows[former_index] == row) return former.states[former_index++];
        add_state(former.rows[former_index], former.states[former_index]);
      }
      return uint64_t{0};
    };
    for (size_t index = 0; index < positions.size(); ++index) {
      prefetch_record(positions, index);
      const uint32_t row = positions[index].row;
      const auto& [record, flow] = get_record(positions[index]);
      const RecordState replaced = unpack_record_state(take_former_state(row));
      add_state(row, record.state.pack());
      result.secondary_count +=
          uint32_t{record.state.is_secondary} - uint32_t{replaced.is_secondary};
      result.removed_bytes += sum_removed_bytes(record, record.state.removed_parts) -
                              sum_removed_bytes(record, replaced.removed_parts);
      if (flow != nullptr) changes.overrides.emplace_back(*flow).row = row;
    }
    take_former_state(record_count);
    result.overlay = encode_batch_overlay(std::move(changes), record_count);
    result.overlay.shrink_to_fit();
  }

  std::span<const RecordGroups> partitions_;
  std::span<const ResolvedBatch> batches_;
  std::vector<std::vector<MemberPosition>> positions_;  // By batch.
  std::vector<size_t> read_batches_;                    // Those with positions.
  std::vector<std::vector<LoadedRecord>> records_;      // Parallel to each partition's members.
  std::vector<std::deque<FlowOverride>> flows_;         // By partition.
};

}  // namespace

void resolve_groups(std::span<const RecordGroups> partitions,
                    std::span<const ResolvedBatch> batches, std::span<FlowResolver> resolvers,
                    const TaskRunner& run_in_parallel) {
  GroupResolver(partitions, batches).resolve_flows(resolvers, run_in_parallel);
}

}  // namespace flowstitch::collector
