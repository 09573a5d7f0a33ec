#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "collector/merge/batch_overlay.h"
#include "common/batch/batch_reader.h"
#include "common/flow/flow_row.h"

namespace flowstitch::collector {

enum class Endpoint { kSource, kDestination };
inline constexpr std::array kEndpoints = {Endpoint::kSource, Endpoint::kDestination};

// A batch with its overlay, read column by column as either merged flows or records. Not
// thread-safe. Every function may throw CorruptDataError.
class MergedBatch {
 public:
  MergedBatch(const BatchReader& reader, const SectionReader& overlay_file, size_t overlay_section,
              RowKind kind);

  const BatchReader& get_reader() const { return reader_; }
  const AddressDictionary& get_dictionary(Endpoint endpoint) const {
    return endpoint == Endpoint::kSource ? reader_.get_sources() : reader_.get_destinations();
  }

  // Replaces `rows` with those in [begin, end) that are rows of this kind.
  void select_rows(uint32_t begin, uint32_t end, std::vector<uint32_t>& rows);
  // For merged flows, removes the records that do not represent a flow.
  void remove_secondary_rows(std::vector<uint32_t>& rows);

  // Each writes one element per selected row. An integer `output` needs room for kBlockSize.
  void read_column(BatchColumn column, RowSelection rows, uint64_t* output);
  void read_address_indexes(Endpoint endpoint, RowSelection rows, uint64_t* output) const;
  void read_addresses(Endpoint endpoint, RowSelection rows, NumericAddress* output);
  // The result is valid until the next call. The fields of `skipped_columns` are 0, which saves the
  // verification of their sections.
  std::span<const FlowRow> read_rows(RowSelection rows,
                                     std::span<const BatchColumn> skipped_columns = {});

 private:
  // Null if merge changed nothing in this batch.
  const BatchOverlay* get_overlay();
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
