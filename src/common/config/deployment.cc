#include "common/config/deployment.h"

#include <array>
#include <cctype>
#include <charconv>
#include <climits>

#include "common/base/error.h"
#include "common/config/revision_marker.h"

namespace flowstitch {
namespace {

constexpr std::array<std::string_view, 4> kRoleNames{"router", "controller", "collector", "feed"};

bool parse_number(std::string_view text, uint16_t& number) {
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  return error == std::errc() && end == text.data() + text.size();
}

std::string escape_file_name(std::string_view name) {
  std::string escaped;
  for (const unsigned char byte : name) {
    const bool is_safe = std::isalnum(byte) || byte == '-' || byte == '_' || byte == '.';
    escaped += is_safe ? std::string(1, static_cast<char>(byte)) : fmt::format("%{:02X}", byte);
  }
  return escaped;
}

// Indexed by Role.
std::array<size_t, kRoleNames.size()> count_nodes(const Deployment& deployment) {
  return {deployment.routers.size(), deployment.controllers.size(), deployment.collectors.size(),
          1};
}

}  // namespace

Address parse_address(std::string_view text) {
  const size_t colon_index = text.rfind(':');
  std::string_view host = text.substr(0, colon_index);
  const bool has_brackets = host.starts_with('[') && host.ends_with(']');
  if (has_brackets) host = host.substr(1, host.size() - 2);
  bool is_valid = !host.empty() && colon_index != std::string_view::npos;
  for (const unsigned char byte : host) {
    is_valid &= std::isalnum(byte) || byte == '.' || byte == '-' || (has_brackets && byte == ':');
  }
  uint16_t port = 0;
  if (!is_valid || !parse_number(text.substr(colon_index + 1), port) || port == 0) {
    throw InputError("address '{}' must be HOST:PORT or [IPV6]:PORT, with a port from 1 to 65535",
                     text);
  }
  return {std::string(host), port};
}

std::string format_address(const Address& address) {
  return address.host.find(':') == std::string::npos
             ? fmt::format("{}:{}", address.host, address.port)
             : fmt::format("[{}]:{}", address.host, address.port);
}

std::string format_node_id(NodeId node) {
  return fmt::format("{}:{}", kRoleNames.at(static_cast<size_t>(node.role)), node.index);
}

std::optional<NodeId> Deployment::parse_node_id(std::string_view text) const {
  const size_t colon_index = text.find(':');
  const auto node_counts = count_nodes(*this);
  uint16_t index = 0;
  if (!parse_number(text.substr(colon_index + 1), index)) return std::nullopt;
  for (size_t role = 0; role < kRoleNames.size(); ++role) {
    if (text.substr(0, colon_index) == kRoleNames[role] && index < node_counts[role]) {
      return NodeId{static_cast<Role>(role), index};
    }
  }
  return std::nullopt;
}

std::vector<NodeId> list_nodes(const Deployment& deployment) {
  const auto node_counts = count_nodes(deployment);
  std::vector<NodeId> nodes;
  for (size_t role = 0; role < node_counts.size(); ++role) {
    for (size_t index = 0; index < node_counts[role]; ++index) {
      nodes.push_back({static_cast<Role>(role), static_cast<uint16_t>(index)});
    }
  }
  return nodes;
}

std::optional<Address> Deployment::get_listen_address(NodeId node) const {
  if (node.role == Role::kCollector) return collectors.at(node.index).address;
  if (node.role == Role::kController) return controllers.at(node.index);
  return std::nullopt;
}

ShardLayout Deployment::get_shard_layout() const {
  ShardLayout layout(get_shard_count());
  for (size_t shard = 0; shard < get_shard_count(); ++shard) {
    layout.first_epochs[shard] = collectors[shard * kReplicaCount].first_epoch;
  }
  return layout;
}

std::vector<std::string> Deployment::get_router_names() const {
  std::vector<std::string> names;
  names.reserve(routers.size());
  for (const RouterConfig& router : routers) names.push_back(router.name);
  return names;
}

RouterId Deployment::get_router_id(std::string_view name) const {
  for (size_t index = 0; index < routers.size(); ++index) {
    if (routers[index].name == name) return static_cast<RouterId>(index);
  }
  throw InputError("the deployment has no router named '{}'", name);
}

std::string Deployment::get_node_name(NodeId node) const {
  if (node.role == Role::kRouter) {
    constexpr size_t kPrefixLength = 200;
    const std::string name = "router-" + escape_file_name(routers.at(node.index).name);
    // Escaping can triple the length. It leaves no '~', so a shortened name is unique.
    return name.size() <= NAME_MAX
               ? name
               : fmt::format("{}~{}", name.substr(0, kPrefixLength), node.index);
  }
  return fmt::format("{}-{}", kRoleNames.at(static_cast<size_t>(node.role)), node.index);
}

std::string Deployment::get_node_directory(NodeId node) const {
  return directory + "/nodes/" + get_node_name(node);
}

TlsFiles Deployment::get_tls_files(NodeId node) const {
  const std::string node_directory = get_node_directory(node);
  return {get_authority_path(), node_directory + "/node.crt", node_directory + "/node.key"};
}

TlsFiles Deployment::get_etcd_tls_files(const std::string& owner_directory) const {
  return {directory + "/etcd-ca.crt", owner_directory + "/etcd.crt", owner_directory + "/etcd.key"};
}

std::string Deployment::get_etcd_config_path(size_t member_index) const {
  return fmt::format("{}/nodes/etcd-{}/etcd.yaml", directory, member_index);
}

}  // namespace flowstitch
