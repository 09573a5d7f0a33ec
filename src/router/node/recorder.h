#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "common/base/time.h"
#include "common/protocol/manifest.pb.h"
#include "router/capture/packet_source.h"
#include "router/node/epoch_exporter.h"
#include "router/node/manifest_builder.h"
#include "router/sampling/sampler.h"

namespace flowstitch::router {

struct RecorderOptions {
  SamplerOptions sampler;
  Timing timing;
  uint64_t incarnation = 0;
  std::string recovery_directory;  // If empty, the open epoch ends with the process.
  bool holds_standby = true;       // If the newest version asks for it.
};

// Drives a Sampler along the timeline of packet timestamps. Assignments, counter splits and epoch
// ends are boundaries on that timeline. A boundary applies only once the source's watermark has
// reached it, and no later packet is read before then, so the result does not depend on how late or
// how often process_packets is called.
class Recorder {
 public:
  // Called at the end of each epoch, while the sampler still holds its records. May add to the
  // manifest.
  using EpochHandler = std::function<void(Epoch, const Sampler&, pb::Manifest&)>;

  // `exporter` receives the closed epochs. The references must outlive the recorder.
  Recorder(const RecorderOptions& options, PacketSource& source, EpochExporter& exporter,
           EpochHandler handle_epoch_end);

  // Must be the first call. Measures load from `start_us`, and records under `assignment`, which
  // may have only a key. If given, `recovered` is the open epoch of `start_us`, with the same
  // record budget and key.
  void start_measuring(int64_t start_us, RouterAssignment assignment,
                       std::optional<EpochState> recovered);

  // `assignment` replaces its predecessor for packets from `effective_us`, which must be at least
  // get_limit_us() and must not decrease. It may change the hash key only at an epoch's start.
  void schedule_assignment(int64_t effective_us, RouterAssignment assignment);

  // Reads the queued packets from before `now_us` and applies the boundaries among them.
  void process_packets(int64_t now_us);

  void inherit_floods(std::span<const Flood> floods) { sampler_.inherit_floods(floods); }
  void withhold_budget(uint32_t record_count) { sampler_.withhold_budget(record_count); }
  // Applies from the next epoch on.
  void set_next_record_budget(uint32_t record_budget) { next_record_budget_ = record_budget; }
  // Saves `changes` in the checkpoint now, and in all later ones. May precede start_measuring.
  void save_key_changes(pb::KeyChanges changes);
  // Ends recording at get_processed_us() and exports the open epoch. No call may follow.
  void stop_recording();

  // Raises the clock error in the manifests from the open epoch through that of `now_us`.
  void report_clock_error(int64_t now_us, int64_t error_us);

  // No packet with this or a later timestamp has been read.
  int64_t get_limit_us() const { return limit_us_; }
  // Every packet with an earlier timestamp has been processed. Lies in the open epoch.
  int64_t get_processed_us() const { return processed_us_; }
  uint64_t get_dropped_packet_count() const { return dropped_packet_count_; }
  const Sampler& get_sampler() const { return sampler_; }
  const ClaimLedger& get_claims() const { return claims_; }

 private:
  struct ScheduledAssignment {
    int64_t effective_us;
    RouterAssignment assignment;
  };

  struct Cutover {
    RangesByHops lost;
    RangesByHops gained;
  };

  void resume_epoch(EpochState state);
  int64_t get_next_boundary_us() const;
  void read_source();
  void record_packets(std::span<const Packet> packets);
  void make_room(size_t slot_count);
  void start_standby();
  void evict_standby_entries();
  void release_standby_ranges(const RangesByHops& ranges);
  void hold_new_context(uint32_t hops);
  void stop_standby();
  // `choose` is a method of RangeEvictionPolicy.
  void evict_moved_ranges(decltype(&RangeEvictionPolicy::choose_eviction) choose);
  void limit_exporter_memory();
  void add_drop(const CaptureDrop& drop);
  void apply_boundary(int64_t boundary_us, int64_t now_us);
  void select_hash_keys();
  // Returns the records of the preceding epoch.
  RecordStore open_new_epoch();
  pb::EpochCheckpoint make_checkpoint(pb::Manifest manifest) const;
  void update_checkpoint();
  // The result lacks the records.
  EpochState finish_epoch();
  void finish_previous_measurement();
  void close_epoch(int64_t now_us);
  void apply_assignment(RouterAssignment assignment);
  void revoke_optional_claims(bool keeps_as_standby = false);
  void schedule_cutover(const RouterVersion& previous, const RouterVersion& next);

  Timing timing_;
  uint64_t incarnation_;
  bool holds_standby_;
  uint32_t next_record_budget_;
  std::string recovery_directory_;
  PacketSource& source_;
  EpochExporter& exporter_;
  EpochHandler handle_epoch_end_;
  ClaimLedger claims_;
  Sampler sampler_;
  ManifestBuilder manifest_;
  EpochFiles files_;
  // The revisions of the claims and the manifest, and the number of observed contexts, in the last
  // checkpoint.
  std::optional<std::tuple<uint64_t, uint64_t, uint64_t, size_t>> checkpoint_state_;
  std::string checkpoint_claim_fields_;  // Serialized: the claims and the assignment.
  std::optional<pb::KeyChanges> key_changes_;
  Epoch epoch_ = 0;
  bool is_standby_running_ = false;  // In the open epoch.
  bool is_resumed_epoch_ = false;
  bool has_stated_discards_ = false;
  uint64_t stated_uncounted_count_ = 0;  // In the manifests of all closed epochs.
  int64_t limit_us_ = 0;
  int64_t processed_us_ = 0;
  NumberedHashKey hash_key_;
  RouterAssignment assignment_;
  RangeEvictionPolicy range_eviction_policy_;
  std::deque<ScheduledAssignment> scheduled_assignments_;
  std::multimap<int64_t, Cutover> scheduled_cutovers_;
  // A former owner records a range until the end of the epoch in which it receives the
  // deactivation. That is the epoch in which this router gains the range, or the next one.
  RangesByHops gained_in_epoch_;
  RangesByHops gained_in_previous_epoch_;
  uint64_t dropped_packet_count_ = 0;
};

}  // namespace flowstitch::router
