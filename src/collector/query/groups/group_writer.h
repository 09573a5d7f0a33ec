#pragma once

#include <array>
#include <span>
#include <vector>

#include "collector/query/groups/group_table.h"

namespace flowstitch::collector {

// Adds one thread's rows to a GroupTable. It buffers them, so that it takes each lock rarely.
class GroupWriter {
 public:
  explicit GroupWriter(GroupTable& table);

  void add_rows(FieldReader& reader, RowSelection rows);
  // See GroupLayout::append_entry.
  void add_totals(std::span<const KeyValue> key, const GroupTotals& totals);
  // Call it for each of the table's `writers` after the last addition to any. The calls may run at
  // once, because each adds up other keys of the writers' dense totals.
  static void flush_buffers(std::span<GroupWriter> writers, size_t writer_index);

 private:
  struct StripeBuffer {
    std::vector<uint64_t> entries;
    uint64_t entry_count = 0;
    GroupedValues values;  // With indexes into `entries`.
  };

  void buffer_totals(std::span<const KeyValue> key, const GroupTotals& totals);
  void add_to_dense_totals(FieldReader& reader, RowSelection rows);
  // Moves entries_ to their stripes. For each, `add_values(begin, end, entry_index, values)` adds
  // the distinct values of the positions [begin, end) of the selection.
  template <typename ValueAdder>
  void buffer_entries(ValueAdder add_values);
  void flush_stripe(size_t stripe);

  GroupTable& table_;
  const GroupLayout& layout_;
  // If the key is an AS or one field of up to 16 bits, it is an index into dense_totals_.
  bool has_dense_key_;
  std::vector<GroupTotals> dense_totals_;
  std::vector<uint64_t> entries_;
  std::vector<uint32_t> group_indexes_;
  std::array<StripeBuffer, GroupTable::kStripeCount> buffers_;
};

}  // namespace flowstitch::collector
