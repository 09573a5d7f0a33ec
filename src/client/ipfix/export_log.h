#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/file_descriptor.h"
#include "common/flow/flow_row.h"

namespace flowstitch::client {

// The counters that have been exported for each flow of one epoch, in an append-only file. An
// interrupted or revised epoch is read again, and only the remainder is sent.
class ExportLog {
 public:
  // Creates the file or loads its entries. Throws Error.
  explicit ExportLog(const std::string& path);
  ~ExportLog();

  // Returns `rows` minus the loaded entries. Omits a flow whose counters have not grown.
  std::vector<FlowRow> subtract_exported(std::span<const FlowRow> rows) const;

  // Syncs the log, and saves durably that any of `rows` may be sent from now on. After a power loss
  // they all count as exported, because the unsynced entries of append_rows may be lost.
  void reserve_rows(std::span<const FlowRow> rows);
  // Call before the reserved `rows` are sent, so that a crash in between cannot count them twice.
  void append_rows(std::span<const FlowRow> rows);
  // Call if those rows could not be sent.
  void undo_last_append();
  // Syncs the log and ends the reservation.
  void release_reservation();

 private:
  struct Index;

  void recover_reservation();
  void write_entries(std::string_view entries);
  void sync_file();
  void check_result(bool succeeded) const;

  std::string path_;
  std::string reservation_path_;
  FileDescriptor descriptor_;
  std::unique_ptr<Index> index_;
  off_t size_ = 0;
  off_t size_before_append_ = 0;
};

}  // namespace flowstitch::client
