// Which route table is in force when. See docs/bgp.md.
#pragma once

#include <map>
#include <vector>

#include "common/api/time_range.h"
#include "common/bgp/route_table.pb.h"

namespace flowstitch::collector {

// A table, and epochs in which it is in force.
struct TableSpan {
  const pb::RouteCatalogEntry* entry = nullptr;
  EpochRange epochs;
};

// Immutable. The pointers that it returns are valid as long as it is.
class RouteCatalog {
 public:
  // `entries` are in the order in which they apply, so their sequence numbers do not decrease.
  explicit RouteCatalog(std::vector<pb::RouteCatalogEntry> entries = {});
  RouteCatalog(const RouteCatalog&) = delete;
  RouteCatalog& operator=(const RouteCatalog&) = delete;

  const std::vector<pb::RouteCatalogEntry>& get_entries() const { return entries_; }
  uint32_t get_last_sequence() const { return entries_.empty() ? 0 : entries_.back().sequence(); }
  // The last sequence number and a hash of all entries, as SEQUENCE-HASH.
  const std::string& get_revision() const { return revision_; }
  // The tables that are neither removed nor replaced, by their time.
  const std::map<int64_t, const pb::RouteCatalogEntry*>& get_tables() const { return tables_; }

  // Ascending, and limited to `range`. An epoch without a table is in none of them.
  std::vector<TableSpan> list_spans(const EpochRange& range, const Timing& timing) const;
  // The entries whose contents give the table with this hash, starting with a whole table. Empty if
  // the catalog never had that table.
  std::vector<const pb::RouteCatalogEntry*> list_chain(uint64_t table_hash) const;

 private:
  std::vector<pb::RouteCatalogEntry> entries_;
  std::string revision_;
  std::map<int64_t, const pb::RouteCatalogEntry*> tables_;
  // By table hash. A parent precedes the first entry that names it, so the chains have no cycle.
  std::map<uint64_t, const pb::RouteCatalogEntry*> first_imports_;
};

}  // namespace flowstitch::collector
