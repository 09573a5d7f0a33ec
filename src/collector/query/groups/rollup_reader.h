// Answers an aggregation from saved totals instead of rows.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "collector/index/flow_rollup.h"
#include "collector/query/groups/group_buckets.h"
#include "collector/query/groups/group_layout.h"
#include "collector/query/scan/shard_scanner.h"

namespace flowstitch::collector {

// Immutable. Its functions throw CorruptDataError only before they have had any effect.
class RollupReader {
 public:
  using TotalsHandler =
      std::function<void(std::span<const KeyValue> key, const GroupTotals& totals)>;

  // Returns nothing unless one table has every field of the filter and the grouping. Both arguments
  // must outlive the result.
  static std::optional<RollupReader> choose_table(const RowSource& source,
                                                  const Grouping& grouping);

  const IndexKind& get_index_kind() const;
  // Whether the table has bounds for the query's buckets, if their seed is kSavedBucketSeed.
  bool has_saved_buckets() const;

  // Whether `file` has the totals of just `epochs`, which it describes, in the query's intervals.
  bool can_read_file(const IndexFile& file, std::span<const EpochIdentity> epochs) const;

  // Passes the totals that match the filter and belong to `buckets`. A key may occur several times.
  void read_totals(const IndexFile& file, const BucketSet& buckets, uint64_t bucket_seed,
                   const TotalsHandler& handle_totals) const;
  // Requires has_saved_buckets().
  void add_saved_bounds(const IndexFile& file, Field counter, BucketBounds& bounds) const;

 private:
  struct Table {
    TableId id;
    std::vector<Field> fields;  // An address is followed by the fields of its route.
  };

  RollupReader(Table table, const RowSource& source, const Grouping& grouping)
      : table_(std::move(table)), source_(source), grouping_(grouping) {}

  // By index into Table::fields.
  using FieldValues = std::array<uint64_t, 1 + kSourceRouteFields.size()>;

  // Returns the number of fields if the table lacks `field`.
  size_t find_field(Field field) const;
  // The route fields of the filter and the grouping.
  std::vector<Field> list_route_fields() const;
  // Calls `visit(key, totals, values)` for the saved totals in `ranges`.
  template <typename Visitor>
  void visit_entries(const IndexFile& file, const std::vector<SortKeyRange>& ranges,
                     Visitor visit) const;
  bool can_evaluate(const Condition& condition) const;
  bool evaluate_condition(const Condition& condition, const FieldValues& values) const;

  Table table_;
  const RowSource& source_;
  const Grouping& grouping_;
};

}  // namespace flowstitch::collector
