#include "controller/node/endpoint_directory.h"

#include <functional>

#include "common/base/time.h"
#include "common/protocol/tunnel_endpoints.h"

namespace flowstitch::controller {

std::optional<pb::Assignment> EndpointDirectory::handle_report(int64_t now_us, RouterId router,
                                                               const pb::RouterReport& report) {
  // Every running router has reconnected and reported within this time.
  constexpr int64_t kCollectionUs = 60 * kSecondUs;
  if (!report.has_tunnel_endpoints()) return std::nullopt;
  const std::vector<std::string> addresses = read_endpoint_addresses(report.tunnel_endpoints());
  first_report_us_ = first_report_us_.value_or(now_us);
  const bool is_complete = list_.is_complete() || now_us - *first_report_us_ >= kCollectionUs;
  if (addresses != router_addresses_[router] || is_complete != list_.is_complete()) {
    router_addresses_[router] = addresses;
    list_.set_is_complete(is_complete);
    rebuild_list();
  }
  if (report.tunnel_endpoints().digest() == list_.digest()) return std::nullopt;
  pb::Assignment answer;
  answer.set_router_incarnation(report.incarnation());
  *answer.mutable_tunnel_endpoints() = list_;
  return answer;
}

void EndpointDirectory::rebuild_list() {
  list_.clear_addresses();
  list_.clear_digest();
  for (const auto& [router, addresses] : router_addresses_) {
    list_.mutable_addresses()->Add(addresses.begin(), addresses.end());
  }
  list_.set_digest(std::hash<std::string>{}(list_.SerializeAsString()));
}

}  // namespace flowstitch::controller
