#pragma once

#include <array>
#include <functional>
#include <optional>
#include <set>

#include "common/base/shard_layout.h"
#include "common/flow/flow_hash.h"
#include "common/protocol/state_machine.h"
#include "common/upload/spool.h"
#include "common/upload/transfer_queue.h"

namespace flowstitch {

namespace pb {
class UploadReply;
}

struct UploaderOptions {
  Timing timing;
  ShardLayout shards;
  // Beyond either limit the oldest objects are dropped. The memory limit applies to objects that
  // the disk has not accepted, apart from the latest ones.
  uint64_t max_spool_bytes = uint64_t{256} << 20;
  uint64_t max_memory_bytes = uint64_t{4} << 20;
  uint64_t shard_seed = 0;  // Needed for batches only.
  // If set, spooled objects with another ObjectId::source stay on the disk and are not uploaded.
  std::optional<uint16_t> source;
  // The objects of this long a period, up to the newest one, may exceed max_spool_bytes.
  int64_t min_spool_period_us = 0;
  // Returns the keys by their ids, for the batches of a partial fence. May throw Error.
  std::function<std::map<uint32_t, HashKey>()> load_hash_keys = [] {
    return std::map<uint32_t, HashKey>();
  };
};

struct UploadObject {
  StoredObject object;
  uint16_t shard = kAllShards;
  uint32_t record_count = 0;
  uint16_t known_shard_count = UINT16_MAX;  // Its creator knew at most this many shards.
};

struct UploadResult {
  ObjectId id;
  uint32_t record_count = 0;
  // True if two replicas of each of its shards acknowledged it; false if refused or dropped.
  bool is_saved = false;
};

// Saves objects on collector quorums. It retries until each is saved, refused or dropped.
class Uploader final : public StateMachine {
 public:
  // Called from handle_message or handle_tick, once per object and process. It may add objects.
  using ResultHandler = std::function<void(int64_t now_us, const UploadResult& result)>;

  // With `disk` and `executor`, objects wait in a spool and those of earlier processes are
  // uploaded too. The executor must stop before the uploader is destroyed.
  Uploader(const UploaderOptions& options, Transport& transport, ResultHandler handle_result = {},
           Disk* disk = nullptr, TaskExecutor* executor = nullptr);

  // Adds objects with new ids. A manifest is sent only after the others of its call are saved, and
  // after the manifests that earlier incarnations wrote for its epoch and the preceding one. If it
  // fails, its counters are uploaded in a manifest of their own.
  void add_objects(int64_t now_us, std::vector<UploadObject> objects);

  // Starts to send a batch that a later call of add_objects will include. Until then, the batch is
  // not spooled and has no result.
  void add_early_batch(int64_t now_us, UploadObject batch);

  // `shards` has the former shards, and possibly more. Pending objects go to those too.
  void set_shards(const ShardLayout& shards);

  // The objects that have no result yet.
  size_t get_pending_count() const;
  // No object of an earlier epoch will be uploaded. UINT64_MAX if nothing is pending.
  Epoch get_first_pending_epoch() const;
  // Whether a quorum of some shard has acknowledged the object, which has no result yet.
  bool is_saved_on_any_shard(const ObjectId& id) const;
  // True if pending objects could not be written to the spool. The executor must be idle.
  bool has_unspooled_objects() const;
  // Runs `task` on the executor once the last added objects are in the spool or have their results.
  void run_after_spooling(std::function<void()> task) {
    spool_.run_after_spooling(std::move(task));
  }

  void handle_message(int64_t now_us, NodeId source, const Message& message) override;
  void handle_tick(int64_t now_us) override;
  void collect_metrics(Metrics& metrics) const override;

 private:
  struct Reply {
    uint64_t acknowledged_incarnation = 0;  // 0 without a valid acknowledgement.
    bool is_refusal = false;
    bool expects_other_shard_count = false;
    bool has_partial_fence = false;
  };

  struct Upload {
    Spool::GroupId group_id = 0;
    size_t object_index = 0;
    ObjectInfo info;
    std::map<uint16_t, Reply> replies;  // By collector index.
    // Indexes of the collectors that receive the object only after every other shard has saved it.
    std::set<uint16_t> postponed_collectors;
    std::set<uint16_t> accepting_collectors;  // They have answered MISSING or DURABLE.
    bool has_result = false;
    std::optional<SharedBytes> early_content;  // Set until an early batch has its group.
  };

