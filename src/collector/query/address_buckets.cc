#include "collector/query/address_buckets.h"

#include <algorithm>

namespace flowstitch::collector {
namespace {

constexpr uint64_t kMaxBucketQueryLimit = 1000;
constexpr size_t kBucketsPerGroup = 4;

// One thread's sums, by bucket.
class BucketSums {
 public:
  void add_rows(MergedBatch& batch, RowSelection rows, Endpoint endpoint, Field counter) {
    ValueBlock values;
    if (counter == Field::kFlows) {
      values.fill(1);
    } else {
      batch.read_column(get_counter_column(counter), rows, values.data());
    }
    batch.read_addresses(endpoint, rows, addresses_.data());
    for (size_t index = 0; index < rows.size(); ++index) {
      sums_[BucketCondition::get_bucket(addresses_[index])] += std::max<uint64_t>(values[index], 1);
    }
  }

  const std::vector<uint64_t>& get_sums() const { return sums_; }

 private:
  std::vector<uint64_t> sums_ = std::vector<uint64_t>(BucketCondition::kBucketCount);
  std::array<NumericAddress, kBlockSize> addresses_;
};

}  // namespace

std::optional<LargestBuckets> find_largest_buckets(MergeService& merge_service, const Query& query,
                                                   const ThreadOptions& threads) {
  const auto field = std::ranges::find_if(query.group_by, is_address_field);
  const Field counter = query.order_by.value_or(Field::kDistinct);
  if (field == query.group_by.end() || query.limit > kMaxBucketQueryLimit ||
      (counter != Field::kFlows && counter != Field::kPackets && counter != Field::kBytes)) {
    return std::nullopt;
  }
  const Endpoint endpoint = *field == Field::kSrcAddr ? Endpoint::kSource : Endpoint::kDestination;
  std::vector<BucketSums> thread_sums(threads.thread_count);
  const uint64_t revision =
      scan_shard(merge_service, query, threads,
                 [&](MergedBatch& batch, RowSelection rows, size_t thread_index) {
                   thread_sums[thread_index].add_rows(batch, rows, endpoint, counter);
                   return true;
                 });

  std::vector<uint64_t> sums(BucketCondition::kBucketCount);
  for (const BucketSums& part : thread_sums) {
    std::ranges::transform(sums, part.get_sums(), sums.begin(), std::plus());
  }
  std::vector<uint64_t> ranked_sums = sums;
  const auto bound = ranked_sums.begin() + static_cast<ptrdiff_t>(kBucketsPerGroup * query.limit);
  std::ranges::nth_element(ranked_sums, bound, std::greater());
  LargestBuckets buckets{{endpoint}, *bound, revision};
  for (const uint64_t sum : sums) buckets.condition.is_accepted.push_back(sum > *bound);
  return buckets;
}

}  // namespace flowstitch::collector
