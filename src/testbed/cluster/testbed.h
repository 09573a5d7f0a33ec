// Runs a scenario on a cluster of real processes and checks the result. See docs/testbed.md.
#pragma once

#include <array>
#include <optional>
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

inline constexpr const char* kHostResultFileName = "host-result.cbor.zst";
inline constexpr const char* kLogTailsFileName = "log-tails.txt";

// By ProcessRole.
using NodeArguments = std::array<std::vector<std::string>, kProcessRoleCount>;

// One host's part of a prepared run. See run_plan.h.
struct HostAssignment {
  std::string run_id;
  std::vector<RouterId> routers;
  bool is_observer = false;  // It runs the feed and polls the reports.
  // The part of the sample whose rows it checks. With a part_count of 0, it checks none.
  size_t part_index = 0;
  size_t part_count = 0;
};

struct TestbedOptions {
  std::string scenario_path;
  std::string output_directory;
  std::string data_directory;  // For the nodes' data and logs. Empty for output_directory.
  bool writes_dump = false;
  bool keeps_running = false;
  bool skips_check = false;
  bool computes_offline_coverage = false;
  uint32_t sample_divisor = 1;         // The oracle checks one in this many flows.
  std::optional<size_t> egress_count;  // As in OracleOptions. Empty selects one from the size.
  size_t replay_thread_count = 0;      // 0 selects one from the packet rate.
  NodeArguments node_arguments;

  // For a deployment that the testbed creates.
  size_t shard_count = 1;
  bool provides_demands = false;

  // For an existing deployment, which may span hosts that each run one worker.
  std::string config_path;
  std::string host = "127.0.0.1";  // This worker runs the servers whose address has this host.
  size_t worker_index = 0;
  size_t worker_count = 1;
  double start_seconds = 0;  // Unix time. With 0, traffic starts as soon as all routers record.

  // For a prepared run. The assignment replaces worker_index and worker_count.
  std::optional<HostAssignment> assignment;
  bool has_external_partitions = false;  // The testbed expects those of sites, but makes none.

  bool runs_feed() const { return assignment ? assignment->is_observer : worker_index == 0; }
};

// Throws InputError for invalid input, and Error if the run fails or breaks a promise.
void run_testbed(TestbedOptions options);

}  // namespace flowstitch::testbed
