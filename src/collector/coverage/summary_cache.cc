#include "collector/coverage/summary_cache.h"

#include <xxhash.h>

#include "collector/coverage/epoch_report.h"
#include "common/base/file.h"
#include "common/base/log.h"
#include "common/protocol/message.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kMaxMemoryBytes = size_t{64} << 20;
constexpr size_t kChecksumBytes = sizeof(XXH64_canonical_t);

std::string get_summary_path(ObjectStore& store, Epoch epoch) {
  return store.get_cache_directory(epoch) + "/coverage-summary";
}

std::string compute_checksum(std::string_view bytes) {
  XXH64_canonical_t checksum;
  XXH64_canonicalFromHash(&checksum, XXH3_64bits(bytes.data(), bytes.size()));
  return {std::begin(checksum.digest), std::end(checksum.digest)};
}

size_t estimate_memory_bytes(const pb::CoverageSummary& summary) {
  return 2 * sizeof(summary) + static_cast<size_t>(summary.gaps_size()) * sizeof(pb::Gap);
}

CoverageSummaryPointer read_summary(const std::string& path, Epoch epoch) {
  try {
    const std::string content = read_file(path);
    const auto payload = std::string_view(content).substr(std::min(kChecksumBytes, content.size()));
    if (!content.starts_with(compute_checksum(payload))) return nullptr;
    auto summary = parse_proto<pb::CoverageSummary>(payload);
    if (summary.format_version() != kCoverageSummaryFormatVersion || summary.epoch() != epoch) {
      return nullptr;
    }
    return std::make_shared<pb::CoverageSummary>(std::move(summary));
  } catch (const InputError&) {
    return nullptr;  // The caller recomputes it.
  }
}

}  // namespace

CoverageSummaryPointer SummaryCache::find_summary(Epoch epoch) {
  std::unique_lock lock(mutex_);
  if (const auto entry = summaries_.find(epoch); entry != summaries_.end()) return entry->second;
  lock.unlock();
  CoverageSummaryPointer summary = read_summary(get_summary_path(store_, epoch), epoch);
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
  const auto summaries = std::exchange(unsaved_summaries_, {});
  lock.unlock();
  for (const auto& [epoch, summary] : summaries) {
    if (store_.list_local_epochs(epoch, epoch).empty()) continue;
    const std::string payload = summary->SerializeAsString();
    try {
      write_file(get_summary_path(store_, epoch), compute_checksum(payload) + payload);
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
