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
  // The source timestamps each event in true time, unless the feed has admitted a wrong one, and
  // the feed reads it with some delay.
  auto& next_event = process.add_component<size_t>(states.size());
  feed.set_state(process.get_time_us(),
                 cluster.scheduler.get_time_us() + process.get_wrong_offset_us(),
                 states.back().topology.links, next_event - 1);
  process.schedule_periodically(100 * kMillisecondUs, [&] {
    for (; next_event < states.size(); ++next_event) {
      feed.add_event(process.get_time_us(),
                     states[next_event].begin_us + process.get_wrong_offset_us(),
                     states[next_event].changed_links);
    }
    feed.advance_watermark(cluster.scheduler.get_time_us() + process.get_wrong_offset_us());
  });
  process.start_ticks(100 * kMillisecondUs);
}

}  // namespace flowstitch::simulation
