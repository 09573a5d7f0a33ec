// Encodes flow records as an immutable batch. The format is in docs/formats/batch.md.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>

#include "common/base/time.h"
#include "common/flow/record.h"

namespace flowstitch {

inline constexpr uint32_t kMaxBatchRecordCount = 32'768;

struct BatchInfo {
  Epoch epoch = 0;
  uint64_t incarnation = 0;
  int64_t clock_error_us = 0;  // As in the manifest, which may be saved later or never.
  uint32_t sequence = 0;
  RouterId router = 0;
  uint16_t shard = 0;

  bool operator==(const BatchInfo&) const = default;
};

// Overwrites `record` with the one that has an index in [0, record_count).
using RecordReader = std::function<void(uint32_t index, FlowRecord& record)>;

// Every record must have `info.router` as its router, and `record_count` must not exceed
// kMaxBatchRecordCount. Needs about 80 bytes of temporary memory per record besides the result.
// Larger batches take fewer bytes per record.
std::string encode_batch(const BatchInfo& info, uint32_t record_count,
                         const RecordReader& read_record);
std::string encode_batch(const BatchInfo& info, std::span<const FlowRecord> records);

}  // namespace flowstitch
