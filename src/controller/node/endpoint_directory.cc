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
  if (update_translator(now_us, router, report.tunnel_endpoints()) ||
      addresses != router_addresses_[router] || is_complete != list_.is_complete()) {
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

bool EndpointDirectory::update_translator(int64_t now_us, RouterId router,
                                          const pb::TunnelEndpointList& reported) {
  // A restarted router reports no prefix until it translates again.
  constexpr int64_t kIdleTimeoutUs = 3600 * kSecondUs;
  if (reported.translators().empty() && !translators_.contains(router)) return false;
  TranslatorState& state = translators_[router];
  const TranslatedPrefixes former = state.prefixes;
  if (reported.translators().empty()) {
    state.idle_since_us = state.idle_since_us.value_or(now_us);
    if (now_us - *state.idle_since_us >= kIdleTimeoutUs) state.prefixes = {};
  } else {
    state.idle_since_us.reset();
    state.prefixes.erase_connections();  // The report has those that are still open.
    state.prefixes.add_prefixes(reported.translators(0));
  }
  state.prefixes.set_raises_ttls(!reported.translators().empty() &&
                                 reported.translators(0).raises_ttls());
  return state.prefixes != former;
}

void EndpointDirectory::rebuild_list() {
  list_.clear_translators();
  for (const auto& [router, state] : translators_) {
    if (!retired_routers_.contains(router))
      *list_.add_translators() = state.prefixes.encode_prefixes(router);
  }
  for (const RouterId router : retired_routers_) list_.add_translators()->set_router(router);
  list_.clear_addresses();
  list_.clear_digest();
  for (const auto& [router, addresses] : router_addresses_) {
    list_.mutable_addresses()->Add(addresses.begin(), addresses.end());
  }
  list_.set_digest(std::hash<std::string>{}(list_.SerializeAsString()));
}

}  // namespace flowstitch::controller
