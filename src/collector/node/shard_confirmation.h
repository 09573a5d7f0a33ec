#pragma once

#include <cstdint>

#include "collector/replication/replica.h"
#include "common/revision/server.h"

namespace flowstitch::collector {

// An added collector starts before its shard is published, and the published first_epoch may differ
// from its own. This calls Replica::confirm_shard once the collector has applied the final value.
class ShardConfirmation final : public StateMachine {
 public:
  ShardConfirmation(uint16_t collector_index, Epoch first_epoch, const RevisionServer& revisions,
                    Replica& replica)
      : collector_index_(collector_index),
        first_epoch_(first_epoch),
        is_confirmed_(first_epoch == 0),
        revisions_(revisions),
        replica_(replica) {}

  // The value that the replica and the API use from now on.
  void set_first_epoch(Epoch first_epoch) { first_epoch_ = first_epoch; }

  void handle_message(int64_t /*now_us*/, NodeId /*source*/, const Message& /*message*/) override {}
  void handle_tick(int64_t now_us) override;

 private:
  bool is_first_epoch_published() const;
  bool has_files_of_older_collector() const;

  const uint16_t collector_index_;
  Epoch first_epoch_;
  bool is_confirmed_;
  const RevisionServer& revisions_;
  Replica& replica_;
};

}  // namespace flowstitch::collector
