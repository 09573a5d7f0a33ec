#include "tests/simulation/checker.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cstring>

#include "collector/versions/shard_versions.h"
#include "common/batch/batch_reader.h"
#include "common/protocol/object_ids.h"
#include "common/versions/version.h"
#include "controller/rollout/version_limits.h"

namespace flowstitch::simulation {
namespace {

constexpr int64_t kReportDeadlineUs = 30 * kSecondUs;

bool exceeds_sampling_error(double actual, double expected) {
  return actual > expected + 6 * std::sqrt(expected) + 6;
}

}  // namespace

void Checker::observe_sync(const StoredObject& object, size_t replica_count) {
  if (object.id.epoch == kPermanentEpoch) return;  // A shard announcement.
  if (object.id.kind == ObjectKind::kVersion) add_version(object);
  if (replica_count < kQuorumSize || !saved_ids_.insert(object.id).second) return;
  if (object.id.kind == ObjectKind::kBatch) add_saved_batch(object);
  if (object.id.kind == ObjectKind::kVersion) saved_versions_.insert(object.id.sequence);
  if (object.id.kind == ObjectKind::kManifest)
    saved_manifests_.emplace(object.id.epoch, object.id.source);
}

void Checker::observe_lost_packet(RouterId router) {
  const int64_t now_us = scheduler_.get_time_us();
  const Epoch epoch = timing_.get_epoch(now_us);
  if (is_within_epoch(now_us, epoch)) lost_packets_.emplace(epoch, router);
}

void Checker::check_assignment(const pb::Assignment& assignment) {
  if (assignment.clock_probe().measured_error_us() != 0) {
    increment_counter("measured_clock_error");
    // After a clock step, this is no violation.
    add_violation(Property::kExplicitGaps, "the leader finds an error in a clock within its bound");
  }
  if (assignment.has_clock_probe()) return;
  const uint32_t version = assignment.versions().rbegin()->version();
  if (!saved_versions_.contains(version)) {
    add_violation(Property::kSingleLeader,
                  fmt::format("version {} was sent before it was saved", version));
  }
  if (std::cmp_greater(assignment.versions_size(), controller::kMaxActiveVersionCount)) {
    add_violation(Property::kSingleLeader,
                  fmt::format("{} versions are active", assignment.versions_size()));
  }
  oldest_times_us_.try_emplace(assignment.versions(0).version(), scheduler_.get_time_us());
}

void Checker::check_confirmation(const pb::Assignment& assignment) {
  increment_counter("confirmation");
  const uint32_t version = assignment.versions().rbegin()->version();
  // An incarnation is the router's start time, by a clock that is at most a second off.
  const int64_t start_us = static_cast<int64_t>(assignment.router_incarnation()) - kSecondUs;
  const auto successor = oldest_times_us_.upper_bound(version);
  if (successor != oldest_times_us_.end() &&
      successor->second + collector::kMaxVersionEvidenceAgeUs < start_us) {
    add_violation(Property::kExplicitGaps,
                  fmt::format("a collector confirms the deactivated version {}", version));
  }
}

void Checker::check_report(const collector::EpochReport& report) {
  increment_counter("report");
  first_report_us_.try_emplace(report.get_summary().epoch(), scheduler_.get_time_us());
  check_coverage_claims(report);
  if (const auto& others = report.get_report_without_floods()) {
    increment_counter("flood_report");
    if (collector::get_min_coverage(others->get_summary()) == 1)
      increment_counter("isolated_flood");
    check_coverage_claims(*others, report.get_analysis().floods);
  }
  check_gaps(report.get_summary());
}

void Checker::check_report_deadline(Epoch epoch) {
  if (!has_report(epoch) ||
      first_report_us_[epoch] > timing_.get_end_us(epoch) + kReportDeadlineUs) {
    add_violation(Property::kCoverageHeld,
                  fmt::format("epoch {} had no report within 30 s", epoch));
  }
}

void Checker::check_merged_flows(uint16_t shard, std::span<const collector::MergedEpoch> epochs) {
  merged_rows_[shard].clear();
  for (const collector::MergedEpoch& epoch : epochs) {
    epoch.scan_rows(RowKind::kFlows, [&](std::span<const FlowRow> rows) {
      for (const FlowRow& row : rows) {
        merged_rows_[shard].emplace_back(row.epoch, get_flow_id(row.key), row.counters);
      }
    });
  }
  std::vector<Counters> totals(traffic_.get_flows().size());
  std::set<std::pair<Epoch, FlowId>> row_keys;
  for (const auto& [index, rows] : merged_rows_) {
    for (const auto& [epoch, flow, counters] : rows) {
      if (!row_keys.emplace(epoch, flow).second) {
        add_violation(Property::kRecordedOnce, fmt::format("flow {} has two merged rows", flow));
      }
      totals.at(flow).packets += counters.packets;
      totals[flow].bytes += counters.bytes;
    }
  }
  for (FlowId flow = 0; flow < totals.size(); ++flow) {
    const std::vector<TruePacket>& packets = traffic_.get_flows()[flow].packets;
    uint64_t bytes = 0;
    for (const TruePacket& packet : packets) bytes += packet.size;
    if (totals[flow].packets > packets.size() || totals[flow].bytes > bytes) {
      add_violation(Property::kRecordedOnce,
                    fmt::format("flow {} has {} packets and {} bytes; the truth is {} and {}", flow,
                                totals[flow].packets, totals[flow].bytes, packets.size(), bytes));
    }
  }
}

void Checker::check_saved_records() {
  for (const auto& [epoch, saved] : saved_epochs_) {
    for (const auto& [flow, record] : saved.records) {
      if (saved.records.count(flow) > 1) check_single_owner(epoch, flow);
    }
  }
}

void Checker::add_violation(Property property, const std::string& description) {
  if (has_clock_stepped_ && property <= Property::kExplicitGaps && property != Property::kDurable)
    return;
  result_.violations.try_emplace(
      property,
      fmt::format("at {:.3f}: {}", convert_to_seconds(scheduler_.get_time_us()), description));
}

void Checker::add_saved_batch(const StoredObject& object) {
  SavedEpoch& saved = saved_epochs_[object.id.epoch];
  for (const FlowRecord& record : decode_batch(object.content.view())) {
    saved.records.emplace(get_flow_id(record.key), record);
    if (++saved.record_counts[object.id.source] > record_budget_) {
      add_violation(Property::kWithinBudget,
                    fmt::format("router {} exceeds {} records in epoch {}", object.id.source,
                                record_budget_, object.id.epoch));
    }
  }
}

void Checker::add_version(const StoredObject& object) {
  const pb::VersionInfo info = parse_stored_version(object.content.view()).info();
  const auto [entry, is_new] = versions_.try_emplace(info.version(), info);
  if (is_new) increment_counter("version_" + info.cause());
  if (is_new && info.next_key_version() != 0 &&
      !versions_.try_emplace(info.next_key_version(), make_next_key_info(info)).second) {
    add_violation(Property::kSingleLeader,
                  fmt::format("version {} was published twice", info.next_key_version()));
  }
  if (entry->second.commit_us() != info.commit_us()) {
    add_violation(Property::kSingleLeader,
                  fmt::format("version {} was published twice", info.version()));
  }
}

// A flow that has no saved record is missing on each path that it took, so each must admit it.
void Checker::check_coverage_claims(const collector::EpochReport& report,
                                    std::span<const collector::FloodTotal> omitted_floods) {
  const pb::CoverageSummary& summary = report.get_summary();
  const Epoch epoch = summary.epoch();
  std::map<Path, double> claims;
  visit_selected_paths(report.get_paths(), {},
                       [&](const collector::RoutedPath& path, double coverage) {
                         claims[{path.routers.begin(), path.routers.end()}] = coverage;
                       });
  double missing_count = 0;
  double admitted_count = 0;
  for (FlowId flow = 0; flow < traffic_.get_flows().size(); ++flow) {
    FlowKey key{.dst_addr = traffic_.get_flows()[flow].is_to_victim ? kVictimAddress : IpAddress()};
    std::memcpy(key.src_addr.data(), &flow, sizeof flow);
    if (std::ranges::any_of(omitted_floods,
                            [&](const auto& flood) { return flood.prefix.matches_flow(key); }))
      continue;
    std::optional<double> best_claim;
    for (const TruePacket& packet : traffic_.get_flows()[flow].packets) {
      // A loop can hold a packet beyond the path delay, and so beyond the epoch's end.
      if (!is_within_epoch(packet.time_us, epoch) || packet.path == nullptr ||
          timing_.get_epoch(packet.exit_us + timing_.clock_error_us) != epoch) {
        continue;
      }
      const bool must_be_listed = traffic_.has_shortest_path(packet);
      const bool is_feed_complete = summary.incomplete_history_reason().empty() ||
                                    summary.unlisted_traffic().is_feed_complete();
      if (must_be_listed && is_feed_complete && !claims.contains(*packet.path)) {
        add_violation(Property::kCoverageHeld,
                      fmt::format("epoch {} omits path {}", epoch, *packet.path));
      }
      const bool is_listed = must_be_listed && claims.contains(*packet.path);
      best_claim = std::max(best_claim.value_or(0),
                            is_listed ? claims[*packet.path] : summary.unlisted_path_coverage());
    }
    if (!best_claim) continue;
    admitted_count += 1 - *best_claim;
    if (saved_epochs_[epoch].records.contains(flow)) continue;
    ++missing_count;
    if (*best_claim >= 1) {
      add_violation(Property::kCoverageHeld,
                    fmt::format("epoch {} claims full coverage but lacks flow {}", epoch, flow));
    }
  }
  if (exceeds_sampling_error(missing_count, admitted_count)) {
    add_violation(Property::kCoverageHeld, fmt::format("epoch {} lacks {} flows but admits {:.1f}",
                                                       epoch, missing_count, admitted_count));
  }
  double refused_count = 0;
  for (const pb::Gap& gap : summary.gaps()) {
    refused_count += gap.reason() == pb::Gap::OVERFLOW
                         ? static_cast<double>(gap.refused_flow_count())
                         : missing_count;
  }
  if (refused_count < 0.95 * missing_count - 1) {
    add_violation(Property::kWithinBudget,
                  fmt::format("epoch {} lacks {} flows but counts {} refusals", epoch,
                              missing_count, refused_count));
  }
}

void Checker::check_gaps(const pb::CoverageSummary& summary) {
  for (const pb::Gap& gap : summary.gaps())
    increment_counter("gap_" + pb::Gap::Reason_Name(gap.reason()));
  for (RouterId router = 0; router < summary.router_count(); ++router) {
    const std::pair key(summary.epoch(), router);
    if ((lost_packets_.contains(key) || !saved_manifests_.contains(key)) &&
        std::ranges::count(summary.gaps(), router, &pb::Gap::router) == 0) {
      add_violation(Property::kExplicitGaps,
                    fmt::format("epoch {} lists no gap for router {}", summary.epoch(), router));
    }
  }
}

// Two records under one version break the promise if one planned path of the flow has both.
void Checker::check_single_owner(Epoch epoch, FlowId flow) {
  increment_counter("duplicate_record");
  std::set<const Path*> paths;
  for (const TruePacket& packet : traffic_.get_flows()[flow].packets) paths.insert(packet.path);
  paths.erase(nullptr);
  const auto [begin, end] = saved_epochs_[epoch].records.equal_range(flow);
  for (const Path* path : paths) {
    std::map<uint32_t, std::set<RouterId>> owners;
    for (size_t hop = 0; hop < path->size(); ++hop) {
      for (const auto& [id, record] : std::ranges::subrange(begin, end)) {
        if (record.context == collector::RoutedPath{*path}.get_context(hop))
          owners[record.version].insert((*path)[hop]);
      }
    }
    for (const auto& [version, routers] : owners) {
      if (routers.size() <= 1 || !is_planned_path(version, *path)) continue;
      add_violation(Property::kRecordedOnce,
                    fmt::format("routers {} record flow {} under version {} in epoch {}", routers,
                                flow, version, epoch));
    }
  }
}

bool Checker::is_planned_path(uint32_t version, const Path& path) const {
  return traffic_.is_shortest_path(versions_.at(version).link_event_count(), path);
}

bool Checker::is_within_epoch(int64_t time_us, Epoch epoch) const {
  return timing_.get_epoch(time_us - timing_.clock_error_us) == epoch &&
         timing_.get_epoch(time_us + timing_.clock_error_us + timing_.path_delay_us) == epoch;
}

}  // namespace flowstitch::simulation
