#include "router/node/endpoint_exchange.h"

#include <filesystem>
#include <vector>

#include "common/base/file.h"
#include "common/base/log.h"
#include "common/protocol/message.h"

namespace flowstitch::router {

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
  digest_ = list.digest();
  source.set_tunnel_endpoints({addresses_.begin(), addresses_.end()});
  if (!saved_list_path_.empty()) save_list();
}

void EndpointExchange::save_list() const {
  pb::TunnelEndpointList list;
  list.mutable_addresses()->Add(addresses_.begin(), addresses_.end());
  try {
    write_file(saved_list_path_, list.SerializeAsString());
  } catch (const std::exception& error) {
    log_warning("cannot save the tunnel endpoints: {}", error.what());
  }
}

}  // namespace flowstitch::router
