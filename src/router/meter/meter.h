#pragma once

#include <functional>
#include <map>
#include <optional>

#include "common/base/time.h"
#include "router/sampling/flow_table.h"
#include "router/sampling/packet_batch.h"

namespace flowstitch::router {

struct MeterOptions {
  int64_t epoch_us = Timing{}.epoch_us;  // At most 2^32 - 1.
  // If set, an epoch is emitted once a packet is this much later than its end, which bounds memory.
  // A packet that arrives for it afterwards gets a second row.
  std::optional<int64_t> reorder_window_us;
};

// The router's packet path with the whole hash space and no record budget. Accepts packets in any
// order, and emits one record per flow and epoch, in epoch order.
class Meter {
 public:
  using RecordHandler = std::function<void(Epoch, const FlowRecord&)>;

  Meter(const MeterOptions& options, const HashKey& hash_key, RecordHandler handle_record);

  // Timestamps must not be negative.
  void process_packets(std::span<const Packet> packets);
  void emit_remaining_epochs() { emit_epochs_before(INT64_MAX); }

  const ParseStatusCounts& get_parse_counts() const { return batch_.status_counts; }

 private:
  // Counts the packets of `batch_` from `begin` up to the first of another epoch; returns its
  // index.
  size_t process_epoch_run(size_t begin);
  void emit_epochs_before(int64_t time_us);

  MeterOptions options_;
  RecordHandler handle_record_;
  FlowHasher hasher_;
  PacketBatch batch_;
  std::map<int64_t, FlowTable> tables_;  // By the start of the epoch.
};

}  // namespace flowstitch::router
