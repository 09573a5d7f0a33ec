#pragma once

#include <functional>
#include <map>
#include <optional>

#include "common/protocol/state_machine.h"
#include "router/node/endpoint_exchange.h"
#include "router/node/epoch_encoder.h"
#include "router/node/manifest_chain.h"
#include "router/node/recorder.h"
#include "router/node/router_metrics.h"
#include "router/node/sample_exporter.h"
#include "router/node/stop_record.h"

namespace flowstitch::router {

struct RouterOptions {
  SamplerOptions sampler;
  Timing timing;
  uint64_t incarnation = 0;  // Different at each process start.
  uint64_t shard_seed = 0;
  ShardLayout shards;
  uint16_t controller_count = 1;
  StopRecord previous_stop;        // The last argument of save_stop_record on this router.
  std::string recovery_directory;  // If empty, a crash loses the epochs that are not in the spool.
  // Without it, the end of an epoch stalls capture for up to 0.1 s (journal/epoch-end.md). Off by
  // default, because a simulation must be deterministic.
  bool uses_encoder_thread = false;
  bool holds_standby = true;  // See RecorderOptions.
};

// The references must outlive the router.
struct RouterEnvironment {
  Transport& transport;
  PacketSource& source;
  // Returns at least one key, by id, or throws Error. Called at the start and after each epoch.
  std::function<std::map<uint32_t, HashKey>()> load_hash_keys;
  // Receives the batches, if any, and then the manifest of each epoch, for Uploader::add_objects.
  std::function<void(int64_t now_us, std::vector<UploadObject>)> handle_closed_epoch;
  // Returns a bound on the clock's offset since the previous call.
  std::function<int64_t()> read_clock_error_us = [] { return int64_t{0}; };
  // Optional. Called once, when the router starts to record.
  std::function<void(int64_t now_us, uint32_t version)> handle_recording_start;
  // Optional. Durably saves the record, before the objects that it counts are exported.
  std::function<void(const StopRecord&)> save_stop_record;
  // Needed with a recovery directory. Runs a task once the objects of all earlier calls of
  // handle_closed_epoch are in the spool.
  std::function<void(std::function<void()> task)> run_after_spooling;
  // Optional. Adds to the manifest of each epoch that this process closes.
  EpochExporter::ManifestHandler complete_manifest;
  // See Uploader::get_first_pending_epoch.
  std::function<Epoch()> get_first_pending_epoch = [] { return Epoch{0}; };
  ManifestChain* chain = nullptr;  // Optional. Without it, manifests have no link.
  // Optional. Receives batches as they are encoded, for Uploader::add_early_batch.
  std::function<void(int64_t now_us, UploadObject)> handle_early_batch;
  // Optional and thread-safe. Makes the owner call handle_tick without waiting for the next tick.
  std::function<void()> request_tick;
  // Optional. Receives the edge sample of each epoch, for Uploader::add_objects.
  SampleExporter::UploadHandler handle_edge_sample;
};

// The router's side of control.proto around a Recorder. Each tick also processes queued packets.
class Router final : public StateMachine {
 public:
  Router(const RouterOptions& options, RouterEnvironment environment, int64_t now_us);
  Router(const Router&) = delete;
  Router& operator=(const Router&) = delete;

  void handle_message(int64_t now_us, NodeId source, const Message& message) override;
  void handle_tick(int64_t now_us) override;
  void collect_metrics(Metrics& metrics) const override;

  // Adopts the shards and controllers of `options`, and from the next epoch on its record budget.
  void apply_options(const RouterOptions& options);

  // Exports the open epoch up to now, for an orderly exit. No other call may follow.
  void stop_recording(int64_t now_us);
  // True if its newest version gives it no range. The former one may already be deactivated.
  bool is_drained() const;
  const Sampler& get_sampler() const { return recorder_.get_sampler(); }

 private:
  // An assignment that needs another hash key than the epoch in which it arrived.
  struct DeferredAssignment {
    int64_t effective_us;
    RouterAssignment assignment;
  };

  void recover_and_start(int64_t now_us);
  std::optional<RouterAssignment> restore_assignment(const EpochState& state, Epoch epoch) const;
  bool can_resume(const EpochState& state, uint32_t hash_key_id, int64_t now_us) const;
  void add_to_stop_record(Epoch epoch, uint32_t record_count);
  void check_clock(int64_t now_us);
  void answer_clock_probe(NodeId leader, const pb::ClockProbe& probe);
  void adopt_assignment(int64_t effective_us, RouterAssignment assignment);
  void adopt_deferred_assignment();
  void finish_epoch(Epoch epoch, const Sampler& sampler, pb::Manifest& manifest);
  void finish_manifest(pb::EpochCheckpoint& checkpoint) const;
  void upload_epoch(std::vector<UploadObject> objects, std::function<void()> remove_files);
  void save_key_changes();
  pb::RouterReport make_report();
  void send_report(bool includes_load);
  void request_version();
  void send_unless_congested(NodeId destination, const Message& message);

  RouterOptions options_;
  RouterEnvironment environment_;
  std::map<uint32_t, HashKey> hash_keys_;
  EpochExporter exporter_;
  SampleExporter sample_exporter_;
  Recorder recorder_;
  EndpointExchange endpoints_{options_.sampler.router};
  RouterAssignment assignment_;
  std::optional<DeferredAssignment> deferred_;
  ClosedEpochTotals totals_;
  double peak_queue_share_ = 0;  // In the open epoch, and in the preceding one.
  double previous_peak_queue_share_ = 0;
  bool is_confirmed_ = false;  // A message has named this incarnation.
  Epoch first_epoch_ = 0;      // In which this process may record.
  uint64_t report_sequence_ = 0;
  int64_t now_us_;  // The last reading of the clock.
  int64_t clock_error_us_;
  int64_t measured_error_us_ = 0;  // Of the last ClockProbe.
  int64_t next_report_us_;
};

}  // namespace flowstitch::router
