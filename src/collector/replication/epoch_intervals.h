// Sets of epochs in replication messages.
#pragma once

#include "collector/replication/local_store.h"
#include "collector/replication/replication.pb.h"

namespace flowstitch::collector {

using EncodedEpochIntervals = google::protobuf::RepeatedPtrField<pb::EpochInterval>;

inline EncodedEpochIntervals encode_epoch_intervals(const EpochIntervals& epochs) {
  EncodedEpochIntervals encoded;
  for (const auto& [begin, end] : epochs) {
    pb::EpochInterval& interval = *encoded.Add();
    interval.set_begin(begin);
    interval.set_end(end);
  }
  return encoded;
}

inline EpochIntervals decode_epoch_intervals(const EncodedEpochIntervals& encoded) {
  EpochIntervals epochs;
  for (const pb::EpochInterval& interval : encoded) {
    epochs.push_back({interval.begin(), interval.end()});
  }
  return normalize_ranges(std::move(epochs));
}

}  // namespace flowstitch::collector
