#include "router/node/interface_updates.h"

#include <sys/stat.h>

#include <algorithm>
#include <condition_variable>
#include <filesystem>
#include <utility>

#include "common/base/elapsed.h"
#include "common/base/error.h"
#include "common/base/log.h"
#include "common/formats/text.h"

namespace flowstitch::router {
namespace {

// A new link's packets count as leaving the network and entering it again until the next poll.
constexpr auto kNeighborPollInterval = std::chrono::milliseconds(100);
constexpr int64_t kTablePollIntervalUs = kSecondUs / 2;
// A link keeps its neighbor while its adjacency flaps or a daemon restarts, and packets still pass.
constexpr int64_t kNeighborLifetimeUs = 600 * kSecondUs;
constexpr size_t kMaxUnmappedLinkCount = 32;  // For each epoch.

bool has_file(const std::string& path) {
  std::error_code error;
  return std::filesystem::exists(path, error);
}

}  // namespace

InterfaceUpdates::InterfaceUpdates(const InterfaceOptions& options, const Deployment& deployment,
                                   RouterId router, CaptureClock clock)
    : options_(options),
      directory_(deployment.directory),
      timing_(deployment.timing),
      router_(router),
      clock_(std::move(clock)),
      loaded_files_(describe_table_files()),
      router_names_(deployment.get_router_names()),
      tables_(read_tables(router_names_)) {
  if (!options.alias_pattern.empty()) alias_pattern_.emplace(options.alias_pattern);
  for (const Igp igp : kIgps) {
    Daemon& daemon = daemons_.emplace_back(
        Daemon{igp, fmt::format("{}/{}d.vty", options.frr_directory, get_igp_keyword(igp))});
    if (tables_.follows_igp && tables_.routers.contains(igp)) poll_daemon(daemon, true, {});
  }
  update_neighbors();
  publish_map();
  first_map_ = *std::exchange(update_, std::nullopt);
  thread_ = std::jthread(std::bind_front(&InterfaceUpdates::run_polls, this));
}

std::string InterfaceUpdates::get_table_path() const {
  return options_.table_path.empty() ? directory_ + "/interfaces.csv" : options_.table_path;
}

std::string InterfaceUpdates::get_router_table_path(Igp igp) const {
  return directory_ + "/" + get_router_table_name(igp);
}

InterfaceUpdates::Tables InterfaceUpdates::read_tables(
    const std::vector<std::string>& router_names) const {
  const std::string path = get_table_path();
  const bool has_table = !options_.table_path.empty() || has_file(path);
  Tables tables{has_table ? read_interface_map(path, router_names, router_)
                          : make_igp_interface_map()};
  tables.follows_igp = std::ranges::any_of(tables.map.rules, &InterfaceMap::Rule::follows_igp);
  for (const Igp igp : kIgps) {
    if (!has_file(get_router_table_path(igp))) continue;
    try {
      tables.routers[igp] = read_router_map(igp, get_router_table_path(igp), router_names);
    } catch (const InputError& error) {
      if (tables.follows_igp) throw;
      log_warning("ignoring the router table: {}", error.what());
    }
  }
  if (tables.follows_igp && tables.routers.empty()) {
    throw InputError("{} {}, so the neighbors come from the IGP; that needs {} or {}", path,
                     has_table ? "has the neighbor \"igp\"" : "does not exist",
                     get_router_table_path(Igp::kIsis), get_router_table_name(Igp::kOspf));
  }
  return tables;
}

std::string InterfaceUpdates::describe_table_files() const {
  std::string description;
  for (const std::string& path :
       {get_table_path(), get_router_table_path(Igp::kOspf), get_router_table_path(Igp::kIsis)}) {
    struct stat status {};
    stat(path.c_str(), &status);
    description += fmt::format("{} {} {}.{};", status.st_ino, status.st_size, status.st_ctim.tv_sec,
                               status.st_ctim.tv_nsec);
  }
  return description;
}

void InterfaceUpdates::apply_deployment(const Deployment& deployment) {
  const std::vector<std::string> router_names = deployment.get_router_names();
  std::unique_lock lock(mutex_);
  router_names_ = router_names;
  lock.unlock();
  Tables tables = read_tables(router_names);
  lock.lock();
  set_tables(std::move(tables));
}

// A file that has not changed between two calls is taken as completely written.
void InterfaceUpdates::reload_changed_tables() {
  const std::string files = describe_table_files();
  if (std::exchange(observed_files_, files) != files || files == loaded_files_) return;
  std::unique_lock lock(mutex_);
  const std::vector<std::string> router_names = router_names_;
  lock.unlock();
  try {
    Tables tables = read_tables(router_names);
    if (describe_table_files() != files) return;
    lock.lock();
    if (router_names != router_names_) return;
    set_tables(std::move(tables));
    log_info("reread the interface map");
  } catch (const InputError& error) {
    log_error("keeping the former interface map: {}", error.what());
  }
  loaded_files_ = files;
}

void InterfaceUpdates::set_tables(Tables tables) {
  tables_ = std::move(tables);
  is_map_outdated_ = true;
}

void InterfaceUpdates::publish_map() {
  is_map_outdated_ = false;
  update_ = tables_.map;
  update_->igp_neighbors = neighbors_;
  update_->alias_pattern = alias_pattern_;
}

void InterfaceUpdates::poll_daemon(Daemon& daemon, bool is_needed, const std::stop_token& stop) {
  if (!is_needed && !has_file(daemon.socket_path)) return daemon.adjacencies.reset();
  try {
    daemon.adjacencies = daemon.reader.read_adjacencies(
        [&](const std::string& command) { return daemon.client.run_command(command, stop); });
    daemon.error_text.clear();
  } catch (const Error& error) {
    daemon.adjacencies.reset();
    if (std::exchange(daemon.error_text, error.what()) == error.what() || stop.stop_requested())
      return;
    log_warning("cannot read the {} neighbors from {}: {}", get_igp_name(daemon.igp),
                daemon.socket_path, error.what());
  }
}

void InterfaceUpdates::run_polls(const std::stop_token& stop) {
  std::condition_variable_any timer;
  int64_t table_poll_us = 0;
  std::unique_lock lock(mutex_);
  while (
      !timer.wait_for(lock, stop, kNeighborPollInterval, [&] { return stop.stop_requested(); })) {
    const int64_t now_us = read_clock_us(CLOCK_MONOTONIC);
    if (has_elapsed(now_us, table_poll_us, kTablePollIntervalUs)) {
      table_poll_us = now_us;
      lock.unlock();
      reload_changed_tables();
      lock.lock();
    } else if (!tables_.follows_igp && !is_map_outdated_) {
      continue;
    }
    // A daemon that does not answer must not delay a table that needs none.
    if (is_map_outdated_ && !tables_.follows_igp) publish_map();
    for (Daemon& daemon : daemons_) {
      const bool is_needed = tables_.follows_igp && tables_.routers.contains(daemon.igp);
      lock.unlock();
      poll_daemon(daemon, is_needed, stop);
      lock.lock();
    }
    update_neighbors();
    if (is_map_outdated_) publish_map();
  }
}

void InterfaceUpdates::update_neighbors() {
  const int64_t now_us = clock_.read_time_us();
  const Epoch epoch = timing_.get_epoch(now_us);
  const RuleIndex rules(tables_.map.rules);
  IgpNeighbors adjacent;  // An interface has an empty set if its neighbors are all outside.
  bool has_reply = false;
  for (const Daemon& daemon : daemons_) {
    if (!daemon.adjacencies) continue;
    const auto table = tables_.routers.find(daemon.igp);
    has_reply |= table != tables_.routers.end();
    for (const auto& [name, ids] : *daemon.adjacencies) {
      const InterfaceMap::Rule* rule = rules.find_rule(name);
      if (rule == nullptr || !rule->role.is_captured()) continue;
      for (const IgpId id : ids) {
        if (table == tables_.routers.end()) {
          // The neighbor may be outside the deployment, but only the table could show that.
          if (!is_router(rule->role.neighbor) && !rule->follows_igp)
            add_unmapped_link(epoch, name, format_router_id(daemon.igp, id));
          continue;
        }
        std::set<RouterId>& routers = adjacent[name];
        const auto router = table->second.find(id);
        if (router == table->second.end() || router->second == router_) continue;
        routers.insert(router->second);
        if (rule->follows_igp ? routers.size() > 1 : router->second != rule->role.neighbor)
          add_unmapped_link(epoch, name, quote_text(router_names_[router->second]));
      }
    }
  }
  if (!has_reply) return;
  IgpNeighbors neighbors = neighbors_.value_or(IgpNeighbors{});
  for (auto& [name, routers] : adjacent) {
    neighbors[name] = std::move(routers);
    adjacent_us_[name] = now_us;
  }
  std::erase_if(neighbors, [&](const auto& entry) {
    if (!entry.second.empty() &&
        !has_elapsed(now_us, adjacent_us_[entry.first], kNeighborLifetimeUs))
      return false;
    adjacent_us_.erase(entry.first);
    return true;
  });
  is_map_outdated_ |= std::exchange(neighbors_, neighbors) != neighbors && tables_.follows_igp;
}

void InterfaceUpdates::add_unmapped_link(Epoch epoch, const std::string& interface_name,
                                         std::string_view neighbor) {
  std::set<std::string>& names = unmapped_links_[epoch];
  if (names.size() == kMaxUnmappedLinkCount || !names.insert(interface_name).second) return;
  const auto previous = unmapped_links_.find(epoch - 1);
  if (previous != unmapped_links_.end() && previous->second.contains(interface_name)) return;
  log_error("interface {} has an adjacency with router {}, which is not its only mapped neighbor",
            interface_name, neighbor);
}

std::optional<InterfaceMap> InterfaceUpdates::take_update() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(update_, std::nullopt);
}

std::set<std::string> InterfaceUpdates::take_unmapped_links(Epoch epoch) {
  const std::scoped_lock lock(mutex_);
  unmapped_links_.erase(unmapped_links_.begin(), unmapped_links_.lower_bound(epoch));
  return unmapped_links_[epoch];
}

}  // namespace flowstitch::router
