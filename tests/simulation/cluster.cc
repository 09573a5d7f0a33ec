#include "tests/simulation/cluster.h"

#include "common/base/hash_ranges.h"
#include "common/protocol/fence.h"
#include "common/protocol/range_table.h"
#include "common/protocol/upload.pb.h"

namespace flowstitch::simulation {
namespace {

constexpr int64_t kEpochUs = 4 * kSecondUs;

void deliver_hop(Cluster& cluster, const PacketArrival& arrival) {
  const Context& context = arrival.context;
  const Host& host = cluster.network.hosts.at({Role::kRouter, context.router});
  if (!host.process || host.pause_count > 0) cluster.checker.observe_lost_packet(context.router);
  if (cluster.profile == Profile::kLiveView && context.previous == kNoRouter) {
    const int64_t time_us = host.process ? host.process->get_time_us()
                                         : cluster.scheduler.get_time_us() + host.clock_offset_us;
    const std::pair key(context.router, time_us / kTopWindowUs);
    ++cluster.entering_packet_counts[key];
    cluster.misdated_packet_counts[key] +=
        std::abs(time_us - cluster.scheduler.get_time_us()) > cluster.timing.clock_error_us;
  }
  if (!host.process) return;
  CaptureQueue& queue = *cluster.capture_queues.at(context.router);
  if (host.pause_count > 0) return queue.add_drop(host.process->get_time_us());
  queue.add_packet(host.process->get_time_us(), arrival);
}

void replace_moved_ranges(const HashRanges& ranges, Message& message) {
  auto reply = parse_proto<pb::UploadReply>(message.header.view());
  for (std::string& content : *reply.mutable_partial_fences()) {
    std::vector<ContextRanges> moved = decode_range_table(0, decode_partial_fence(content));
    for (ContextRanges& entry : moved) entry.ranges = ranges;
    content = make_partial_fence(0, 0, encode_range_table(moved)).content.view();
  }
  message = make_message(message.channel, reply);
}

void intercept_message(Cluster& cluster, NodeId destination, Message& message) {
  if (message.channel == Channel::kTop) {
    if (destination.role == Role::kCollector) inject_live_view_bug(cluster.bug, message);
    return;
  }
  if (destination.role == Role::kRouter && message.channel == Channel::kUpload) {
    if (parse_proto<pb::UploadReply>(message.header.view()).awaits_credit())
      cluster.checker.increment_counter("awaited_credit");
    if (cluster.bug == InjectedBug::kNarrowCuts) replace_moved_ranges({}, message);
    if (cluster.bug == InjectedBug::kWideCuts) replace_moved_ranges(get_all_hashes(), message);
  }
  if (cluster.bug == InjectedBug::kNoReplicaCopies && message.channel == Channel::kReplication &&
      !message.payload.empty()) {
    message.channel = Channel::kTopology;  // Which collectors ignore.
  }
  if (cluster.bug == InjectedBug::kSingleRetentionVote &&
      message.channel == Channel::kReplication) {
    auto header = parse_proto<pb::Replication>(message.header.view());
    const bool has_size_limit =
        cluster.storage.limits[destination.index].retention_bytes != UINT64_MAX;
    header.mutable_state()->set_first_unexpired_epoch(
        has_size_limit ? cluster.timing.get_epoch(cluster.scheduler.get_time_us()) : 0);
    message = make_message(message.channel, header, message.payload);
  }
  if (message.channel == Channel::kCompaction &&
      (cluster.bug == InjectedBug::kForgedRunListings ||
       cluster.bug == InjectedBug::kForgedPeriodDigests)) {
    forge_period_reply(cluster, destination.index, message);
  }
  if (destination.role != Role::kRouter || message.channel == Channel::kUpload ||
      message.channel == Channel::kClock) {
    return;
  }
  auto assignment = parse_proto<pb::Assignment>(message.header.view());
  cluster.checker.check_assignment(assignment);
  if (message.channel == Channel::kVersion) cluster.checker.check_confirmation(assignment);
  if (cluster.bug == InjectedBug::kEarlyGrants) {
    for (pb::VersionRanges& version : *assignment.mutable_versions()) version.set_grant_from_us(1);
    message = make_message(message.channel, assignment);
  }
  if (cluster.bug == InjectedBug::kOverlappingGrants) {
    for (pb::VersionRanges& version : *assignment.mutable_versions())
      version.clear_ungranted_ranges();
    message = make_message(message.channel, assignment);
  }
  if (cluster.bug != InjectedBug::kOverlappingRanges || destination.index != 0) return;
  for (pb::VersionRanges& version : *assignment.mutable_versions()) {
    std::vector<ContextRanges> contexts = decode_range_table(0, version.ranges());
    for (ContextRanges& context : contexts) context.ranges = {{0, kHashSpaceSize}};
    *version.mutable_ranges() = encode_range_table(contexts);
  }
  message = make_message(message.channel, assignment);
}

// From far too small for full coverage, to enough for all flows on one router.
uint32_t draw_record_budget(Scheduler& scheduler, size_t flows_per_epoch) {
  const int64_t percent = scheduler.draw_boolean(0.3) ? 400 : scheduler.draw_integer(10, 80);
  return static_cast<uint32_t>(flows_per_epoch * percent / 100 + 4);
}

}  // namespace

Cluster::Cluster(uint64_t seed, InjectedBug bug, Profile profile)
    : bug(bug),
      profile(profile),
      scheduler(seed, kFirstSimulatedEpoch * kEpochUs),
      timing{kEpochUs, scheduler.draw_integer(0, 4) * 10 * kMillisecondUs,
             scheduler.draw_integer(0, 2) * 30 * kMillisecondUs},
      // In a triangle, most routers have no transit traffic, so that their shares can move whole.
      traffic(scheduler, timing, profile == Profile::kLongOutage ? 3 : 8,
              std::bind_front(deliver_hop, std::ref(*this))),
      record_budget(draw_record_budget(scheduler, traffic.get_flows_per_epoch())),
      max_spool_bytes(scheduler.draw_boolean(0.3) ? 4000 : 1'000'000),
      hash_key_byte(static_cast<uint8_t>(scheduler.draw_index(256))),
      checker(scheduler, timing, traffic, record_budget),
      storage(draw_storage_setup(scheduler, timing, profile)),
      storage_checker(scheduler, timing, storage, checker),
      etcd([this] { return scheduler.get_time_us(); }),
      network{scheduler, 0.02 * static_cast<double>(scheduler.draw_index(4)),
              scheduler.draw_integer(1, 80) * kMillisecondUs,
              scheduler.draw_integer(1, 900) * kMillisecondUs,
              std::bind_front(intercept_message, std::ref(*this))} {
  for (const auto& [role, count] : {std::pair{Role::kRouter, get_router_count()},
                                    {Role::kController, kControllerCount},
                                    {Role::kCollector, storage.get_collector_count()},
                                    {Role::kFeed, get_feed_count()}}) {
    for (NodeId id{role, 0}; id.index < count; ++id.index) {
      Host& host = network.hosts[id];
      host.id = id;
      host.clock_offset_us = scheduler.draw_integer(-1, 1) * timing.clock_error_us;
    }
  }
  for (auto& [id, host] : network.hosts) start_process(host);
}

void Cluster::start_process(Host& host) {
  host.waiting_process = std::make_shared<Process>(network, host);
  start_clock(*this, *host.waiting_process, [this, &host] {
    const std::array starters{
        start_router, start_controller,
        profile == Profile::kTotals ? start_collector_with_totals : start_collector, start_feed};
    host.disk.set_sync_failure(false);  // A collector that cannot sync refuses to start.
    host.process = std::move(host.waiting_process);
    starters.at(static_cast<size_t>(host.id.role))(*this, *host.process);
    if (profile == Profile::kLiveView && host.id.role == Role::kCollector) {
      start_live_view(*this, *host.process);
    }
  });
}

RouterId Cluster::get_router_count() const {
  return static_cast<RouterId>(traffic.get_states()[0].topology.get_router_count());
}

}  // namespace flowstitch::simulation
