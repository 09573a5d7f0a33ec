#include "collector/coverage/summary_cache.h"

#include <unistd.h>
#include <xxhash.h>

#include "collector/coverage/epoch_report.h"
#include "common/base/file.h"
#include "common/base/log.h"
#include "common/protocol/message.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kMaxMemoryBytes = size_t{32} << 20;
constexpr size_t kMaxSavedCountPerCall = 256;  // Each file costs two calls of fsync.
constexpr const char* kSummaryFileSuffix = "/coverage-summary";
constexpr size_t kChecksumBytes = sizeof(XXH64_canonical_t);

std::string compute_checksum(std::string_view bytes) {
  XXH64_canonical_t checksum;
  XXH64_canonicalFromHash(&checksum, XXH3_64bits(bytes.data(), bytes.size()));
  return {std::begin(checksum.digest), std::end(checksum.digest)};
}

size_t estimate_memory_bytes(const pb::CoverageSummary& summary) {
  return 2 * sizeof(summary) + static_cast<size_t>(summary.gaps_size()) * sizeof(pb::Gap);
}

CoverageSummaryPointer read_summary(const std::string& path, Epoch epoch) {
  if (access(path.c_str(), R_OK) != 0) return nullptr;  // Much faster than an exception.
  try {
    const std::string content = read_file(path);
    const auto payload = std::string_view(content).substr(std::min(kChecksumBytes, content.size()));
    if (!content.starts_with(compute_checksum(payload))) return nullptr;
    auto summary = parse_proto<pb::CoverageSummary>(payload);
    if (summary.format_version() > kCoverageSummaryFormatVersion || summary.epoch() != epoch) {
      return nullptr;
    }
    return std::make_shared<pb::CoverageSummary>(std::move(summary));
  } catch (const InputError&) {
    return nullptr;  // The caller recomputes it.
  }
}

}  // namespace

void write_summary_file(const std::string& cache_directory, const pb::CoverageSummary& summary) {
  const std::string payload = summary.SerializeAsString();
  write_file(cache_directory + kSummaryFileSuffix, compute_checksum(payload) + payload);
}

CoverageSummaryPointer SummaryCache::find_summary(Epoch epoch) {
  std::unique_lock lock(mutex_);
  for (const auto* summaries : {&summaries_, &unsaved_summaries_}) {
    if (const auto entry = summaries->find(epoch); entry != summaries->end()) return entry->second;
  }
  lock.unlock();
  CoverageSummaryPointer summary =
      read_summary(store_.get_cache_path(epoch) + kSummaryFileSuffix, epoch);
  lock.lock();
  if (summary && !summaries_.contains(epoch)) insert_summary(summary);
  return summary;
}

void SummaryCache::add_summary(const CoverageSummaryPointer& summary) {
  const std::lock_guard lock(mutex_);
  insert_summary(summary);
  unsaved_summaries_[summary->epoch()] = summary;
}

void SummaryCache::save_summaries() {
  std::unique_lock lock(mutex_);
  std::map<Epoch, CoverageSummaryPointer> summaries;
  while (!unsaved_summaries_.empty() && summaries.size() < kMaxSavedCountPerCall) {
    summaries.insert(unsaved_summaries_.extract(std::prev(unsaved_summaries_.end())));
  }
  lock.unlock();
  for (const auto& [epoch, summary] : summaries) {
    if (store_.list_local_epochs(epoch, epoch).empty()) continue;
    try {
      write_summary_file(store_.get_cache_directory(epoch), *summary);
    } catch (const std::exception& error) {
      log_warning("cannot cache the coverage summary of epoch {}: {}", epoch, error.what());
    }
  }
}

void SummaryCache::insert_summary(const CoverageSummaryPointer& summary) {
  CoverageSummaryPointer& entry = summaries_[summary->epoch()];
  if (entry) memory_bytes_ -= estimate_memory_bytes(*entry);
  entry = summary;
  memory_bytes_ += estimate_memory_bytes(*summary);
  while (memory_bytes_ > kMaxMemoryBytes) {
    memory_bytes_ -= estimate_memory_bytes(*summaries_.begin()->second);
    summaries_.erase(summaries_.begin());
  }
}

}  // namespace flowstitch::collector
