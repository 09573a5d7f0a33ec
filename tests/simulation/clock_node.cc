// Each simulated node's admitted time, its checker, and the operator who resets a wrong one.
#include "collector/replication/future_epochs.h"
#include "common/base/log.h"
#include "common/clock/clock_agreement.h"
#include "common/upload/spool.h"
#include "tests/simulation/cluster.h"

namespace flowstitch::simulation {
namespace {

constexpr int64_t kClockTickUs = 50 * kMillisecondUs;
// Above what the tolerances of two agreeing collectors and a node add up to.
constexpr int64_t kMinWrongOffsetUs = 5 * kSecondUs;

// A file's name holds the record, so that a power loss cannot tear it.
void save_clock_record(Disk& disk, const pb::ClockRecord& record) {
  std::string path = "clock/";
  for (const char byte : record.SerializeAsString()) path += fmt::format("{:02x}", uint8_t(byte));
  const std::vector<std::string> former_names = disk.list_directory("clock");
  try {
    disk.append_to_file(path, {});
    disk.sync_file(path);
  } catch (const Error&) {
    disk.remove_path(path);
    throw;
  }
  for (const std::string& name : former_names) {
    if ("clock/" + name != path) disk.remove_path("clock/" + name);
  }
}

pb::ClockRecord load_clock_record(Disk& disk) {
  std::string content;
  for (const std::string& name : disk.list_directory("clock")) {
    for (size_t index = 0; index < name.size(); index += 2) {
      content += static_cast<char>(std::stoi(name.substr(index, 2), nullptr, 16));
    }
  }
  return parse_proto<pb::ClockRecord>(content);
}

// Whether a collector may vote for its wrong system clock: after a boot, or once the step has
// lasted for as long as it is large.
bool may_propose_wrong_time(const Cluster& cluster, const Host& host) {
  const int64_t step_us = std::abs(host.clock_step_us);
  return step_us >= kMinWrongOffsetUs &&
         (host.waiting_process ||
          cluster.scheduler.get_time_us() - host.first_step_us >= step_us - kMinWrongOffsetUs);
}

void observe_wrong_proposals(Cluster& cluster) {
  std::map<uint16_t, int> counts;  // By shard.
  for (auto& [id, host] : cluster.network.hosts) {
    if (id.role != Role::kCollector) continue;
    if (may_propose_wrong_time(cluster, host)) host.proposal_us = cluster.scheduler.get_time_us();
    // A vote can arrive seconds after it was sent.
    if (cluster.scheduler.get_time_us() - host.proposal_us > 3 * kSecondUs) continue;
    cluster.may_have_wrong_time |= ++counts[id.index / kReplicaCount] == kQuorumSize;
  }
}

void check_admitted_time(Cluster& cluster, Process& process) {
  Host& host = process.get_host();
  const int64_t time_us = process.get_time_us();
  const std::string name = fmt::format("role {} and index {}", int(host.id.role), host.id.index);
  if (time_us < host.min_time_us) {
    cluster.checker.add_violation(
        Property::kMonotonicTime,
        fmt::format("the time of {} goes back by {} us", name, host.min_time_us - time_us));
  }
  host.min_time_us = time_us;
  const int64_t offset_us = time_us - cluster.scheduler.get_time_us();
  if (std::abs(offset_us) < kMinWrongOffsetUs) return;
  cluster.checker.observe_clock_step();
  if (cluster.may_have_wrong_time) return;
  cluster.checker.add_violation(
      Property::kAgreedTime, fmt::format("{} admits a time that is off by {} us", name, offset_us));
}

}  // namespace

void start_clock(Cluster& cluster, Process& process, const std::function<void()>& start_role) {
  Host& host = process.get_host();
  const HostClocks clocks{
      std::to_string(host.boot_count),
      [&] { return cluster.scheduler.get_time_us() - host.boot_us; },
      [&host] { return host.boot_us + host.clock_offset_us + host.clock_step_us; }};
  const pb::ClockRecord record = load_clock_record(host.disk);
  // The record may lag: it is saved once per epoch, and not on a failing disk.
  host.min_time_us = std::min(host.min_time_us, record.time_us());
  auto& clock = process.add_component<AdmittedClock>(cluster.timing, clocks, record);
  if (cluster.bug == InjectedBug::kTrustedBootClock) clock.follow_system_clock(0);
  const bool uses_system_clock =
      cluster.bug == InjectedBug::kSystemClockTime && host.id.role == Role::kController;
  process.set_clock(clock, uses_system_clock);
  auto& agreement = process.add_component<ClockAgreement>(
      ClockAgreementOptions{host.id, cluster.timing, cluster.storage.get_collector_count(),
                            std::bind_front(save_clock_record, std::ref(host.disk))},
      clock, process, process.add_disk_executor());
  const auto advance_clock = [&, start_role] {
    observe_wrong_proposals(cluster);
    agreement.handle_tick(0);
    if (!clock.is_admitted()) return;
    if (clock.is_in_holdover()) cluster.checker.increment_counter("holdover_tick");
    check_admitted_time(cluster, process);
    if (host.waiting_process) start_role();
  };
  process.schedule_periodically(kClockTickUs, advance_clock);
  advance_clock();
}

void reset_wrong_time(Cluster& cluster) {
  const int64_t now_us = cluster.scheduler.get_time_us();
  const auto is_wrong = [&](auto& entry) {
    Host& host = entry.second;
    const int64_t time_us = host.process ? host.process->get_time_us()
                                         : std::max(now_us, load_clock_record(host.disk).time_us());
    return std::abs(time_us - now_us) >= kMinWrongOffsetUs;
  };
  if (!cluster.may_have_wrong_time) return;
  if (std::ranges::none_of(cluster.network.hosts, is_wrong) &&
      !cluster.storage_checker.has_future_objects()) {
    return;
  }
  log_info("at {:.3f}: the operator resets the time of all nodes", convert_to_seconds(now_us));
  cluster.checker.increment_counter("clock_reset");
  for (auto& [id, host] : cluster.network.hosts) {
    host.process = host.waiting_process = nullptr;
    std::vector<std::string> paths =
        collector::list_future_store_paths(host.disk, cluster.timing, now_us);
    std::ranges::copy(list_future_spool_paths(host.disk, cluster.timing.get_epoch(now_us)),
                      std::back_inserter(paths));
    paths.emplace_back("clock");
    for (const std::string& path : paths) host.disk.remove_path(path);
  }
  cluster.storage_checker.forget_future_objects();
  for (auto& [id, host] : cluster.network.hosts) cluster.start_process(host);
}

}  // namespace flowstitch::simulation
