#include "common/address_list/address_map.h"

#include <bit>
#include <numeric>

#include "common/base/huge_pages.h"

namespace flowstitch {
namespace {

// The cache lines of this many lookups are requested at once.
constexpr size_t kPrefetchedAddressCount = 128;
// The slots omit this share of the boundaries at either end, so that outliers do not widen them.
constexpr size_t kBoundariesPerOutlier = 1024;

}  // namespace

template <typename Key>
void AddressMap::Family<Key>::add_entry(Key first, uint32_t value) {
  if (first == 0) entries.clear();
  entries.push_back({first, value});
}

template <typename Key>
void AddressMap::Family<Key>::build_slots() {
  const size_t outlier_count = entries.size() / kBoundariesPerOutlier;
  min_key = entries[outlier_count].first;
  max_key = entries[entries.size() - 1 - outlier_count].first;
  while ((max_key - min_key) >> slot_shift > entries.size()) ++slot_shift;
  const size_t slot_count = get_slot(max_key) + 1;
  reserve_huge_pages(slot_entries, slot_count + 1);
  slot_entries.resize(slot_count + 1);
  for (const Entry& entry : std::span(entries).subspan(1))
    ++slot_entries[get_slot(entry.first) + 1];
  std::partial_sum(slot_entries.begin(), slot_entries.end(), slot_entries.begin());
}

AddressMap::AddressMap(std::span<const Boundary> boundaries) {
  const auto ipv6_begin = std::ranges::partition_point(
      boundaries, [](const Boundary& boundary) { return boundary.first.ip_version == 4; });
  reserve_huge_pages(ipv4_.entries, ipv6_begin - boundaries.begin() + 1);
  reserve_huge_pages(ipv6_.entries, boundaries.end() - ipv6_begin + 1);
  for (const auto& [first, value] : boundaries) {
    first.ip_version == 4 ? ipv4_.add_entry(get_ipv4_key(first), value)
                          : ipv6_.add_entry(get_ipv6_key(first), value);
  }
  ipv4_.build_slots();
  ipv6_.build_slots();
}

void AddressMap::find_values(std::span<const NumericAddress> addresses, uint64_t* values) const {
  while (!addresses.empty()) {
    const auto group = addresses.first(std::min(addresses.size(), kPrefetchedAddressCount));
    addresses = addresses.subspan(group.size());
    for (const NumericAddress& address : group) {
      address.ip_version == 4 ? ipv4_.prefetch_slot(get_ipv4_key(address))
                              : ipv6_.prefetch_slot(get_ipv6_key(address));
    }
    for (const NumericAddress& address : group) {
      address.ip_version == 4 ? ipv4_.prefetch_entry(get_ipv4_key(address))
                              : ipv6_.prefetch_entry(get_ipv6_key(address));
    }
    for (const NumericAddress& address : group) *values++ = find_value(address);
  }
}

std::vector<AddressMap::Boundary> AddressMap::list_boundaries() const {
  std::vector<Boundary> boundaries;
  for (const auto& entry : ipv4_.entries) {
    boundaries.push_back({convert_to_address(4, entry.first), entry.value});
  }
  for (const auto& entry : ipv6_.entries) {
    boundaries.push_back({convert_to_address(6, entry.first), entry.value});
  }
  return boundaries;
}

void AddressMapBuilder::add_range(const AddressRange& range, uint32_t value) {
  while (!open_ranges_.empty() && open_ranges_.front().last < range.first) close_smallest_range();
  open_ranges_.push_back({convert_to_integer(range.last) - convert_to_integer(range.first),
                          range_count_++, range.last, value});
  std::push_heap(open_ranges_.begin(), open_ranges_.end());
  add_boundary(range.first);
}

AddressMap AddressMapBuilder::build_map() {
  while (!open_ranges_.empty()) close_smallest_range();
  return AddressMap(boundaries_);
}

void AddressMapBuilder::close_smallest_range() {
  const NumericAddress last = open_ranges_.front().last;
  while (!open_ranges_.empty() && open_ranges_.front().last <= last) {
    std::pop_heap(open_ranges_.begin(), open_ranges_.end());
    open_ranges_.pop_back();
  }
  const __uint128_t next = convert_to_integer(last) + 1;
  const bool ends_address_space = next == (last.ip_version == 4 ? uint64_t{1} << 32 : 0);
  if (!ends_address_space) add_boundary(convert_to_address(last.ip_version, next));
}

void AddressMapBuilder::add_boundary(const NumericAddress& first) {
  const uint32_t value = open_ranges_.empty() ? 0 : open_ranges_.front().value;
  if (!boundaries_.empty() && boundaries_.back().first == first) boundaries_.pop_back();
  if (boundaries_.empty() || boundaries_.back().value != value ||
      boundaries_.back().first.ip_version != first.ip_version) {
    boundaries_.push_back({first, value});
  }
}

}  // namespace flowstitch
