#pragma once

#include <memory>

#include "collector/rows/row_chunk.h"

namespace flowstitch::collector {

// Presents decoded rows, so that they are filtered and
// grouped like stored ones.
class RowList final : public RowChunk {
 public:
  // `rows` must outlive the list, and are 1 to kBlockSize.
  explicit RowList(std::span<const FlowRow> rows) : rows_(rows) {}
  RowList(const RowList&) = delete;
  RowList& operator=(const RowList&) = delete;

  uint32_t get_row_count() const override { return rows_.size(); }
  std::optional<uint64_t> find_constant(Field /*field*/) const override { return std::nullopt; }
  const AddressDictionary* find_dictionary(Endpoint endpoint) const override {
    return &*get_addresses(endpoint).dictionary;
  }
  void select_rows(uint32_t begin, uint32_t end, std::vector<uint32_t>& rows) override;
  void read_values(Field field, RowSelection rows, ValueBlock& values) override;
  void read_addresses(Endpoint endpoint, RowSelection rows, NumericAddress* output) override;
  std::span<const FlowRow> read_rows(RowSelection rows,
                                     std::span<const Field> unused_fields) override;

 private:
  struct Addresses {
    std::string bytes;
    std::unique_ptr<AddressDictionary> dictionary;  // A view of `bytes`.
    std::vector<uint32_t> indexes;                  // By row.
  };

  NumericAddress get_address(Endpoint endpoint, uint32_t row) const;
  const Addresses& get_addresses(Endpoint endpoint) const;  // Built on first use.

  std::span<const FlowRow> rows_;
  mutable std::array<Addresses, kEndpoints.size()> addresses_;
  std::vector<FlowRow> selected_rows_;
};

}  // namespace flowstitch::collector
