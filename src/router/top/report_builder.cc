#include "router/top/report_builder.h"

#include <algorithm>
#include <cmath>

namespace flowstitch::router {
namespace {

constexpr uint64_t kAlwaysListedPacketCount = 1'000 * kTopWindowUs / kSecondUs;
constexpr uint64_t kAlwaysListedByteCount = 10'000'000 / 8 * kTopWindowUs / kSecondUs;
constexpr std::array<size_t, kTopDirectionCount> kSampleSizes = {64, 32};

struct ListedAddress {
  const AddressKey* key;
  const AddressCounts* counts;
  uint32_t weight;
  float share = 1;  // Its greatest share of the window's packets, bytes or flows.
  float priority = 0;
};

struct AddressSelection {
  std::vector<ListedAddress> addresses;
  uint32_t max_packet_error;
  // An address was selected with the probability share / share_threshold, or else certainly.
  float share_threshold = 0;
};

// Priority sampling (Duffield, Lund and Thorup, 2007).
AddressSelection select_addresses(const WindowCounts& window, size_t direction,
                                  std::mt19937_64& random) {
  const AddressSketch& sketch = window.sketches[direction];
  AddressSelection selection{{}, sketch.get_max_unlisted_weight()};
  std::vector<ListedAddress> light;
  light.reserve(std::min<size_t>(window.packet_count, WindowCounts::kSketchCapacity));
  const float packet_factor = 1 / static_cast<float>(window.packet_count);
  const float byte_factor = 1 / static_cast<float>(std::max<uint64_t>(window.byte_count, 1));
  const auto flow_factor = static_cast<float>(1 / std::max(window.flow_count, 1.0));
  sketch.visit_entries([&](const AddressKey& key, const AddressCounts& counts, uint32_t weight,
                           bool is_pinned) {
    if (counts.packet_count == 0) return;
    if (is_pinned || counts.packet_count >= kAlwaysListedPacketCount ||
        counts.byte_count >= kAlwaysListedByteCount) {
      return selection.addresses.push_back({&key, &counts, counts.packet_count, INFINITY});
    }
    const float flow_count = std::min(counts.flow_count, static_cast<float>(counts.packet_count));
    const float share =
        std::max({static_cast<float>(weight) * packet_factor,
                  static_cast<float>(counts.byte_count) * byte_factor, flow_count * flow_factor});
    const float uniform = static_cast<float>((random() >> 40) + 1) * 0x1p-24F;
    light.push_back({&key, &counts, weight, share, share / uniform});
  });
  const size_t sample_size = std::min(light.size(), kSampleSizes[direction]);
  const auto sample_end = light.begin() + static_cast<ptrdiff_t>(sample_size);
  std::ranges::nth_element(light, sample_end, std::greater(), &ListedAddress::priority);
  for (const ListedAddress& omitted : std::span(sample_end, light.end())) {
    selection.max_packet_error = std::max(selection.max_packet_error, omitted.weight);
    selection.share_threshold = std::max(selection.share_threshold, omitted.priority);
  }
  // With sampled admission, a weight is an estimate. This exceeds its error but for about 1 in
  // 10^9.
  if (const double interval = window.admission_intervals[direction]; interval > 1) {
    selection.max_packet_error +=
        static_cast<uint32_t>(6 * std::sqrt(selection.max_packet_error * interval) + 20 * interval);
  }
  selection.addresses.insert(selection.addresses.end(), light.begin(), sample_end);
  return selection;
}

void write_addresses(AddressSelection selection, std::span<const std::string> port_names,
                     pb::TopAddresses& list) {
  pb::TopCounts columns;
  pb::TopDetails details;
  std::vector<PortIndex> used_ports;
  const auto ipv6 = std::ranges::partition(
      selection.addresses, [](const ListedAddress& entry) { return entry.key->ip_version == 4; });
  list.set_ipv4_count(selection.addresses.size() - ipv6.size());
  list.set_max_packet_error(selection.max_packet_error);
  for (const auto& [key, counts, weight, share, priority] : selection.addresses) {
    const uint32_t index = columns.packet_counts_size();
    list.mutable_addresses()->append(reinterpret_cast<const char*>(key->address.data()),
                                     key->ip_version == 4 ? sizeof(uint32_t) : sizeof(IpAddress));
    columns.add_packet_counts(counts->packet_count);
    columns.add_byte_counts(counts->byte_count);
    columns.add_flow_counts(counts->flow_count);
    const double estimate = weight * std::max<double>(1, selection.share_threshold / share);
    columns.add_estimated_packet_counts(std::llround(std::min<double>(estimate, UINT32_MAX)));
    for (size_t field = 0; field < kTopFieldCount; ++field) {
      details.add_majorities(counts->field_values[field]);
      details.add_majorities(counts->field_votes[field]);
    }
    for (size_t slot = 0; slot < AddressCounts::kPortSlotCount; ++slot) {
      const PortIndex port = counts->ports[slot];
      if (counts->port_votes[slot] == 0 || port >= port_names.size()) continue;
      auto used = std::ranges::find(used_ports, port);
      if (used == used_ports.end()) {
        used = used_ports.insert(used, port);
        details.add_port_names(port_names[port]);
      }
      details.add_ingress_ports(index);
      details.add_ingress_ports(used - used_ports.begin());
      details.add_ingress_ports(counts->port_votes[slot]);
    }
  }
  list.set_counts(columns.SerializeAsString());
  list.set_details(details.SerializeAsString());
}

}  // namespace

pb::TopReport build_top_report(const WindowCounts& counts, std::span<const std::string> port_names,
                               std::mt19937_64& random) {
  pb::TopReport report;
  if (counts.packet_count == 0) return report;
  report.set_packet_count(counts.packet_count);
  report.set_byte_count(counts.byte_count);
  report.set_flow_count(static_cast<float>(counts.flow_count));
  report.set_flow_weight(counts.flow_weight);
  for (const TopDirection direction : {kTopDestinations, kTopSources}) {
    write_addresses(
        select_addresses(counts, direction, random), port_names,
        direction == kTopSources ? *report.mutable_sources() : *report.mutable_destinations());
  }
  return report;
}

}  // namespace flowstitch::router
