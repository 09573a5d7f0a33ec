// Builds the address index of an epoch: the postings and the totals of each address.
#pragma once

#include <stop_token>
#include <string>

#include "collector/index/index_file.h"
#include "collector/merge/merged_epoch.h"

namespace flowstitch::collector {

extern const IndexKind kAddressIndex;

struct AddressIndexOptions {
  // The flows of the rarest addresses are copied until the postings reach this multiple of the
  // batches' size. With 2, searches for frequent addresses open no batch either, but the store
  // triples, so that suits only spare disk space. See journal/old-epoch-layout.md.
  double size_ratio = 0.23;
  // An epoch that needs more is indexed in several runs, which are then merged.
  size_t run_memory_bytes = size_t{448} << 20;
};

// Replaces the file at `path`. Throws Error.
void write_address_index(const MergedEpoch& epoch, const IndexMetadata& metadata,
                         const AddressIndexOptions& options, const std::string& path,
                         const std::stop_token& stop);

}  // namespace flowstitch::collector
