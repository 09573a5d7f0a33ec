#include "cli/node_options.h"
#include "collector/node/collector_node.h"

namespace flowstitch {

void add_role_options(CLI::App& command, collector::CollectorNodeOptions& options) {
  constexpr double kDaySeconds = 86'400;
  add_node_options(command, options.node);
  command.add_option("--index", options.index, "Index in deployment.toml, from 0")->required();
  collector::MaintenanceOptions& maintenance = options.maintenance;
  command
      .add_option_function<double>(
          "--retention-days",
          [&maintenance](double days) {
            maintenance.retention_us = convert_to_us(days * kDaySeconds);
          },
          "Age at which flows are deleted")
      ->check(CLI::Range(0.0, 36'500.0))
      ->default_str(fmt::format("{}", convert_to_seconds(maintenance.retention_us) / kDaySeconds));
  command
      .add_option("--retention-bytes", maintenance.retention_bytes,
                  "Size above which the oldest flows are deleted, such as 500GB. "
                  "Default: 90% of the file system")
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true));
  command
      .add_option("--five-minute-retention-days", maintenance.totals.day_counts[kFiveMinutes],
                  "Age at which the five-minute totals are reduced to hourly ones")
      ->check(CLI::Range(1, 10'000))
      ->capture_default_str();
  command
      .add_option("--hourly-retention-days", maintenance.totals.day_counts[kHourly],
                  "Age at which the hourly totals are deleted")
      ->check(CLI::Range(1, 10'000))
      ->capture_default_str();
  command
      .add_option("--scrub-bytes-per-second", maintenance.scrub_bytes_per_second,
                  "Read rate of the daily verification of all stored data. "
                  "Default: what takes 12 hours, but at least 32 MiB")
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true))
      ->check(CLI::PositiveNumber);
  command.add_option("--index-size-ratio")->group("");  // Ignored. Units of 0.6.0 may have it.
}

namespace {

void add_collector_command(CLI::App& app) {
  const auto options = std::make_shared<collector::CollectorNodeOptions>();
  CLI::App& command = *app.add_subcommand("collector", "Run one collector replica");
  add_role_options(command, *options);
  command.callback([options] { collector::run_collector(*options); });
}

const CommandRegistration kCollectorCommand("collector", add_collector_command);

}  // namespace
}  // namespace flowstitch
