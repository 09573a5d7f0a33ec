#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "collector/merge/merged_batch.h"
#include "collector/query/query.h"

namespace flowstitch::collector {

// An entry is an array of 64-bit words: these four, the group's key, and then, if the query counts
// distinct values, one such value.
inline constexpr size_t kHashWord = 0;  // Upper half: of the group. Lower half: of the whole key.
inline constexpr size_t kFlowCountWord = 1;
inline constexpr size_t kPacketsWord = 2;
inline constexpr size_t kBytesWord = 3;
inline constexpr size_t kFirstKeyWord = 4;

// Converts between rows and the entries of one aggregate query. Immutable.
class GroupLayout {
 public:
  GroupLayout(const Query& query, uint64_t hash_seed);

  size_t get_entry_size() const { return entry_size_; }
  // The size without the distinct value.
  size_t get_group_size() const { return group_size_; }

  // Replaces `entries` with those of `rows`. Adjacent rows with one key give one entry.
  void make_entries(MergedBatch& batch, RowSelection rows, std::vector<uint64_t>& entries) const;

  ResultRow make_result_row(const uint64_t* entry) const;

 private:
  // An address has its IP version at this position, and its bits in two words of their own.
  struct FieldPosition {
    Field field = Field::kEpoch;
    size_t word = 0;
    unsigned shift = 0;
    unsigned width = 0;
    size_t address_word = 0;
  };

  void add_fields(std::span<const Field> fields);
  void write_field(const FieldPosition& position, MergedBatch& batch, RowSelection rows,
                   uint64_t* entries) const;
  uint64_t hash_entry(const uint64_t* entry) const;

  uint64_t hash_seed_;
  std::vector<FieldPosition> positions_;
  size_t entry_size_ = kFirstKeyWord;
  size_t group_size_ = 0;
};

// Whether two entries of `entry_size` words have the same key.
inline bool have_equal_keys(const uint64_t* first, const uint64_t* second, size_t entry_size) {
  uint64_t differences = 0;
  for (size_t word = kFirstKeyWord; word < entry_size; ++word)
    differences |= first[word] ^ second[word];
  return differences == 0;
}

inline void add_entry_counters(const uint64_t* entry, uint64_t* total) {
  for (size_t word = kFlowCountWord; word < kFirstKeyWord; ++word) total[word] += entry[word];
}

}  // namespace flowstitch::collector
