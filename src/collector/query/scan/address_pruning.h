// Finds the epochs that a search for a few addresses need not read.
#pragma once

#include <cstdint>
#include <span>
#include <stop_token>
#include <vector>

#include "collector/query/scan/shard_scanner.h"

namespace flowstitch::collector {

// The greatest number of epochs in one PeerFilterSearch.
inline constexpr size_t kMaxPeerFilterCount = 1024;

// For each of `epochs`, whether none of its flow keys has any of `addresses`. The proof is this
// replica's epoch filter, or else another replica's. An epoch that remains is searched directly if
// reading it would need a merge. Throws UnavailableError after a cancellation.
std::vector<uint8_t> mark_epochs_without_addresses(const ShardScanner& scanner,
                                                   std::span<const EpochIdentity> epochs,
                                                   std::span<const NumericAddress> addresses,
                                                   const std::stop_token& cancellation);

}  // namespace flowstitch::collector
