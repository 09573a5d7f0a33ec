// Converts the records of a merged batch to the rows of a run.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "collector/runs/run_writer.h"
#include "common/batch/batch_reader.h"

namespace flowstitch::collector {

// One thread uses it at a time. Functions throw CorruptDataError.
class SourceBatch {
 public:
  // One row in this many is a sample.
  static constexpr uint32_t kSampleStep = 256;

  // `epoch` must outlive the batch.
  SourceBatch(const EpochRows& epoch, size_t index);

  uint32_t get_row_count(int ip_version) const {
    return ip_version == 4 ? ipv4_count_ : description_.record_count - ipv4_count_;
  }
  std::span<const NumericKey> get_samples() const { return samples_; }

  // Passes the rows of one IP version with their keys by server, in blocks. `visit` may change
  // them. Their details live until the next block.
  template <int kIpVersion>
  void read_rows(const std::function<void(std::span<RunRow<kIpVersion>> rows)>& visit);

  // Both require that the rows of both IP versions have been read.
  RunBatch get_description() const;
  void add_counts(RunEpoch& epoch) const;

 private:
  struct RowTotals {
    uint64_t record_hash = 0;
    uint64_t flow_count = 0;
    uint64_t flow_bytes = 0;
  };

  // It copies what it reads, because a mapped file that fails meanwhile would raise SIGBUS.
  BatchReader open_reader() const;

  const EpochRows& epoch_;
  const size_t index_;
  RunBatch description_;
  uint32_t ordinal_ = 0;
  uint32_t ipv4_count_ = 0;
  std::vector<NumericKey> samples_;
  std::array<RowTotals, 2> totals_;  // Of IPv4 and of IPv6.
};

}  // namespace flowstitch::collector
