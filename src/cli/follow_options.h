#pragma once

#include "cli/command.h"
#include "client/follow/epoch_follower.h"

namespace flowstitch {

// For both functions, `options` must outlive the parsing of `command`.
inline void add_follow_state_options(CLI::App& command, client::FollowOptions& options) {
  command.add_option("--state-directory", options.state_directory,
                     "Resume where the last run with this directory stopped");
  command
      .add_option("--revision-window", options.revision_window_minutes,
                  "Minutes for which late records are still output; later ones are only reported")
      ->capture_default_str()
      ->check(CLI::Range(0, 1'000'000));
}

// Call after add_time_range_options.
inline void add_follow_options(CLI::App& command, client::FollowOptions& options) {
  command.add_flag("--follow", options.is_continuous, "Continue with each new or revised epoch")
      ->excludes("--to")
      ->excludes("--epoch");
  add_follow_state_options(command, options);
  command.get_option("--state-directory")->excludes("--epoch");
}

}  // namespace flowstitch
