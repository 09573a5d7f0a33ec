// Keeps a live router's interface map current: rereads its tables when they change, and polls FRR
// for the neighbors behind the interfaces. See docs/live-capture.md.
#pragma once

#include <array>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "common/config/deployment.h"
#include "common/igp/neighbor_reader.h"
#include "common/igp/router_table.h"
#include "common/igp/vty_client.h"
#include "router/live/capture_clock.h"
#include "router/live/interface_map.h"

namespace flowstitch::router {

struct InterfaceOptions {
  // If it is empty, the deployment's directory may have interfaces.csv.
  std::string table_path;
  std::string alias_pattern;
  std::string frr_directory = "/run/frr";
};

class InterfaceUpdates {
 public:
  // Throws InputError.
  InterfaceUpdates(const InterfaceOptions& options, const Deployment& deployment, RouterId router,
                   CaptureClock clock);

  const InterfaceMap& get_first_map() const { return first_map_; }
  // Rereads the tables. Throws InputError, and then keeps the former ones.
  void apply_deployment(const Deployment& deployment);
  std::optional<InterfaceMap> take_update();
  // The interfaces whose adjacency has contradicted the map in `epoch`. Forgets earlier epochs.
  std::set<std::string> take_unmapped_links(Epoch epoch);

 private:
  static constexpr std::array kIgps = {Igp::kOspf, Igp::kIsis};

  struct Tables {
    InterfaceMap map;
    std::map<Igp, IgpRouterMap> routers;  // Lacks an IGP without a table.
    bool follows_igp = false;             // A rule of `map` does.
  };

  struct Daemon {
    Igp igp;
    std::string socket_path;
    VtyClient client{socket_path};
    NeighborReader reader{igp};
    std::optional<InterfaceAdjacencies> adjacencies;  // Of the last reply.
    std::string error_text;
  };

  std::string get_table_path() const;
  std::string get_router_table_path(Igp igp) const;
  Tables read_tables(const std::vector<std::string>& router_names) const;
  // Differs once a table has been written, replaced or removed.
  std::string describe_table_files() const;
  void reload_changed_tables();
  void poll_daemon(Daemon& daemon, bool is_needed, const std::stop_token& stop);
  void run_polls(const std::stop_token& stop);
  // These need mutex_.
  void set_tables(Tables tables);
  void update_neighbors();
  void add_unmapped_link(Epoch epoch, const std::string& interface_name, std::string_view neighbor);
  void publish_map();

  const InterfaceOptions options_;
  const std::string directory_;
  const Timing timing_;
  const RouterId router_;
  const CaptureClock clock_;
  std::optional<AliasPattern> alias_pattern_;
  InterfaceMap first_map_;

  // Only the thread uses these, once it runs.
  std::vector<Daemon> daemons_;
  std::string loaded_files_;  // Both are results of describe_table_files.
  std::string observed_files_;

  std::mutex mutex_;  // For the following members. It is not held while a file or a socket is read.
  std::vector<std::string> router_names_;
  Tables tables_;
  std::optional<IgpNeighbors> neighbors_;
  std::map<std::string, int64_t> adjacent_us_;  // When each of neighbors_ last had an adjacency.
  std::map<Epoch, std::set<std::string>> unmapped_links_;
  bool is_map_outdated_ = false;  // The next poll publishes it.
  std::optional<InterfaceMap> update_;

  std::jthread thread_;  // Last, because it uses the other members.
};

}  // namespace flowstitch::router
