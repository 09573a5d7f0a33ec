#include "collector/measurement/router_counters.h"

#include <algorithm>
#include <tuple>

namespace flowstitch::collector {
namespace {

void add_measurement(RouterId router, const pb::Measurement& measurement,
                     RouterCounters& counters) {
  for (const pb::ContextMeasurement& context : measurement.contexts()) {
    // Routers list their contexts in ascending order.
    ContextCount& count =
        counters.contexts.try_emplace(counters.contexts.end(), unpack_hops(router, context.hops()))
            ->second;
    count.traffic += {context.packet_count(), context.byte_count()};
    count.boundary_packet_count +=
        std::min(context.boundary_packet_count(), context.packet_count());
  }
  if (measurement.has_preceding_byte_count()) {
    counters.preceding_byte_count = measurement.preceding_byte_count();
  }
  if (measurement.has_following_byte_count()) {
    counters.following_byte_count = measurement.following_byte_count();
  }
}

LinkCounts read_link_counts(const pb::LinkReadings& readings) {
  LinkCounts counts;
  for (const pb::LinkReading& link : readings.links()) {
    counts[static_cast<RouterId>(link.neighbor())] = {
        {link.sent_packet_count(), link.sent_byte_count()},
        {link.received_packet_count(), link.received_byte_count()},
        link.sent_compared_count(),
        link.received_compared_count()};
  }
  return counts;
}

struct PortInterval {
  int64_t begin_us = 0;
  int64_t end_us = 0;
  PortCount count;  // is_complete only states that the clock was within its bound.
};

using IntervalsByPort = std::map<std::string, std::vector<PortInterval>>;

void add_port_intervals(const Timing& timing, Epoch epoch, const pb::Manifest& manifest,
                        IntervalsByPort& intervals) {
  const auto add_interval = [&](const pb::PortMeasurement& port, int64_t begin_us, int64_t end_us,
                                int64_t counted_us) {
    if (begin_us < timing.get_start_us(epoch) || begin_us > end_us ||
        end_us > timing.get_end_us(epoch)) {
      return;
    }
    intervals[port.name()].push_back({begin_us,
                                      end_us,
                                      {{port.ingress_packet_count(), port.ingress_byte_count()},
                                       {port.egress_packet_count(), port.egress_byte_count()},
                                       std::clamp<int64_t>(counted_us, 0, end_us - begin_us),
                                       manifest.clock_error_us() <= timing.clock_error_us}});
  };
  for (const pb::PortReading& reading : manifest.port_readings()) {
    add_interval(reading.counts(), reading.begin_us(), reading.end_us(), reading.counted_us());
  }
  const pb::Measurement& measurement = manifest.measurement();
  if (!manifest.port_readings().empty() || measurement.ports().empty()) return;
  const int64_t counted_us = compute_counted_us(manifest);
  for (const pb::PortMeasurement& port : measurement.ports()) {
    add_interval(port, measurement.begin_us(), measurement.end_us(), counted_us);
  }
}

// Adds the disjoint intervals with the most counted time, by weighted interval scheduling.
PortCount sum_disjoint_intervals(std::vector<PortInterval>& intervals) {
  const auto get_weight = [](const PortCount& count) {
    return std::tuple(count.counted_us, count.ingress.bytes + count.egress.bytes);
  };
  std::ranges::stable_sort(intervals, {}, &PortInterval::end_us);
  std::vector<PortCount> best_sums = {{.is_complete = true}};  // By the number of intervals.
  for (auto interval = intervals.begin(); interval != intervals.end(); ++interval) {
    const auto first_overlap = std::ranges::upper_bound(
        intervals.begin(), interval, interval->begin_us, {}, &PortInterval::end_us);
    PortCount sum = best_sums[first_overlap - intervals.begin()];
    sum.ingress += interval->count.ingress;
    sum.egress += interval->count.egress;
    sum.counted_us += interval->count.counted_us;
    sum.is_complete = sum.is_complete && interval->count.is_complete;
    best_sums.push_back(get_weight(sum) > get_weight(best_sums.back()) ? sum : best_sums.back());
  }
  return best_sums.back();
}

// The key is empty for manifests without a chain.
using DurationsByChain = std::map<std::optional<uint64_t>, int64_t>;

// Each host has its own chain, and admitted time dates its manifests. So chains that each count at
// most one epoch have counted at the same time.
int64_t compute_repeated_us(const Timing& timing, const DurationsByChain& durations_us) {
  int64_t total_us = 0;
  bool may_have_stepped = false;
  for (const auto& [chain_id, duration_us] : durations_us) {
    total_us += duration_us;
    may_have_stepped = may_have_stepped || !chain_id || duration_us > timing.epoch_us;
  }
  return may_have_stepped ? std::max<int64_t>(total_us - timing.epoch_us, 0) : 0;
}

class CounterReader {
 public:
  CounterReader(const Timing& timing, size_t router_count)
      : timing_(timing),
        routers_(router_count),
        port_intervals_(router_count),
        traffic_durations_us_(router_count) {}

