#include "tests/simulation/fault_injector.h"

#include "common/base/log.h"

namespace flowstitch::simulation {
namespace {

constexpr int64_t kMaxFaultCount = 24;
constexpr int64_t kMaxClockStepUs = 20 * 86'400 * kSecondUs;  // Exceeds the default retention.

std::function<void()> increment_until_repair(int& count) {
  ++count;
  return [&count] { --count; };
}

}  // namespace

FaultInjector::FaultInjector(Cluster& cluster, int64_t period_us)
    : cluster_(cluster), scheduler_(cluster.scheduler) {
  // Most faults postpone a fence, so that few seeds with many would reach one.
  const int64_t max_count = kMaxFaultCount / (cluster.profile == Profile::kSiteOutage ? 3 : 1);
  for (int64_t count = scheduler_.draw_integer(0, max_count); count > 0; --count) {
    const int64_t start_us = scheduler_.draw_integer(0, period_us - 1);
    const int64_t max_duration_us = period_us >> scheduler_.draw_integer(0, 6);
    const int64_t duration_us =
        scheduler_.draw_integer(1, std::min(max_duration_us, period_us - start_us));
    scheduler_.schedule_event(start_us, [this, duration_us] { start_fault(duration_us); });
  }
  scheduler_.schedule_event(scheduler_.draw_integer(0, period_us / 2), [this] {
    for (const auto& [id, host] : cluster_.network.hosts) backups_[id] = host.disk;
  });
  if (cluster_.profile == Profile::kShardOutage) schedule_shard_outage(period_us);
  if (cluster_.profile == Profile::kSiteOutage) schedule_site_outage(period_us);
  if (cluster_.profile == Profile::kSeveralFeeds) schedule_feed_faults(period_us);
  if (cluster_.profile == Profile::kFloods) schedule_floods(period_us);
  if (cluster_.profile == Profile::kCompaction) schedule_compaction_faults(period_us);
  if (cluster_.profile == Profile::kClockSteps) schedule_lasting_step(period_us);
  if (cluster_.profile != Profile::kLongOutage) return;
  const int64_t start_us = cluster_.timing.epoch_us / 2;
  scheduler_.schedule_event(start_us, [this, duration_us = period_us - start_us] {
    scheduler_.schedule_event(duration_us, partition_host(draw_host(Role::kRouter)));
  });
}

void FaultInjector::close_connections(Host& host) {
  if (host.id.role != Role::kRouter || host.outbound_block_count > 0) return;
  host.has_closed_connections = true;
  cluster_.fence_checker.observe_closed_connections(host.id.index);
}

// Adjacent routers of the ring are cut off, stop, or crash and resume while they are cut off. A
// resumed process has all the state of its predecessor, so only the closed connections differ.
void FaultInjector::schedule_site_outage(int64_t period_us) {
  const int64_t start_us = cluster_.timing.epoch_us / 2;
  const RouterId router_count = cluster_.get_router_count();
  const size_t first_index = scheduler_.draw_index(router_count);
  for (int64_t offset = scheduler_.draw_integer(0, (router_count - 1) / 3); offset >= 0; --offset) {
    Host& host = cluster_.network.hosts.at(
        {Role::kRouter, static_cast<uint16_t>((first_index + offset) % router_count)});
    const auto start_outage = [this, &host, kind = scheduler_.draw_index(5)]() -> Repair {
      if (kind == 0) return stop_process(host);
      if (kind == 1) close_connections(host);
      host.has_closed_connections |= cluster_.bug == InjectedBug::kSilenceAsStop;
      return [inbound = increment_until_repair(host.inbound_block_count),
              outbound = increment_until_repair(host.outbound_block_count)] {
        inbound();
        outbound();
      };
    };
    scheduler_.schedule_event(start_us, [this, start_outage, duration_us = period_us - start_us] {
      scheduler_.schedule_event(duration_us, start_outage());
    });
  }
  if (cluster_.storage.shards.get_shard_count() == 1) return;
  // The second shard loses its quorum at about the time at which the fence is planned.
  const int64_t epoch_us = cluster_.timing.epoch_us;
  scheduler_.schedule_event(
      3 * epoch_us + scheduler_.draw_integer(0, epoch_us / 2), [this, epoch_us] {
        for (const uint16_t index : {3, 4}) {
          scheduler_.schedule_event(
              2 * epoch_us, pause_process(cluster_.network.hosts.at({Role::kCollector, index})));
        }
      });
}

void FaultInjector::schedule_floods(int64_t period_us) {
  for (int64_t count = scheduler_.draw_integer(1, 2); count > 0; --count) {
    const int64_t start_us = scheduler_.draw_integer(0, period_us * 3 / 4);
    const int64_t duration_us = std::min(
        period_us - start_us, scheduler_.draw_integer(1, 4) * cluster_.timing.epoch_us / 2);
    scheduler_.schedule_event(start_us, [this, duration_us] {
      cluster_.traffic.schedule_flood(duration_us, scheduler_.draw_integer(1500, 4000));
    });
  }
}

void FaultInjector::schedule_feed_faults(int64_t period_us) {
  cluster_.has_reliable_feed = scheduler_.draw_boolean(0.5);
  constexpr std::array kFaults{&FaultInjector::stop_process, &FaultInjector::crash_host,
                               &FaultInjector::pause_process, &FaultInjector::partition_host};
  for (int index = 0; index < 12; ++index) {
    const int64_t start_us = scheduler_.draw_integer(0, period_us - 1);
    const int64_t duration_us =
        scheduler_.draw_integer(1, std::min(period_us / 3, period_us - start_us));
    const auto start = kFaults[scheduler_.draw_index(kFaults.size())];
    scheduler_.schedule_event(start_us, [this, start, duration_us, is_link = index % 4 == 0] {
      scheduler_.schedule_event(duration_us,
                                is_link ? change_link() : (this->*start)(draw_host(Role::kFeed)));
    });
  }
}

// Any change of a file in a compaction may be the last that a process makes.
void FaultInjector::schedule_compaction_faults(int64_t period_us) {
  const int64_t end_us = scheduler_.get_time_us() + period_us + cluster_.timing.epoch_us;
  const double probability = std::array{0.005, 0.02, 0.05}[scheduler_.draw_index(3)];
  cluster_.handle_compaction_step = [this, end_us, probability](Host& host) {
    if (scheduler_.get_time_us() < end_us && scheduler_.draw_boolean(probability)) {
      interrupt_compaction(host, scheduler_.draw_integer(1, cluster_.timing.epoch_us / 4));
    }
  };
  for (int64_t count = scheduler_.draw_integer(0, 3); count > 0; --count) {
    scheduler_.schedule_event(scheduler_.draw_integer(period_us / 3, period_us), [this] {
      Host& host = draw_host(Role::kCollector);
      if (const Repair repair =
              scheduler_.draw_boolean(0.6) ? damage_run(host) : replace_disk(host, {}))
        repair();
    });
  }
}

// The running task continues, so its later changes are undone.
void FaultInjector::interrupt_compaction(Host& host, int64_t duration_us) {
  scheduler_.schedule_event(
      0, [this, &host, duration_us, disk = host.disk, process = std::weak_ptr(host.process)] {
        if (process.expired()) return;
        host.disk = disk;
        const size_t kind = scheduler_.draw_index(4);
        Repair repair = kind == 0   ? replace_disk(host, {})
                        : kind == 1 ? crash_all_collectors()
                        : kind == 2 ? crash_host(host)
                                    : nullptr;
        cluster_.checker.increment_counter(std::array{"step_wipe", "step_outage", "step_power_loss",
                                                      "step_kill"}[repair ? kind : 3]);
        scheduler_.schedule_event(duration_us, repair ? std::move(repair) : stop_process(host));
      });
}

// The shard returns while no controller runs, and a router then asks for the current version.
void FaultInjector::schedule_shard_outage(int64_t period_us) {
  const auto schedule_fault = [&](int64_t start_us, int64_t end_us, std::function<Repair()> start) {
    scheduler_.schedule_event(start_us,
                              [this, start = std::move(start), duration_us = end_us - start_us] {
                                scheduler_.schedule_event(duration_us, start());
                              });
  };
  const auto schedule_stop = [&](NodeId node, int64_t start_us, int64_t end_us) {
    schedule_fault(start_us, end_us,
                   [this, node] { return stop_process(cluster_.network.hosts.at(node)); });
  };
  const int64_t step_us = period_us / 12;
  const size_t first_index = scheduler_.draw_index(2) * kReplicaCount;
  for (const size_t index : {first_index, first_index + 1, first_index + 2}) {
    schedule_stop({Role::kCollector, static_cast<uint16_t>(index)}, 2 * step_us, 9 * step_us);
  }
  schedule_fault(3 * step_us, scheduler_.draw_integer(4, 12) * step_us,
                 [this] { return change_link(); });
  for (uint16_t index = 0; index < kControllerCount; ++index) {
    schedule_stop({Role::kController, index}, 8 * step_us, period_us);
  }
  schedule_stop({Role::kRouter, 0}, 8 * step_us, scheduler_.draw_integer(9, 10) * step_us);
}

void FaultInjector::start_fault(int64_t duration_us) {
  const Repair no_repair = [] {};
  std::vector<std::pair<std::string, std::function<Repair()>>> faults{
      {"kill", [&] { return stop_process(draw_host()); }},
      {"power_loss", [&] { return crash_host(draw_host()); }},
      {"collector_outage", [&] { return crash_all_collectors(); }},
      {"pause", [&] { return pause_process(draw_host()); }},
      {"partition", [&] { return partition_host(draw_host()); }},
      {"router_partition", [&] { return partition_host(draw_host(Role::kRouter)); }},
      {"wipe", [&] { return replace_disk(draw_host(), MemoryDisk()); }},
      {"old_disk",
       [&] {
         Host& host = draw_host();
         return replace_disk(host, backups_[host.id]);
       }},
      {"bit_flip", [&] { return flip_bit(draw_host()); }},
      {"write_error", [&] { return fail_writes(draw_host()); }},
      {"slow_disk", [&] { return increment_until_repair(draw_host().slow_disk_count); }},
      {"etcd_outage", [&] { return increment_until_repair(cluster_.etcd_outage_count); }},
      {"clock_error", [&] { return offset_clock(draw_host(Role::kRouter)); }},
      {"link_change", [&] { return change_link(); }},
      {"correlated_link_changes",
       [&]() -> Repair {
         return [repairs = std::array{change_link(), change_link()}] {
           for (const Repair& repair : repairs) repair();
         };
       }},
      {"drain", [&] { return drain_router(draw_host(Role::kRouter).id.index); }},
      {"key_rotation",
       [&] {
         controller::request_hash_key(cluster_.etcd, 2);
         return no_repair;
       }},
      {"surge", [&] {
         cluster_.traffic.schedule_surge(std::min(duration_us, cluster_.timing.epoch_us),
                                         scheduler_.draw_integer(3, 40));
         return no_repair;
       }}};
  // Each of these is as likely as three of the others.
  if (cluster_.profile >= Profile::kStorage) {
    faults.insert(faults.end(), 3,
                  {"orderly_stop", [&] { return stop_in_order(draw_host(Role::kCollector)); }});
    faults.insert(faults.end(), 3,
                  {"dead_replica", [&] { return restart_beside_dead_replica(duration_us); }});
  }
  if (cluster_.profile >= Profile::kClockSteps) {
    faults.insert(faults.end(), 3, {"clock_step", [&] { return step_clocks(draw_clock_step()); }});
  }
  const auto& [name, start] = faults[scheduler_.draw_index(faults.size())];
  log_info("at {:.3f}: fault {} for {} us", convert_to_seconds(scheduler_.get_time_us()), name,
           duration_us);
  if (Repair repair = start()) {
    cluster_.checker.increment_counter("fault_" + name);
    scheduler_.schedule_event(duration_us, std::move(repair));
  }
}

Host& FaultInjector::draw_host(std::optional<Role> role) {
  using enum Role;
  constexpr std::array kRoles{kRouter,    kRouter,     kCollector,  kCollector,
                              kCollector, kController, kController, kFeed};
  NodeId id{role ? *role : kRoles[scheduler_.draw_index(kRoles.size())]};
  if (id.role != kFeed) {
    const uint16_t server_count =
        id.role == kCollector ? cluster_.storage.get_collector_count() : kControllerCount;
    id.index =
        scheduler_.draw_index(id.role == kRouter ? cluster_.get_router_count() : server_count);
  } else if (cluster_.get_feed_count() > 1) {
    id.index =
        scheduler_.draw_index(cluster_.get_feed_count() - (cluster_.has_reliable_feed ? 1 : 0));
  }
  for (uint16_t index = 0; id.role == kController && index < kControllerCount; ++index) {
    const bool is_running = cluster_.network.hosts.at({kController, index}).process != nullptr;
    if (is_running && cluster_.controllers[index]->is_leader()) id.index = index;
  }
  log_info("its node has role {} and index {}", static_cast<int>(id.role), id.index);
  return cluster_.network.hosts.at(id);
}

bool FaultInjector::may_lose_data(const Host& host) {
  if (host.id.role != Role::kCollector) return true;
  if (damaged_replica_ && damaged_replica_ != host.id.index) {
    const bool is_running =
        cluster_.network.hosts.at({Role::kCollector, *damaged_replica_}).process != nullptr;
    if (has_latent_corruption_ || !is_running ||
        !cluster_.replicas[*damaged_replica_]->get_health().is_caught_up) {
      return false;
    }
  }
  damaged_replica_ = host.id.index;
  cluster_.storage_checker.observe_data_loss();
  return true;
}

FaultInjector::Repair FaultInjector::stop_process(Host& host) {
  ++host.stop_count;
  if (host.process && host.boot_us != scheduler_.get_time_us()) close_connections(host);
  host.process = host.waiting_process = nullptr;
  return [this, &host] {
    if (--host.stop_count == 0) cluster_.start_process(host);
  };
}

// The collector hands over, stops, and may then lose its disk.
FaultInjector::Repair FaultInjector::stop_in_order(Host& host) {
  if (!host.process) return nullptr;
  const auto restart = std::make_shared<Repair>();
  const auto stop_once = [this, &host, restart] {
    if (!*restart && scheduler_.draw_boolean(0.5)) {
      *restart =
          replace_disk(host, scheduler_.draw_boolean(0.5) ? MemoryDisk() : backups_[host.id]);
    }
    if (!*restart) *restart = stop_process(host);
  };
  cluster_.replicas.at(host.id.index)->start_handover([this, stop_once] {
    scheduler_.schedule_event(0, stop_once);
  });
  return [stop_once, restart] {
    stop_once();
    (*restart)();
  };
}

FaultInjector::Repair FaultInjector::restart_beside_dead_replica(int64_t duration_us) {
  Host& dead_host = draw_host(Role::kCollector);
  const int index = dead_host.id.index;
  const NodeId peer{Role::kCollector, static_cast<uint16_t>(index - index % kReplicaCount +
                                                            (index + 1) % kReplicaCount)};
  scheduler_.schedule_event(scheduler_.draw_integer(0, duration_us / 3), [this, peer, duration_us] {
    if (Repair repair = stop_in_order(cluster_.network.hosts.at(peer))) {
      scheduler_.schedule_event(scheduler_.draw_integer(0, duration_us / 2), std::move(repair));
    }
  });
  return stop_process(dead_host);
}

FaultInjector::Repair FaultInjector::crash_host(Host& host) {
  host.disk.lose_unsynced_data([&](size_t size) { return scheduler_.draw_index(size + 1); });
  ++host.boot_count;
  host.boot_us = scheduler_.get_time_us();
  return stop_process(host);
}

FaultInjector::Repair FaultInjector::crash_all_collectors() {
  std::vector<Repair> repairs;
  for (NodeId id{Role::kCollector, 0}; id.index < cluster_.storage.get_collector_count();
       ++id.index) {
    repairs.push_back(crash_host(cluster_.network.hosts.at(id)));
  }
  return [repairs] {
    for (const Repair& repair : repairs) repair();
  };
}

FaultInjector::Repair FaultInjector::pause_process(Host& host) {
  ++host.pause_count;
  return [&host] {
    if (--host.pause_count == 0 && host.find_process()) host.find_process()->run_deferred_events();
  };
}

FaultInjector::Repair FaultInjector::partition_host(Host& host) {
  const auto directions = static_cast<int>(scheduler_.draw_integer(1, 3));
  const auto add_blocks = [&host, directions](int sign) {
    host.inbound_block_count += sign * (directions & 1);
    host.outbound_block_count += sign * (directions >> 1);
  };
  add_blocks(1);
  return std::bind_front(add_blocks, -1);
}

FaultInjector::Repair FaultInjector::replace_disk(Host& host, const MemoryDisk& replacement) {
  if (!may_lose_data(host)) return nullptr;
  Repair repair = stop_process(host);
  host.disk = replacement;
  host.disk.set_free_bytes(UINT64_MAX);
  host.disk.set_sync_failure(false);
  return repair;
}

FaultInjector::Repair FaultInjector::flip_bit(Host& host) {
  if (!may_lose_data(host)) return nullptr;
  has_latent_corruption_ |= host.id.role == Role::kCollector;
  host.disk.flip_bit(scheduler_.draw_integer(0, INT64_MAX));
  return stop_process(host);
}

// Overwrites a page of a run, truncates the run or removes it.
FaultInjector::Repair FaultInjector::damage_run(Host& host) {
  const std::vector<std::string> names = host.disk.list_directory(collector::kRunDirectory);
  if (names.empty() || !may_lose_data(host)) return nullptr;
  has_latent_corruption_ = true;
  const std::string path =
      fmt::format("{}/{}", collector::kRunDirectory, names[scheduler_.draw_index(names.size())]);
  std::string content(host.disk.map_file(path).view());
  const size_t offset = scheduler_.draw_index(content.size() + 1);
  content.replace(offset, scheduler_.draw_boolean(0.7) ? 6 : content.size(), "damage");
  host.disk.set_free_bytes(UINT64_MAX);
  host.disk.remove_path(path);
  if (scheduler_.draw_boolean(0.8)) host.disk.write_at(path, 0, content);
  return stop_process(host);
}

// A failed write or sync leaves unsynced data behind, which a power loss then tears.
FaultInjector::Repair FaultInjector::fail_writes(Host& host) {
  if (scheduler_.draw_boolean(0.5)) {
    host.disk.set_free_bytes(scheduler_.draw_index(3000));
  } else {
    host.disk.set_sync_failure(true);
  }
  return [this, &host] {
    host.disk.set_free_bytes(UINT64_MAX);
    host.disk.set_sync_failure(false);
    if (scheduler_.draw_boolean(0.5)) crash_host(host)();
  };
}

FaultInjector::Repair FaultInjector::offset_clock(Host& host) {
  const auto restart_with_offset = [this, &host](int64_t offset_us) {
    host.clock_offset_us = offset_us;
    stop_process(host)();
  };
  restart_with_offset(scheduler_.draw_integer(-kSecondUs, kSecondUs));
  return std::bind_front(restart_with_offset, 0);
}

FaultInjector::ClockStep FaultInjector::draw_clock_step() {
  const std::array sizes_us{700 * kMillisecondUs, 3 * cluster_.timing.epoch_us, 7200 * kSecondUs,
                            kMaxClockStepUs};
  const int sign = scheduler_.draw_boolean(0.6) ? 1 : -1;
  return {sign * sizes_us[scheduler_.draw_index(sizes_us.size())],
          std::array{0.2, 0.6, 1.0}[scheduler_.draw_index(3)], scheduler_.draw_boolean(0.3)};
}

// Random faults seldom leave a wrong time on most hosts, or an unnoticed error on one, for long.
void FaultInjector::schedule_lasting_step(int64_t period_us) {
  const size_t kind = scheduler_.draw_index(4);
  const int64_t start_us = scheduler_.draw_integer(0, period_us / 4);
  if (kind == 3) return schedule_consecutive_steps(start_us + period_us / 4, period_us / 2);
  if (kind < 2) {
    const ClockStep step = kind == 0 ? draw_clock_step() : ClockStep{7200 * kSecondUs, 1.0, true};
    return scheduler_.schedule_event(start_us, [this, step, period_us] {
      scheduler_.schedule_event(period_us / 2, step_clocks(step));
    });
  }
  // A router follows each of these steps, whose sum exceeds the round trip of the leader's probe.
  constexpr int64_t kSmallStepUs = 900 * kMillisecondUs;
  Host& host = draw_host(Role::kRouter);
  for (const auto& [delay_us, step_us] : {std::pair(int64_t{0}, kSmallStepUs),
                                          {kSecondUs, kSmallStepUs},
                                          {period_us / 2, -kSmallStepUs},
                                          {period_us / 2 + kSecondUs, -kSmallStepUs}}) {
    scheduler_.schedule_event(start_us + delay_us, [this, &host, step_us = step_us] {
      cluster_.checker.observe_clock_step();
      host.clock_step_us += step_us;
    });
  }
}

// The cluster admits the first step, so the stored epochs are beyond the retention by their
// numbers. The second one meets running collectors, where only the store's clock keeps those
// epochs.
void FaultInjector::schedule_consecutive_steps(int64_t start_us, int64_t duration_us) {
  for (const bool is_first : {true, false}) {
    const int64_t delay_us = is_first ? 0 : duration_us / 4;
    scheduler_.schedule_event(start_us + delay_us, [this, is_first, delay_us, duration_us] {
      scheduler_.schedule_event(duration_us - delay_us,
                                step_clocks({kMaxClockStepUs, 1.0, /*is_at_boot=*/is_first}));
    });
  }
}

FaultInjector::Repair FaultInjector::step_clocks(const ClockStep& step) {
  const int64_t step_us = step.offset_us;
  std::vector<Host*> hosts;
  for (auto& [id, host] : cluster_.network.hosts) {
    if (scheduler_.draw_boolean(step.host_share)) hosts.push_back(&host);
  }
  // A node follows a step within the tolerance without a vote.
  if (std::abs(step_us) < kSecondUs) cluster_.checker.observe_clock_step();
  const auto apply_step = [this, hosts, is_at_boot = step.is_at_boot](int64_t offset_us) {
    for (Host* host : hosts) {
      log_info("at {:.3f}: the clock of role {} and index {} steps by {} us",
               convert_to_seconds(scheduler_.get_time_us()), static_cast<int>(host->id.role),
               host->id.index, offset_us);
      if (host->clock_step_us == 0) host->first_step_us = scheduler_.get_time_us();
      host->clock_step_us += offset_us;
      if (is_at_boot && scheduler_.draw_boolean(0.7)) {
        crash_host (*host)();
      } else if (scheduler_.draw_boolean(0.3)) {
        stop_process (*host)();
      }
    }
  };
  apply_step(step_us);
  return std::bind_front(apply_step, -step_us);
}

FaultInjector::Repair FaultInjector::change_link() {
  const std::vector<Link>& links = cluster_.traffic.get_states()[0].topology.links;
  const Link link = links[scheduler_.draw_index(links.size())];
  const auto weight = static_cast<uint32_t>(scheduler_.draw_integer(1, 6));
  cluster_.traffic.change_link({link.source, link.target, weight, scheduler_.draw_boolean(0.3)});
  return [this, link] { cluster_.traffic.change_link(link); };
}

FaultInjector::Repair FaultInjector::drain_router(RouterId router) {
  controller::request_drain(cluster_.etcd, router, true);
  return [this, router] { controller::request_drain(cluster_.etcd, router, false); };
}

}  // namespace flowstitch::simulation
