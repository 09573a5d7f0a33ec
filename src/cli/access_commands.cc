// `token` and `revoke` edit access.toml.
#include <fmt/core.h>

#include "admin/authority/secrets.h"
#include "cli/command.h"
#include "common/config/access_list.h"
#include "common/config/revision_marker.h"
#include "common/formats/text_table.h"

namespace flowstitch {
namespace {

struct AccessCommandOptions {
  std::string config_path;
  std::string name;
  bool is_administrative = false;
};

void print_tokens(const Deployment& deployment) {
  const AccessList list = load_access_list(get_access_list_path(deployment.get_authority_path()));
  std::vector<TextRow> rows = {{"name", "access"}};
  for (const auto& [name, token] : list.tokens) {
    rows.push_back({name, token.is_administrative ? "admin" : "read-only"});
  }
  fmt::print("{}", format_text_table("<<", rows));
}

void print_publish_instruction() {
  fmt::print(stderr, "Run `flowstitch publish` to apply this on the running nodes.\n");
}

void add_token_command(CLI::App& app) {
  const auto options = std::make_shared<AccessCommandOptions>();
  CLI::App& command = *app.add_subcommand("token", "Manage named API tokens");
  command.require_subcommand(1);
  CLI::App& create =
      *command.add_subcommand("create", "Print a new token, which is read-only by default");
  CLI::App& list = *command.add_subcommand("list", "List the named tokens");
  CLI::App& revoke = *command.add_subcommand("revoke", "Revoke a token");
  for (CLI::App* action : {&create, &list, &revoke}) {
    add_config_option(*action, options->config_path);
    if (action != &list) action->add_option("name", options->name, "Name of the token")->required();
  }
  create.add_flag("--admin", options->is_administrative,
                  "Also allow changes, such as to customers");
  create.callback([options] {
    const auto [lock, deployment] = lock_deployment(options->config_path);
    fmt::print("{}\n", create_named_token(deployment, options->name, options->is_administrative));
    print_publish_instruction();
  });
  list.callback([options] { print_tokens(load_deployment(options->config_path)); });
  revoke.callback([options] {
    const auto [lock, deployment] = lock_deployment(options->config_path);
    revoke_named_token(deployment, options->name);
    print_publish_instruction();
  });
}

void add_revoke_command(CLI::App& app) {
  const auto options = std::make_shared<AccessCommandOptions>();
  CLI::App& command =
      *app.add_subcommand("revoke", "Revoke a node's certificate and issue one with a new key");
  add_config_option(command, options->config_path);
  command
      .add_option("node", options->name,
                  "router-NAME, collector-INDEX, controller-INDEX, etcd-INDEX, feed-0 or operator")
      ->required();
  command.callback([options] {
    const auto [lock, deployment] = lock_deployment(options->config_path);
    const std::string directory = replace_node_key(deployment, options->name);
    fmt::print(
        "Revoked the key of {}. Its new key and certificate are in {}; copy them to its host.\n",
        options->name, directory);
    print_publish_instruction();
  });
}

const CommandRegistration kTokenCommand("token", add_token_command);
const CommandRegistration kRevokeCommand("revoke", add_revoke_command);

}  // namespace
}  // namespace flowstitch
