#include "collector/api/timeline_routes.h"

#include <nlohmann/json.hpp>

#include "common/api/json_text.h"
#include "common/api/time_range.h"

namespace flowstitch::collector {
namespace {

// The transport may already know a node that a new revision has added.
std::string get_timed_node_name(const Deployment& deployment, NodeId node) {
  const std::string id = format_node_id(node);
  return deployment.parse_node_id(id) ? deployment.get_node_name(node) : id;
}

nlohmann::ordered_json describe_timeline(const Deployment& deployment,
                                         const EpochTimeline& timeline) {
  nlohmann::ordered_json description = {
      {"epoch", timeline.epoch}, {"start_us", deployment.timing.get_start_us(timeline.epoch)}};
  for (size_t phase = 0; phase < kPhaseNames.size(); ++phase) {
    auto& value = description[std::string(kPhaseNames[phase])];
    if (const auto& summary = timeline.phases[phase]) {
      value = {{"p50_seconds", convert_to_seconds(summary->p50_us)},
               {"p90_seconds", convert_to_seconds(summary->p90_us)},
               {"max_seconds", convert_to_seconds(summary->max_us)},
               {"slowest_node", get_timed_node_name(deployment, summary->slowest_node)},
               {"node_count", summary->node_count}};
    }
  }
  return description;
}

ApiResponse serve_timeline(const ApiContext& context, const Timeline& timeline,
                           const ApiRequest& request) {
  const Timing& timing = context.deployment.timing;
  const EpochRange range = parse_epoch_range(request, timing, context.get_time_us(),
                                             timing.get_start_us(kTimelineEpochCount));
  auto epochs = nlohmann::ordered_json::array();
  for (const EpochTimeline& epoch : timeline.list_epochs(range.first, range.last)) {
    epochs.push_back(describe_timeline(context.deployment, epoch));
  }
  return {format_json({{"epochs", std::move(epochs)}})};
}

}  // namespace

ApiRoutes make_timeline_routes(const ApiContext& context, const Timeline& timeline) {
  return {{.method = "GET",
           .path = "/v1/timeline",
           .summary = "When the nodes finished each phase of an epoch",
           .parameters = add_time_range_parameters(),
           .handle = std::bind_front(serve_timeline, std::cref(context), std::cref(timeline)),
           .response_description = "Those of the last 60 epochs that lie in the period, ascending. "
                                   "Needs no quorum"}};
}

nlohmann::ordered_json describe_latest_timeline(const Deployment& deployment,
                                                const Timeline& timeline) {
  const std::optional<EpochTimeline> latest = timeline.find_latest_epoch();
  return latest ? describe_timeline(deployment, *latest) : nlohmann::ordered_json();
}

void collect_timeline_metrics(const Deployment& deployment, const Timeline& timeline,
                              Metrics& metrics) {
  const std::optional<EpochTimeline> latest = timeline.find_latest_epoch();
  for (size_t phase = 0; latest && phase < kPhaseNames.size(); ++phase) {
    const auto& summary = latest->phases[phase];
    if (!summary) continue;
    const std::string name(kPhaseNames[phase]);
    for (const auto& [percent, delay_us] :
         {std::pair("50", summary->p50_us), {"90", summary->p90_us}, {"100", summary->max_us}}) {
      metrics.push_back({"epoch_phase_seconds",
                         "From the last reported epoch's end until this percentage of the nodes "
                         "had finished a phase",
                         convert_to_seconds(delay_us),
                         {{"phase", name}, {"percent", percent}}});
    }
    metrics.push_back(
        {"epoch_phase_slowest_node_info",
         "The node that finished a phase of the last reported epoch last",
         1,
         {{"phase", name}, {"node", get_timed_node_name(deployment, summary->slowest_node)}}});
  }
}

}  // namespace flowstitch::collector
