// Assembles a router process.
#pragma once

#include <functional>
#include <memory>

#include "common/clock/admitted_clock.h"
#include "common/net/node_options.h"
#include "common/protocol/manifest.pb.h"
#include "common/upload/uploader.h"
#include "router/capture/packet_source.h"
#include "router/sampling/large_flow_share.h"

namespace flowstitch::router {

class PortCounters;

struct RouterNodeOptions {
  NodeOptions node;
  std::string name;
  std::string event_log_path;
  std::optional<uint32_t> spool_mib;
  double large_flow_share = kDefaultLargeFlowShare;
  bool holds_standby = true;
  std::string memory_directory = "/dev/shm";
};

// A source of packets and the clock that stamps them.
struct Capture {
  std::unique_ptr<PacketSource> source;
  int64_t tick_interval_us = 0;  // The time between two reads of `source`.
  std::function<int64_t()> read_clock_error_us;
  // Optional. Called for each new revision. Throws Error.
  std::function<void(const Deployment&)> apply_deployment;
  std::shared_ptr<PortCounters> ports;  // Optional.
  std::function<void(Epoch, pb::Manifest&)>
      complete_manifest;  // Optional, as in RouterEnvironment.
};

// The clock outlives the result.
using CaptureFactory =
    std::function<Capture(const Deployment&, RouterId router, AdmittedClock& clock)>;

// Returns after SIGINT or SIGTERM, once the open epoch is in the spool.
void run_router(const RouterNodeOptions& options, const CaptureFactory& open_capture);

}  // namespace flowstitch::router
