// Reads what a killed router process left in its RecoveryDirectory.
#pragma once

#include <string>
#include <vector>

#include "common/base/time.h"
#include "router/node/epoch_files.h"

namespace flowstitch::router {

// Returns the epochs in ascending order. The manifest of an open one describes it up to the time to
// which its table is complete. Deletes those that are invalid, and open ones without recording.
std::vector<EpochState> recover_epochs(const Timing& timing, const std::string& recovery_directory);

// Gives each port of a recovered open epoch a reading with the captured ingress and no counted
// time. Otherwise collectors would use the captured egress, which includes what a queue dropped.
void add_uncounted_port_readings(pb::EpochCheckpoint& checkpoint);

}  // namespace flowstitch::router
