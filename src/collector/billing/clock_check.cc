#include "collector/billing/clock_check.h"

#include <algorithm>
#include <cstdlib>
#include <nlohmann/json.hpp>

#include "common/base/error.h"

namespace flowstitch::collector {

void check_clock(const ApiContext& context, const PeerClocks& peers) {
  if (!peers.fetch_replica_status) return;
  const int64_t tolerance_us = kSecondUs + 2 * context.deployment.timing.clock_error_us;
  int64_t offset_us = 0;
  for (size_t replica = 0; replica < kReplicaCount; ++replica) {
    const auto index =
        static_cast<uint16_t>(size_t{context.get_local_shard()} * kReplicaCount + replica);
    if (index == context.collector_index) continue;
    const int64_t start_us = context.get_time_us();
    std::string status;
    try {
      status = peers.fetch_replica_status(index);
    } catch (const Error&) {
      continue;
    }
    const int64_t end_us = std::max(context.get_time_us(), start_us);
    const auto time_us = nlohmann::json::parse(status).at("time_us").get<int64_t>();
    offset_us = std::abs(time_us - std::clamp(time_us, start_us, end_us));
    if (offset_us <= tolerance_us) return;
  }
  if (offset_us == 0) return;
  throw UnavailableError(
      "the request depends on the present time, but this collector's clock differs by {:.1f} s "
      "from "
      "the other replicas'; correct the clock that `flowstitch status` names",
      convert_to_seconds(offset_us));
}

}  // namespace flowstitch::collector
