#pragma once

#include "collector/coverage/epoch_report.h"
#include "collector/merge/merged_epoch.h"
#include "common/base/node_id.h"
#include "common/protocol/manifest.pb.h"
#include "common/versions/version.pb.h"
#include "tests/simulation/simulation.h"
#include "tests/simulation/traffic.h"

namespace flowstitch::simulation {

// Observes disks, acknowledgements and answers, and compares them with the true traffic.
class Checker {
 public:
  Checker(const Scheduler& scheduler, const Timing& timing, const Traffic& traffic,
          uint32_t record_budget)
      : scheduler_(scheduler), timing_(timing), traffic_(traffic), record_budget_(record_budget) {}

  // `replica_count` replicas of one shard have now synced `object`.
  void observe_sync(const StoredObject& object, size_t replica_count);
  // A clock has left its bound unnoticed, so the promises that assume the bound no longer apply.
  void observe_clock_step() { has_clock_stepped_ = true; }
  // A packet passes `router` now without reaching its sampler.
  void observe_lost_packet(RouterId router);

  void check_assignment(const pb::Assignment& assignment);
  // For an assignment that a collector sends.
  void check_confirmation(const pb::Assignment& assignment);
  void check_report(const collector::EpochReport& report);
  void check_report_deadline(Epoch epoch);
  // `epochs` come from one read of the whole run. They add to the other shards' last ones.
  void check_merged_flows(uint16_t shard, std::span<const collector::MergedEpoch> epochs);
  void check_saved_records();

  const Traffic& get_traffic() const { return traffic_; }
  bool has_clock_stepped() const { return has_clock_stepped_; }
  bool is_saved(const ObjectId& id) const { return saved_ids_.contains(id); }
  bool has_report(Epoch epoch) const { return first_report_us_.contains(epoch); }
  void add_violation(Property property, const std::string& description);
  void increment_counter(const std::string& name) { ++result_.counters[name]; }
  const SimulationResult& get_result() const { return result_; }

 private:
  // What two replicas have synced, whatever their processes claim.
  struct SavedEpoch {
    std::multimap<FlowId, FlowRecord> records;
    std::map<RouterId, uint32_t> record_counts;
  };

  void add_saved_batch(const StoredObject& object);
  void add_version(const StoredObject& object);
  void check_coverage_claims(const collector::EpochReport& report,
                             std::span<const collector::FloodTotal> omitted_floods = {});
  void check_gaps(const pb::CoverageSummary& summary);
  void check_single_owner(Epoch epoch, FlowId flow);
  bool is_planned_path(uint32_t version, const Path& path) const;
  // Whether every router on its path sees the packet within `epoch`.
  bool is_within_epoch(int64_t time_us, Epoch epoch) const;

  const Scheduler& scheduler_;
  Timing timing_;
  const Traffic& traffic_;
  uint32_t record_budget_;
  bool has_clock_stepped_ = false;
  std::set<ObjectId> saved_ids_;
  std::map<uint16_t, std::vector<std::tuple<Epoch, FlowId, Counters>>> merged_rows_;  // By shard.
  std::map<Epoch, SavedEpoch> saved_epochs_;
  std::map<uint32_t, pb::VersionInfo> versions_;
  std::set<uint32_t> saved_versions_;
  std::map<uint32_t, int64_t> oldest_times_us_;  // When each version was first sent as the oldest.
  std::set<std::pair<Epoch, RouterId>> lost_packets_;
  std::set<std::pair<Epoch, RouterId>> saved_manifests_;
  std::map<Epoch, int64_t> first_report_us_;
  SimulationResult result_;
};

}  // namespace flowstitch::simulation
