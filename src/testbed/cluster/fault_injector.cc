#include "testbed/cluster/fault_injector.h"

#include "common/base/log.h"
#include "testbed/cluster/run_directory.h"
#include "testbed/oracle/observations.h"

namespace flowstitch::testbed {

void FaultInjector::apply_due_faults(int64_t time_us, uint16_t leader_index) {
  const auto log_change = [&](const Scenario::Fault& fault, std::string_view verb) {
    log_info("{:.1f} s: {} of {} {}", convert_to_seconds(time_us), get_kind_name(fault.kind),
             scenario_.format_process(fault.process), verb);
  };
  while (!active_faults_.empty() && active_faults_.begin()->first <= time_us) {
    const Scenario::Fault fault = active_faults_.extract(active_faults_.begin()).mapped();
    cluster_.end_fault(fault.process, fault.kind);
    log_change(fault, "ends");
  }
  for (; next_index_ < scenario_.faults.size(); ++next_index_) {
    Scenario::Fault fault = scenario_.faults[next_index_];
    if (fault.span.begin_us > time_us) break;
    if (has_external_partitions_ && is_site_partition(scenario_, fault)) continue;
    if (fault.process == kLeaderProcess) fault.process.index = leader_index;
    if (!cluster_.get_nodes().contains(fault.process)) continue;
    cluster_.begin_fault(fault.process, fault.kind);
    log_change(fault, "begins");
    active_faults_.emplace(fault.span.end_us, fault);
    max_lag_us_ = std::max(max_lag_us_, time_us - fault.span.begin_us);
  }
}

int64_t FaultInjector::get_end_us() const {
  int64_t end_us = 0;
  for (const Scenario::Fault& fault : scenario_.faults) {
    if (fault.span.end_us > scenario_.get_duration_us() + kReportDeadlineUs) continue;
    end_us = std::max(end_us, fault.span.end_us);
  }
  return end_us;
}

}  // namespace flowstitch::testbed
