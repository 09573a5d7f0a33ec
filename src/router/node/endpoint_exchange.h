#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "common/protocol/manifest.pb.h"
#include "common/protocol/tunnel_endpoints.h"
#include "router/capture/packet_source.h"

namespace flowstitch::router {

// Passes tunnel endpoints and translated prefixes between a packet source and the controllers.
class EndpointExchange {
 public:
  explicit EndpointExchange(RouterId router) : router_(router) {}

  void add_to_report(const PacketSource& source, pb::RouterReport& report) const;
  void add_to_manifest(const PacketSource& source, pb::Manifest& manifest) const;

  // A recovered router records before it hears a controller, so it needs its predecessor's list.
  // Later lists are saved in `recovery_directory` too, unless that is empty.
  void recover_list(const std::string& recovery_directory, PacketSource& source);
  // Throws InputError.
  void apply_list(const pb::TunnelEndpointList& list, PacketSource& source);

 private:
  void save_list() const;

  RouterId router_;
  std::string saved_list_path_;
  std::set<std::string> addresses_;
  std::map<uint32_t, pb::Translator> translators_;  // By router.
  uint64_t digest_ = 0;
};

}  // namespace flowstitch::router
