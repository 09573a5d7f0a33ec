// The scan of a query for RowKind::kSamples.
#pragma once

#include "collector/query/scan/shard_scanner.h"
#include "collector/samples/sample_directory.h"

namespace flowstitch::collector {

// The routers and ports of which each matching row has one at one end of the network.
struct EndSelection {
  std::vector<RouterId> routers;  // Ascending. Empty if the query does not read this end.
  std::optional<std::vector<uint64_t>> ports;
};

// By SampleDirection.
std::array<EndSelection, 2> select_ends(const RowSource& source);

// Asks for the ports that `source` requires, at its routers.
SampleDirectoryRequest make_directory_request(const RowSource& source, const ThreadOptions& threads,
                                              const std::stop_token& cancellation);

// Those of `end.routers` at which `directory` has one of `end.ports`.
std::vector<RouterId> list_port_routers(const EndSelection& end, SampleDirection direction,
                                        const pb::SampleDirectory& directory);

using SampleChunkHandler = std::function<void(RowChunk& chunk, size_t thread_index)>;

// Passes at least the matching rows. Returns as ShardScanner::scan_rows does.
uint64_t scan_sample_chunks(const ShardScanner& scanner, const RowSource& source,
                            const std::stop_token& cancellation,
                            const SampleChunkHandler& handle_chunk);

}  // namespace flowstitch::collector
