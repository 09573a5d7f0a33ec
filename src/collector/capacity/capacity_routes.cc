#include "collector/capacity/capacity_routes.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "collector/api/table_writer.h"
#include "collector/capacity/traffic_loads.h"
#include "collector/capacity/traffic_matrix.h"
#include "common/base/error.h"
#include "common/base/parallel.h"

namespace flowstitch::collector {
namespace {

using Json = nlohmann::ordered_json;
using EpochVisitor = std::function<void(const EpochSnapshot&, std::span<const RouterCounters>)>;

constexpr int64_t kDefaultEpochCount = 15;
constexpr uint64_t kMaxEpochCount = 1500;
constexpr uint64_t kEpochsPerRead = 16;  // Bounds the number of file mappings.
constexpr ThreadOptions kLowPriority{.nice_increment = 10};

// Visits the epochs of the request's period that have counters, ascending, and returns their
// number. Every shard has all manifests, so the local one suffices.
uint64_t visit_epochs(const ApiContext& context, const ApiRequest& request,
                      const EpochVisitor& visit) {
  const Timing& timing = context.deployment.timing;
  const EpochRange range = parse_epoch_range(request, timing, context.get_time_us(),
                                             kDefaultEpochCount * timing.epoch_us);
  if (range.get_epoch_count() > kMaxEpochCount) {
    throw InputError("the period has {} epochs, and the limit is {}", range.get_epoch_count(),
                     kMaxEpochCount);
  }
  uint64_t epoch_count = 0;
  const auto has_counters = [](const RouterCounters& router) {
    return router.counted_us > 0 || !router.contexts.empty();
  };
  run_tasks(1, kLowPriority, [&](size_t, size_t) {
    for (Epoch first = range.first; first <= range.last; first += kEpochsPerRead) {
      if (request.cancellation.stop_requested())
        throw UnavailableError("the request was cancelled");
      const Epoch last = std::min(range.last, first + kEpochsPerRead - 1);
      for (const EpochSnapshotPointer& snapshot : context.store.read_quorum(first, last)) {
        const auto routers =
            read_router_counters(timing, *snapshot, context.deployment.routers.size());
        if (std::ranges::none_of(routers, has_counters)) continue;
        visit(*snapshot, routers);
        ++epoch_count;
      }
    }
  });
  if (epoch_count == 0) {
    throw InputError("no retained epoch from {} to {} has traffic counters; select another period",
                     format_time(timing.get_start_us(range.first)),
                     format_time(timing.get_end_us(range.last)));
  }
  return epoch_count;
}

size_t parse_row_limit(const ApiRequest& request) {
  return request.get_integer("limit", 1, INT32_MAX).value_or(INT32_MAX);
}

// Rows of some key columns and a TrafficLoad, with the most bytes first.
class LoadTable {
 public:
  LoadTable(const ApiRequest& request, const Timing& timing)
      : format_(parse_table_format(request)),
        row_limit_(parse_row_limit(request)),
        timing_(timing) {}

  void add_row(std::vector<Json> key, const TrafficLoad& load) {
    rows_.push_back({std::move(key), load});
  }

  ApiResponse take_response(std::vector<std::string> columns, uint64_t epoch_count) {
    columns.insert(columns.end(), {"packets", "bytes", "mean_bps", "peak_bps", "peak_start",
                                   "epoch_count", "incomplete_epoch_count"});
    TableWriter writer(std::move(columns), format_);
    std::ranges::stable_sort(rows_, std::greater(),
                             [](const Row& row) { return row.load.traffic.bytes; });
    rows_.resize(std::min(rows_.size(), row_limit_));
    for (auto& [values, load] : rows_) {
      const Json peak_start =
          load.peak_bytes == 0 ? Json() : Json(format_time(timing_.get_start_us(load.peak_epoch)));
      values.insert(values.end(), {load.traffic.packets, load.traffic.bytes,
                                   compute_rate(load.complete_bytes, load.complete_epoch_count),
                                   compute_rate(load.peak_bytes, 1), peak_start, epoch_count,
                                   epoch_count - load.complete_epoch_count});
      writer.add_row(values);
    }
    return writer.take_response();
  }

