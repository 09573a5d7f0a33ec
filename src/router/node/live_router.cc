#include "router/node/live_router.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <filesystem>

#include "common/base/heap.h"
#include "common/revision/follower.h"
#include "router/node/clock_monitor.h"
#include "router/node/port_reporter.h"

namespace flowstitch::router {
namespace {

// Keeping the encoder's buffers would take 3 MiB, which the capture queue needs.
constexpr size_t kRetainedHeapBytes = size_t{128} << 10;
constexpr int64_t kLiveTickUs = 5 * kMillisecondUs;

// An abstract socket address belongs to the network namespace, and is free once its process ends.
FileDescriptor lock_router_name(const std::string& name) {
  FileDescriptor lock(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_un address{AF_UNIX};
  ("flowstitch-router-" + name).copy(address.sun_path + 1, sizeof(address.sun_path) - 1);
  if (bind(lock.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0)
    return lock;
  if (errno != EADDRINUSE) throw Error("cannot lock the router's name: {}", strerror(errno));
  throw Error("another process of router \"{}\" is running in this network namespace", name);
}

std::string get_pin_path(const std::string& pin_directory, std::string router_name) {
  // A bpf file system allows no dot in a name.
  std::ranges::replace_if(
      router_name, [](char letter) { return letter == '.' || letter == '/'; }, ':');
  return fmt::format("{}/{}{}", pin_directory, kPinDirectoryPrefix, router_name);
}

void apply_interface_tables(const std::shared_ptr<InterfaceUpdates>& updates,
                            const Deployment& deployment) {
  try {
    updates->apply_deployment(deployment);
  } catch (const InputError& error) {
    throw UnappliedChange("keeps its former interface map: {}", error.what());
  }
}

void add_unmapped_links(const std::shared_ptr<InterfaceUpdates>& updates, Epoch epoch,
                        pb::Manifest& manifest) {
  for (const std::string& name : updates->take_unmapped_links(epoch))
    manifest.add_unmapped_links(name);
}

}  // namespace

void remove_all_port_counters(const std::string& pin_directory) {
  for (const auto& entry : std::filesystem::directory_iterator(pin_directory)) {
    if (entry.path().filename().string().starts_with(kPinDirectoryPrefix))
      remove_port_counters(entry.path());
  }
}

void run_live_router(const RouterNodeOptions& options, const LiveRouterOptions& live_options) {
  const FileDescriptor lock = lock_router_name(options.name);
  retain_freed_memory(kRetainedHeapBytes);
  run_router(options, [&](const Deployment& deployment, RouterId router, AdmittedClock& clock) {
    const auto monitor = std::make_shared<ClockMonitor>(clock, deployment.timing.clock_error_us,
                                                        !live_options.trusts_clock);
    const CaptureClock capture_clock{std::bind_front(&AdmittedClock::get_origin_us, &clock)};
    const auto updates = std::make_shared<InterfaceUpdates>(live_options.interfaces, deployment,
                                                            router, capture_clock);
    const auto ports = std::make_shared<PortCounters>(PortCounterOptions{
        get_pin_path(live_options.pin_directory, options.name), updates->get_first_map(),
        deployment.timing, live_options.uses_classic_tc, deployment.shard_seed + router,
        capture_clock});
    return Capture{open_live_source({updates->get_first_map(), live_options.capture_buffer_kib,
                                     ports, live_options.uses_classic_tc,
                                     std::bind_front(&InterfaceUpdates::take_update, updates),
                                     deployment.timing, capture_clock}),
                   kLiveTickUs,
                   std::bind_front(&ClockMonitor::read_error_us, monitor),
                   std::bind_front(apply_interface_tables, updates),
                   ports,
                   std::bind_front(add_unmapped_links, updates)};
  });
}

}  // namespace flowstitch::router
