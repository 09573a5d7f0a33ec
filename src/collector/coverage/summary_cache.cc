#include "collector/coverage/summary_cache.h"

#include <unistd.h>
#include <xxhash.h>

#include "collector/coverage/epoch_report.h"
#include "common/base/error.h"
#include "common/base/file.h"
#include "common/base/log.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kMaxMemoryBytes = size_t{32} << 20;
constexpr size_t kMaxSavedCountPerCall = 256;  // Each file costs two calls of fsync.
constexpr const char* kSummaryFileSuffix = "/coverage-summary";
constexpr const char* kBlockFileSuffix = "/coverage-block";
constexpr size_t kChecksumBytes = sizeof(XXH64_canonical_t);

std::string compute_checksum(std::string_view bytes) {
  XXH64_canonical_t checksum;
  XXH64_canonicalFromHash(&checksum, XXH3_64bits(bytes.data(), bytes.size()));
  return {std::begin(checksum.digest), std::end(checksum.digest)};
}

size_t estimate_memory_bytes(const pb::CoverageSummary& summary) {
  return 2 * sizeof(summary) + static_cast<size_t>(summary.gaps_size()) * sizeof(pb::Gap);
}

// Returns false if the file is missing or corrupt. The caller then recomputes it.
bool read_message_file(const std::string& path, google::protobuf::MessageLite& message) {
  if (access(path.c_str(), R_OK) != 0) return false;  // Much faster than an exception.
  try {
    const std::string content = read_file(path);
    const auto payload = std::string_view(content).substr(std::min(kChecksumBytes, content.size()));
    return content.starts_with(compute_checksum(payload)) &&
           message.ParseFromArray(payload.data(), static_cast<int>(payload.size()));
  } catch (const InputError&) {
    return false;
  }
}

void write_message_file(const std::string& path, const google::protobuf::MessageLite& message) {
  const std::string payload = message.SerializeAsString();
  write_file(path, compute_checksum(payload) + payload);
}

CoverageSummaryPointer read_summary(const std::string& path, Epoch epoch) {
  const auto summary = std::make_shared<pb::CoverageSummary>();
  const bool is_valid = read_message_file(path, *summary) &&
                        summary->format_version() <= kCoverageSummaryFormatVersion &&
                        summary->epoch() == epoch;
  return is_valid ? summary : nullptr;
}

}  // namespace

void write_summary_file(const std::string& cache_directory, const pb::CoverageSummary& summary) {
  write_message_file(cache_directory + kSummaryFileSuffix, summary);
}

pb::CoverageBlock SummaryCache::read_block(Epoch last_epoch) const {
  pb::CoverageBlock block;
  if (!read_message_file(store_.get_cache_path(last_epoch) + kBlockFileSuffix, block))
    block.Clear();
  return block;
}

void SummaryCache::save_block(Epoch last_epoch, const pb::CoverageBlock& block) const {
  try {
    write_message_file(store_.get_cache_directory(last_epoch) + kBlockFileSuffix, block);
  } catch (const std::exception& error) {
    log_warning("cannot cache the coverage block of epoch {}: {}", last_epoch, error.what());
  }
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

void SummaryCache::evict_summaries_before(Epoch epoch) {
  const std::lock_guard lock(mutex_);
  while (!summaries_.empty() && summaries_.begin()->first < epoch) evict_oldest_summary();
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
  while (memory_bytes_ > kMaxMemoryBytes) evict_oldest_summary();
}

void SummaryCache::evict_oldest_summary() {
  memory_bytes_ -= estimate_memory_bytes(*summaries_.begin()->second);
  summaries_.erase(summaries_.begin());
}

}  // namespace flowstitch::collector