 private:
  struct Row {
    std::vector<Json> values;
    TrafficLoad load;
  };

  // In bits per second. Null without an epoch.
  Json compute_rate(uint64_t bytes, uint64_t epoch_count) const {
    if (epoch_count == 0) return nullptr;
    return static_cast<uint64_t>(__uint128_t{bytes} * 8 * kSecondUs / epoch_count /
                                 timing_.epoch_us);
  }

  TableFormat format_;
  size_t row_limit_;
  Timing timing_;
  std::vector<Row> rows_;
};

ApiResponse handle_matrix(const ApiContext& context, const ApiRequest& request) {
  const Deployment& deployment = context.deployment;
  TableWriter writer({"source", "target", "flows", "sample_count"}, parse_table_format(request));
  const size_t row_limit = parse_row_limit(request);
  TrafficMatrix matrix(deployment);
  visit_epochs(context, request, [&](const EpochSnapshot& snapshot, auto routers) {
    const AuditSample sample(deployment.timing, snapshot, routers.size());
    matrix.add_epoch(snapshot.epoch, sample.get_flows(), routers);
  });
  std::vector<MatrixEntry> entries = matrix.list_entries();
  entries.resize(std::min(entries.size(), row_limit));
  for (const auto& [demand, sample_count] : entries) {
    writer.add_row({deployment.routers[demand.source].name, deployment.routers[demand.target].name,
                    std::round(demand.flow_count * 1000) / 1000, sample_count});
  }
  return writer.take_response();
}

ApiResponse handle_links(const ApiContext& context, const ApiRequest& request) {
  const std::vector<RouterConfig>& routers = context.deployment.routers;
  LoadTable table(request, context.deployment.timing);
  LinkLoads loads;
  const uint64_t epoch_count =
      visit_epochs(context, request, [&](const EpochSnapshot& snapshot, auto counters) {
        loads.add_epoch(snapshot.epoch, counters);
      });
  for (const auto& [link, load] : loads.list_loads()) {
    table.add_row({routers[link.first].name, routers[link.second].name}, load);
  }
  return table.take_response({"source", "target"}, epoch_count);
}

ApiResponse handle_ports(const ApiContext& context, const ApiRequest& request) {
  const std::vector<RouterConfig>& routers = context.deployment.routers;
  LoadTable table(request, context.deployment.timing);
  PortLoads loads;
  const uint64_t epoch_count =
      visit_epochs(context, request, [&](const EpochSnapshot& snapshot, auto counters) {
        add_port_loads(snapshot.epoch, counters, loads);
      });
  for (const auto& [port, load] : loads) {
    table.add_row({routers[port.first].name, port.second, "ingress"}, load.ingress);
    table.add_row({routers[port.first].name, port.second, "egress"}, load.egress);
  }
  return table.take_response({"router", "port", "direction"}, epoch_count);
}

}  // namespace

ApiRoutes make_capacity_routes(const ApiContext& context) {
  const auto make_route = [&](const char* path, const char* summary, auto* handle,
                              const char* response_description) {
    return add_table_formats(
        {.method = "GET",
         .path = path,
         .summary = summary,
         .parameters = add_time_range_parameters({{"limit", "Only the largest rows", "integer"}}),
         .handle = std::bind_front(handle, std::cref(context)),
         .response_description = response_description,
         .is_bulk = true});
  };
  return {make_route("/v1/matrix", "The measured traffic matrix", handle_matrix,
                     "Rows of source, target, flows per epoch and sample_count, largest first"),
          make_route("/v1/links", "The exact load of each link", handle_links,
                     "Rows of source, target, counters and rates, largest first"),
          make_route("/v1/ports", "The exact load of each named port", handle_ports,
                     "Rows of router, port, direction, counters and rates, largest first")};
}

}  // namespace flowstitch::collector
