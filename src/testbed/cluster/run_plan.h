// A run on several hosts: which host does what. See docs/testbed.md.
#pragma once

#include "testbed/cluster/testbed.h"

namespace flowstitch::testbed {

struct PlannedHost {
  std::string name;
  std::string site;
  HostAssignment assignment;
};

// The content of run.json, which lies beside the scenario.
struct RunPlan {
  std::string directory;  // The configuration of etcd names files in it.
  std::vector<PlannedHost> hosts;
  uint32_t sample_divisor = 1;
  size_t egress_count = 0;
  bool has_external_partitions = false;
  NodeArguments node_arguments;
};

struct PrepareOptions {
  TestbedOptions run;  // A sample_divisor of 0 selects one from the size.
  std::string hosts_path;
  uint16_t first_port = 7400;
  double clock_error_ms = 50;  // Of the hosts. The scenario's skew is added to it.
};

// Writes run.json and a deployment into the scenario's directory, replacing those of an earlier
// call. Throws InputError.
RunPlan prepare_run(const PrepareOptions& options);

// Both throw InputError.
RunPlan load_run_plan(const std::string& scenario_path);
// Copies the settings of `plan` that all hosts share to `options`.
void apply_run_plan(const RunPlan& plan, TestbedOptions& options);

// Runs the part of the prepared run that options.host has, writes its result, and then keeps its
// nodes running until a signal arrives, because other hosts may still read from them.
void run_worker(TestbedOptions options);

}  // namespace flowstitch::testbed
