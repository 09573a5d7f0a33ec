#pragma once

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>

#include <vector>

namespace flowstitch {

// Adds a subcommand and its callback to `app`. The callback reports failure by an exception:
// InputError gives exit status 2 and any other gives 1.
using CommandFactory = void (*)(CLI::App& app);

inline std::vector<CommandFactory>& get_command_factories() {
  static std::vector<CommandFactory> factories;
  return factories;
}

// Each *_command.cc file defines one constant of this type.
struct CommandRegistration {
  explicit CommandRegistration(CommandFactory factory) noexcept {
    get_command_factories().push_back(factory);
  }
};

// Adds --config, the path of deployment.toml.
inline CLI::Option* add_config_option(CLI::App& command, std::string& config_path) {
  config_path = "/etc/flowstitch/deployment.toml";
  return command.add_option("--config", config_path, "Path of deployment.toml")
      ->envname("FLOWSTITCH_CONFIG")
      ->capture_default_str();
}

}  // namespace flowstitch
