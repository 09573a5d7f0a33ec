// The durable list of the rows that an export is about to send, and the recovery from a crash while
// it sent them. See docs/formats/follow-state.md. Every function throws Error.
#pragma once

#include <optional>
#include <span>

#include "client/follow/follow_state.h"
#include "client/ipfix/destination.h"
#include "client/ipfix/export_log.h"

namespace flowstitch::client {

// Syncs `log`, the log of the epoch at `start_us`, and saves that `rows` will be appended to it in
// this order. `file_position` is the synced end of the destination, if that is a file.
void save_reservation(const FollowState& state, int64_t start_us, ExportLog& log,
                      const std::optional<FilePosition>& file_position,
                      std::span<const FlowRow> rows);

// Syncs `log` and deletes the reservation. The destination must be synced.
void delete_reservation(const FollowState& state, ExportLog& log);

// Call before the destination is opened. Rolls a file and the log back to the reservation. For
// another destination, writes the rows that may not have been sent to a CSV file and logs its path.
void recover_reservation(const FollowState& state);

}  // namespace flowstitch::client
