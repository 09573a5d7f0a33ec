#include "collector/query/sample_statement.h"

#include <nlohmann/json.hpp>
#include <set>

#include "collector/api/shard_retention.h"
#include "collector/query/scan/sample_scan.h"
#include "common/api/json_text.h"
#include "common/protocol/message.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kMaxListedSampleGapCount = 100;

// Consecutive epochs in each of which a router's samples lack the same time.
struct SampleGap {
  RouterId router = 0;
  Epoch begin = 0;
  Epoch end = 0;
  int64_t missing_us = 0;

  double sum_missing_us() const {
    return static_cast<double>(end - begin) * static_cast<double>(missing_us);
  }
};

// By how much a router's observed time per epoch changes at an epoch.
using ObservedChanges = std::map<Epoch, int64_t>;

pb::SampleDirectory fetch_sample_directory(const ClusterScanner& scanner) {
  const ApiContext& context = scanner.get_context();
  const std::vector<Epoch> first_epochs = context.deployment.get_shard_layout().first_epochs;
  std::vector<std::string> parts(first_epochs.size());
  run_tasks(parts.size(), {parts.size()}, [&](size_t shard, size_t /*thread_index*/) {
    EpochRange range = scanner.get_query().source.range;
    range.first = std::max(range.first, first_epochs[shard]);
    if (shard == context.get_local_shard()) {
      parts[shard] = encode_sample_directory(scanner);
    } else if (range.first <= range.last) {
      ApiRequest request = scanner.get_shard_request();
      set_epoch_range(request, range);
      request.parameters.emplace(kSampleDirectoryParameter, "true");
      parts[shard] = context.fetch_from_shard(static_cast<uint16_t>(shard), std::move(request));
    }
  });
  pb::SampleDirectory directory;
  for (const std::string& part : parts) directory.MergeFrom(parse_proto<pb::SampleDirectory>(part));
  return directory;
}

// A router without any sample may have the port that the filter names.
std::set<RouterId> list_concerned_routers(const RowSource& source,
                                          const pb::SampleDirectory& directory,
                                          const std::map<RouterId, ObservedChanges>& changes) {
  std::set<RouterId> routers;
  const std::array<EndSelection, 2> ends = select_ends(source);
  for (const SampleDirection direction : kSampleDirections) {
    const EndSelection& end = ends[static_cast<size_t>(direction)];
    const std::vector<RouterId> port_routers = list_port_routers(end, direction, directory);
    routers.insert(port_routers.begin(), port_routers.end());
    for (const RouterId router : end.routers) {
      if (port_routers.empty() || !changes.contains(router)) routers.insert(router);
    }
  }
  return routers;
}

// Returns the number of epochs in which the router should have a sample.
Epoch add_router_gaps(const Deployment& deployment, RouterId router, const EpochRange& range,
                      ObservedChanges changes, std::vector<SampleGap>& gaps) {
  const RouterConfig& config = deployment.routers[router];
  std::vector<Epoch> bounds = {range.first, range.last + 1, config.first_epoch,
                               config.first_edge_epoch, config.retired_epoch.value_or(0)};
  for (const auto& [begin, end] : config.former_retirements)
    bounds.insert(bounds.end(), {begin, end});
  for (const Epoch bound : bounds)
    changes.try_emplace(std::clamp(bound, range.first, range.last + 1));
  Epoch expected_count = 0;
  int64_t observed_us = 0;
  for (auto change = changes.begin(); std::next(change) != changes.end(); ++change) {
    observed_us += change->second;
    const SampleGap gap{router, change->first, std::next(change)->first,
                        deployment.timing.epoch_us - observed_us};
    if (!config.is_active(gap.begin) || !config.is_edge_in(gap.begin)) continue;
    expected_count += gap.end - gap.begin;
    if (gap.missing_us <= 0) continue;
    if (!gaps.empty() && gaps.back().router == router && gaps.back().end == gap.begin &&
        gaps.back().missing_us == gap.missing_us) {
      gaps.back().end = gap.end;
    } else {
      gaps.push_back(gap);
    }
  }
  return expected_count;
}

nlohmann::ordered_json describe_sample_gaps(const Deployment& deployment,
                                            std::vector<SampleGap> gaps) {
  const Timing& timing = deployment.timing;
  std::ranges::stable_sort(gaps, std::greater(), &SampleGap::sum_missing_us);
  gaps.resize(std::min(gaps.size(), kMaxListedSampleGapCount));
  auto list = nlohmann::ordered_json::array();
  for (const SampleGap& gap : gaps) {
    list.push_back({{"router", deployment.routers[gap.router].name},
                    {"start_us", timing.get_start_us(gap.begin)},
                    {"end_us", timing.get_start_us(gap.end)},
                    {"missing_us", static_cast<int64_t>(gap.end - gap.begin) * gap.missing_us}});
  }
  return list;
}

}  // namespace

