#pragma once

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>

#include <map>

namespace flowstitch {

// Adds a subcommand and its callback to `app`. The callback reports failure by an exception:
// InputError gives exit status 2 and any other gives 1.
using CommandFactory = void (*)(CLI::App& app);

// By the name of a command that the factory adds.
inline std::map<std::string_view, CommandFactory>& get_command_factories() {
  static std::map<std::string_view, CommandFactory> factories;
  return factories;
}

// Each *_command.cc file defines one constant of this type.
struct CommandRegistration {
  CommandRegistration(const char* name, CommandFactory factory) noexcept {
    get_command_factories().emplace(name, factory);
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
