#include "testbed/cluster/etcd_replacement.h"

#include <unistd.h>

#include <nlohmann/json.hpp>

#include "common/base/error.h"
#include "common/http/client.h"

namespace flowstitch::testbed {
namespace {

constexpr int64_t kTimeoutUs = 60 * kSecondUs;
// If the wiped member was the leader, a peer forwards the change to it and then waits for ever.
constexpr int64_t kRequestTimeoutUs = 3 * kSecondUs;
constexpr int64_t kRetryIntervalUs = 250 * kMillisecondUs;

nlohmann::json call_member_api(HttpClient& client, const std::string& method,
                               const nlohmann::json& body) {
  const HttpResponse response =
      client.send_request({"POST", "/v3/cluster/member/" + method, {}, body.dump()});
  if (response.status != 200) throw Error("etcd refused member {}: {}", method, response.body);
  return nlohmann::json::parse(response.body);
}

void send_replacement_requests(const Deployment& deployment, size_t member_index,
                               size_t peer_index) {
  HttpClient client({.address = deployment.etcd_members[peer_index].client_address,
                     .tls = deployment.get_etcd_tls_files(deployment.get_operator_directory()),
                     .read_timeout_us = kRequestTimeoutUs});
  const auto urls = nlohmann::json::array(
      {"https://" + format_address(deployment.etcd_members[member_index].peer_address)});
  const nlohmann::json listing = call_member_api(client, "list", nlohmann::json::object());
  for (const nlohmann::json& member : listing.at("members")) {
    if (member.at("peerURLs") == urls) call_member_api(client, "remove", {{"ID", member.at("ID")}});
  }
  call_member_api(client, "add", {{"peerURLs", urls}});
}

}  // namespace

void replace_etcd_member(const Deployment& deployment, size_t member_index) {
  const int64_t deadline_us = read_clock_us() + kTimeoutUs;
  std::string failure = "there is no other member";
  for (size_t attempt = 0; read_clock_us() < deadline_us; ++attempt, usleep(kRetryIntervalUs)) {
    const size_t peer_index = attempt % deployment.etcd_members.size();
    if (peer_index == member_index) continue;
    try {
      return send_replacement_requests(deployment, member_index, peer_index);
    } catch (const Error& error) {
      failure = error.what();
    }
  }
  throw Error("cannot replace etcd member {}: {}", member_index, failure);
}

}  // namespace flowstitch::testbed
