#pragma once

#include <deque>
#include <functional>
#include <map>
#include <vector>

#include "common/base/time.h"
#include "common/protocol/manifest.pb.h"
#include "router/capture/packet_source.h"
#include "router/node/manifest_builder.h"
#include "router/sampling/sampler.h"

namespace flowstitch::router {

// Drives a Sampler along the timeline of packet timestamps. Assignments, counter splits and epoch
// ends are boundaries on that timeline. A boundary applies only once the source's watermark has
// reached it, and no later packet is read before then, so the result does not depend on how late or
// how often process_packets is called.
class Recorder {
 public:
  // Called at the end of each epoch, while the sampler still holds its records. The manifest is
  // complete except for its batches.
  using EpochHandler = std::function<void(Epoch, Sampler&, pb::Manifest)>;

  // Measures load from `start_us`, with `initial_key`, and records nothing until an assignment.
  Recorder(const SamplerOptions& options, const Timing& timing, const NumberedHashKey& initial_key,
           int64_t start_us, PacketSource& source, EpochHandler handle_epoch);

  // `assignment` replaces its predecessor for packets from `effective_us`, which must be at least
  // get_limit_us() and must not decrease. It may change the hash key only at an epoch's start.
  void schedule_assignment(int64_t effective_us, RouterAssignment assignment);

  // Reads the queued packets from before `now_us` and applies the boundaries among them.
  void process_packets(int64_t now_us);

  void withhold_budget(uint32_t record_count) { sampler_.withhold_budget(record_count); }
  // Ends recording at get_processed_us() and hands over the open epoch. No call may follow.
  void stop_recording();

  // Raises the clock error in the manifests from the open epoch through that of `now_us`.
  void report_clock_error(int64_t now_us, int64_t error_us);

  // No packet with this or a later timestamp has been read.
  int64_t get_limit_us() const { return limit_us_; }
  // Every packet with an earlier timestamp has been processed. Lies in the open epoch.
  int64_t get_processed_us() const { return processed_us_; }
  uint64_t get_dropped_packet_count() const { return dropped_packet_count_; }
  const Sampler& get_sampler() const { return sampler_; }

 private:
  struct ScheduledAssignment {
    int64_t effective_us;
    RouterAssignment assignment;
  };

  int64_t get_next_boundary_us() const;
  void read_source();
  void add_drop(const CaptureDrop& drop);
  void apply_boundary(int64_t boundary_us, int64_t now_us);
  void open_epoch();
  void close_epoch(int64_t now_us);
  void apply_assignment(RouterAssignment assignment);
  void release_version(const RouterVersionPointer& version);
  void revoke_released_versions();
  void stop_released_versions();
  void select_versions();
  void schedule_splits(const RouterVersion& previous, const RouterVersion& next);

  Timing timing_;
  PacketSource& source_;
  EpochHandler handle_epoch_;
  Sampler sampler_;
  ManifestBuilder manifest_;
  Epoch epoch_;
  int64_t limit_us_;
  int64_t processed_us_;
  uint32_t hash_key_id_;
  RouterAssignment assignment_;
  // Released versions are recorded for the rest of the epoch while the table has room. A moved
  // range then still has one owner for the whole epoch, whatever happens to its new owner.
  std::vector<RouterVersionPointer> released_versions_;
  ReleaseTimes release_times_us_;
  int64_t last_release_us_ = 0;
  std::deque<ScheduledAssignment> scheduled_assignments_;
  std::multimap<int64_t, RangesByHops> scheduled_splits_;
  // Another router may have counted the packets before this time in the preceding epoch. Splitting
  // here lets merge drop those alone, instead of all that a flow sent in this epoch.
  int64_t head_split_us_ = INT64_MAX;
  uint64_t dropped_packet_count_ = 0;
};

}  // namespace flowstitch::router
