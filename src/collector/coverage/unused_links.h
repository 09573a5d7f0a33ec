#pragma once

#include "collector/coverage/epoch_recordings.h"
#include "collector/history/epoch_history.h"

namespace flowstitch::collector {

// A feed's time error makes the routes over a new link count before it is up, and so before any
// version can name it. Returns `history` without each link that only its late states have, and
// for which both ends prove that they had neither a packet nor a claim.
EpochHistoryPointer remove_unused_new_links(const EpochHistoryPointer& history,
                                            const EpochRecordings& recordings);

}  // namespace flowstitch::collector
