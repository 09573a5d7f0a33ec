#include "collector/index/index_updater.h"

#include <algorithm>
#include <map>
#include <utility>

#include "common/base/log.h"
#include "common/base/sleep.h"

namespace flowstitch::collector {
namespace {

constexpr int kIndexUpdateNiceIncrement = 15;
constexpr int64_t kIndexUpdatesPerEpoch = 4;

class IndexUpdater {
 public:
  IndexUpdater(ObjectStore& store, std::vector<IndexBuilder> builders)
      : store_(store), builders_(std::move(builders)) {}

  // Works on the newest hours first, and starts no further one after `deadline_us`.
  void update_files(Epoch open_epoch, int64_t deadline_us, const std::stop_token& stop) {
    EpochsByHour hours;
    for (const EpochIdentity& identity :
         list_epoch_identities(store_.list_local_epochs(kFirstTimedEpoch, open_epoch - 1),
                               store_.get_first_served_epoch() + 1)) {
      hours[get_hour_begin(identity.epoch)].push_back(identity);
    }
    EpochsByHour previous_hours = std::exchange(listed_hours_, hours);
    std::erase_if(updated_hours_, [&](const auto& hour) { return !hours.contains(hour.first); });
    for (const auto& [begin, epochs] : hours) {
      if (updated_hours_[begin] == epochs || read_clock_us(CLOCK_MONOTONIC) > deadline_us) continue;
      const bool is_final = previous_hours[begin] == epochs && begin + kEpochsPerHour < open_epoch;
      for (const IndexBuilder& builder : builders_) {
        for (const EpochIdentity& identity : epochs) {
          if (std::ranges::count(previous_hours[begin], identity) > 0)
            builder.update_epoch(identity, stop);
        }
        if (is_final && begin > store_.get_first_served_epoch()) builder.update_hour(epochs, stop);
      }
      if (is_final) updated_hours_[begin] = epochs;
    }
  }

 private:
  using EpochsByHour = std::map<Epoch, std::vector<EpochIdentity>, std::greater<>>;

  ObjectStore& store_;
  const std::vector<IndexBuilder> builders_;
  EpochsByHour listed_hours_;
  EpochsByHour updated_hours_;
};

}  // namespace

std::jthread start_index_updater(ObjectStore& store, const Timing& timing,
                                 std::function<int64_t()> get_time_us,
                                 std::vector<IndexBuilder> builders) {
  return std::jthread(
      [timing, get_time_us = std::move(get_time_us),
       updater = IndexUpdater(store, std::move(builders))](const std::stop_token& stop) mutable {
        lower_thread_priority(kIndexUpdateNiceIncrement);
        do {
          try {
            updater.update_files(timing.get_epoch(get_time_us()),
                                 read_clock_us(CLOCK_MONOTONIC) + timing.epoch_us, stop);
          } catch (const std::exception& error) {
            if (!stop.stop_requested()) log_warning("cannot update the indexes: {}", error.what());
          }
        } while (sleep_unless_stopped(
            stop, std::chrono::microseconds(timing.epoch_us / kIndexUpdatesPerEpoch)));
      });
}

}  // namespace flowstitch::collector
