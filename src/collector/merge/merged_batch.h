#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "collector/merge/batch_overlay.h"
#include "collector/rows/row_chunk.h"
#include "common/batch/batch_reader.h"

namespace flowstitch::collector {

// A batch with its overlay, as either merged flows or records.
class MergedBatch final : public RowChunk {
 public:
  MergedBatch(const BatchReader& reader, const SectionReader& overlay_file, size_t overlay_section,
              RowKind kind);

  uint32_t get_row_count() const override { return reader_.get_record_count(); }
  std::optional<uint64_t> find_constant(Field field) const override;
  const AddressDictionary* find_dictionary(Endpoint endpoint) const override {
    return &get_dictionary(endpoint);
  }
  const AddressDictionary& get_dictionary(Endpoint endpoint) const {
    return endpoint == Endpoint::kSource ? reader_.get_sources() : reader_.get_destinations();
  }
  void select_rows(uint32_t begin, uint32_t end, std::vector<uint32_t>& rows) override;
  void select_rows_by_address(const EndpointMatches& matches, uint32_t begin, uint32_t end,
                              std::vector<uint32_t>& rows) override;
  void read_values(Field field, RowSelection rows, ValueBlock& values) override;
  void read_addresses(Endpoint endpoint, RowSelection rows, NumericAddress* output) override;
  std::span<const FlowRow> read_rows(RowSelection rows,
                                     std::span<const Field> unused_fields) override;

  // For merged flows, removes the records that do not represent a flow.
  void remove_secondary_rows(std::vector<uint32_t>& rows);
  // Ascending. Each other row is the only record of a flow that counts in full.
  std::vector<uint32_t> list_changed_rows();

 private:
  // Null if merge changed nothing in this batch.
  const BatchOverlay* get_overlay();
  void read_column(BatchColumn column, RowSelection rows, ValueBlock& values);
  void read_address_indexes(Endpoint endpoint, RowSelection rows, uint64_t* output) const;
  void apply_states(RowSelection rows);

  BatchReader reader_;
  SectionReader overlay_file_;
  std::optional<size_t> unread_overlay_section_;
  RowKind kind_;
  std::optional<BatchOverlay> overlay_;
  std::array<std::vector<NumericAddress>, 2> decoded_dictionaries_;  // By Endpoint.
  std::vector<FlowRow> rows_;
};

}  // namespace flowstitch::collector
