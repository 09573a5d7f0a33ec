#pragma once

#include "cli/command.h"

namespace flowstitch {

// Parses the arguments and runs the callbacks of `app`. Prints any error, and returns the exit
// status unless it ends the process.
int run_program(CLI::App& app, int argument_count, char** arguments);

}  // namespace flowstitch
