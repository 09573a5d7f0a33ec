// Route tables as saved objects of one shard. See docs/formats/route-table.md.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <span>

#include "collector/bgp/route_catalog.h"
#include "common/bgp/route_table.h"
#include "common/protocol/object_store.h"

namespace flowstitch::collector {

// Every query needs this shard anyway, and it is never added later.
inline constexpr uint16_t kRouteTableShard = 0;

struct RouteImport {
  std::string_view table;  // A result of encode_route_table.
  int64_t time_us = 0;
  int64_t max_age_us = 0;
  bool allows_shrinking = false;
};

// Only on kRouteTableShard. Thread-safe. Every call uses a quorum and may throw UnavailableError.
class RouteStore {
 public:
  // A table has up to `max_route_count` routes, and its chain up to twice as many.
  explicit RouteStore(ObjectStore& store, size_t max_route_count = kMaxRouteCount)
      : store_(store), max_route_count_(std::min(max_route_count, kMaxRouteCount)) {}

  // Cheap while the permanent partition is unchanged.
  std::shared_ptr<const RouteCatalog> read_catalog();
  // In the order of `content_hashes`.
  std::vector<SharedBytes> read_contents(std::span<const uint64_t> content_hashes);

  // Both throw InputError, and then change nothing. Repeating an import changes nothing either.
  // `check_client` runs just before the entry is saved, and throws if the client has given up.
  pb::RouteCatalogEntry import_table(
      const RouteImport& import, int64_t now_us, const std::function<void()>& check_client = [] {});
  void remove_table(
      int64_t time_us, int64_t now_us, const std::function<void()>& check_client = [] {});

 private:
  // Saves `table` or its changes from the last import, and completes `entry`.
  void write_content(const RouteCatalog& catalog, const RouteTable& table, std::string encoded,
                     pb::RouteCatalogEntry& entry);
  void append_entry(const RouteCatalog& catalog, int64_t now_us, pb::RouteCatalogEntry& entry);

  ObjectStore& store_;
  const size_t max_route_count_;
  std::mutex write_mutex_;  // An import needs several times the memory of its table.
  std::mutex catalog_mutex_;
  uint64_t partition_digest_ = 0;  // Before catalog_ was read.
  std::shared_ptr<const RouteCatalog> catalog_ = std::make_shared<RouteCatalog>();
};

}  // namespace flowstitch::collector
