#include "collector/billing/closing_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "collector/billing/account_table.h"
#include "common/base/error.h"
#include "common/formats/text.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kMaxListedCauseCount = 10;
constexpr const char* kIncompletePeriodRemedy =
    "wait for the routers that `flowstitch status` lists, retire those that are drained and "
    "stopped for good, or pass --allow-incomplete if the records are lost";
constexpr const char* kRetiredRouterRemedy =
    "; to get the records in a retired router's spool, undo the retirement and start the router";

std::string format_delivery_causes(std::vector<std::string> causes) {
  if (causes.empty()) return "no router has uploaded anything";
  if (const size_t count = causes.size(); count > kMaxListedCauseCount) {
    causes.resize(kMaxListedCauseCount);
    causes.push_back(fmt::format("and {} more", count - kMaxListedCauseCount));
  }
  return fmt::format("{}", fmt::join(causes, ", "));
}

UndeliveredEpochs find_undelivered_billing_epochs(BillingService& service, const Timing& timing,
                                                  const EpochRange& range) {
  const auto registry = service.read_registry();
  const auto resources = registry->get_resources();
  std::map<RouterId, std::vector<uint32_t>> port_indexes;
  for (uint32_t index = 0; index < resources.size(); ++index) {
    const ResourceId& id = resources[index].id;
    if (id.basis == Basis::kPort) port_indexes[id.router].push_back(index);
  }
  AccountTable table(*registry);
  return service.get_coverage().find_undelivered_epochs(range, [&](RouterId router, Epoch epoch) {
    table.set_time(timing.get_start_us(epoch));
    return std::ranges::any_of(
        port_indexes[router], [&](uint32_t index) { return table.get_owner(index) != kNoAccount; });
  });
}

}  // namespace

void check_period_complete(BillingService& service, const Timing& timing, const EpochRange& range,
                           const std::stop_token& cancellation) {
  const UndeliveredEpochs undelivered = find_undelivered_billing_epochs(service, timing, range);
  if (undelivered.epoch_count > 0) {
    throw InputError(
        "the period is incomplete: it lacks records of {} of its epochs, first at {}: {}; {}{}",
        undelivered.epoch_count, format_time(timing.get_start_us(undelivered.first_epoch)),
        format_delivery_causes(undelivered.causes), kIncompletePeriodRemedy,
        undelivered.has_retired_router ? kRetiredRouterRemedy : "");
  }
  // Port counts can be missing without a gap, as after a misspelled registration.
  for (const Statement& statement :
       service.compute_statements({{range.last, range.last}}, cancellation)) {
    if (statement.usage.missing_epoch_count == 0) continue;
    throw InputError("the last epoch of the period is incomplete for customer {}; {}",
                     quote_text(statement.account.customer), kIncompletePeriodRemedy);
  }
}

}  // namespace flowstitch::collector
