#include "testbed/cluster/resource_monitor.h"

#include <sys/stat.h>
#include <unistd.h>

#include <fstream>

namespace flowstitch::testbed {
namespace {

// A router maps all of its replay ring, which is its standard input.
uint64_t get_ring_bytes(ProcessId process, const Cluster::Node& node) {
  struct stat status {};
  if (process.role == ProcessRole::kRouter) fstat(node.command.input_descriptor, &status);
  return status.st_size;
}

}  // namespace

void ResourceMonitor::take_sample(const Cluster& cluster, int64_t time_us) {
  ResourceSample sample{time_us};
  sample_process("testbed", getpid(), /*ring_bytes=*/UINT64_MAX, sample);
  for (const auto& [process, node] : cluster.get_nodes()) {
    if (node.process_id == 0) continue;
    sample_process(get_role_name(process.role), node.process_id, get_ring_bytes(process, node),
                   sample);
  }
  for (const auto& [process, seconds] : cpu_seconds_) {
    sample.roles[process.first].cpu_seconds += seconds;
  }
  samples_.push_back(std::move(sample));
}

void ResourceMonitor::sample_process(const std::string& role, pid_t process_id, uint64_t ring_bytes,
                                     ResourceSample& sample) {
  if (clockid_t clock{}; clock_getcpuclockid(process_id, &clock) == 0) {
    cpu_seconds_[{role, process_id}] = convert_to_seconds(read_clock_us(clock));
  }
  RoleUsage& usage = sample.roles[role];
  uint64_t resident_bytes = 0;
  std::ifstream status("/proc/" + std::to_string(process_id) + "/status");
  for (std::string line; std::getline(status, line);) {
    const bool is_anonymous = line.starts_with("RssAnon:");
    if (!line.starts_with("Rss")) continue;
    const uint64_t bytes = std::stoull(line.substr(line.find(':') + 1)) * 1024;
    // A router's flow table is shared memory too.
    resident_bytes += line.starts_with("RssShmem:") ? bytes - std::min(bytes, ring_bytes) : bytes;
    if (is_anonymous) usage.max_anonymous_bytes = std::max(usage.max_anonymous_bytes, bytes);
  }
  usage.total_resident_bytes += resident_bytes;
  usage.max_resident_bytes = std::max(usage.max_resident_bytes, resident_bytes);
}

}  // namespace flowstitch::testbed
