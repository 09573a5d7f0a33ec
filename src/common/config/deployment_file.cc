// Reads and writes deployment.toml and initial-topology.toml.
#include <algorithm>
#include <filesystem>
#include <set>
#include <sstream>

#include "common/base/error.h"
#include "common/base/file.h"
#include "common/config/deployment.h"
#include "common/config/revision_marker.h"
#include "common/config/toml_document.h"

namespace flowstitch {
namespace {

Timing parse_timing(const toml::table& root) {
  const auto get_us = [&](std::string_view key, double unit_seconds, double minimum) {
    return convert_to_us(unit_seconds * get_number(root[key], key, minimum, 3600.0));
  };
  const Timing timing{get_us("epoch_seconds", 1, 0.1), get_us("clock_error_ms", 1e-3, 0),
                      get_us("path_delay_ms", 1e-3, 0)};
  if (2 * timing.get_guard_us() >= timing.epoch_us) {
    throw InputError("2 * clock_error_ms + path_delay_ms ({} ms) must be below half an epoch",
                     timing.get_guard_us() / kMillisecondUs);
  }
  return timing;
}

std::optional<Epoch> get_optional_epoch(const toml::table& table, std::string_view key) {
  if (!table[key]) return std::nullopt;
  return get_number<int64_t>(table[key], key, 0, INT64_MAX);
}

std::vector<std::pair<Epoch, Epoch>> parse_former_retirements(const toml::table& table,
                                                              const std::string& name) {
  std::vector<std::pair<Epoch, Epoch>> ranges;
  const Node list = table["former_retirements"];
  if (!list) return ranges;
  const std::string key = "former_retirements of " + name;
  if (!list.is_array()) throw InputError("{} must be an array of pairs of epochs", key);
  for (const toml::node& node : *list.as_array()) {
    const Node range(node);
    const auto begin = get_number<int64_t>(range[0], "the first epoch in " + key, 0, INT64_MAX);
    ranges.emplace_back(begin,
                        get_number<int64_t>(range[1], "the end in " + key, begin, INT64_MAX));
  }
  return ranges;
}

std::vector<RouterConfig> parse_routers(const toml::table& root) {
  std::vector<RouterConfig> routers;
  std::set<std::string> names;
  for (const auto* table :
       get_tables(root, "router",
                  {"id", "name", "record_budget", "edge", "first_epoch", "retired_epoch",
                   "former_retirements", "first_edge_epoch"})) {
    const std::string name = get_string(*table, "name");
    if (!names.insert(name).second) throw InputError("router '{}' is listed twice", name);
    if ((*table)["id"] != static_cast<int64_t>(routers.size())) {
      throw InputError(
          "router '{}' must have id {}: stored records name routers by id, so the list cannot be "
          "reordered or shortened",
          name, routers.size());
    }
    if (!(*table)["edge"].is_boolean()) throw InputError("edge of '{}' must be a boolean", name);
    routers.push_back(
        {name,
         get_number<uint32_t>((*table)["record_budget"], "record_budget of " + name, 1,
                              kMaxRecordBudget),
         (*table)["edge"].value_or(true), get_optional_epoch(*table, "first_epoch").value_or(0),
         get_optional_epoch(*table, "retired_epoch"), parse_former_retirements(*table, name),
         get_optional_epoch(*table, "first_edge_epoch").value_or(0)});
  }
  if (routers.empty() || routers.size() >= kNoRouter) {
    throw InputError("there must be 1 to {} routers, not {}", kNoRouter - 1, routers.size());
  }
  return routers;
}

void check_shards(const std::vector<CollectorConfig>& collectors) {
  if (collectors.empty() || collectors.size() % kReplicaCount != 0) {
    throw InputError("there are {} collectors, but each shard needs exactly {}", collectors.size(),
                     kReplicaCount);
  }
  Epoch previous_epoch = 0;
  for (size_t index = 0; index < collectors.size(); ++index) {
    const Epoch epoch = collectors[index].first_epoch;
    const bool begins_later_shard = index > 0 && index % kReplicaCount == 0;
    if (begins_later_shard ? epoch < previous_epoch : epoch != previous_epoch) {
      throw InputError("first_epoch of collector {} is {}, but must be {}{}", index, epoch,
                       begins_later_shard ? "at least " : "", previous_epoch);
    }
    const bool follows_draft = index > 0 && collectors[index - 1].is_draft;
    if (collectors[index].is_draft != follows_draft && (follows_draft || !begins_later_shard)) {
      throw InputError("draft of collector {} must be {}: only the last shards can be drafts",
                       index, follows_draft);
    }
    previous_epoch = epoch;
  }
}

Deployment parse_deployment(const toml::table& root) {
  check_keys(root,
             {"format_version", "epoch_seconds", "clock_error_ms", "path_delay_ms", "shard_seed",
              "default_record_budget", "router", "collector", "controller", "etcd"});
  std::set<std::string> addresses;
  const auto get_address = [&](const toml::table* table, std::string_view key) {
    const std::string text = get_string(*table, key);
    if (!addresses.insert(text).second) throw InputError("address {} is used twice", text);
    return parse_address(text);
  };
  Deployment deployment;
  deployment.timing = parse_timing(root);
  deployment.shard_seed = get_number(root["shard_seed"], "shard_seed", INT64_MIN, INT64_MAX);
  deployment.routers = parse_routers(root);
  if (const Node budget = root["default_record_budget"]) {
    deployment.default_record_budget =
        get_number<uint32_t>(budget, "default_record_budget", 1, kMaxRecordBudget);
  }
  for (const auto* table :
       get_tables(root, "collector", {"address", "api_address", "first_epoch", "draft"})) {
    deployment.collectors.push_back(
        {get_address(table, "address"), get_address(table, "api_address")});
    deployment.collectors.back().is_draft = (*table)["draft"] == true;
    if (const auto epoch = (*table)["first_epoch"]) {
      deployment.collectors.back().first_epoch =
          get_number<int64_t>(epoch, "first_epoch of a collector", 0, INT64_MAX);
    }
  }
  check_shards(deployment.collectors);
  for (const auto* table : get_tables(root, "controller", {"address"})) {
    deployment.controllers.push_back(get_address(table, "address"));
  }
  for (const auto* table : get_tables(root, "etcd", {"client_address", "peer_address"})) {
    deployment.etcd_members.push_back(
        {get_address(table, "client_address"), get_address(table, "peer_address")});
  }
  return deployment;
}

std::string quote_string(const std::string& text) {
  std::ostringstream stream;
  stream << toml::toml_formatter(toml::value(text), toml::format_flags::allow_unicode_strings);
  return stream.str();
}

std::string get_initial_topology_path(const Deployment& deployment) {
  return deployment.directory + "/initial-topology.toml";
}

}  // namespace

Deployment load_deployment(const std::string& config_path) {
  return parse_deployment_text(config_path, read_file(config_path, kMaxFileBytes));
}

Deployment parse_deployment_text(const std::string& config_path, std::string_view text) {
  Deployment deployment = parse_document(config_path, text, parse_deployment);
  deployment.directory = std::filesystem::absolute(config_path).parent_path();
  return deployment;
}

void save_deployment(const Deployment& deployment) {
  const auto quote_address = [](const Address& address) {
    return quote_string(format_address(address));
  };
  const Timing& timing = deployment.timing;
  std::string text = fmt::format(
      "format_version = {}\n\n"
      "# Stored data depends on these two values. Never change them.\n"
      "epoch_seconds = {}\nshard_seed = {}\n\n"
      "clock_error_ms = {}  # Bound on each clock's offset from true time.\n"
      "path_delay_ms = {}  # Longest one-way delay of a forwarded packet.\n",
      kFormatVersion, convert_to_seconds(timing.epoch_us),
      static_cast<int64_t>(deployment.shard_seed), convert_to_seconds(1000 * timing.clock_error_us),
      convert_to_seconds(1000 * timing.path_delay_us));
  if (deployment.default_record_budget) {
    text += fmt::format("default_record_budget = {}  # For routers that init --update adds.\n",
                        *deployment.default_record_budget);
  }
  for (const CollectorConfig& collector : deployment.collectors) {
    text += fmt::format("\n[[collector]]\naddress = {}\napi_address = {}\n",
                        quote_address(collector.address), quote_address(collector.api_address));
    if (collector.first_epoch != 0)
      text += fmt::format("first_epoch = {}\n", collector.first_epoch);
    if (collector.is_draft) text += "draft = true  # `flowstitch publish` removes this line.\n";
  }
  for (const Address& address : deployment.controllers) {
    text += fmt::format("\n[[controller]]\naddress = {}\n", quote_address(address));
  }
  for (const EtcdMemberConfig& member : deployment.etcd_members) {
    text += fmt::format("\n[[etcd]]\nclient_address = {}\npeer_address = {}\n",
                        quote_address(member.client_address), quote_address(member.peer_address));
  }
  for (size_t id = 0; id < deployment.routers.size(); ++id) {
    const RouterConfig& router = deployment.routers[id];
    text += fmt::format("\n[[router]]\nid = {}\nname = {}\nrecord_budget = {}\nedge = {}\n", id,
                        quote_string(router.name), router.record_budget, router.is_edge);
    if (router.first_epoch != 0) text += fmt::format("first_epoch = {}\n", router.first_epoch);
    if (router.retired_epoch) text += fmt::format("retired_epoch = {}\n", *router.retired_epoch);
    if (router.first_edge_epoch != 0)
      text += fmt::format("first_edge_epoch = {}\n", router.first_edge_epoch);
    if (router.former_retirements.empty()) continue;
    text += "former_retirements = [\n";
    for (const auto& [begin, end] : router.former_retirements)
      text += fmt::format("  [{}, {}],\n", begin, end);
    text += "]\n";
  }
  parse_document(deployment.get_config_path(), text, parse_deployment);  // Validates the values.
  write_file(deployment.get_config_path(), text);
}

std::optional<std::string> read_shared_file(const Deployment& deployment, const std::string& name) {
  if (const auto& files = deployment.signed_files) {
    return files->contains(name) ? std::optional(files->at(name)) : std::nullopt;
  }
  const std::string path = deployment.directory + "/" + name;
  return std::filesystem::exists(path) ? std::optional(read_file(path)) : std::nullopt;
}

Topology load_initial_topology(const Deployment& deployment) {
  const std::string path = get_initial_topology_path(deployment);
  const auto text = read_shared_file(deployment, "initial-topology.toml");
  if (!text) throw InputError("{} is absent", path);
  return parse_document(path, *text, [&](const toml::table& root) {
    if (!root["links"].is_array()) throw InputError("links must be an array");
    Topology topology{deployment.get_router_names(), {}};
    const auto last_id = static_cast<RouterId>(deployment.routers.size() - 1);
    for (const toml::node& node : *root["links"].as_array()) {
      const Node link(node);
      topology.set_link({get_number<RouterId>(link[0], "a link's source", 0, last_id),
                         get_number<RouterId>(link[1], "a link's target", 0, last_id),
                         get_number<uint32_t>(link[2], "a link's weight", 1, UINT32_MAX)});
    }
    return topology;
  });
}

void save_initial_topology(const Deployment& deployment, const Topology& topology) {
  std::string text = fmt::format(
      "format_version = {}\n\n# [source id, target id, weight], once per direction.\nlinks = [\n",
      kFormatVersion);
  for (const Link& link : topology.links) {
    text += fmt::format("  [{}, {}, {}],\n", link.source, link.target, link.weight);
  }
  write_file(get_initial_topology_path(deployment), text + "]\n");
}

}  // namespace flowstitch
