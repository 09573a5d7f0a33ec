#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "common/batch/address_dictionary.h"
#include "common/batch/batch_format.h"
#include "common/batch/column.h"

namespace flowstitch {

// Random access to an encoded batch, whose bytes must outlive the reader. Rows are in ascending
// order of NumericKey. A section is verified on first use, so every function may throw
// CorruptDataError, and threads may share a reader only after load_all_sections.
class BatchReader {
 public:
  explicit BatchReader(std::string_view bytes);

  // Verifies the whole batch. No function throws afterwards.
  void load_all_sections() const;

  const BatchInfo& get_info() const { return info_; }
  uint32_t get_record_count() const { return record_count_; }

  const AddressDictionary& get_sources() const {
    return load_section(sources_, kSourceDictionarySection);
  }
  // Marks the first row of each source address.
  const RankBitmap& get_source_runs() const {
    return load_section(source_runs_, kSourceRunSection);
  }
  const AddressDictionary& get_destinations() const {
    return load_section(destinations_, kDestinationDictionarySection);
  }
  const Column& get_column(BatchColumn column) const {
    const auto index = static_cast<size_t>(column);
    return load_section(columns_[index], kFirstColumnSection + index);
  }

  uint32_t get_source_index(uint32_t row) const { return get_source_runs().get_rank(row + 1) - 1; }
  NumericKey read_key(uint32_t row) const;
  // Sets every field of `record` except its key.
  void read_values(uint32_t row, FlowRecord& record) const;
  FlowRecord read_record(uint32_t row) const;
  // Faster than read_record. It leaves the parts beyond each record's part_count unchanged.
  void read_records(RowSelection rows, FlowRecord* records) const;

 private:
  struct Split {
    Split(ByteCursor& cursor, uint32_t record_count);

    RankBitmap rows;
    Column packets;
    Column bytes;
    Column first_us;
    Column previous_last_us;
  };

  template <typename View>
  const View& load_section(std::optional<View>& view, size_t section_index) const {
    if (!view) [[unlikely]] {
      ByteCursor cursor(sections_.read_section(section_index));
      view.emplace(cursor, record_count_);
    }
    return *view;
  }

  // `get_value` gives the row's value in a BatchColumn.
  void assign_values(uint32_t row, const auto& get_value, FlowRecord& record) const;

  const Split& get_split(size_t index) const {
    return load_section(splits_[index], kFirstSplitSection + index);
  }

  SectionReader sections_;
  BatchInfo info_;
  uint32_t record_count_ = 0;
  mutable std::optional<AddressDictionary> sources_;
  mutable std::optional<RankBitmap> source_runs_;
  mutable std::optional<AddressDictionary> destinations_;
  mutable std::array<std::optional<Column>, kBatchColumnCount> columns_;
  mutable std::vector<std::optional<Split>> splits_;
};

// Returns the records in row order. Throws CorruptDataError.
std::vector<FlowRecord> decode_batch(std::string_view bytes);

}  // namespace flowstitch
