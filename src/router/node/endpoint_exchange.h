#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/time.h"
#include "common/protocol/manifest.pb.h"
#include "common/protocol/translated_prefixes.h"
#include "common/protocol/tunnel_endpoints.h"
#include "router/capture/packet_source.h"
#include "router/sampling/record_store.h"

namespace flowstitch::router {

// Passes tunnel endpoints and translated prefixes between a packet source and the controllers.
class EndpointExchange {
 public:
  explicit EndpointExchange(RouterId router) : router_(router) {}

  void add_to_report(const PacketSource& source, pb::RouterReport& report) const;

  // Adds the current endpoints and translators of all routers to those of the open epoch. Returns
  // false if get_key_changes has not changed since the previous call, or if `source` has none.
  bool update_key_changes(const PacketSource& source, int64_t now_us);
  // All that this router has known at any time of the open epoch.
  pb::KeyChanges get_key_changes() const;
  // Adds what an earlier process knew in the open epoch.
  void resume_epoch(const pb::KeyChanges& changes, int64_t now_us);
  // Sets the manifest's key_changes, and forgets those that ended before `epoch_end_us`. Of the
  // other routers' endpoints, it lists only those of `records` and a sample.
  void finish_epoch(const PacketSource& source, int64_t now_us, int64_t epoch_end_us,
                    const RecordStore& records, pb::Manifest& manifest);

  // A recovered router records before it hears a controller, so it needs its predecessor's list.
  // Later lists are saved in `recovery_directory` too, unless that is empty.
  void recover_list(const std::string& recovery_directory, PacketSource& source);
  // Throws InputError.
  void apply_list(const pb::TunnelEndpointList& list, PacketSource& source);

 private:
  struct Endpoint {
    int64_t end_us = INT64_MAX;
    bool may_be_local = false;
  };

  std::set<std::string_view> choose_listed_endpoints(const RecordStore& records) const;
  void save_list() const;

  RouterId router_;
  std::string saved_list_path_;
  std::set<std::string> addresses_;
  std::map<uint32_t, pb::Translator> translators_;  // By router.
  uint64_t digest_ = 0;

  // The source's state in the last update_key_changes call.
  std::vector<std::string> local_addresses_;
  TranslatedPrefixes local_prefixes_;
  bool needs_update_ = true;
  std::map<std::string, Endpoint> epoch_endpoints_;  // By address.
  std::map<uint32_t, TranslatedPrefixes> epoch_translators_;
};

}  // namespace flowstitch::router
