// Runs a scenario on a cluster of real processes and checks the result. See docs/testbed.md.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "testbed/scenario/scenario.h"

namespace flowstitch::testbed {

// Entries of the output directory.
inline constexpr const char* kDeploymentDirectoryName = "deployment";
inline constexpr const char* kNodeDirectoryName = "nodes";
inline constexpr const char* kLogDirectoryName = "logs";
inline constexpr const char* kEventLogName = "router-events.jsonl";
inline constexpr const char* kClusterFileName = "cluster.json";
inline constexpr const char* kSummaryFileName = "summary.json";

struct TestbedOptions {
  std::string scenario_path;
  std::string output_directory;
  bool writes_dump = false;
  bool keeps_running = false;
  bool skips_check = false;
  bool computes_offline_coverage = false;
  bool computes_table_space = false;
  uint32_t sample_divisor = 1;     // The oracle checks one in this many flows.
  size_t replay_thread_count = 0;  // 0 selects one from the packet rate.
  std::array<std::vector<std::string>, kProcessRoleCount> node_arguments;  // By ProcessRole.

  // For a deployment that the testbed creates.
  size_t shard_count = 1;
  bool provides_demands = false;

  // For an existing deployment, which may span hosts that each run one worker.
  std::string config_path;
  std::string host = "127.0.0.1";  // This worker runs the servers whose address has this host.
  size_t worker_index = 0;
  size_t worker_count = 1;
  double start_seconds = 0;  // Unix time. With 0, traffic starts as soon as all routers record.
};

// Throws InputError for invalid input, and Error if the run fails or breaks a promise.
void run_testbed(TestbedOptions options);

}  // namespace flowstitch::testbed
