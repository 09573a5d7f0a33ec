#include "common/batch/key_columns.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace flowstitch {
namespace {

// An item has a sort key in its upper bits and a record index in its lower bits.
constexpr unsigned kItemIndexWidth = 16;
constexpr unsigned kItemKeyWidth = 33;

// Stable. `buffer` must be at least as long as `items`.
void sort_items(std::span<uint64_t> items, std::span<uint64_t> buffer) {
  constexpr unsigned kDigitWidth = 11;
  uint64_t differing_bits = 0;
  for (const uint64_t item : items) differing_bits |= item ^ items[0];
  for (unsigned shift = kItemIndexWidth; shift < kItemIndexWidth + kItemKeyWidth;
       shift += kDigitWidth) {
    std::array<uint32_t, 1 << kDigitWidth> offsets;
    if ((differing_bits >> shift) % offsets.size() == 0) continue;
    offsets.fill(0);
    for (const uint64_t item : items) ++offsets[(item >> shift) % offsets.size()];
    for (uint32_t total = 0; uint32_t & offset : offsets) total += std::exchange(offset, total);
    for (const uint64_t item : items) buffer[offsets[(item >> shift) % offsets.size()]++] = item;
    std::ranges::copy(buffer.first(items.size()), items.begin());
  }
}

// Calls visit(std::span) for each run of two or more elements with equal `get_key`.
template <typename Element, typename Projection, typename Visitor>
void visit_equal_runs(std::span<Element> elements, Projection get_key, Visitor visit) {
  for (size_t begin = 0, end = 1; begin < elements.size(); begin = end++) {
    const auto key = get_key(elements[begin]);
    while (end < elements.size() && get_key(elements[end]) == key) ++end;
    if (end - begin > 1) visit(elements.subspan(begin, end - begin));
  }
}

// Continues a stable sort of `items`, which are in the order of their addresses' first `word_count`
// 32-bit words and have the last of those as their key.
void sort_by_later_words(std::span<const std::pair<uint64_t, uint64_t>> addresses,
                         unsigned word_count, std::span<uint64_t> items,
                         std::span<uint64_t> buffer) {
  constexpr size_t kMinRadixSortSize = 128;
  if (word_count == 4) return;
  const auto get_address = [&](uint64_t item) { return addresses[static_cast<uint16_t>(item)]; };
  const auto sort_run = [&](std::span<uint64_t> run) {
    if (std::ranges::is_sorted(run, {}, get_address)) return;
    if (run.size() < kMinRadixSortSize) {
      std::ranges::stable_sort(run, {}, get_address);
      return;
    }
    for (uint64_t& item : run) {
      const uint64_t half = word_count < 2 ? get_address(item).first : get_address(item).second;
      const uint64_t word = word_count % 2 == 0 ? half >> 32 : half & UINT32_MAX;
      item = word << kItemIndexWidth | static_cast<uint16_t>(item);
    }
    sort_items(run, buffer);
    sort_by_later_words(addresses, word_count + 1, run, buffer);
  };
  visit_equal_runs(
      items, [](uint64_t item) { return item >> kItemIndexWidth; }, sort_run);
}

}  // namespace

KeyColumns::KeyColumns(size_t record_count)
    : sources_(record_count), destinations_(record_count), transports_(record_count) {}

// A stable sort of `order`.
KeyColumns::RankedAddresses KeyColumns::sort_by_address(std::vector<AddressBits> addresses,
                                                        std::vector<uint16_t>& order) const {
  constexpr uint64_t kIpv6Bit = uint64_t{1} << (kItemIndexWidth + 32);
  std::vector<uint64_t> items(order.size());
  std::ranges::transform(order, items.begin(), [&](uint16_t index) {
    return uint64_t{transports_[index].ip_version == 6} * kIpv6Bit |
           addresses[index].first >> 32 << kItemIndexWidth | index;
  });
  std::vector<uint64_t> buffer(items.size());
  sort_items(items, buffer);
  const size_t ipv4_count = std::ranges::lower_bound(items, kIpv6Bit) - items.begin();
  sort_by_later_words(addresses, 1, std::span(items).subspan(ipv4_count), buffer);

  RankedAddresses ranked{.indexes = std::vector<uint16_t>(order.size())};
  for (size_t row = 0; row < items.size(); ++row) {
    const uint16_t index = order[row] = static_cast<uint16_t>(items[row]);
    if (row < ipv4_count) {
      ranked.dictionary.add_ipv4_address(items[row] >> kItemIndexWidth);
    } else {
      ranked.dictionary.add_ipv6_address(addresses[index].first, addresses[index].second);
    }
    ranked.indexes[index] = static_cast<uint16_t>(ranked.dictionary.get_size() - 1);
  }
  return ranked;
}

std::vector<uint16_t> KeyColumns::sort_keys(RankedAddresses& sources,
                                            RankedAddresses& destinations) {
  std::vector<uint16_t> order(transports_.size());
  std::iota(order.begin(), order.end(), 0);
  destinations = sort_by_address(std::move(destinations_), order);
  sources = sort_by_address(std::move(sources_), order);
  visit_equal_runs(
      std::span(order),
      [&](uint16_t index) {
        return uint32_t{sources.indexes[index]} << 16 | destinations.indexes[index];
      },
      [&](std::span<uint16_t> run) {
        std::ranges::sort(run, {},
                          [&](uint16_t index) { return std::pair(transports_[index], index); });
      });
  return order;
}

}  // namespace flowstitch
