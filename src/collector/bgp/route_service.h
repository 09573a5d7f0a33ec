// The cluster's route tables, as a collector of any shard reads them.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <mutex>

#include "collector/bgp/route_lookup.h"
#include "collector/bgp/route_store.h"
#include "common/base/memory_limit.h"

namespace flowstitch::collector {

inline constexpr const char* kRouteCatalogPath = "/v1/route-tables/catalog";
inline constexpr const char* kRouteContentsPath = "/v1/route-tables/contents";

// Thread-safe. Its functions may throw UnavailableError.
class RouteService {
 public:
  // Returns the response body of a replica of kRouteTableShard.
  using RequestSender = std::function<std::string(const ApiRequest& request)>;

  // `send_request` is empty on kRouteTableShard, and `store` is used only there.
  RouteService(ObjectStore& store, const Timing& timing, RequestSender send_request,
               const HistoryLimits& limits = compute_history_limits(read_memory_limit_bytes()))
      : store_(store, limits.max_route_count / 2),
        timing_(timing),
        send_request_(std::move(send_request)),
        limits_(limits) {}

  // Null unless this collector belongs to kRouteTableShard.
  RouteStore* find_store() { return send_request_ ? nullptr : &store_; }

  // Has every entry that was saved before the call.
  std::shared_ptr<const RouteCatalog> read_catalog();
  // The catalog as another collector has read it.
  std::shared_ptr<const RouteCatalog> read_catalog(const std::string& revision);

  // Sets the history and the periods of `lookup`.
  void load_tables(const RouteCatalog& catalog, const EpochRange& range, RouteLookup& lookup);

 private:
  struct CachedHistory {
    std::map<uint64_t, uint32_t> versions;  // By table hash.
    std::shared_ptr<const RouteHistory> history;
  };

  std::optional<CachedHistory> find_history(const std::vector<TableSpan>& spans);
  CachedHistory build_history(const RouteCatalog& catalog, std::vector<TableSpan> spans);
  std::vector<SharedBytes> read_contents(const std::vector<uint64_t>& content_hashes);

  RouteStore store_;
  const Timing timing_;
  const RequestSender send_request_;
  const HistoryLimits limits_;

  std::mutex mutex_;
  std::shared_ptr<const RouteCatalog> catalog_ = std::make_shared<RouteCatalog>();
  std::list<CachedHistory> histories_;  // The most recently used comes first.

  std::mutex build_mutex_;
  // Those of the last history, by hash, because the next one usually needs one more.
  std::map<uint64_t, SharedBytes> fetched_contents_;
};

}  // namespace flowstitch::collector
