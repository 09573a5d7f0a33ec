#pragma once

#include <map>
#include <optional>
#include <vector>

#include "controller/rollout/object_saver.h"
#include "controller/rollout/rollout.h"

namespace flowstitch::controller {

// Fences routers that neither report nor save manifests, so that their ranges can move.
//
// A fence covers one epoch and is renewed shortly ahead of time. If leadership lapses, so does the
// fence: the cost is then duplicates, which merge removes, instead of refused records.
class Fencing {
 public:
  Fencing(int64_t now_us, const ControllerConfig& config, const RouterTracker& routers,
          const Rollout& rollout, ObjectSaver& saver);
  ~Fencing();

  // Continues the fences under which an earlier leader planned `version`.
  void adopt_fences(const Version& version);

  void handle_summary(int64_t now_us, const pb::StoreSummary& summary);
  void handle_tick(int64_t now_us);

  // True from the start of the first epoch whose fence is saved to the end of the last fenced one.
  bool is_fenced(int64_t now_us, RouterId router) const;

 private:
  struct Fence {
    Epoch last_epoch = 0;     // The last one that collectors may hold a fence for.
    Epoch renewed_epoch = 0;  // The last one that this leader has tried to fence.
    std::optional<Epoch> first_saved_epoch;
  };

  bool has_started(RouterId router) const;
  bool has_widespread_outage(int64_t now_us) const;
  bool should_fence(int64_t now_us, RouterId router) const;
  void renew_fence(int64_t now_us, RouterId router);
  void collect_saved_fences(Epoch epoch);

  const ControllerConfig& config_;
  const RouterTracker& routers_;
  const Rollout& rollout_;
  ObjectSaver& saver_;
  int64_t term_start_us_;

  std::map<RouterId, Fence> fences_;
  std::vector<ObjectId> unsaved_ids_;
  // Indexed by RouterId. A widespread outage counts as reachable time.
  std::vector<int64_t> last_reachable_us_;
  std::vector<Epoch> last_manifest_epochs_;  // Indexed by RouterId.
  Epoch summary_epoch_ = 0;
};

}  // namespace flowstitch::controller
