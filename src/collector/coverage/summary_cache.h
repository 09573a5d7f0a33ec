#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "collector/coverage/coverage.pb.h"
#include "common/protocol/object_store.h"

namespace flowstitch::collector {

using CoverageSummaryPointer = std::shared_ptr<const pb::CoverageSummary>;

inline constexpr const char* kCoverageSummaryFileName = "coverage-summary";

// The content of the file of a summary or of a block.
std::string encode_coverage_file(const google::protobuf::MessageLite& message);
// Returns false if the file is missing or corrupt.
bool decode_coverage_file(const SharedBytes& file, google::protobuf::MessageLite& message);

// The last computed summary of each epoch, in memory and in the store's cache directories.
// Thread-safe.
class SummaryCache {
 public:
  explicit SummaryCache(ObjectStore& store) : store_(store) {}

  // Returns nullptr if there is none, or if its file is corrupt or has a later format version.
  CoverageSummaryPointer find_summary(Epoch epoch);

  // Does not wait for the disk.
  void add_summary(const CoverageSummaryPointer& summary);

  // Frees the memory of the summaries that retention has deleted.
  void evict_summaries_before(Epoch epoch);

  // Writes a limited number of the unsaved summaries, newest first. Logs failures.
  void save_summaries();

  // A block's file lies in the directory of its last epoch. A missing or corrupt file gives an
  // empty block, and a failed write is logged.
  pb::CoverageBlock read_block(Epoch last_epoch) const;
  void save_block(Epoch last_epoch, const pb::CoverageBlock& block) const;

 private:
  // The caller holds mutex_.
  void insert_summary(const CoverageSummaryPointer& summary);
  void evict_oldest_summary();

  ObjectStore& store_;
  std::mutex mutex_;
  std::map<Epoch, CoverageSummaryPointer> summaries_;
  std::map<Epoch, CoverageSummaryPointer> unsaved_summaries_;
  size_t memory_bytes_ = 0;
};

}  // namespace flowstitch::collector
