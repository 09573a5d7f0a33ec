// The part of writing a run that does not depend on where its rows come from.
#pragma once

#include <span>
#include <vector>

#include "collector/runs/run_writer.h"

namespace flowstitch::collector {

// A row, a pointer to it and its sort entry.
inline constexpr size_t kSortedRowBytes = sizeof(RunRow) + 24;

// Returns at most `partition_count` - 1 ascending keys that divide `samples` evenly. Partition i
// has the conversations from key i - 1 on and before key i.
std::vector<Conversation> choose_splitters(std::vector<Conversation> samples,
                                           size_t partition_count);

// Sorts the rows of one order, and writes them as stripes.
class OrderWriter {
 public:
  // The references must outlive the writer.
  OrderWriter(const EncodingOptions& encoding, const RunWriterOptions& options, PageWriter& pages,
              RunFooterWriter& footer)
      : encoding_(encoding), options_(options), pages_(pages), footer_(footer) {}

  // Each partition's conversations follow those of all earlier ones. May move from the rows.
  void add_partitions(std::span<const std::span<RunRow>> partitions);
  void finish_order();

 private:
  // Returns the number of rows written. Only the last call may write an incomplete last stripe.
  size_t write_stripes(std::span<const RunRow* const> rows, bool is_last_call);

  const EncodingOptions encoding_;
  const RunWriterOptions& options_;
  PageWriter& pages_;
  RunFooterWriter& footer_;
  std::vector<RunRow> pending_rows_;  // Sorted, and at most those of one stripe.
  std::vector<RunRow*> sorted_rows_;
};

}  // namespace flowstitch::collector
