#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "common/batch/address_dictionary.h"
#include "common/batch/batch_format.h"
#include "common/batch/column.h"
#include "common/batch/part_columns.h"

namespace flowstitch {

// Random access to an encoded batch, whose bytes must outlive the reader. Rows are in ascending
// order of NumericKey. A section is verified on first use, so every function may throw
// CorruptDataError, and threads may share a reader only after load_all_sections.
class BatchReader {
 public:
  explicit BatchReader(std::string_view bytes);

  // Verifies the whole batch. No function throws afterwards.
  void load_all_sections() const;

  // See SectionReader.
  void enable_section_copies() { sections_.enable_section_copies(); }

  const BatchInfo& get_info() const { return info_; }
  uint32_t get_record_count() const { return record_count_; }
  bool has_ttls() const { return sections_.get_version() != kLegacyBatchVersion; }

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
  // pack_ttl of the union over each record's parts. Requires has_ttls().
  const Column& get_ttls() const { return load_section(ttls_, kTtlSection); }

  // Requires has_ttls() and load_all_sections.
  bool has_several_parts(uint32_t row) const { return !parts_.empty() && parts_[0]->has_part(row); }

  uint32_t get_source_index(uint32_t row) const { return get_source_runs().get_rank(row + 1) - 1; }
  NumericKey read_key(uint32_t row) const;
  // Sets every field of `record` except its key.
  void read_values(uint32_t row, FlowRecord& record) const;
  FlowRecord read_record(uint32_t row) const;
  // Faster than read_record.
  void read_records(RowSelection rows, FlowRecord* records) const;

 private:
  template <typename View>
  const View& load_section(std::optional<View>& view, size_t section_index) const {
    return load_section(view, section_index, record_count_);
  }
  template <typename View>
  const View& load_section(std::optional<View>& view, size_t section_index, uint32_t size) const {
    if (!view) [[unlikely]] {
      ByteCursor cursor(sections_.read_section(section_index));
      view.emplace(cursor, size);
    }
    return *view;
  }

  // `get_value` gives the row's value in a BatchColumn.
  void assign_values(uint32_t row, const auto& get_value, FlowRecord& record) const;

  // Deferred, because a search opens many batches and reads the parts of few.
  void allocate_part_views() const;
  // Both replace `parts`, whose only element is the total of `row`, with the row's parts.
  void read_parts(uint32_t row, std::vector<RecordPart>& parts) const;
  void read_legacy_parts(uint32_t row, std::vector<RecordPart>& parts) const;

  // The preceding section must have been loaded.
  const PartColumns& get_parts(size_t index) const {
    return load_section(parts_[index], kFirstPartSection + index,
                        index == 0 ? record_count_ : parts_[index - 1]->get_part_count());
  }
  const LegacyPartColumns& get_legacy_parts(size_t index) const {
    return load_section(legacy_parts_[index], kFirstLegacyPartSection + index);
  }

  SectionReader sections_;
  BatchInfo info_;
  uint32_t record_count_ = 0;
  mutable std::optional<AddressDictionary> sources_;
  mutable std::optional<RankBitmap> source_runs_;
  mutable std::optional<AddressDictionary> destinations_;
  mutable std::array<std::optional<Column>, kBatchColumnCount> columns_;
  mutable std::optional<Column> ttls_;
  mutable std::vector<std::optional<PartColumns>> parts_;
  mutable std::vector<std::optional<LegacyPartColumns>> legacy_parts_;
};

// Returns the records in row order. Throws CorruptDataError.
std::vector<FlowRecord> decode_batch(std::string_view bytes);

}  // namespace flowstitch
