#include "collector/totals/totals_service.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kMaxTotalsThreadCount = 16;
constexpr int kTotalsNiceIncrement = 10;

}  // namespace

TotalsService::TotalsService(const ApiContext& context, MergeService& merge_service,
                             PeriodService& periods, ExpiryHold& hold,
                             std::function<bool()> are_peers_upgraded)
    : context_(context),
      summer_(context, merge_service,
              [&periods](const EpochRange& range) {
                const CoveragePeriod period = periods.read_period(range, MergeWait());
                return std::vector(period.get_epochs().begin(), period.get_epochs().end());
              }),
      store_(context.store),
      saver_(context, summer_, store_, hold, std::move(are_peers_upgraded)),
      reader_(context, summer_, store_,
              {get_usable_core_count(kMaxTotalsThreadCount), kTotalsNiceIncrement}) {}

void TotalsService::collect_metrics(Metrics& metrics) const {
  metrics.push_back({"totals_unsaved_epochs", "Retained epochs without current long-term totals",
                     static_cast<double>(saver_.get_unsaved_epoch_count())});
}

}  // namespace flowstitch::collector
