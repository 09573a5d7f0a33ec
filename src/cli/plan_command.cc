#include <cstdio>
#include <memory>

#include "cli/command.h"
#include "common/base/parallel.h"
#include "controller/planner/offline_plan.h"

namespace flowstitch {
namespace {

constexpr unsigned kMaxThreadCount = 8;

void add_plan_command(CLI::App& app) {
  const auto request = std::make_shared<controller::OfflinePlanRequest>();
  request->options.thread_count = static_cast<int>(get_usable_core_count(kMaxThreadCount));
  CLI::App& command = *app.add_subcommand("plan", "Compute hash ranges for a topology offline");
  command
      .add_option("--topology", request->topology_path,
                  "Links as CSV, GraphML, GML, Repetita or JSON")
      ->required();
  command.add_option("--demands", request->demands_path,
                     "Flows per epoch for each router pair; equal demands if absent");
  command.add_option("--budget", request->default_budget, "Records per router and epoch")
      ->check(CLI::Range(uint32_t{1}, UINT32_MAX))
      ->capture_default_str();
  command.add_option("--budgets", request->budgets_path,
                     "CSV file of router,budget for the routers that differ from --budget");
  command.add_option("--growth-factor", request->growth_factor, "Multiplies every demand")
      ->check(CLI::Range(0.001, 1000.0))
      ->capture_default_str();
  command.add_flag("--link-failures", request->analyzes_link_failures,
                   "Then fail each link in turn and name the worst; runs beyond --time-limit");
  command.add_option("--time-limit", request->time_limit_seconds, "Seconds for the whole command")
      ->check(CLI::Range(0.001, 86400.0))
      ->capture_default_str();
  command
      .add_option("--min-coverage-cap", request->options.min_coverage_cap,
                  "Maximize total coverage once every path has this coverage")
      ->check(CLI::Range(0.0, 1.0))
      ->capture_default_str();
  command.add_flag("--allow-overlap", request->options.allow_overlap,
                   "Close gaps by recording some flows more than once");
  command.add_option("--threads", request->options.thread_count, "Solver threads")
      ->check(CLI::Range(1U, kMaxThreadCount))
      ->capture_default_str();
  command.add_option("--output", request->output_path, "Path of the plan file")->required();
  command.callback([request] { fputs(controller::write_offline_plan(*request).c_str(), stdout); });
}

const CommandRegistration kPlanCommand("plan", add_plan_command);

}  // namespace
}  // namespace flowstitch
