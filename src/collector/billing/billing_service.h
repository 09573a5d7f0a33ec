#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <stop_token>

#include "collector/billing/registration_plan.h"
#include "collector/billing/registry_log.h"
#include "collector/billing/statement.h"
#include "collector/billing/totals_source.h"
#include "collector/billing/totals_updater.h"
#include "collector/pipeline/step.h"

namespace flowstitch::collector {

// The routes between shards. Their bodies are Protocol Buffers messages.
inline constexpr const char* kRegistrationsPath = "/v1/shard/registrations";
inline constexpr const char* kShardTotalsPath = "/v1/shard/billing-totals";
inline constexpr const char* kTotalsHistoryPath = "/v1/shard/billing-history";
inline constexpr const char* kBilledTotalsPath = "/v1/shard/billed-totals";

struct BillingOptions {
  // A list of totals is truncated at this size, which bounds a request's memory.
  size_t max_list_bytes = size_t{8} << 20;
  int nice_increment = 15;  // For the totals that a request computes. With 0, it starts no thread.
};

// Makes a registration safe against retries and delays.
struct RegistrationRequest {
  std::optional<std::string> id;  // Requests with one id are applied once.
  uint64_t fingerprint = 0;       // Of the table and the mode; equal for requests with one id.
  // The registration is refused unless Registry::get_entry_count has this value.
  std::optional<size_t> expected_version;
  std::stop_token cancellation;
  std::function<void()> check_client = [] {};  // Throws unless the client still awaits the result.
};

// Billing inside one collector. Thread-safe; calls block and may throw UnavailableError.
class BillingService {
 public:
  BillingService(const ApiContext& context, const CoverageProvider& coverage,
                 MergeService& merge_service, const BillingOptions& options = {});

  // Calls update_totals once per epoch, because a registration on another shard can outdate any.
  Step make_totals_step();
  // Saves totals for each retained epoch through `last` whose flows or customers have changed.
  void update_totals(Epoch last, const std::function<bool()>& should_stop);

  std::shared_ptr<const Registry> read_registry();
  // Only on kRegistryShard. Saves the assignments that change anything.
  // Throws InputError if totals that cannot be recomputed would change.
  // The result has only changed_count if `request` was applied before.
  RegistrationPlan add_registration(const pb::Registration& table, const RegistrationMode& mode,
                                    const RegistrationRequest& request = {});
  // Only on kRegistryShard. Saves the bills of `range` for ever, or returns false if it is closed
  // already. Calls `check_period`, which may throw, before each computation of the bills.
  bool close_period(const EpochRange& range, const std::function<void()>& check_period,
                    const std::stop_token& cancellation);
  // The JSON that close_period saved for exactly this range.
  std::optional<std::string> find_closed_bills(const EpochRange& range);
  // The serialized BilledTotals of that closing, if it has any.
  std::optional<std::string> find_billed_totals(const EpochRange& range);

  const CoverageProvider& get_coverage() const { return coverage_; }
  // This shard's totals, brought up to date for at most `timeout_us`.
  pb::EpochTotalsList read_shard_totals(const EpochRange& range, int64_t timeout_us);
  // All totals that this shard has ever saved for `range`, so an epoch may have several.
  pb::EpochTotalsList read_totals_history(const EpochRange& range);
  // The intervals of a closed period come from the totals of its bills.
  std::vector<Statement> compute_statements(const StatementRequest& request,
                                            const std::stop_token& cancellation);

 private:
  std::optional<std::vector<Statement>> try_compute_statements(
      const std::shared_ptr<const Registry>& registry, const StatementRequest& request,
      const TotalsSource& source, const std::stop_token& cancellation);
  TotalsSource make_current_source(const EpochRange& range);
  pb::EpochTotalsList fetch_totals_history(uint16_t shard, const EpochRange& range);
  bool has_earlier_epochs(Epoch epoch) const;
  pb::EpochTotalsList fetch_totals(uint16_t shard, const EpochRange& range, int64_t timeout_us);
  Epoch find_first_recomputable_epoch(Epoch first);
  void check_final_totals(const Registry& before, const Registry& after);

  const ApiContext& context_;
  const CoverageProvider& coverage_;
  const Timing timing_;
  const BillingOptions options_;
  RegistryLog log_;
  BillingStore store_;
  TotalsUpdater updater_;
  std::mutex remote_registry_mutex_;
  std::shared_ptr<const Registry> remote_registry_;  // The last answer of kRegistryShard.
};

}  // namespace flowstitch::collector
