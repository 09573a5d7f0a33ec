#include "testbed/cluster/host_result.h"

#include <zstd.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <sstream>

#include "common/base/error.h"
#include "common/base/file.h"

template <typename Value>
struct nlohmann::adl_serializer<std::optional<Value>> {
  static void to_json(json& document, const std::optional<Value>& value) {
    document = value ? json(*value) : json();
  }
  static void from_json(const json& document, std::optional<Value>& value) {
    value = document.is_null() ? std::nullopt : std::optional(document.get<Value>());
  }
};

// By column, so that compression finds the paths that the revisions of a report share.
template <>
struct nlohmann::adl_serializer<std::vector<flowstitch::testbed::ObservedReport::Claim>> {
  using Claims = std::vector<flowstitch::testbed::ObservedReport::Claim>;

  static void to_json(json& columns, const Claims& claims) {
    columns = json::array({json::array(), json::array(), json::array()});
    for (const auto& claim : claims) {
      columns[0].push_back(claim.path_hash);
      columns[1].push_back(claim.coverage);
      columns[2].push_back(claim.intervals_index);
    }
  }
  static void from_json(const json& columns, Claims& claims) {
    for (size_t index = 0; index < columns.at(0).size(); ++index) {
      claims.push_back({columns[0][index], columns.at(1).at(index),
                        columns.at(2).at(index).get<std::optional<uint32_t>>()});
    }
  }
};

namespace flowstitch {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FloodPrefix, address, length, ip_version, is_source)

}  // namespace flowstitch

namespace flowstitch::testbed {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TimeSpan, begin_us, end_us)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CoverageFigures, min_coverage, min_listed_coverage,
                                   unlisted_path_coverage, measured_flow_coverage,
                                   measured_flow_coverage_interval, byte_coverage)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ObservedReport::Gap, router, reason, refused_flow_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ObservedReport, revision, received_us, is_final,
                                   is_history_complete, path_count, figures, gaps, flood_prefixes,
                                   listing, claims, routed_intervals, unexplained_path_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PhaseTimes, p50_seconds, p90_seconds, max_seconds, slowest_node,
                                   node_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ObservedEpoch, reports, report_without_floods, queryable_us,
                                   min_steady_coverage, record_counts, timeline)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ObservedVersion, link_event_count, cause, send_us, timeline_json,
                                   fenced_routers)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SavedBatchId, epoch_index, router, name)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Observations, epochs, versions, saved_record_counts)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FlowLoss, flow_count, missing_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FlowCounts, true_flow_count, missing_flow_count,
                                   flood_flow_count, missing_flood_flow_count, merged_flow_count,
                                   record_count, displacing_record_count, rerouted_record_count,
                                   true_byte_count, reentering_byte_count, merged_byte_count,
                                   down_router_flow_count, record_counts, ingress_flow_counts,
                                   victim_flows, bystander_flows_by_ingress,
                                   bystander_flows_by_egress)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PartResult::EpochResult, counts, missing_flow_ids)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PartResult, epochs, merge_loss_byte_count, violations)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RoleUsage, cpu_seconds, total_resident_bytes, max_resident_bytes,
                                   max_anonymous_bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ResourceSample, time_us, roles)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(UsageInterval, end_us, counters)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostResult, run_id, host, start_us, node_roles, failures,
                                   observations, part, row_revisions, resource_samples,
                                   usage_intervals, packet_count, max_replay_lag_us,
                                   max_fault_lag_us, startup_us, verdict_delay_us)

namespace {

constexpr int kCompressionLevel = 9;
constexpr uint64_t kMaxResultBytes = uint64_t{4} << 30;
constexpr std::streamoff kServerLogTailBytes = 256 << 10;
constexpr std::streamoff kRouterLogTailBytes = 4 << 10;

}  // namespace

void save_host_result(const std::string& path, const HostResult& result) {
  const std::vector<uint8_t> bytes = nlohmann::json::to_cbor(result);
  std::string frame(ZSTD_compressBound(bytes.size()), '\0');
  const size_t size =
      ZSTD_compress(frame.data(), frame.size(), bytes.data(), bytes.size(), kCompressionLevel);
  if (ZSTD_isError(size)) throw Error("cannot compress {}: {}", path, ZSTD_getErrorName(size));
  write_file(path, std::string_view(frame).substr(0, size));
}

HostResult load_host_result(const std::string& path) {
  const std::string frame = read_file(path);
  const uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  std::vector<uint8_t> bytes(size <= kMaxResultBytes ? size : 0);
  if (ZSTD_decompress(bytes.data(), bytes.size(), frame.data(), frame.size()) != size) {
    throw InputError("{} is damaged or incomplete", path);
  }
  try {
    return nlohmann::json::from_cbor(bytes);
  } catch (const nlohmann::json::exception& error) {
    throw InputError("{} is damaged, or from another build: {}", path, error.what());
  }
}

void save_log_tails(const std::string& path, const Cluster& cluster) {
  std::string text;
  for (const auto& [process, node] : cluster.get_nodes()) {
    std::ifstream file(node.command.log_path, std::ios::ate);
    const bool is_router = process.role == ProcessRole::kRouter;
    const std::streamoff limit = is_router ? kRouterLogTailBytes : kServerLogTailBytes;
    file.seekg(std::max<std::streamoff>(file.tellg() - limit, 0));
    std::ostringstream tail;
    tail << file.rdbuf();
    text += fmt::format("==> {} <==\n{}\n", node.name, tail.str());
  }
  write_file(path, text);
}

}  // namespace flowstitch::testbed