std::string encode_sample_directory(const ClusterScanner& scanner) {
  const Query& query = scanner.get_query();
  SampleDirectoryRequest request = make_directory_request(
      query.source, scanner.get_limits().threads, scanner.get_cancellation());
  const std::array<EndSelection, 2> ends = select_ends(query.source);
  for (size_t index = 0; const Field field : {Field::kIngressPort, Field::kEgressPort}) {
    if (std::ranges::count(query.grouping.keys, field, &KeyField::field) > 0)
      request.ports[index] = ends[index].ports;
    ++index;
  }
  const SnapshotScope scope(scanner.get_snapshot());
  return read_sample_directory(scanner.get_store(), scanner.get_deployment().timing, request)
      .SerializeAsString();
}

SampleStatement make_sample_statement(const ClusterScanner& scanner) {
  const Deployment& deployment = scanner.get_deployment();
  const RowSource& source = scanner.get_query().source;
  const EpochRange& range = source.range;
  SampleStatement statement{.first_stated_epoch = skip_expiring_epochs(
                                scanner.get_context(), range.first, {}, range.last)};
  const pb::SampleDirectory directory = fetch_sample_directory(scanner);
  for (const pb::SampledPort& port : directory.ports())
    statement.port_names.try_emplace(hash_port_name(port.name()), port.name());
  std::map<RouterId, ObservedChanges> changes;
  for (const pb::SampledEpochs& epochs : directory.epochs()) {
    const Epoch first = std::max(epochs.first(), statement.first_stated_epoch);
    if (first > epochs.last()) continue;
    ObservedChanges& router_changes = changes[static_cast<RouterId>(epochs.router())];
    router_changes[first] += epochs.observed_us();
    router_changes[epochs.last() + 1] -= epochs.observed_us();
  }
  const std::set<RouterId> routers = list_concerned_routers(source, directory, changes);
  for (const pb::SampledEpochs& epochs : directory.epochs()) {
    if (!routers.contains(static_cast<RouterId>(epochs.router()))) continue;
    statement.max_threshold =
        std::max(statement.max_threshold,
                 convert_to_threshold(static_cast<SampleLevel>(epochs.max_min_level())));
  }
  std::vector<SampleGap> gaps;
  double expected_us = 0;
  size_t router_count = 0;
  for (const RouterId router : routers) {
    const Epoch epoch_count = add_router_gaps(deployment, router, range, changes[router], gaps);
    expected_us +=
        static_cast<double>(epoch_count) * static_cast<double>(deployment.timing.epoch_us);
    router_count += epoch_count > 0 ? 1 : 0;
  }
  double missing_us = 0;
  for (const SampleGap& gap : gaps) missing_us += gap.sum_missing_us();
  statement.observed_share = expected_us == 0 ? 1 : std::max(0.0, 1 - missing_us / expected_us);
  size_t unseen_port_count = 0;
  for (const EndSelection& end : select_ends(source)) {
    for (const uint64_t port : end.ports.value_or(std::vector<uint64_t>()))
      unseen_port_count += statement.port_names.contains(port) ? 0 : 1;
  }
  statement.json = format_json(nlohmann::ordered_json{
      {"first_epoch", range.first},
      {"epoch_count", range.get_epoch_count()},
      {"start_us", deployment.timing.get_start_us(range.first)},
      {"end_us", deployment.timing.get_end_us(range.last)},
      {"packets", source.sample_ends == SampleEnds::kEgress ? "leaving" : "entering"},
      {"router_count", router_count},
      {"observed_share", statement.observed_share},
      {"unseen_port_count", unseen_port_count},
      {"gap_count", gaps.size()},
      {"gaps", describe_sample_gaps(deployment, gaps)}});
  return statement;
}

void check_samples_retained(const ClusterScanner& scanner, const SampleStatement& statement) {
  const Epoch first = statement.first_stated_epoch;
  const Epoch last = scanner.get_query().source.range.last;
  if (first <= last && find_first_unexpired_epoch(scanner.get_context(), first, last) != first) {
    throw UnavailableError(
        "retention deleted epoch {} during the request; retry, or use a later `from`", first);
  }
}

}  // namespace flowstitch::collector
