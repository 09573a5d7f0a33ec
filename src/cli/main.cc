#include "cli/program.h"

int main(int argument_count, char** arguments) {
  CLI::App app("Network-wide flow sampling for backbone operators", "flowstitch");
  app.require_subcommand(1);
  const auto& factories = flowstitch::get_command_factories();
  const std::string_view requested_name = argument_count > 1 ? arguments[1] : "";
  for (const auto& [name, add_command] : factories) {
    if (name == requested_name || !factories.contains(requested_name)) add_command(app);
  }
  return flowstitch::run_program(app, argument_count, arguments);
}
