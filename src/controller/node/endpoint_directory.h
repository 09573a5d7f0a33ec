#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/base/context.h"
#include "common/protocol/control.pb.h"
#include "common/protocol/translated_prefixes.h"

namespace flowstitch::controller {

// Tells every router the tunnel endpoints and translated prefixes that all routers report.
class EndpointDirectory {
 public:
  explicit EndpointDirectory(std::set<RouterId> retired_routers)
      : retired_routers_(std::move(retired_routers)) {}

  // Returns the answer to `report` if its sender lacks the current list. Throws InputError.
  std::optional<pb::Assignment> handle_report(int64_t now_us, RouterId router,
                                              const pb::RouterReport& report);

 private:
  struct TranslatorState {
    TranslatedPrefixes prefixes;
    std::optional<int64_t> idle_since_us;  // Of its first report without prefixes.
  };

  // Returns whether the router's entry has changed.
  bool update_translator(int64_t now_us, RouterId router, const pb::TunnelEndpointList& reported);
  void rebuild_list();

  std::set<RouterId> retired_routers_;
  std::map<RouterId, TranslatorState> translators_;
  std::optional<int64_t> first_report_us_;
  std::map<RouterId, std::vector<std::string>> router_addresses_;
  pb::TunnelEndpointList list_;
};

}  // namespace flowstitch::controller
