#include "collector/compaction/run_verification.h"

#include <numeric>
#include <utility>

#include "collector/runs/run_records.h"
#include "common/base/cancellation.h"
#include "common/batch/batch_reader.h"
#include "common/protocol/object_ids.h"

namespace flowstitch::collector {
namespace {

// The writer has its own decoder of batches, and hashes what that returns. Only a hash from
// BatchReader::read_records can therefore reveal a fault in it.
RunBatch describe_stored_batch(std::string_view content) {
  const BatchReader reader(content);
  RunBatch batch{.info = reader.get_info(),
                 .record_count = reader.get_record_count(),
                 .has_ttls = reader.has_ttls()};
  reader.load_all_sections();
  // Each record allocates its parts, so all blocks share the records.
  std::vector<FlowRecord> records(std::min<size_t>(kBlockSize, batch.record_count));
  std::array<uint32_t, kBlockSize> rows;
  FlowKey previous_key{.ip_version = 0};
  uint64_t repeat_count = 0;
  for (uint32_t begin = 0; begin < batch.record_count; begin += kBlockSize) {
    const size_t count = std::min<size_t>(kBlockSize, batch.record_count - begin);
    std::iota(rows.begin(), rows.end(), begin);
    reader.read_records({rows.data(), count}, records.data());
    for (const FlowRecord& record : std::span(records).first(count)) {
      repeat_count = std::exchange(previous_key, record.key) == record.key ? repeat_count + 1 : 0;
      batch.record_hash += hash_batch_record(record, repeat_count);
    }
  }
  return batch;
}

std::map<ObjectId, RunBatch> describe_saved_batches(SavedRuns& runs, Epoch epoch) {
  std::map<ObjectId, RunBatch> batches;
  for (const RunName& name : runs.list_runs(epoch, epoch)) {
    try {
      for (const RunBatch& batch : Run(runs.open_file(name)).list_batches(epoch))
        batches[batch.get_id()] = batch;
    } catch (const CorruptDataError&) {
      continue;  // The read has started the repair.
    }
  }
  return batches;
}

void compare_batch(LocalStore& store, const RunBatch& listed,
                   const std::map<ObjectId, RunBatch>& saved_batches) {
  const ObjectId id = listed.get_id();
  const std::optional<ObjectRecord> record = store.read_verified_object(id);
  if (store.is_deleted(id.epoch)) return;
  if (!record || (record->content.empty() && !saved_batches.contains(id))) {
    throw UnavailableError("cannot verify a run until {} is restored", format_object_id(id));
  }
  const RunBatch expected = record->content.empty() ? saved_batches.at(id)
                                                    : describe_stored_batch(record->content.view());
  if (std::tie(listed.info, listed.record_hash, listed.record_count, listed.has_ttls) !=
      std::tie(expected.info, expected.record_hash, expected.record_count, expected.has_ttls)) {
    throw CorruptDataError("a new run has other records than {}", format_object_id(id));
  }
}

}  // namespace

// verify_run proves that the rows have the listed hashes, and compare_batch that the batches do.
void verify_candidate(LocalStore& store, const RunFilePointer& file, const ThreadOptions& threads,
                      const std::stop_token& stop) {
  const Run run(file);
  for (const RunEpoch& epoch : run.get_epochs()) {
    const std::vector<RunBatch> batches = run.list_batches(epoch.identity.epoch);
    const auto saved_batches = describe_saved_batches(store.get_runs(), epoch.identity.epoch);
    run_tasks(batches.size(), threads, [&](size_t index, size_t /*thread_index*/) {
      check_not_cancelled(stop);
      compare_batch(store, batches[index], saved_batches);
    });
  }
  verify_run(run, threads, stop);
}

}  // namespace flowstitch::collector
