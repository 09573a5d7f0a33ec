// Which routers have edge samples in which epochs, and which ports those name. Index files hold
// this, so that a query for one port reads no other router's samples.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "collector/index/index_builder.h"
#include "collector/samples/sample_directory.pb.h"
#include "collector/samples/sample_reader.h"

namespace flowstitch::collector {

extern const IndexKind kSampleDirectoryIndex;

struct SampleDirectoryRequest {
  Epoch first = 0;
  Epoch last = 0;
  std::vector<RouterId> routers;  // Ascending.
  bool needs_epochs = true;
  // By SampleDirection: the ascending ids of the ports to list. Without a value, all are listed.
  std::array<std::optional<std::vector<uint64_t>>, kSampleDirections.size()> ports;
  ThreadOptions threads;
  std::stop_token cancellation;
};

// Reads the samples themselves for the epochs without a current file. Throws UnavailableError.
pb::SampleDirectory read_sample_directory(ObjectStore& store, const Timing& timing,
                                          const SampleDirectoryRequest& request);

// `read_snapshot` returns the local objects that an identity names, or throws.
IndexBuilder make_sample_directory_builder(
    ObjectStore& store, const Timing& timing,
    const std::function<EpochSnapshotPointer(const EpochIdentity&)>& read_snapshot);

}  // namespace flowstitch::collector
