#include "collector/billing/run_totals.h"

#include "collector/runs/run_search.h"
#include "common/base/parallel.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kMaxScanMemoryBytes = size_t{256} << 20;
constexpr size_t kMaxScanCoreCount = 8;  // Of which a scan uses half.
constexpr std::array kUnbilledFields = {Field::kFirstUs, Field::kLastUs, Field::kPrevious,
                                        Field::kNext};

}  // namespace

FlowTotals RunTotals::sum_flows(const Run& run, Epoch epoch, const AccountTable& table) {
  std::vector<uint64_t> keys(table.get_registry().get_accounts().size());
  for (AccountId account = 0; account < keys.size(); ++account)
    keys[account] = table.get_key(account);
  const std::scoped_lock lock(mutex_);
  if (run_checksum_ != run.get_content_checksum() || account_keys_ != keys ||
      !totals_.contains(epoch)) {
    totals_.clear();
    run_checksum_ = run.get_content_checksum();
    account_keys_ = std::move(keys);
    try {
      scan_epochs(run, epoch, table);
    } catch (const CorruptDataError& error) {
      throw UnavailableError("cannot bill epoch {} until its run is repaired: {}", epoch,
                             error.what());
    }
  }
  return std::move(totals_.extract(epoch).mapped());
}

void RunTotals::scan_epochs(const Run& run, Epoch first, const AccountTable& table) {
  const size_t thread_count = (get_usable_core_count(kMaxScanCoreCount) + 1) / 2;
  const size_t epoch_bytes = thread_count * (account_keys_.size() + 1) * sizeof(AccountBytes);
  const Epoch end = std::min(run.get_epochs().back().identity.epoch + 1,
                             first + 1 + kMaxScanMemoryBytes / epoch_bytes);
  std::vector<Epoch> epochs;
  for (Epoch epoch = first; epoch < end; ++epoch) {
    if (run.find_epoch(epoch) != nullptr) epochs.push_back(epoch);
  }
  std::vector thread_totals(thread_count, std::vector(end - first, FlowTotals(table)));
  RunSearch search({});
  const SearchPlan plan = search.plan_search(run);
  run_tasks(plan.tasks.size(), {thread_count}, [&](size_t task, size_t thread_index) {
    search.run_task(run, epochs, plan.tasks[task], [&](RowChunk& chunk) {
      chunk.visit_blocks([&](RowSelection rows) {
        for (const FlowRow& row : chunk.read_rows(rows, kUnbilledFields)) {
          thread_totals[thread_index].at(row.epoch - first).add_flow(row, table);
        }
      });
    });
  });
  for (const Epoch epoch : epochs) {
    FlowTotals& sum = thread_totals[0][epoch - first];
    for (size_t index = 1; index < thread_count; ++index)
      sum.add_totals(thread_totals[index][epoch - first]);
    totals_.emplace(epoch, std::move(sum));
  }
}

}  // namespace flowstitch::collector