  struct GroupProgress {
    size_t pending_count = 0;
    bool has_failure = false;
    bool has_refused_batch = false;  // Then no process has sent the group's manifest.
    bool has_logged_read_error = false;
    std::vector<ObjectId> waiting_manifests;
    int64_t finished_us = 0;
    std::set<std::string> partial_fences;  // The contents that replicas have sent.
  };

  struct Collector {
    TransferQueue transfers;
    uint64_t incarnation = 0;  // The greatest that any replica has reported.
  };

  void add_collectors();
  ObjectInfo make_object_info(const UploadObject& upload) const;
  void update_delayed_epoch(Epoch added_epoch);
  bool is_spool_full() const;
  void add_group(int64_t now_us, std::vector<UploadObject> objects);
  void start_loaded_group(int64_t now_us, Spool::GroupId group_id);
  void start_group(int64_t now_us, Spool::GroupId group_id);
  void add_destinations(Upload& upload);
  void drop_group(int64_t now_us, Spool::GroupId group_id, std::string_view reason);
  // Every object of the group must have a result.
  void finish_group(int64_t now_us, Spool::GroupId group_id);
  void log_read_error(Spool::GroupId group_id, std::string_view reason);
  void remove_group(Spool::GroupId group_id);
  void forget_group(Spool::GroupId group_id);  // It stays in the spool.
  void remove_upload(const ObjectId& id);
  void enqueue_upload(const Upload& upload);
  bool needs_probe(const Upload& upload, uint16_t collector_index) const;
  void update_transfer(int64_t now_us, uint16_t collector_index, Upload& upload,
                       const pb::UploadReply& reply);
  void evaluate_replies(int64_t now_us, Upload& upload);
  // `failure_reason` is empty if the object is saved.
  void finish_upload(int64_t now_us, Upload& upload, std::string_view failure_reason);
  bool has_pending_predecessor(const ObjectId& manifest_id) const;
  void enqueue_manifests(int64_t now_us, GroupProgress& group);
  bool is_congested(uint16_t collector_index) const;
  void send_probes(int64_t now_us, uint16_t collector_index);
  void send_queued(int64_t now_us);
  void send_next_message(int64_t now_us, uint16_t collector_index, Upload& upload);
  void send_content(int64_t now_us, uint16_t collector_index, Upload& upload);
  void send_upload(uint16_t collector_index, const ObjectInfo& info,
                   std::optional<SharedBytes> content);
  void send_withdrawal(NodeId collector, const std::string& encoded_id);
  void deliver_results(int64_t now_us);

  bool needs_split(const ObjectInfo& info) const;
  bool can_split_group(Spool::GroupId group_id) const;
  void start_next_split(int64_t now_us);
  void start_split(int64_t now_us, Spool::GroupId group_id);
  bool can_cut_group(Spool::GroupId group_id) const;
  void start_cut(int64_t now_us, Spool::GroupId group_id);
  // Runs `make_objects` on the executor. It fails if it throws Error or returns nothing.
  void replace_group(Spool::GroupId group_id,
                     std::function<std::vector<UploadObject>()> make_objects,
                     std::function<void(int64_t now_us)> handle_failure);

  UploaderOptions options_;
  Transport& transport_;
  ResultHandler handle_result_;
  TaskExecutor* executor_;
  Spool spool_;
  std::map<ObjectId, Upload> uploads_;
  std::map<Spool::GroupId, GroupProgress> groups_;
  std::vector<Collector> collectors_;
  std::vector<UploadResult> results_;  // Not yet delivered.
  uint64_t saved_count_ = 0;
  uint64_t failed_count_ = 0;
  int64_t last_spool_load_us_ = 0;
  // The latest epoch that was loaded from the spool, refused, or added behind an unsaved one.
  Epoch last_delayed_epoch_ = 0;
  std::map<uint64_t, Epoch> first_manifest_epochs_;  // Of add_objects, by incarnation.
  bool may_have_split_ = false;                      // A reply may allow a split or a cut.
  bool is_splitting_ = false;
};

}  // namespace flowstitch
