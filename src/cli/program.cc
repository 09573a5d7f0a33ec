#include "cli/program.h"

#include <cstdio>

#include "common/base/error.h"

namespace flowstitch {
namespace {

constexpr int kFailureStatus = 1;
constexpr int kInvalidInputStatus = 2;

}  // namespace

int run_program(CLI::App& app, int argument_count, char** arguments) {
  try {
    app.set_version_flag("--version", FLOWSTITCH_VERSION);
    app.parse(argument_count, arguments);
    if (fflush(stdout) != 0 || ferror(stdout)) throw Error("cannot write to standard output");
    // OpenSSL's exit handler would add a tenth to the time of a short query.
    fflush(nullptr);
    std::_Exit(0);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kInvalidInputStatus;
  } catch (const std::exception& error) {
    fprintf(stderr, "error: %s\n", error.what());
    const bool is_input_error = dynamic_cast<const InputError*>(&error) != nullptr;
    return is_input_error ? kInvalidInputStatus : kFailureStatus;
  }
}

}  // namespace flowstitch
