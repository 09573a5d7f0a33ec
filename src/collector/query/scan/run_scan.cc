#include "collector/query/scan/run_scan.h"

#include <algorithm>
#include <atomic>
#include <map>
#include <mutex>
#include <set>

#include "collector/index/run_directory.h"
#include "collector/runs/run_search.h"
#include "common/api/route.h"
#include "common/base/cancellation.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kMaxOpenHourCount = 32;  // Bounds the descriptors and the memory of the plans.
constexpr size_t kMaxOpenSnapshotCount = 12;
// A search that may end early and selects more rows of derived runs finds its rows sooner in the
// batches than by checking the pages of all those rows.
constexpr uint64_t kMaxCheckedRowCount = uint64_t{1} << 25;

struct PlannedRun {
  OpenRun source;
  std::vector<SearchTask> tasks;
};

using TaskList = std::vector<std::pair<const PlannedRun*, const SearchTask*>>;

struct PlannedHour {
  std::vector<EpochIdentity> epochs;  // After planning, those that no run answers.
  std::vector<PlannedRun> runs;

  void return_epochs(const OpenRun& run) {
    for (const Epoch epoch : run.epochs) epochs.push_back(run.run->find_epoch(epoch)->identity);
  }
};

// Reads the snapshot of each epoch once, when a row needs it. Thread-safe.
class SnapshotLoader {
 public:
  explicit SnapshotLoader(ObjectStore& store) : store_(store) {}

  const EpochSnapshot& get_snapshot(Epoch epoch) {
    const std::lock_guard lock(mutex_);
    EpochSnapshotPointer& snapshot = snapshots_[epoch];
    if (snapshot) return *snapshot;
    const std::vector<EpochSnapshotPointer> snapshots = store_.read_quorum(epoch, epoch);
    if (snapshots.empty()) throw UnavailableError("epoch {} has expired during the search", epoch);
    return *(snapshot = snapshots[0]);
  }

 private:
  ObjectStore& store_;
  std::mutex mutex_;
  std::map<Epoch, EpochSnapshotPointer> snapshots_;
};

class RunScan {
 public:
  RunScan(const ShardScanner& scanner, const RowSource& source, const std::stop_token& cancellation,
          const RunChunkHandler& handle_chunk)
      : scanner_(scanner),
        source_(source),
        cancellation_(cancellation),
        handle_chunk_(handle_chunk),
        search_({source.kind, list_required_addresses(source.filter),
                 list_required_ports(source.filter), find_min_bytes(source.filter)}) {}

  bool is_finished() const { return is_finished_; }

  void scan_hours(std::span<PlannedHour> hours) {
    run_tasks(hours.size(), scanner_.threads, [&](size_t index, size_t /*thread_index*/) {
      check_not_cancelled(cancellation_);
      plan_hour(hours[index]);
    });
    check_derived_runs(hours);
    TaskList tasks;
    for (const PlannedHour& hour : hours) {
      for (const PlannedRun& run : hour.runs) {
        if (source_.needs_snapshots) {
          scan_with_snapshots(run);
        } else {
          for (const SearchTask& task : run.tasks) tasks.emplace_back(&run, &task);
        }
      }
    }
    run_tasks(tasks.size(), scanner_.threads, [&](size_t index, size_t thread_index) {
      const auto [run, task] = tasks[index];
      run_task(*run, run->source.epochs, *task, nullptr, thread_index);
    });
  }

 private:
  void plan_hour(PlannedHour& hour) {
    for (OpenRun& run :
         open_runs(scanner_.store, scanner_.merge_service.get_timing(), hour.epochs)) {
      uint64_t record_count = 0;
      for (const Epoch epoch : run.epochs) record_count += run.run->find_epoch(epoch)->record_count;
      try {
        SearchPlan plan = search_.plan_search(*run.run);
        if (run.is_saved ? !should_restore_batches(run, plan)
                         : plan.estimated_row_count < record_count) {
          scanner_.progress->add_step(plan.tasks.empty() ? static_cast<double>(run.epochs.size())
                                                         : 0);
          hour.runs.push_back({std::move(run), std::move(plan.tasks)});
          continue;
        }
      } catch (const CorruptDataError& error) {
        run.handle_damage(error);
      }
      hour.return_epochs(run);
    }
  }

  // An export reads one whole epoch after another, and each would decode the whole hour.
  bool should_restore_batches(const OpenRun& run, const SearchPlan& plan) const {
    return source_.range.first == source_.range.last && !scanner_.may_end_early &&
           plan.estimated_row_count >= run.run->get_row_count(RunOrder::kByServer) &&
           scanner_.store.should_restore_epoch(source_.range.first);
  }

