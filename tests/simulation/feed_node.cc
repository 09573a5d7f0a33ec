#include "common/protocol/routing_history.h"
#include "common/upload/uploader.h"
#include "feed/feed.h"
#include "tests/simulation/cluster.h"

namespace flowstitch::simulation {

void start_feed(Cluster& cluster, Process& process) {
  auto& uploader = process.add_component<Uploader>(
      UploaderOptions{cluster.timing, cluster.storage.shards}, process, Uploader::ResultHandler(),
      &process.get_host().disk, &process.add_disk_executor());
  // Unlike real processes, simulated ones start in the same microsecond.
  const auto incarnation =
      static_cast<uint64_t>(process.get_time_us()) + process.get_host().id.index;
  auto upload_history = [&, incarnation, sequence = 0U](Epoch epoch, std::string history) mutable {
    const ObjectId id{epoch, ObjectKind::kRoutingHistory, 0, incarnation, sequence++};
    uploader.add_objects(process.get_time_us(), {{{id, SharedBytes(std::move(history))}}});
  };
  if (cluster.bug == InjectedBug::kSharedRetractions &&
      cluster.scheduler.get_time_us() > cluster.timing.get_end_us(kFirstSimulatedEpoch)) {
    pb::RoutingHistory retraction;
    retraction.set_format_version(kHistoryRetractionFormatVersion);
    upload_history(cluster.timing.get_epoch(process.get_time_us()), retraction.SerializeAsString());
  }
  // Each of several feeds learns of a change at another time.
  const int64_t lag_us =
      cluster.get_feed_count() > 1 ? cluster.scheduler.draw_integer(0, 500 * kMillisecondUs) : 0;
  const auto& states = cluster.traffic.get_states();
  const auto count_known_states = [&, lag_us] {
    size_t count = states.size();
    while (count > 1 && states[count - 1].begin_us + lag_us > cluster.scheduler.get_time_us())
      --count;
    return count;
  };
  auto& feed = process.add_component<feed::Feed>(
      feed::FeedOptions{cluster.timing, kControllerCount, incarnation,
                        cluster.traffic.get_max_convergence_us() + lag_us},
      states[0].topology, process, upload_history);
  // The source timestamps each event in true time, unless the feed has admitted a wrong one, and
  // the feed reads it with some delay.
  auto& next_event = process.add_component<size_t>(count_known_states());
  feed.set_state(process.get_time_us(),
                 cluster.scheduler.get_time_us() + process.get_wrong_offset_us(),
                 states[next_event - 1].topology.links, next_event - 1);
  process.schedule_periodically(100 * kMillisecondUs, [&, lag_us, count_known_states] {
    for (; next_event < count_known_states() && cluster.bug != InjectedBug::kStaleFeeds;
         ++next_event) {
      feed.add_event(process.get_time_us(),
                     states[next_event].begin_us + lag_us + process.get_wrong_offset_us(),
                     states[next_event].changed_links);
    }
    feed.advance_watermark(cluster.scheduler.get_time_us() + process.get_wrong_offset_us());
  });
  process.start_ticks(100 * kMillisecondUs);
}

}  // namespace flowstitch::simulation
