#include "testbed/cluster/usage_monitor.h"

#include <unistd.h>

#include <fstream>
#include <iterator>
#include <sstream>

namespace flowstitch::testbed {
namespace {

constexpr int64_t kUsageIntervalUs = 100 * kMillisecondUs;
constexpr int64_t kSampledCloseUs = 45 * kSecondUs;  // Later samples are a second apart.
constexpr int64_t kTimelineEpochCount = 60;          // Collectors keep the times of no more.

// The lines of a file in /proc that have a name after `skipped_field_count` fields, and numbers.
std::map<std::string, std::vector<int64_t>> read_counter_lines(const char* path,
                                                               size_t skipped_field_count) {
  std::map<std::string, std::vector<int64_t>> lines;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    std::ranges::replace(line, ':', ' ');
    std::istringstream fields(line);
    std::string name;
    for (size_t index = 0; index <= skipped_field_count; ++index) fields >> name;
    lines[name].assign(std::istream_iterator<int64_t>(fields), {});
  }
  return lines;
}

}  // namespace

int64_t UsageMonitor::advance_total(size_t counter, const std::string& source, int64_t total) {
  int64_t& last_total = totals_.try_emplace({counter, source}, total).first->second;
  return std::max<int64_t>(total - std::exchange(last_total, total), 0);
}

// The formats of these files are in proc(5) and the kernel's iostats.rst.
void UsageMonitor::sample_processor(UsageCounters& counters) {
  std::ifstream file("/proc/stat");
  std::string name;
  file >> name;
  std::array<int64_t, kUsageCounterCount> ticks{};
  for (const UsageCounter counter : {kHostBusy, kHostBusy, kHostBusy, kHostIdle, kHostIoWait,
                                     kHostBusy, kHostBusy, kHostSteal}) {
    int64_t tick_count = 0;
    file >> tick_count;
    ticks[counter] += tick_count;
  }
  for (const UsageCounter counter : {kHostBusy, kHostIdle, kHostIoWait, kHostSteal}) {
    counters[counter] = advance_total(counter, {}, ticks[counter] * 1000 / sysconf(_SC_CLK_TCK));
  }
}

// A partition or a tunnel repeats the bytes of another device, so devices are not added up.
void UsageMonitor::sample_devices(UsageCounters& counters) {
  const auto add_device = [&](UsageCounter counter, const std::string& name, int64_t total) {
    counters[counter] = std::max(counters[counter], advance_total(counter, name, total));
  };
  for (const auto& [name, values] : read_counter_lines("/proc/diskstats", 2)) {
    if (values.size() < 10) continue;
    add_device(kDiskWritten, name, values[6] / 2);
    add_device(kDiskBusy, name, values[9]);
  }
  for (const auto& [name, values] : read_counter_lines("/proc/net/dev", 0)) {
    if (values.size() < 9) continue;
    add_device(kNetworkReceived, name, values[0] / 1024);
    add_device(kNetworkSent, name, values[8] / 1024);
  }
}

void UsageMonitor::take_due_sample(const Cluster& cluster, int64_t time_us) {
  const int64_t epoch_us = scenario_.epoch_us;
  const int64_t first_end_us =
      std::max(epoch_us, scenario_.get_duration_us() - kTimelineEpochCount * epoch_us);
  if (time_us < std::max(next_sample_us_, first_end_us - kSecondUs)) return;
  const bool is_closing = (time_us + 2 * kSecondUs) % epoch_us < kSampledCloseUs;
  next_sample_us_ = time_us + (is_closing ? kUsageIntervalUs : kSecondUs);

  UsageInterval& interval = intervals_.emplace_back(UsageInterval{time_us});
  const auto add_process = [&](size_t counter, pid_t process_id) {
    if (clockid_t clock{}; process_id != 0 && clock_getcpuclockid(process_id, &clock) == 0) {
      interval.counters[counter] +=
          advance_total(counter, std::to_string(process_id), read_clock_us(clock) / kMillisecondUs);
    }
  };
  add_process(kTestbedCpu, getpid());
  for (const auto& [process, node] : cluster.get_nodes()) {
    add_process(static_cast<size_t>(process.role), node.process_id);
  }
  sample_processor(interval.counters);
  sample_devices(interval.counters);
}

}  // namespace flowstitch::testbed
