#pragma once

#include <functional>
#include <mutex>

#include "collector/query/address_partitions.h"
#include "collector/query/cluster_scanner.h"
#include "collector/query/groups/group_frames.h"
#include "collector/query/groups/rollup_reader.h"

namespace flowstitch::collector {

// Makes a shard use the buckets of its saved bounds instead of those of `hash_seed`.
inline constexpr const char* kSavedBucketsParameter = "saved_buckets";

// Computes the groups of one query. Functions throw UnavailableError, or InputError if the groups
// exceed a limit.
class Aggregator {
 public:
  using GroupHandler = std::function<void(const ResultRow& group, size_t thread_index)>;
  using TableHandler = std::function<void(const GroupTable& table)>;

  // The version of the frames for distinct values, which a request to a shard states.
  static constexpr int64_t kDistinctFormatVersion = 2;

  // The bounds of buckets help to find fewer first groups than this.
  static constexpr uint64_t kMaxBoundedGroupCount = kBucketCount / 4;

  // Whether the bounds of buckets can save work for the first `limit` groups of `order`.
  static bool can_use_bounds(const Grouping& grouping, const RowOrder& order, uint64_t limit);

  // All shards must use one `hash_seed`.
  explicit Aggregator(const ClusterScanner& scanner,
                      uint64_t hash_seed = generate_hash_seed() & INT64_MAX);
  ~Aggregator();

  // Passes the groups to `handle_group` on several threads, and returns their count. With
  // `top_rows`, it may omit the groups that those would not keep.
  uint64_t stream_groups(const GroupHandler& handle_group, const TopRows* top_rows = nullptr) const;

  // Passes all groups on if they are few, and otherwise none. Returns whether it has.
  bool try_stream_few_groups(const GroupHandler& handle_group) const;

  // Passes on at least the groups whose `counter` reaches `get_min_rank()`, starting with about
  // `group_count` large ones. Returns false if the rows changed between the scans.
  bool stream_top_candidates(Field counter, uint64_t group_count, const GroupHandler& handle_group,
                             const std::function<uint64_t()>& get_min_rank,
                             const TopRows* top_rows = nullptr) const;

  // Computes every group for `top_rows`, and returns their count.
  uint64_t add_all_groups(TopRows& top_rows) const;

  // The first `limit` groups of `order`. It usually needs to compute only few of all groups.
  std::vector<ResultRow> find_top_groups(const RowOrder& order, uint64_t limit);

  // Computes the bounds on `counter` in one scan. If the groups are few, it computes them too, and
  // passes them to `handle_table`.
  ScanSummary compute_bounds(Field counter, const TableHandler& handle_table) const;

  // Passes tables that together hold the groups of `buckets` to `handle_table`, one at a time.
  // Waits for the aggregation limiter unless the groups are few. Returns the revision of the last
  // scan, or nothing if `buckets` is empty.
  std::optional<uint64_t> aggregate_buckets(const BucketSet& buckets,
                                            const TableHandler& handle_table) const;

 private:
  // Like aggregate_buckets for all groups, but in ranges of addresses if runs make that cheaper.
  void aggregate_all(const TableHandler& handle_table) const;
  // Returns false if a shard refuses the first partition.
  bool try_aggregate_partitions(AddressPartitioner& partitioner,
                                const TableHandler& handle_table) const;
  // Fills `table` from all shards. `select_rows` receives each selection of local rows, and returns
  // those to add. `add_rollup` adds a file of rollup_. An overflow ends the scan with an exception
  // if `stops_at_overflow`.
  template <typename RowSelector, typename RollupAdder>
  ScanSummary scan_groups(const ApiRequest& request, bool stops_at_overflow,
                          RowSelector select_rows, RollupAdder add_rollup, GroupTable& table) const;
  uint64_t get_bucket_seed() const;
  // Returns the revision, or nothing if `table` has overflowed.
  std::optional<uint64_t> try_fill_table(const BucketSet& buckets, GroupTable& table) const;
  // Passes the filled table to `handle_table`. Starts again if a shard's response is interrupted.
  std::optional<uint64_t> try_aggregate(const BucketSet& buckets, size_t memory_bytes,
                                        const TableHandler& handle_table) const;
  uint64_t visit_groups(const GroupTable& table, const TopRows* top_rows,
                        const GroupHandler& handle_group) const;

  const ClusterScanner& scanner_;
  const GroupLayout layout_;
  const std::optional<RollupReader> rollup_;
  ApiRequest shard_request_;
  mutable std::unique_lock<ConcurrencyLimiter> admission_;
};

}  // namespace flowstitch::collector
