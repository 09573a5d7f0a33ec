#include "router/node/endpoint_exchange.h"

#include <filesystem>
#include <vector>

#include "common/base/file.h"
#include "common/base/log.h"
#include "common/protocol/message.h"
#include "common/protocol/translated_prefixes.h"

namespace flowstitch::router {

void EndpointExchange::add_to_report(const PacketSource& source, pb::RouterReport& report) const {
  const auto addresses = source.get_local_tunnel_endpoints();
  if (!addresses) return;
  pb::TunnelEndpointList& list = *report.mutable_tunnel_endpoints();
  list.mutable_addresses()->Add(addresses->begin(), addresses->end());
  list.set_digest(digest_);
  const TranslatedPrefixes* prefixes = source.get_translated_prefixes();
  if (prefixes != nullptr && !prefixes->is_empty())
    *list.add_translators() = prefixes->encode_prefixes(router_);
}

void EndpointExchange::add_to_manifest(const PacketSource& source, pb::Manifest& manifest) const {
  pb::RouterReport report;
  add_to_report(source, report);
  if (!report.has_tunnel_endpoints()) return;
  pb::KeyChanges& changes = *manifest.mutable_key_changes();
  *changes.mutable_tunnel_endpoints() = report.tunnel_endpoints().addresses();
  *changes.mutable_translators() = report.tunnel_endpoints().translators();
  for (const auto& [router, translator] : translators_) *changes.add_translators() = translator;
}

void EndpointExchange::recover_list(const std::string& recovery_directory, PacketSource& source) {
  if (recovery_directory.empty()) return;
  saved_list_path_ = recovery_directory + "/tunnel-endpoints-1";
  if (!std::filesystem::exists(saved_list_path_)) return;
  try {
    apply_list(parse_proto<pb::TunnelEndpointList>(read_file(saved_list_path_)), source);
  } catch (const InputError& error) {
    log_warning("cannot recover the tunnel endpoints: {}", error.what());
  }
}

void EndpointExchange::apply_list(const pb::TunnelEndpointList& list, PacketSource& source) {
  const std::vector<std::string> received = read_endpoint_addresses(list);
  if (list.is_complete()) addresses_.clear();
  addresses_.insert(received.begin(), received.end());
  for (const pb::Translator& translator : list.translators()) {
    translators_[translator.router()] = translator;
    if (translator.prefixes().empty()) translators_.erase(translator.router());
  }
  digest_ = list.digest();
  source.set_tunnel_endpoints({addresses_.begin(), addresses_.end()});
  if (!saved_list_path_.empty()) save_list();
}

void EndpointExchange::save_list() const {
  pb::TunnelEndpointList list;
  list.mutable_addresses()->Add(addresses_.begin(), addresses_.end());
  for (const auto& [router, translator] : translators_) *list.add_translators() = translator;
  try {
    write_file(saved_list_path_, list.SerializeAsString());
  } catch (const std::exception& error) {
    log_warning("cannot save the tunnel endpoints: {}", error.what());
  }
}

}  // namespace flowstitch::router
