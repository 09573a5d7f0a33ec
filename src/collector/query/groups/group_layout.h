#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "collector/index/flow_rollup.h"
#include "collector/query/groups/entry_table.h"
#include "collector/query/groups/grouping.h"

namespace flowstitch::collector {

// Converts between rows and the entries of one aggregation. Immutable.
class GroupLayout {
 public:
  GroupLayout(Grouping grouping, uint64_t hash_seed);

  const Grouping& get_grouping() const { return grouping_; }
  uint64_t get_hash_seed() const { return hash_seed_; }
  // Both are in words.
  size_t get_key_end() const { return key_end_; }
  size_t get_entry_size() const { return entry_size_; }

  // Replaces `entries` with one entry for each run of adjacent `rows` with one key.
  void make_entries(FieldReader& reader, RowSelection rows, std::vector<uint64_t>& entries) const;
  // `key` has one value for each key of the grouping.
  void append_entry(std::span<const KeyValue> key, const GroupTotals& totals,
                    std::vector<uint64_t>& entries) const;

  ResultRow make_result_row(const uint64_t* entry) const;

 private:
  // An address has its IP version at this position, and its bits in two words of their own.
  struct KeyPosition {
    KeyField key;
    size_t word = 0;
    unsigned shift = 0;
    unsigned width = 0;
    size_t address_word = 0;
  };

  // Writes the first row of each run, and the totals of the rows before it and of all rows. Returns
  // the number of runs.
  size_t find_runs(FieldReader& reader, RowSelection rows, uint32_t* first_rows,
                   GroupTotals* totals_before) const;
  void write_key(const KeyPosition& position, FieldReader& reader, RowSelection rows,
                 uint64_t* entries) const;
  void write_spreads(FieldReader& reader, RowSelection rows, std::span<uint64_t> entries) const;
  // Sets the words that precede the key.
  void complete_entry(const GroupTotals& totals, uint64_t* entry) const;

  Grouping grouping_;
  uint64_t hash_seed_;
  std::vector<KeyPosition> positions_;
  size_t entry_size_ = kFirstKeyWord;
  size_t key_end_ = 0;
};

// The bits that `field` occupies in an entry, apart from those of an address.
unsigned get_key_width(Field field);

// Whether all rows of a batch have the same value, so that grouping by `field` is cheap.
constexpr bool is_constant_in_batch(Field field) {
  return field == Field::kEpoch || field == Field::kRouter;
}

}  // namespace flowstitch::collector
