// Builds the manifests and the routing history of one epoch.
#pragma once

#include <algorithm>
#include <array>
#include <map>

#include "common/protocol/link_states.h"
#include "common/protocol/manifest.pb.h"
#include "common/protocol/object_store.h"
#include "common/protocol/range_table.h"
#include "common/protocol/routing.pb.h"
#include "common/topology/topology.h"

namespace flowstitch {

// Routers a, b, c, ... with each of `links` in both directions.
inline Topology make_symmetric_topology(size_t router_count, const std::vector<Link>& links) {
  Topology topology;
  for (size_t router = 0; router < router_count; ++router) {
    topology.router_names.emplace_back(1, static_cast<char>('a' + router));
  }
  for (const Link& link : links) {
    topology.set_link(link);
    topology.set_link({link.target, link.source, link.weight, link.is_up});
  }
  return topology;
}

// Arguments named `_us` are offsets from the epoch's start. The history starts out complete.
struct EpochInputs {
  Timing timing;
  Epoch epoch;
  int64_t start_us = timing.get_start_us(epoch);
  pb::RoutingHistory history;
  bool has_history = true;
  std::multimap<RouterId, pb::Manifest> manifests;

  EpochInputs(const Timing& timing, Epoch epoch, const Topology& topology)
      : timing(timing), epoch(epoch) {
    history.set_format_version(1);
    history.set_begin_us(start_us - timing.get_guard_us());
    history.set_end_us(timing.get_end_us(epoch) + timing.get_guard_us());
    encode_links(topology.links, *history.mutable_initial_links());
  }

  // Changes both directions of `link`.
  void add_link_event(int64_t time_us, const Link& link) {
    pb::LinkEvent& event = *history.add_events();
    event.set_number(history.events_size());
    event.set_time_us(start_us + time_us);
    const Link reverse{link.target, link.source, link.weight, link.is_up};
    encode_links(std::array{link, reverse}, *event.mutable_links());
  }

  pb::Manifest& add_manifest(RouterId router) {
    pb::Manifest& manifest = manifests.emplace(router, pb::Manifest())->second;
    manifest.set_format_version(1);
    manifest.set_retained_share(1);
    manifest.set_hash_key_id(1);
    manifest.set_record_budget(100);
    manifest.mutable_measurement();
    manifest.set_clock_error_us(timing.clock_error_us);
    return manifest;
  }

  void add_period(pb::Manifest& manifest, uint32_t version, int64_t begin_us, int64_t end_us,
                  const std::vector<ContextRanges>& contexts) const {
    pb::RecordingPeriod& period = *manifest.add_periods();
    period.set_version(version);
    period.set_begin_us(start_us + begin_us);
    period.set_end_us(start_us + end_us);
    *period.mutable_ranges() = encode_range_table(contexts);
  }

  // A manifest with one version for the whole epoch.
  pb::Manifest& add_steady_manifest(RouterId router, const std::vector<ContextRanges>& contexts) {
    pb::Manifest& manifest = add_manifest(router);
    add_period(manifest, 1, 0, timing.epoch_us, contexts);
    return manifest;
  }

  void add_drop(pb::Manifest& manifest, int64_t begin_us, int64_t end_us) const {
    pb::DropPeriod& drop = *manifest.add_drops();
    drop.set_begin_us(start_us + begin_us);
    drop.set_end_us(start_us + end_us);
    drop.set_packet_count(1);
  }

  EpochSnapshot make_snapshot() const {
    EpochSnapshot snapshot{epoch};
    std::map<RouterId, uint64_t> incarnations;
    for (const auto& [router, manifest] : manifests) {
      snapshot.objects.push_back({{epoch, ObjectKind::kManifest, router, ++incarnations[router]},
                                  SharedBytes(manifest.SerializeAsString())});
    }
    if (has_history) {
      snapshot.objects.push_back(
          {{epoch, ObjectKind::kRoutingHistory}, SharedBytes(history.SerializeAsString())});
    }
    snapshot.digest = snapshot.objects.size();
    return snapshot;
  }

  void save_objects(ObjectStore& store) const {
    for (const StoredObject& object : make_snapshot().objects) store.write_quorum(object);
  }
};

}  // namespace flowstitch