  void add_manifest(const ObjectId& id, const pb::Manifest& manifest) {
    RouterCounters& counters = routers_[id.source];
    add_measurement(id.source, manifest.measurement(), counters);
    counters.counted_us =
        std::min(counters.counted_us + compute_counted_us(manifest), timing_.epoch_us);
    if (std::ranges::any_of(manifest.measurement().contexts(),
                            &pb::ContextMeasurement::packet_count)) {
      const auto chain_id =
          manifest.has_link() ? std::optional(manifest.link().chain_id()) : std::nullopt;
      traffic_durations_us_[id.source][chain_id] += compute_counted_us(manifest);
    }
    if (is_measurement_complete(timing_, manifest)) {
      counters.is_complete = true;
      if (manifest.has_link_readings())
        counters.link_readings = read_link_counts(manifest.link_readings());
    }
    add_port_intervals(timing_, id.epoch, manifest, port_intervals_[id.source]);
  }

  std::vector<RouterCounters> take_counters() {
    for (size_t router = 0; router < routers_.size(); ++router) {
      routers_[router].repeated_us = compute_repeated_us(timing_, traffic_durations_us_[router]);
      for (auto& [name, intervals] : port_intervals_[router]) {
        PortCount& count = routers_[router].ports[name] = sum_disjoint_intervals(intervals);
        count.is_complete = count.is_complete && count.counted_us == timing_.epoch_us;
      }
    }
    return std::move(routers_);
  }

 private:
  const Timing& timing_;
  std::vector<RouterCounters> routers_;
  std::vector<IntervalsByPort> port_intervals_;
  std::vector<DurationsByChain> traffic_durations_us_;
};

}  // namespace

LinkCounts get_link_counts(const RouterCounters& counters) {
  if (counters.link_readings) return *counters.link_readings;
  LinkCounts counts;
  for (const auto& [context, count] : counters.contexts) {
    if (is_router(context.next)) counts[context.next].sent += count.traffic;
    if (is_router(context.previous)) counts[context.previous].received += count.traffic;
  }
  return counts;
}

size_t count_epoch_routers(const EpochSnapshot& snapshot, size_t configured_count) {
  size_t count = configured_count;
  for (const auto& [id, content] : snapshot.objects) {
    if (id.kind == ObjectKind::kManifest) count = std::max(count, size_t{id.source} + 1);
  }
  return count;
}

std::vector<RouterCounters> read_router_counters(const Timing& timing,
                                                 const EpochSnapshot& snapshot,
                                                 size_t router_count) {
  CounterReader reader(timing, router_count);
  for (const StoredObject& object : snapshot.objects) {
    const auto manifest = parse_measured_manifest(timing, object, router_count);
    if (manifest) reader.add_manifest(object.id, *manifest);
  }
  return reader.take_counters();
}

std::vector<RouterCounters> read_router_counters(const Timing& timing,
                                                 std::span<const DecodedManifest> manifests,
                                                 size_t router_count) {
  CounterReader reader(timing, router_count);
  for (const auto& [id, manifest] : manifests) {
    if (manifest && has_valid_measurement(timing, id.epoch, *manifest)) {
      reader.add_manifest(id, *manifest);
    }
  }
  return reader.take_counters();
}

}  // namespace flowstitch::collector
