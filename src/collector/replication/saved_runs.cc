#include "collector/replication/saved_runs.h"

#include <algorithm>

#include "collector/replication/run_contents.h"
#include "collector/replication/sorted_ids.h"
#include "collector/runs/run.h"
#include "common/base/error.h"
#include "common/base/log.h"

namespace flowstitch::collector {

SavedRuns::SavedRuns(Disk& disk) : disk_(disk) {
  for (const std::string& file_name : disk_.list_directory(kRunDirectory)) {
    const std::string path = fmt::format("{}/{}", kRunDirectory, file_name);
    const std::optional<RunName> name = parse_run_name(file_name);
    try {
      if (file_name.ends_with(".partial")) disk_.remove_path(path);
      if (!name) continue;
      register_run(*name);
      add_damage(*name, find_absent_pages(*name));
      disk_.sync_file(path);  // The former process may have ended before it synced the name.
    } catch (const Error& error) {
      log_error("{}", error.what());
      if (name) add_damage(*name, {{0, 1}});  // The repair repeats the sync.
    }
  }
}

std::vector<RunName> SavedRuns::list_runs(Epoch first, Epoch last) const {
  const std::scoped_lock lock(mutex_);
  std::vector<RunName> names;
  for (auto name = names_.lower_bound({first - std::min(first, max_epoch_span_)});
       name != names_.end() && name->first <= last; ++name) {
    if (name->overlaps_epochs(first, last)) names.push_back(*name);
  }
  return names;
}

bool SavedRuns::contains_run(const RunName& name) const {
  const std::scoped_lock lock(mutex_);
  return names_.contains(name);
}

std::map<RunName, PageRanges> SavedRuns::list_damaged_pages() const {
  const std::scoped_lock lock(mutex_);
  return damaged_pages_;
}

bool SavedRuns::is_intact(const RunName& name) const {
  const std::scoped_lock lock(mutex_);
  return names_.contains(name) && !damaged_pages_.contains(name);
}

RunFilePointer SavedRuns::open_file(const RunName& name, int64_t repair_timeout_us) {
  RunFilePointer file = open_disk_run_file(
      disk_, get_run_path(name), name, [this, name, repair_timeout_us](uint64_t page_index) {
        return repair_page(name, page_index, repair_timeout_us);
      });
  try {
    if (Run(file).get_content_checksum() == name.checksum) return file;
  } catch (const DamagedPageError&) {
    throw;
  } catch (const CorruptDataError& error) {
    log_warning("cannot open {}: {}", get_run_path(name), error.what());
  }
  add_damage(name, {{0, name.page_count}});
  throw CorruptDataError("{} has other content than its name states", get_run_path(name));
}

std::vector<ObjectId> SavedRuns::list_batches(const RunName& name, Epoch first, Epoch last) {
  return list_run_batches(open_file(name), first, last);
}

std::vector<ObjectId> SavedRuns::list_intact_batches(Epoch first, Epoch last) {
  std::vector<ObjectId> ids;
  for (const RunName& name : list_runs(first, last)) {
    try {
      if (is_intact(name)) ids = unite_ids(ids, list_batches(name, first, last));
    } catch (const CorruptDataError&) {
      continue;  // The read has recorded the damage.
    }
  }
  return ids;
}

std::optional<uint64_t> SavedRuns::find_batch_size(const ObjectId& id) {
  for (const RunName& name : list_runs(id.epoch, id.epoch)) {
    try {
      for (const RunBatch& batch : Run(open_file(name)).list_batches(id.epoch)) {
        if (batch.get_id() == id) return batch.size;
      }
    } catch (const CorruptDataError&) {
      continue;  // The read has recorded the damage.
    }
  }
  return std::nullopt;
}

std::string SavedRuns::read_chunk(const RunName& name, uint64_t first_page, uint64_t end_page) {
  end_page = std::min({end_page, first_page + kPagesPerChunk, name.page_count});
  if (first_page >= end_page) return {};
  std::string pages = read_pages(disk_, get_run_path(name), first_page, end_page);
  const PageRanges damaged_pages = subtract_ranges(
      {{first_page, end_page}}, find_valid_pages(name.get_tag(), pages, first_page));
  if (!damaged_pages.empty())
    add_damage(name, unite_ranges(damaged_pages, find_absent_pages(name)));
  for (const auto& [begin, end] : intersect_ranges(
           list_damaged_pages()[name], {{first_page, first_page + pages.size() / kRunPageSize}})) {
    std::fill_n(&pages[(begin - first_page) * kRunPageSize], (end - begin) * kRunPageSize, '\0');
  }
  return pages;
}

uint64_t SavedRuns::verify_next_chunk(RunScan& scan) {
  const RunName& name = scan.get_name();
  const bool was_intact = scan.list_damaged_pages().empty();
  const std::string pages = read_chunk(name, scan.get_next_page(), scan.get_chunk_end());
  scan.add_chunk(pages);
  if (was_intact && scan.is_finished() && is_intact(name))
    add_damage(name, scan.list_damaged_pages());
  return pages.size();
}

bool SavedRuns::repair_page(const RunName& name, uint64_t page_index, int64_t timeout_us) {
  const uint64_t first_page = page_index - page_index % kPagesPerChunk;
  read_chunk(name, first_page, first_page + kPagesPerChunk);
  std::unique_lock lock(mutex_);
  const auto is_repaired = [&] {
    const auto entry = damaged_pages_.find(name);
    return entry == damaged_pages_.end() ||
           intersect_ranges(entry->second, {{page_index, page_index + 1}}).empty();
  };
  if (timeout_us > 0) {
    repair_condition_.wait_for(lock, std::chrono::microseconds(timeout_us), is_repaired);
  }
  return is_repaired() && names_.contains(name);
}

void SavedRuns::add_run(const RunName& name, const std::string& partial_path) {
  const std::scoped_lock lock(file_mutex_);
  if (!contains_run(name)) {
    const std::string path = get_run_path(name);
    disk_.remove_path(path);
    disk_.link_file(partial_path, path);
    disk_.sync_file(path);
    register_run(name);
  }
  disk_.remove_path(partial_path);
}

void SavedRuns::remove_run(const RunName& name) {
  const std::scoped_lock file_lock(file_mutex_);
  disk_.remove_path(get_run_path(name));
  const std::scoped_lock lock(mutex_);
  byte_count_ -= names_.erase(name) * name.page_count * kRunPageSize;
  damaged_pages_.erase(name);
  repair_condition_.notify_all();
}

void SavedRuns::write_pages(const RunName& name, uint64_t first_page, std::string_view pages) {
  const std::scoped_lock file_lock(file_mutex_);
  if (!contains_run(name)) return;
  disk_.write_at(get_run_path(name), first_page * kRunPageSize, pages);
  disk_.sync_file(get_run_path(name));
  const std::scoped_lock lock(mutex_);
  const auto entry = damaged_pages_.find(name);
  if (entry == damaged_pages_.end()) return;
  entry->second =
      subtract_ranges(entry->second, {{first_page, first_page + pages.size() / kRunPageSize}});
  if (entry->second.empty()) {
    log_info("restored the damaged pages of {}", get_run_path(name));
    damaged_pages_.erase(entry);
  }
  repair_condition_.notify_all();
}

void SavedRuns::register_run(const RunName& name) {
  const std::scoped_lock lock(mutex_);
  names_.insert(name);
  byte_count_ += name.page_count * kRunPageSize;
  max_epoch_span_ = std::max(max_epoch_span_, name.last - name.first);
}

void SavedRuns::add_damage(const RunName& name, const PageRanges& pages) {
  const std::scoped_lock lock(mutex_);
  if (pages.empty() || !names_.contains(name)) return;
  const auto [entry, is_new] = damaged_pages_.try_emplace(name);
  entry->second = unite_ranges(entry->second, pages);
  if (!is_new) return;
  ++damage_count_;
  log_error("page {} of {} is corrupt or unreadable; restoring it from the other replicas",
            pages.front().begin, get_run_path(name));
}

PageRanges SavedRuns::find_absent_pages(const RunName& name) const {
  try {
    return subtract_ranges(
        {{0, name.page_count}},
        normalize_ranges({{0, disk_.get_used_bytes(get_run_path(name)) / kRunPageSize}}));
  } catch (const Error&) {
    return {};  // Reading the pages shows which are unreadable.
  }
}

}  // namespace flowstitch::collector
