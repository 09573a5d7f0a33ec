#include <unistd.h>

#include <cstring>
#include <filesystem>

#include "cli/command.h"
#include "common/base/error.h"

namespace flowstitch {
namespace {

// Replaces this process by the flowstitch-router executable in the same directory.
void execute_router(std::vector<std::string> arguments) {
  std::string path =
      std::filesystem::read_symlink("/proc/self/exe").replace_filename("flowstitch-router");
  std::vector<char*> pointers = {path.data()};
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  execv(path.c_str(), pointers.data());
  throw Error("cannot execute {}: {}", path, strerror(errno));
}

void add_router_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("router", "Record one router's share of the flows");
  command.prefix_command()->set_help_flag();
  command.callback([&command] { execute_router(command.remaining()); });
}

const CommandRegistration kRouterCommand("router", add_router_command);

}  // namespace
}  // namespace flowstitch
