#include "collector/api/peer_clients.h"

#include "common/api/json_text.h"
#include "common/base/error.h"
#include "common/http/client.h"

namespace flowstitch::collector {
namespace {

constexpr int64_t kReplicaTimeoutUs = kSecondUs;

}  // namespace

PeerClients::PeerClients(const Deployment& deployment, uint16_t collector_index, std::string token,
                         std::function<bool()> is_partitioned)
    : deployment_(deployment),
      collector_index_(collector_index),
      token_(std::move(token)),
      is_partitioned_(std::move(is_partitioned)) {
  for (size_t shard = 0; shard < deployment.get_shard_count(); ++shard) {
    std::vector<Address> addresses;
    for (size_t replica = 0; replica < kReplicaCount; ++replica) {
      addresses.push_back(deployment.collectors[shard * kReplicaCount + replica].api_address);
    }
    shard_clients_.emplace_back(std::move(addresses), deployment.get_authority_path(), token_);
  }
}

void PeerClients::call_shard(uint16_t shard, const ApiRequest& request,
                             const ByteSink& sink) const {
  check_partition();
  try {
    shard_clients_.at(shard).stream(request, sink);
  } catch (const TokenRefusedError&) {
    throw UnavailableError("shard {} refuses the api.token of collector {}", shard,
                           collector_index_);
  }
}

std::string PeerClients::fetch_from_replica(uint16_t collector_index,
                                            const ApiRequest& request) const {
  check_partition();
  HttpClient client({.address = deployment_.collectors.at(collector_index).api_address,
                     .tls = {.authority_path = deployment_.get_authority_path()},
                     .bearer_token = token_,
                     .connect_timeout_us = kReplicaTimeoutUs,
                     .read_timeout_us = kReplicaTimeoutUs});
  HttpResponse response = client.send_request(
      {.path = request.path, .parameters = {request.parameters.begin(), request.parameters.end()}});
  if (response.status != kHttpOk) throw Error("{}", parse_error_body(response.body));
  return std::move(response.body);
}

std::string PeerClients::fetch_from_peer_replica(const ApiRequest& request) const {
  const size_t first_replica = preferred_replica_;
  for (size_t offset = 0; offset < kReplicaCount; ++offset) {
    const size_t replica = (first_replica + offset) % kReplicaCount;
    const size_t peer_index = collector_index_ - collector_index_ % kReplicaCount + replica;
    if (peer_index == collector_index_) continue;
    try {
      std::string body = fetch_from_replica(peer_index, request);
      if (body.empty()) continue;
      preferred_replica_ = replica;
      return body;
    } catch (const Error&) {
      continue;  // The replica is down, or its release lacks the route.
    }
  }
  return {};
}

void PeerClients::check_partition() const {
  if (is_partitioned_()) throw UnavailableError("this collector cannot reach other nodes");
}

}  // namespace flowstitch::collector
