#pragma once

#include <thread>

#include "collector/billing/statement.h"
#include "collector/billing/totals_updater.h"

namespace flowstitch::collector {

// The routes between shards. Their bodies are Protocol Buffers messages.
inline constexpr const char* kRegistrationsPath = "/v1/shard/registrations";
inline constexpr const char* kShardTotalsPath = "/v1/shard/billing-totals";
inline constexpr uint16_t kRegistryShard = 0;  // Stores the registrations of all shards.

// Billing inside one collector. Thread-safe; calls block and may throw UnavailableError.
class BillingService {
 public:
  BillingService(const ApiContext& context, const CoverageProvider& coverage,
                 MergeService& merge_service);

  // Calls update_totals on a thread of its own until destruction.
  void start_background_updates();
  // Saves totals for each retained epoch through `last` whose flows or customers have changed.
  void update_totals(Epoch last, const std::function<bool()>& should_stop);

  pb::Registration read_registrations() const;
  // Only on kRegistryShard. Throws InputError if totals that cannot be recomputed would change.
  void add_registration(const pb::Registration& registration) const;

  // This shard's totals for a range within one day, brought up to date for at most `timeout_us`.
  pb::EpochTotalsList read_shard_totals(const EpochRange& range, int64_t timeout_us);
  Statements compute_statements(const EpochRange& range, std::optional<std::string> customer);

 private:
  pb::EpochTotalsList fetch_totals(uint16_t shard, const EpochRange& range, int64_t timeout_us);
  void check_final_totals(const pb::Registration& registration) const;
  Epoch get_oldest_retained_epoch() const;
  void run_background_updates(const std::stop_token& stop_token);

  const ApiContext& context_;
  const CoverageProvider& coverage_;
  const Timing timing_;
  BillingStore store_;
  TotalsUpdater updater_;
  std::jthread thread_;
};

}  // namespace flowstitch::collector
