#include "cli/command.h"
#include "router/meter/meter_output.h"

namespace flowstitch {
namespace {

struct MeterCommandOptions {
  std::string capture_path;
  std::string format = "jsonl";
  double epoch_seconds = convert_to_seconds(router::MeterOptions{}.epoch_us);
  std::optional<double> reorder_seconds;
};

void run_meter(const MeterCommandOptions& options) {
  router::MeterOptions meter_options{.epoch_us = convert_to_us(options.epoch_seconds)};
  if (options.reorder_seconds) {
    meter_options.reorder_window_us = convert_to_us(*options.reorder_seconds);
  }
  setvbuf(stdout, nullptr, _IONBF, 0);  // A second buffer would divide each write in two.
  router::meter_capture(options.capture_path, meter_options,
                        options.format == "csv" ? ResultFormat::kCsv : ResultFormat::kJsonLines,
                        stdout);
}

void add_meter_command(CLI::App& app) {
  const auto options = std::make_shared<MeterCommandOptions>();
  CLI::App& command = *app.add_subcommand("meter", "Print the flows of a capture file");
  command
      .add_option("capture", options->capture_path, "A pcap or pcapng file; - is standard input")
      ->required();
  command.add_option("--format", options->format, "Output format")
      ->transform(CLI::IsMember({"jsonl", "csv"}, CLI::ignore_case))
      ->capture_default_str();
  command.add_option("--epoch-seconds", options->epoch_seconds, "Length of an epoch")
      ->check(CLI::Range(1, 3600))
      ->capture_default_str();
  command
      .add_option("--reorder-seconds", options->reorder_seconds,
                  "Print an epoch once a packet is this much later than its end, instead of at the "
                  "end of the input")
      ->check(CLI::Range(0, 86400));
  command.callback([options] { run_meter(*options); });
}

const CommandRegistration kMeterCommand("meter", add_meter_command);

}  // namespace
}  // namespace flowstitch
