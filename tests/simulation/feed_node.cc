#include "common/upload/uploader.h"
#include "feed/feed.h"
#include "tests/simulation/cluster.h"

namespace flowstitch::simulation {

void start_feed(Cluster& cluster, Process& process) {
  auto& uploader = process.add_component<Uploader>(
      UploaderOptions{cluster.timing, cluster.storage.shards}, process, Uploader::ResultHandler(),
      &process.get_host().disk, &process.add_disk_executor());
  const auto incarnation = static_cast<uint64_t>(process.get_time_us());
  const auto upload_history = [&, incarnation, sequence = 0U](Epoch epoch,
                                                              std::string history) mutable {
    const ObjectId id{epoch, ObjectKind::kRoutingHistory, 0, incarnation, sequence++};
    uploader.add_objects(process.get_time_us(), {{{id, SharedBytes(std::move(history))}}});
  };
  const auto& states = cluster.traffic.get_states();
  auto& feed = process.add_component<feed::Feed>(
      feed::FeedOptions{cluster.timing, kControllerCount, incarnation,
                        cluster.traffic.get_max_convergence_us()},
      states[0].topology, process, upload_history);
  // The source timestamps each event in true time, apart from steps of the feed's clock, and the
  // feed reads it with some delay.
  const int64_t& step_us = process.get_host().clock_step_us;
  auto& next_event = process.add_component<size_t>(states.size());
  feed.set_state(process.get_time_us(), cluster.scheduler.get_time_us() + step_us,
                 states.back().topology.links, next_event - 1);
  process.schedule_periodically(100 * kMillisecondUs, [&] {
    for (; next_event < states.size(); ++next_event) {
      feed.add_event(process.get_time_us(), states[next_event].begin_us + step_us,
                     states[next_event].changed_links);
    }
    feed.advance_watermark(cluster.scheduler.get_time_us() + step_us);
  });
  process.start_ticks(100 * kMillisecondUs);
}

}  // namespace flowstitch::simulation
