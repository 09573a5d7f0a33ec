// Saves one shard's long-term totals before its flows expire. See docs/formats/totals.md.
#pragma once

#include <exception>

#include "collector/pipeline/step.h"
#include "collector/replication/expiry_hold.h"
#include "collector/totals/step_summer.h"
#include "collector/totals/totals_store.h"

namespace flowstitch::collector {

// The hourly totals of one day, from the ascending contents of its pieces. There must be one.
pb::Totals sum_hours(const Timing& timing, std::span<const pb::Totals> parts);

// Replicas may save concurrently. Only get_unsaved_epoch_count is thread-safe.
class TotalsSaver {
 public:
  // `are_peers_upgraded` tells whether both other replicas know this kind of object.
  TotalsSaver(const ApiContext& context, const StepSummer& summer, TotalsStore& store,
              ExpiryHold& hold, std::function<bool()> are_peers_upgraded,
              const TotalsOptions& options = {})
      : context_(context),
        timing_(context.deployment.timing),
        summer_(summer),
        store_(store),
        hold_(hold),
        are_peers_upgraded_(std::move(are_peers_upgraded)),
        options_(options) {}

  Step make_step();
  // Saves what is due, oldest first, and releases it for expiry. Throws UnavailableError.
  void save_totals(const std::stop_token& stop = {});

  // The retained epochs that lacked current totals in the last run.
  uint64_t get_unsaved_epoch_count() const { return unsaved_epoch_count_; }

 private:
  // Returns the number of epochs that remain without current totals.
  uint64_t save_day(const EpochRange& day, Epoch open_epoch,
                    const std::function<bool()>& should_stop, const std::stop_token& stop);
  void try_action(const std::function<void()>& action);
  void save_hourly_totals(const EpochDigest& partition);
  void update_day_file(const EpochDigest& partition);

  const ApiContext& context_;
  const Timing timing_;
  const StepSummer& summer_;
  TotalsStore& store_;
  ExpiryHold& hold_;
  const std::function<bool()> are_peers_upgraded_;
  const TotalsOptions options_;
  std::exception_ptr first_error_;  // Of the current run.
  std::atomic<uint64_t> unsaved_epoch_count_ = 0;
};

}  // namespace flowstitch::collector
