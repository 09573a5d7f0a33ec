#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "collector/index/flow_rollup.h"
#include "collector/merge/merged_batch.h"

namespace flowstitch::collector {

struct AddressSummary {
  NumericAddress address;
  uint32_t record_count = 0;            // A record counts once for each of its endpoints.
  uint32_t dictionary_count = 0;        // Each batch has two dictionaries.
  std::array<GroupTotals, 2> totals{};  // Of the merged flows, by Endpoint.
};

// The distinct addresses of consecutive batches of an epoch. An address's id is its index in
// get_summaries().
class AddressRun {
 public:
  explicit AddressRun(size_t first_batch_index);
  ~AddressRun();

  // Adds the batch get_end_batch_index(), which must be opened for flows.
  void add_batch(MergedBatch& batch);

  size_t get_first_batch_index() const { return first_batch_index_; }
  size_t get_end_batch_index() const { return first_batch_index_ + batch_ids_.size(); }
  // Approximate, and including what writing the run will need.
  size_t estimate_memory_bytes() const;
  const std::vector<AddressSummary>& get_summaries() const { return summaries_; }
  // By index into the batch's dictionary.
  const std::vector<uint32_t>& get_ids(size_t batch_index, Endpoint endpoint) const {
    return batch_ids_[batch_index - first_batch_index_][static_cast<size_t>(endpoint)];
  }
  // For a loop over the summaries of `ids` that has reached `index`.
  void prefetch_summary(std::span<const uint32_t> ids, size_t index) const {
    const AddressSummary& later =
        summaries_[ids[std::min(index + kPrefetchDistance, ids.size() - 1)]];
    __builtin_prefetch(&later);
    __builtin_prefetch(&later.totals[1].bytes);
  }
  // In ascending order of the addresses.
  std::vector<uint32_t> sort_ids() const;

 private:
  static constexpr size_t kPrefetchDistance = 16;

  struct IdMaps;

  std::vector<uint32_t> assign_ids(const AddressDictionary& dictionary);

  const size_t first_batch_index_;
  const std::unique_ptr<IdMaps> id_maps_;
  std::vector<AddressSummary> summaries_;
  std::vector<std::array<std::vector<uint32_t>, 2>> batch_ids_;
  size_t dictionary_entry_count_ = 0;
};

}  // namespace flowstitch::collector
