#include <cstdio>

#include "base/error.h"
#include "cli/command.h"

namespace {

constexpr int kFailureStatus = 1;
constexpr int kInvalidInputStatus = 2;

int run_command(int argument_count, char** arguments) {
  CLI::App app("Network-wide flow sampling for backbone operators", "flowstitch");
  app.set_version_flag("--version", FLOWSTITCH_VERSION);
  app.require_subcommand(1);
  const auto& factories = flowstitch::get_command_factories();
  const std::string_view requested_name = argument_count > 1 ? arguments[1] : "";
  for (const auto& [name, add_command] : factories) {
    if (name == requested_name || !factories.contains(requested_name)) add_command(app);
  }
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kInvalidInputStatus;
  }
  if (fflush(stdout) != 0 || ferror(stdout)) {
    throw flowstitch::Error("cannot write to standard output");
  }
  return 0;
}

}  // namespace

int main(int argument_count, char** arguments) {
  try {
    // OpenSSL's exit handler would add a tenth to the time of a short query.
    const int status = run_command(argument_count, arguments);
    fflush(nullptr);
    std::_Exit(status);
  } catch (const std::exception& error) {
    fprintf(stderr, "error: %s\n", error.what());
    const bool is_input_error = dynamic_cast<const flowstitch::InputError*>(&error) != nullptr;
    return is_input_error ? kInvalidInputStatus : kFailureStatus;
  }
}
