#include "collector/bgp/route_lookup.h"

#include <algorithm>

#include "collector/rows/row_chunk.h"

namespace flowstitch::collector {

std::vector<RoutePeriod>::const_iterator RouteLookup::find_period(Epoch epoch) const {
  return std::prev(std::ranges::upper_bound(periods, epoch, {}, &RoutePeriod::first_epoch));
}

void RouteLookup::find_values(Field field, std::span<const NumericAddress> addresses,
                              std::span<const Epoch> epochs, uint64_t* values) const {
  if (!needs_history(field)) return as_table->find_as_numbers(addresses, values);
  if (addresses.empty()) return;
  std::array<uint32_t, kBlockSize> versions;
  if (const auto [first, last] = std::ranges::minmax(epochs); has_one_version(first, last)) {
    std::fill_n(versions.begin(), addresses.size(), find_period(first)->version);
  } else {
    std::ranges::transform(epochs, versions.begin(),
                           [&](Epoch epoch) { return find_period(epoch)->version; });
  }
  history->find_values(field, addresses, versions.data(), values);
}

void RouteLookup::add_values(std::span<const Field> fields, std::span<ResultRow> results) const {
  thread_local std::array<NumericAddress, kBlockSize> addresses;  // Clearing it is costly.
  std::array<Epoch, kBlockSize> epochs;
  ValueBlock values;
  for (const Field field : fields) {
    if (!is_route_field(field)) continue;
    const bool is_source = get_endpoint(field) == Endpoint::kSource;
    for (size_t index = 0; index < results.size(); ++index) {
      const FlowKey& key = results[index].row.key;
      addresses[index] =
          make_numeric_address(is_source ? key.src_addr : key.dst_addr, key.ip_version);
      epochs[index] = results[index].row.epoch;
    }
    find_values(field, {addresses.data(), results.size()}, {epochs.data(), results.size()},
                values.data());
    for (size_t index = 0; index < results.size(); ++index)
      get_definition(field).access.set_value(values[index], results[index]);
  }
}

}  // namespace flowstitch::collector
