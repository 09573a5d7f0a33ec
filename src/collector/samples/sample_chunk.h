#pragma once

#include "collector/rows/row_chunk.h"
#include "collector/samples/sample_scanner.h"

namespace flowstitch::collector {

// Presents sampled packets as rows, so that they are filtered and grouped like flows. The packets
// and bytes of a row are those that it stands for.
class SampleChunk final : public RowChunk {
 public:
  // The packets of `rows` must outlive the chunk.
  explicit SampleChunk(const SampleRows& rows) : rows_(rows) {}

  uint32_t get_row_count() const override { return rows_.packets.size(); }
  std::optional<uint64_t> find_constant(Field field) const override {
    return field == Field::kEpoch ? std::optional(rows_.epoch) : std::nullopt;
  }
  const AddressDictionary* find_dictionary(Endpoint /*endpoint*/) const override { return nullptr; }
  void select_rows(uint32_t begin, uint32_t end, std::vector<uint32_t>& rows) override;
  // Also reads the fields of the two ends, kPacketLength and those of a weight, but none of a flow.
  void read_values(Field field, RowSelection rows, ValueBlock& values) override;
  void read_addresses(Endpoint endpoint, RowSelection rows, NumericAddress* output) override;
  // A sample answers only with groups.
  std::span<const FlowRow> read_rows(RowSelection rows,
                                     std::span<const Field> unused_fields) override;

 private:
  SampleRows rows_;
};

}  // namespace flowstitch::collector
