#include "controller/node/maintenance_requests.h"

#include <algorithm>
#include <chrono>
#include <thread>

#include "common/base/error.h"
#include "common/config/revision_marker.h"
#include "common/config/secrets.h"
#include "common/protocol/control.h"
#include "controller/etcd/gateway_client.h"
#include "controller/rollout/control_store.h"

namespace flowstitch::controller {
namespace {

constexpr std::chrono::milliseconds kPollInterval(200);

// Tries each etcd member at least once. `operation` must be idempotent.
template <typename Operation>
auto run_on_any_member(const Deployment& deployment, Operation operation) {
  for (size_t attempt = 1;; ++attempt) {
    try {
      return operation();
    } catch (const UnavailableError&) {
      if (attempt == 2 * deployment.etcd_members.size()) throw;
    }
  }
}

}  // namespace

void drain_router(const MaintenanceRequest& options) {
  const Deployment deployment = load_deployment(options.config_path);
  const RouterId router = deployment.get_router_id(options.router_name);
  const auto etcd = make_gateway_client(deployment, deployment.get_operator_directory());
  run_on_any_member(deployment, [&] { request_drain(*etcd, router, !options.is_return); });

  const auto is_in_effect = [&] {
    const std::vector<VersionPointer> versions = read_active_versions(*etcd);
    return !versions.empty() && std::ranges::all_of(versions, [&](const VersionPointer& version) {
      return std::ranges::binary_search(version->get_info().drained_routers(), router) !=
             options.is_return;
    });
  };
  const int64_t deadline_us =
      read_clock_us(CLOCK_MONOTONIC) + convert_to_us(options.timeout_seconds);
  while (!run_on_any_member(deployment, is_in_effect)) {
    if (read_clock_us(CLOCK_MONOTONIC) >= deadline_us) {
      throw Error(
          "the request for {} is stored but not in effect after {} s; `flowstitch status` shows "
          "whether a controller leads and the router is reachable",
          options.router_name, options.timeout_seconds);
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  fmt::print("{} is {}\n", options.router_name, options.is_return ? "active" : "drained");
}

void rotate_key(const MaintenanceRequest& options, const KeyCreator& add_key) {
  const LockedDeployment locked = lock_deployment(options.config_path);
  const Deployment& deployment = locked.deployment;
  const auto etcd = make_gateway_client(deployment, deployment.get_operator_directory());
  // A directory that was restored from a backup lacks the latest keys.
  const auto versions = run_on_any_member(deployment, [&] { return read_active_versions(*etcd); });
  const uint32_t current_id =
      versions.empty() ? 0 : get_hash_key_id(versions.back()->get_info().hash_keys(), UINT64_MAX);
  const uint32_t requested_id =
      run_on_any_member(deployment, [&] { return read_requests(*etcd).hash_key_id; });
  if (options.key_id != 0 && options.key_id < current_id) {
    throw InputError("--key-id is {}, but hash key {} has replaced that key", options.key_id,
                     current_id);
  }
  const uint32_t key_id = options.key_id != 0
                              ? options.key_id
                              : add_key(deployment, std::max(current_id, requested_id));
  run_on_any_member(deployment, [&] { request_hash_key(*etcd, key_id); });
  fmt::print(
      "Requested hash key {}. It applies two epochs after every router has it in its {} file. "
      "Run `flowstitch publish` to send it to them.\n",
      key_id, kHashKeysFileName);
  if (options.key_id == 0 && current_id != 0 &&
      !load_hash_keys(deployment.directory + "/authority").contains(current_id)) {
    fmt::print("Do not copy the files before that: they lack hash key {}, which is in force.\n",
               current_id);
  }
}

}  // namespace flowstitch::controller
