#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "common/protocol/object.h"

namespace flowstitch {

// The objects that one collector has yet to acknowledge or refuse, and the order of their messages:
// batches after all other kinds, and within both the newest epoch first.
class TransferQueue {
 public:
  enum class Stage : uint8_t {
    kOffered,   // Awaits a reply to its probe, or a credit.
    kGranted,   // The collector has asked for the content.
    kSent,      // The content was the last message.
    kDeferred,  // Is only probed, and delays no other object.
  };

  explicit TransferQueue(int64_t probe_interval_us) : probe_interval_us_(probe_interval_us) {}

  // Makes `id` wait for find_next_object, even if it has a stage.
  void add_object(const ObjectId& id);
  void remove_object(const ObjectId& id);
  void set_stage(int64_t now_us, const ObjectId& id, Stage stage);
  bool has_stage(const ObjectId& id, Stage stage) const;
  // Any reply shows that the collector is reachable.
  void add_reply() { has_unanswered_probe_ = false; }

  // The first waiting object, unless too many of its epoch and later ones are in progress.
  std::optional<ObjectId> find_next_object() const;
  std::vector<ObjectId> list_granted_objects() const;
  // The objects whose last message or its reply may be lost. The first object is probed once per
  // interval, and a silent collector gets no other probe. Of the objects that the collector has
  // told to wait, one more is probed, or all once a probe has ended a wait.
  std::vector<ObjectId> take_due_probes(int64_t now_us);

 private:
  struct Transfer {
    Stage stage = Stage::kOffered;
    int64_t last_message_us = 0;
    int probe_count = 0;  // Since the content was last sent.
    bool is_told_to_wait = false;
    bool awaits_probe_reply = false;
  };
  using Transfers = std::map<ObjectId, Transfer, std::greater<>>;

  struct Lane {
    std::set<ObjectId, std::greater<>> waiting;
    Transfers active;
    Transfers deferred;
  };

  static size_t get_lane_index(const ObjectId& id) { return id.kind == ObjectKind::kBatch ? 1 : 0; }

  // Removes `id`, whose next stage is `stage`, and returns its transfer if it had one.
  std::optional<Transfer> extract_transfer(const ObjectId& id, std::optional<Stage> stage);
  int64_t get_probe_delay_us(const Transfer& transfer) const;

  int64_t probe_interval_us_;
  std::array<Lane, 2> lanes_;
  int64_t last_scan_us_ = 0;
  int64_t last_sample_us_ = 0;  // Of the probe for the object that has waited longest.
  bool has_unanswered_probe_ = false;
  bool has_ended_wait_ = false;  // Since the last scan.
};

}  // namespace flowstitch
