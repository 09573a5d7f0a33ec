#include "router/node/endpoint_exchange.h"

#include <xxhash.h>

#include <algorithm>
#include <filesystem>
#include <unordered_set>
#include <utility>
#include <vector>

#include "common/base/file.h"
#include "common/base/log.h"
#include "common/flow/tunnel_protocols.h"
#include "common/protocol/message.h"

namespace flowstitch::router {
namespace {

// With ten endpoints per router, each is in the samples of about 25 routers, whatever their number.
constexpr size_t kSampledEndpointCount = 256;

}  // namespace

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

bool EndpointExchange::update_key_changes(const PacketSource& source, int64_t now_us) {
  auto addresses = source.get_local_tunnel_endpoints();
  if (!addresses) return false;
  const TranslatedPrefixes* prefixes = source.get_translated_prefixes();
  const bool has_new_prefixes = prefixes != nullptr && *prefixes != local_prefixes_;
  if (!std::exchange(needs_update_, false) && !has_new_prefixes && *addresses == local_addresses_)
    return false;
  local_addresses_ = std::move(*addresses);
  if (has_new_prefixes) local_prefixes_ = *prefixes;

  for (auto& [address, endpoint] : epoch_endpoints_)
    endpoint.end_us = std::min(endpoint.end_us, now_us);
  for (const std::string& address : local_addresses_)
    epoch_endpoints_[address] = {.may_be_local = true};
  for (const std::string& address : addresses_) epoch_endpoints_[address].end_us = INT64_MAX;
  if (!local_prefixes_.is_empty())
    epoch_translators_[router_].add_prefixes(local_prefixes_.encode_prefixes(router_));
  for (const auto& [router, translator] : translators_)
    epoch_translators_[router].add_prefixes(translator);
  return true;
}

pb::KeyChanges EndpointExchange::get_key_changes() const {
  pb::KeyChanges changes;
  for (const auto& entry : epoch_endpoints_) changes.add_tunnel_endpoints(entry.first);
  for (const auto& [router, prefixes] : epoch_translators_)
    *changes.add_translators() = prefixes.encode_prefixes(static_cast<RouterId>(router));
  return changes;
}

void EndpointExchange::resume_epoch(const pb::KeyChanges& changes, int64_t now_us) {
  for (const std::string& address : changes.tunnel_endpoints())
    epoch_endpoints_.try_emplace(address, Endpoint{now_us, true});
  for (const pb::Translator& translator : changes.translators())
    epoch_translators_[translator.router()].add_prefixes(translator);
  needs_update_ = true;
}

void EndpointExchange::finish_epoch(const PacketSource& source, int64_t now_us,
                                    int64_t epoch_end_us, const RecordStore& records,
                                    pb::Manifest& manifest) {
  needs_update_ = true;
  if (!update_key_changes(source, now_us)) return;
  *manifest.mutable_key_changes() = get_key_changes();
  if (epoch_endpoints_.size() > kSampledEndpointCount) {
    manifest.mutable_key_changes()->clear_tunnel_endpoints();
    for (const std::string_view address : choose_listed_endpoints(records))
      manifest.mutable_key_changes()->add_tunnel_endpoints(address.data(), address.size());
  }
  for (auto& [address, endpoint] : epoch_endpoints_) {
    if (endpoint.may_be_local && endpoint.end_us == INT64_MAX)
      endpoint.may_be_local = std::ranges::count(local_addresses_, address) > 0;
  }
  std::erase_if(epoch_endpoints_,
                [&](const auto& entry) { return entry.second.end_us < epoch_end_us; });
  epoch_translators_.clear();
  needs_update_ = true;
}

// Merge unites the lists. It has an endpoint if the manifest of its router, of any router that
// recorded its outer packets, or of any router whose sample includes it has arrived.
std::set<std::string_view> EndpointExchange::choose_listed_endpoints(
    const RecordStore& records) const {
  std::set<std::string_view> listed;
  std::unordered_set<std::string_view> known;
  std::vector<std::pair<uint64_t, std::string_view>> ranked;
  for (const auto& [address, endpoint] : epoch_endpoints_) {
    known.insert(address);
    if (endpoint.may_be_local) listed.insert(address);
    ranked.emplace_back(XXH3_64bits_withSeed(address.data(), address.size(), router_), address);
  }
  std::ranges::nth_element(ranked, ranked.begin() + kSampledEndpointCount);
  for (size_t index = 0; index < kSampledEndpointCount; ++index)
    listed.insert(ranked[index].second);
  records.visit_slots([&](SlotIndex slot) {
    const FlowKey key = records.get_key(slot);
    const auto list_if_known = [&](const IpAddress& address) {
      const auto entry = known.find(
          {reinterpret_cast<const char*>(&address), key.ip_version == 4 ? 4 : sizeof address});
      if (entry != known.end()) listed.insert(*entry);
      return entry != known.end();
    };
    if (is_tunnel_protocol(key.protocol) && list_if_known(key.src_addr))
      list_if_known(key.dst_addr);
  });
  return listed;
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
  // Validates the prefixes before any state changes.
  for (const pb::Translator& translator : list.translators())
    TranslatedPrefixes().add_prefixes(translator);
  needs_update_ = true;
  if (list.is_complete()) {
    addresses_.clear();
    // A restarted controller has no entry for a router that has stopped raising TTLs.
    for (auto& [router, translator] : translators_) translator.clear_raises_ttls();
  }
  addresses_.insert(received.begin(), received.end());
  for (const pb::Translator& translator : list.translators())
    translators_[translator.router()] = translator;
  std::erase_if(translators_, [](const auto& entry) {
    const pb::Translator& translator = entry.second;
    return translator.prefixes().empty() && translator.tunnel_peers().empty() &&
           !translator.raises_ttls();
  });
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
