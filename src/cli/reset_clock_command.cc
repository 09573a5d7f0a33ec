#include <filesystem>

#include "cli/command.h"
#include "collector/node/future_totals.h"
#include "collector/replication/future_epochs.h"
#include "common/api/time_range.h"
#include "common/clock/clock_record.h"
#include "common/config/deployment.h"
#include "common/upload/spool.h"

namespace flowstitch {
namespace {

struct ResetClockOptions {
  std::string config_path;
  std::string data_directory;
  bool deletes_data = false;
};

void reset_clock(const ResetClockOptions& options) {
  const Timing timing = load_deployment(options.config_path).timing;
  const std::unique_ptr<Disk> disk = open_disk(options.data_directory);
  const int64_t now_us = read_clock_us();
  std::vector<std::string> paths = collector::list_future_store_paths(*disk, timing, now_us);
  std::ranges::copy(list_future_spool_paths(*disk, timing.get_epoch(now_us)),
                    std::back_inserter(paths));
  const size_t totals_count = collector::count_future_totals(*disk, timing, now_us);
  const std::string description =
      fmt::format("{} epochs or spool files and {} billing totals dated after {}", paths.size(),
                  totals_count, format_time(now_us));
  if (!options.deletes_data && (!paths.empty() || totals_count > 0)) {
    throw InputError("{} has {}; if that is the true time, add --delete-future-data",
                     options.data_directory, description);
  }
  collector::remove_future_totals(*disk, timing, now_us);
  for (const std::string& path : paths) disk->remove_path(path);
  std::filesystem::remove(get_clock_record_path(options.data_directory));
  fmt::print("reset the time of {}, and deleted {}\n", options.data_directory, description);
}

void add_reset_clock_command(CLI::App& app) {
  const auto options = std::make_shared<ResetClockOptions>();
  CLI::App& command =
      *app.add_subcommand("reset-clock", "Make a stopped node forget a wrong admitted time");
  add_config_option(command, options->config_path);
  command.add_option("--data-directory", options->data_directory, "The node's data directory")
      ->required()
      ->check(CLI::ExistingDirectory);
  command.add_flag("--delete-future-data", options->deletes_data,
                   "Delete what is dated after the present time of the system clock");
  command.callback([options] { reset_clock(*options); });
}

const CommandRegistration kResetClockCommand("reset-clock", add_reset_clock_command);

}  // namespace
}  // namespace flowstitch
