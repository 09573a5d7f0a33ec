#include "collector/bgp/route_catalog.h"

#include <xxhash.h>

#include <algorithm>

#include "common/bgp/route_table.h"

namespace flowstitch::collector {

RouteCatalog::RouteCatalog(std::vector<pb::RouteCatalogEntry> entries)
    : entries_(std::move(entries)) {
  uint64_t hash = 0;
  for (const pb::RouteCatalogEntry& entry : entries_) {
    if (entry.format_version() != kRouteFormatVersion) {
      throw Error("a route table's entry has format version {}; this release reads version {}",
                  entry.format_version(), kRouteFormatVersion);
    }
    const std::string bytes = entry.SerializeAsString();
    hash = XXH3_64bits_withSeed(bytes.data(), bytes.size(), hash);
    if (entry.is_removal()) {
      tables_.erase(entry.time_us());
    } else {
      tables_[entry.time_us()] = &entry;
      first_imports_.emplace(entry.table_hash(), &entry);
    }
  }
  revision_ = fmt::format("{}-{:016x}", get_last_sequence(), hash);
}

std::vector<TableSpan> RouteCatalog::list_spans(const EpochRange& range,
                                                const Timing& timing) const {
  std::vector<TableSpan> spans;
  for (auto table = tables_.begin(); table != tables_.end();) {
    const auto [time_us, entry] = *table++;
    Epoch end = timing.get_epoch(time_us + entry->max_age_us() - 1) + 1;
    if (table != tables_.end()) end = std::min(end, timing.get_epoch(table->first));
    const EpochRange epochs{std::max(timing.get_epoch(time_us), range.first),
                            std::min(end - 1, range.last)};
    if (epochs.get_epoch_count() > 0) spans.push_back({entry, epochs});
  }
  return spans;
}

std::vector<const pb::RouteCatalogEntry*> RouteCatalog::list_chain(uint64_t table_hash) const {
  std::vector<const pb::RouteCatalogEntry*> chain;
  if (!first_imports_.contains(table_hash)) return chain;
  for (; table_hash != 0; table_hash = chain.back()->parent_hash()) {
    const auto import = first_imports_.find(table_hash);
    if (import == first_imports_.end() || chain.size() == entries_.size()) {
      throw Error("the catalog lacks the route table with hash {:016x}", table_hash);
    }
    chain.push_back(import->second);
  }
  std::ranges::reverse(chain);
  return chain;
}

}  // namespace flowstitch::collector
