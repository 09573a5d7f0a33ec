#pragma once

#include <array>
#include <vector>

#include "common/protocol/control.pb.h"
#include "router/node/recorder.h"

namespace flowstitch::controller {

using UdpHeaders = std::array<uint8_t, 28>;

struct ModelFlow {
  uint64_t id = 0;
  bool is_flood = false;  // All such flows have one destination address.
};

struct ModelRecord {
  uint64_t flow_id = 0;
  int64_t first_us = 0;
  int64_t last_us = 0;
};

// What a table held at the end of an epoch.
struct ClosedTable {
  std::vector<ModelRecord> records;
  std::vector<Claim> claims;
  bool has_refused = false;
};

uint32_t compute_hash_position(ModelFlow flow);

// A production Recorder without files, for packets that have only a flow, a length and a context.
class ModelTable : private router::PacketSource {
 public:
  ModelTable(const Timing& timing, uint32_t record_budget, int64_t start_us);

  void accept_assignment(int64_t now_us, const pb::Assignment& message);
  // Times must ascend, and precede the `now_us` of the next process_packets.
  void add_packet(int64_t time_us, ModelFlow flow, uint16_t length, const Context& context);
  void process_packets(int64_t now_us);
  const ClosedTable& get_closed_table() const { return closed_; }
  pb::RouterLoad make_load() const;

 private:
  size_t read_packets(std::span<router::Packet> packets, int64_t limit_us) override;
  int64_t get_watermark_us() const override { return INT64_MAX; }
  std::vector<router::CaptureDrop> take_drops() override { return {}; }
  void handle_epoch_end(Epoch epoch, const router::Sampler& sampler, pb::Manifest& manifest);

  router::EpochExporter exporter_;
  router::Recorder recorder_;
  router::RouterAssignment assignment_;
  std::vector<std::pair<router::Packet, UdpHeaders>> queue_;
  size_t read_count_ = 0;  // Of queue_.
  ClosedTable closed_;
};

}  // namespace flowstitch::controller