  // No peer repairs a derived run, and the batches can replace it only until its first row has been
  // passed on.
  void check_derived_runs(std::span<PlannedHour> hours) {
    TaskList tasks;
    for (const PlannedHour& hour : hours) {
      for (const PlannedRun& run : hour.runs) {
        if (run.source.is_saved) continue;
        for (const SearchTask& task : run.tasks) tasks.emplace_back(&run, &task);
      }
    }
    std::mutex mutex;
    std::set<const Run*> rejected_runs;
    run_tasks(tasks.size(), scanner_.threads, [&](size_t index, size_t /*thread_index*/) {
      check_not_cancelled(cancellation_);
      const OpenRun& run = tasks[index].first->source;
      try {
        if (!scanner_.may_end_early || checked_row_count_ <= kMaxCheckedRowCount) {
          checked_row_count_ += search_.check_task_pages(*run.run, *tasks[index].second);
          return scanner_.progress->add_step();
        }
      } catch (const CorruptDataError& error) {
        run.handle_damage(error);
      }
      const std::lock_guard lock(mutex);
      rejected_runs.insert(run.run.get());
    });
    for (PlannedHour& hour : hours) {
      std::erase_if(hour.runs, [&](const PlannedRun& run) {
        const bool is_rejected = rejected_runs.contains(run.source.run.get());
        if (is_rejected) hour.return_epochs(run.source);
        return is_rejected;
      });
    }
  }

  // The rows of a run interleave its epochs, so it is read once for each few of them.
  void scan_with_snapshots(const PlannedRun& run) {
    for (std::span<const Epoch> rest = run.source.epochs; !rest.empty();) {
      const std::span epochs = rest.first(std::min(rest.size(), kMaxOpenSnapshotCount));
      rest = rest.subspan(epochs.size());
      SnapshotLoader snapshots(scanner_.store);
      run_tasks(run.tasks.size(), scanner_.threads, [&](size_t index, size_t thread_index) {
        run_task(run, epochs, run.tasks[index], &snapshots, thread_index);
      });
    }
  }

  void run_task(const PlannedRun& run, std::span<const Epoch> epochs, const SearchTask& task,
                SnapshotLoader* snapshots, size_t thread_index) {
    check_not_cancelled(cancellation_);
    if (is_finished_) return;
    const auto pass_chunk = [&](RowChunk& chunk) {
      const EpochSnapshot* snapshot =
          snapshots ? &snapshots->get_snapshot(*chunk.find_constant(Field::kEpoch)) : nullptr;
      if (!is_finished_ && !handle_chunk_(chunk, snapshot, thread_index)) is_finished_ = true;
    };
    try {
      search_.run_task(*run.source.run, epochs, task, pass_chunk,
                       /*splits_epochs=*/snapshots != nullptr);
    } catch (const CorruptDataError& error) {
      // Some of the run's rows may have been passed on, so the scan must start again.
      run.source.handle_damage(error);
      throw InterruptedResponseError("the run of epoch {} is damaged on this replica: {}",
                                     epochs.front(), error.what());
    }
    scanner_.progress->add_step(static_cast<double>(epochs.size()) /
                                static_cast<double>(run.tasks.size()));
  }

  const ShardScanner& scanner_;
  const RowSource& source_;
  const std::stop_token& cancellation_;
  const RunChunkHandler& handle_chunk_;
  RunSearch search_;
  std::atomic<bool> is_finished_ = false;
  std::atomic<uint64_t> checked_row_count_ = 0;
};

}  // namespace

std::vector<EpochIdentity> scan_runs(const ShardScanner& scanner, const RowSource& source,
                                     std::span<const EpochIdentity> epochs,
                                     const std::stop_token& cancellation,
                                     const RunChunkHandler& handle_chunk) {
  RunScan scan(scanner, source, cancellation, handle_chunk);
  std::vector<EpochIdentity> remaining;
  while (!epochs.empty() && !scan.is_finished()) {
    std::vector<PlannedHour> hours;
    while (!epochs.empty() && hours.size() < kMaxOpenHourCount) {
      const auto end = std::ranges::lower_bound(
          epochs, get_hour_begin(epochs.front().epoch) + kEpochsPerHour, {}, &EpochIdentity::epoch);
      hours.push_back({{epochs.begin(), end}});
      epochs = {end, epochs.end()};
    }
    scan.scan_hours(hours);
    for (const PlannedHour& hour : hours)
      remaining.insert(remaining.end(), hour.epochs.begin(), hour.epochs.end());
  }
  return remaining;
}

}  // namespace flowstitch::collector
