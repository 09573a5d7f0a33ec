#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "collector/merge/merged_batch.h"
#include "collector/query/field.h"
#include "collector/query/prefix_set.h"
#include "common/api/time_range.h"
#include "common/batch/batch_format.h"

namespace flowstitch::collector {

struct AddressCondition {
  PrefixSet prefixes;
  bool matches_source = true;
  bool matches_destination = true;
};

// Holds if the value of any of `columns` is accepted.
struct ValueCondition {
  std::vector<BatchColumn> columns;
  std::vector<bool> is_accepted;  // By value.
};

// Holds if the bucket of the address at `endpoint` is accepted.
struct BucketCondition {
  static constexpr size_t kBucketCount = 1 << 15;
  static size_t get_bucket(const NumericAddress& address) {
    return hash_address(0, address) % kBucketCount;
  }

  Endpoint endpoint = Endpoint::kSource;
  std::vector<uint8_t> is_accepted;
};

// `counter` is kPackets or kBytes.
constexpr BatchColumn get_counter_column(Field counter) {
  return counter == Field::kBytes ? BatchColumn::kBytes : BatchColumn::kPackets;
}

// A row matches if every condition holds.
struct RowFilter {
  std::vector<AddressCondition> address_conditions;
  std::vector<ValueCondition> value_conditions;
  std::optional<BucketCondition> bucket_condition;
  std::vector<RouterId> routers;  // Empty for any recording router.
};

enum class ResultFormat { kJsonLines, kJson, kCsv, kTable, kBinary };

inline constexpr uint64_t kNoLimit = INT64_MAX;
// An ordered result is held in memory.
inline constexpr uint64_t kMaxOrderedRowCount = 100'000;

struct Query {
  RowKind kind = RowKind::kFlows;
  EpochRange range;
  RowFilter filter;
  bool is_aggregate = false;
  std::vector<Field> group_by;    // Empty in an aggregate query for one row of totals.
  std::optional<Field> distinct;  // The field whose distinct values each group counts.
  std::optional<Field> order_by;  // Descending.
  uint64_t limit = kNoLimit;
  std::vector<Field> fields;
  ResultFormat format = ResultFormat::kJsonLines;
  bool has_summary = false;
};

}  // namespace flowstitch::collector
