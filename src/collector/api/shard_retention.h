#pragma once
// Shards apply retention separately, and an epoch is whole only until the first one deletes it.

#include <atomic>
#include <optional>

#include "collector/api/api_context.h"
#include "collector/api/coverage_provider.h"
#include "collector/pipeline/step.h"

namespace flowstitch::collector {

// A query does not count on this share of the retained period. Collectors extend their age limit by
// the same share.
inline constexpr int kExpiringEpochPercent = 1;

// On a shard that was added later, makes `routes` throw UnavailableError for earlier epochs, so
// that clients ask an older shard. Requests with the flag `local_shard` are exempt.
// `default_epoch_count` is the length of a period without `from`.
ApiRoutes refuse_epochs_before_shard(const ApiContext& context, ApiRoutes routes,
                                     int64_t default_epoch_count = 1);

// The following functions ask only the shards that exist in epoch `last`.

// Implements CoverageProvider::find_first_retained_epoch. Throws as the routes above do.
Epoch find_first_retained_epoch(const ApiContext& context, Epoch first, Epoch last = INT64_MAX);

// The first epoch from `first` on that has expired on no shard. Unlike the function above, it does
// not skip the epochs that a shard lacks for another reason.
Epoch find_first_unexpired_epoch(const ApiContext& context, Epoch first, Epoch last = INT64_MAX);

// If `first` has expired on a shard, the epochs that follow are about to expire too. Returns
// the first epoch from `first` on that is likely to be served until a query ends.
// `min_epoch_count` replaces the least margin, which is that of a query.
Epoch skip_expiring_epochs(const ApiContext& context, Epoch first,
                           std::optional<Epoch> min_epoch_count = std::nullopt,
                           Epoch last = INT64_MAX);

// Throws UnavailableError unless every shard still holds its part of `range`.
void check_epoch_retained(const ApiContext& context, const CoverageProvider& coverage,
                          const EpochRange& range);

// Polls the other shards, for requests that must not depend on their availability.
class RetentionMonitor {
 public:
  explicit RetentionMonitor(const ApiContext& context) : context_(context) {}

  // It uses this object.
  Step make_poll_step();

  // As of the last successful poll. Thread-safe.
  Epoch get_first_retained_epoch() const { return first_retained_epoch_; }

 private:
  const ApiContext& context_;
  std::atomic<Epoch> first_retained_epoch_ = kFirstTimedEpoch;
};

}  // namespace flowstitch::collector
