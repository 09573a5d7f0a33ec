#include "collector/capacity/capacity_routes.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <mutex>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>
#include <span>

#include "collector/api/table_writer.h"
#include "collector/capacity/traffic_loads.h"
#include "collector/capacity/traffic_matrix.h"
#include "collector/capacity/traffic_rollup.h"
#include "collector/coverage/router_activity.h"
#include "collector/index/index_directory.h"
#include "common/base/cancellation.h"
#include "common/base/parallel.h"

namespace flowstitch::collector {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kMaxCapacityThreadCount = 4;
constexpr int kCapacityNiceIncrement = 10;

// The ended epochs of `range`, apart from those before the deployment's first. `stored_epochs` are
// the non-empty ones of `range`, of which there must be one.
uint64_t count_deployed_epochs(const ApiContext& context, EpochRange range,
                               std::span<const EpochIdentity> stored_epochs) {
  if (context.store.get_first_served_epoch() <= kFirstTimedEpoch &&
      context.store.list_local_epochs(kFirstTimedEpoch, range.first - 1).empty()) {
    range.first = stored_epochs.front().epoch;
  }
  const Epoch last_ended = context.deployment.timing.get_epoch(context.get_time_us()) - 1;
  range.last = std::max(std::min(range.last, last_ended), stored_epochs.back().epoch);
  return range.get_epoch_count();
}

EpochRange parse_capacity_period(const ApiContext& context, const ApiRequest& request) {
  const Timing& timing = context.deployment.timing;
  return parse_epoch_range(request, timing, context.get_time_us(),
                           kDefaultCapacityEpochCount * timing.epoch_us);
}

// Passes the entries of the request's period to `add_entry`, one at a time: at least those of
// kCountedEpochs and of the tables from `first` to `last`. Returns the result of
// count_deployed_epochs. Every shard has all manifests, so the local one suffices.
uint64_t read_traffic_entries(const ApiContext& context, const ApiRequest& request,
                              TrafficTable first, TrafficTable last,
                              const TrafficEntryHandler& add_entry) {
  const Timing& timing = context.deployment.timing;
  const EpochRange range = parse_capacity_period(context, request);
  const auto make_range = [](TrafficTable first_table, TrafficTable last_table) {
    return SortKeyRange{make_traffic_key(first_table, 0),
                        make_traffic_key(last_table, UINT64_MAX >> 8)};
  };
  const std::array ranges = {make_range(TrafficTable::kCountedEpochs, TrafficTable::kCountedEpochs),
                             make_range(first, last)};
  const ThreadOptions threads{get_usable_core_count(kMaxCapacityThreadCount),
                              kCapacityNiceIncrement};
  std::mutex mutex;
  uint64_t epoch_count = 0;
  // A thread takes the lock at its first entry, after its reads from the disk.
  const auto make_handler = [&](std::unique_lock<std::mutex>& lock) {
    return [&](const SortKey& key, std::string_view value) {
      if (!lock) lock.lock();
      epoch_count += get_traffic_table(key) == TrafficTable::kCountedEpochs;
      add_entry(key, value);
    };
  };
  const auto read_rollup = [&](const IndexFile& file, auto epochs, size_t /*thread_index*/) {
    if (epochs.size() < file.get_epochs().size()) return false;
    std::unique_lock lock(mutex, std::defer_lock);
    visit_verified_entries(file.get_entries(), ranges, make_handler(lock));
    return true;
  };
  const SnapshotScope scope(context.pin_period(range));
  const std::vector<EpochIdentity> stored_epochs =
      read_epoch_identities(context.store, range.first, range.last);
  const std::vector<EpochIdentity> remaining_epochs =
      read_index_files(context.store, kTrafficRollup, timing, stored_epochs, threads,
                       request.cancellation, read_rollup);
  run_tasks(remaining_epochs.size(), threads, [&](size_t index, size_t /*thread_index*/) {
    check_not_cancelled(request.cancellation);
    const Epoch epoch = remaining_epochs[index].epoch;
    for (const EpochSnapshotPointer& snapshot : context.store.read_quorum(epoch, epoch)) {
      std::unique_lock lock(mutex, std::defer_lock);
      list_traffic_entries(context.deployment, *snapshot, last, make_handler(lock));
    }
  });
  if (epoch_count == 0) {
    throw InputError("no retained epoch from {} to {} has traffic counters; select another period",
                     format_time(timing.get_start_us(range.first)),
                     format_time(timing.get_end_us(range.last)));
  }
  return count_deployed_epochs(context, range, stored_epochs);
}

struct PeriodLoads {
  TrafficLoads loads;
  uint64_t epoch_count = 0;
  Epoch first_epoch = 0;
  // The active routers that counted no whole epoch. `loads` may lack their ports and links.
  std::set<RouterId> incomplete_routers;
};

PeriodLoads read_period_loads(const ApiContext& context, const ApiRequest& request,
                              TrafficTable table) {
  PeriodLoads period{.first_epoch = parse_capacity_period(context, request).first};
  const std::vector<RouterConfig>& routers = context.deployment.routers;
  for (RouterId router = 0; router < routers.size(); ++router) {
    if (routers[router].is_active(period.first_epoch)) period.incomplete_routers.insert(router);
  }
  const auto add_entry = [&](const SortKey& key, std::string_view value) {
    period.loads.add_entry(key, value);
    if (get_traffic_table(key) != TrafficTable::kCountedEpochs) return;
    std::erase_if(period.incomplete_routers,
                  [&](RouterId router) { return router < value.size() && value[router] != 0; });
  };
  period.epoch_count = read_traffic_entries(context, request, table, table, add_entry);
  return period;
}

// Adds the links between two incomplete routers, by the topology at the start of the period.
TrafficLoads::LoadsByLink list_period_links(const ApiContext& context, const PeriodLoads& period) {
  TrafficLoads::LoadsByLink links = period.loads.list_links();
  if (period.incomplete_routers.size() < 2) return links;
  const auto history =
      context.history_builder.build_history(*context.store.read_local(period.first_epoch));
  for (const Link& link : history->states.front()->get_links()) {
    if (period.incomplete_routers.contains(link.source) &&
        period.incomplete_routers.contains(link.target)) {
      links.try_emplace({link.source, link.target});
    }
  }
  return links;
}

// Adds the ports of the incomplete routers that have none, by their counters of an earlier epoch or
// else a later one. An edge router without any counters gets one port with an empty name.
std::map<RouterId, TrafficLoads::LoadsByPort> list_period_ports(const ApiContext& context,
                                                                const PeriodLoads& period) {
  const Deployment& deployment = context.deployment;
  const Epoch open_epoch = deployment.timing.get_epoch(context.get_time_us());
  auto ports = period.loads.get_ports();
  RouterActivityReader activities(deployment.timing, context.store);
  std::map<Epoch, std::vector<RouterId>> routers_by_epoch;
  for (const RouterId router : period.incomplete_routers) {
    if (ports.contains(router)) continue;
    std::optional<Epoch> counted_epoch;
    bool has_manifest = false;
    const auto visit_epoch = [&](Epoch epoch, const RouterActivity& activity) {
      has_manifest |= activity.has_manifest;
      if (activity.local_flow_count) counted_epoch = epoch;
      return counted_epoch.has_value();
    };
    activities.probe_earlier_epochs(router, period.first_epoch, visit_epoch);
    if (!counted_epoch) activities.probe_earlier_epochs(router, open_epoch, visit_epoch);
    if (counted_epoch) routers_by_epoch[*counted_epoch].push_back(router);
    if (!has_manifest && deployment.routers[router].is_edge) ports[router].try_emplace("");
  }
  for (const auto& [epoch, routers] : routers_by_epoch) {
    const auto counters = read_router_counters(deployment.timing, *context.store.read_local(epoch),
                                               deployment.routers.size());
    for (const RouterId router : routers) {
      for (const auto& [name, count] : counters[router].ports) ports[router].try_emplace(name);
    }
  }
  return ports;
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
      values.insert(values.end(),
                    {load.traffic.packets, load.traffic.bytes,
                     compute_rate(load.complete_bytes, load.complete_epoch_count),
                     compute_rate(load.peak_bytes, 1), peak_start, epoch_count,
                     epoch_count - load.complete_epoch_count + load.inexact_epoch_count});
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
  TableWriter writer({"source", "target", "flows", "sample_count", "incomplete_epoch_count"},
                     parse_table_format(request));
  const size_t row_limit = parse_row_limit(request);
  TrafficMatrix matrix(deployment);
  read_traffic_entries(context, request, TrafficTable::kSampledEpochs, TrafficTable::kPairs,
                       std::bind_front(&TrafficMatrix::add_entry, &matrix));
  std::vector<MatrixEntry> entries = matrix.list_entries();
  entries.resize(std::min(entries.size(), row_limit));
  for (const auto& [demand, sample_count, incomplete_epoch_count] : entries) {
    writer.add_row({deployment.routers[demand.source].name, deployment.routers[demand.target].name,
                    std::round(demand.flow_count * 1000) / 1000, sample_count,
                    incomplete_epoch_count});
  }
  return writer.take_response();
}

ApiResponse handle_links(const ApiContext& context, const ApiRequest& request) {
  const std::vector<RouterConfig>& routers = context.deployment.routers;
  LoadTable table(request, context.deployment.timing);
  const PeriodLoads period = read_period_loads(context, request, TrafficTable::kLinks);
  for (const auto& [link, load] : list_period_links(context, period)) {
    if (std::max(link.first, link.second) >= routers.size()) continue;
    table.add_row({routers[link.first].name, routers[link.second].name}, load);
  }
  return table.take_response({"source", "target"}, period.epoch_count);
}

ApiResponse handle_ports(const ApiContext& context, const ApiRequest& request) {
  const std::vector<RouterConfig>& routers = context.deployment.routers;
  LoadTable table(request, context.deployment.timing);
  const PeriodLoads period = read_period_loads(context, request, TrafficTable::kPorts);
  for (const auto& [router, ports] : list_period_ports(context, period)) {
    if (router >= routers.size()) continue;
    for (const auto& [name, load] : ports) {
      table.add_row({routers[router].name, name, "ingress"}, load.ingress);
      table.add_row({routers[router].name, name, "egress"}, load.egress);
    }
  }
  return table.take_response({"router", "port", "direction"}, period.epoch_count);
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
                     "Rows of source, target, flows per epoch, sample_count and "
                     "incomplete_epoch_count, largest first"),
          make_route("/v1/links", "The exact load of each link", handle_links,
                     "Rows of source, target, counters and rates, largest first"),
          make_route("/v1/ports", "The exact load of each named port", handle_ports,
                     "Rows of router, port, direction, counters and rates, largest first")};
}

}  // namespace flowstitch::collector
