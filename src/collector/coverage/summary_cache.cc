#include "collector/coverage/summary_cache.h"

#include <xxhash.h>

#include "collector/coverage/epoch_report.h"
#include "common/storage/readable_memory.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kMaxMemoryBytes = size_t{32} << 20;
constexpr size_t kMaxSavedCountPerCall = 256;  // Each file costs two calls of fsync.
constexpr const char* kBlockFileName = "coverage-block";
constexpr size_t kChecksumBytes = sizeof(XXH64_canonical_t);

std::string compute_checksum(std::string_view bytes) {
  XXH64_canonical_t checksum;
  XXH64_canonicalFromHash(&checksum, XXH3_64bits(bytes.data(), bytes.size()));
  return {std::begin(checksum.digest), std::end(checksum.digest)};
}

size_t estimate_memory_bytes(const pb::CoverageSummary& summary) {
  return 2 * sizeof(summary) + static_cast<size_t>(summary.gaps_size()) * sizeof(pb::Gap);
}

}  // namespace

bool decode_coverage_file(const SharedBytes& file, google::protobuf::MessageLite& message) {
  const std::string copy = try_copy_memory(file.view()).value_or("");
  const auto payload = std::string_view(copy).substr(std::min(kChecksumBytes, copy.size()));
  return copy.starts_with(compute_checksum(payload)) &&
         message.ParseFromArray(payload.data(), static_cast<int>(payload.size()));
}

std::string encode_coverage_file(const google::protobuf::MessageLite& message) {
  const std::string payload = message.SerializeAsString();
  return compute_checksum(payload) + payload;
}

pb::CoverageBlock SummaryCache::read_block(Epoch last_epoch) const {
  pb::CoverageBlock block;
  if (!decode_coverage_file(store_.read_cache_file(last_epoch, kBlockFileName), block))
    block.Clear();
  return block;
}

void SummaryCache::save_block(Epoch last_epoch, const pb::CoverageBlock& block) const {
  store_.write_cache_file(last_epoch, kBlockFileName, encode_coverage_file(block));
}

CoverageSummaryPointer SummaryCache::find_summary(Epoch epoch) {
  std::unique_lock lock(mutex_);
  for (const auto* summaries : {&summaries_, &unsaved_summaries_}) {
    if (const auto entry = summaries->find(epoch); entry != summaries->end()) return entry->second;
  }
  lock.unlock();
  const auto summary = std::make_shared<pb::CoverageSummary>();
  if (!decode_coverage_file(store_.read_cache_file(epoch, kCoverageSummaryFileName), *summary) ||
      summary->format_version() > kCoverageSummaryFormatVersion || summary->epoch() != epoch) {
    return nullptr;
  }
  lock.lock();
  if (!summaries_.contains(epoch)) insert_summary(summary);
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
    store_.write_cache_file(epoch, kCoverageSummaryFileName, encode_coverage_file(*summary));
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
