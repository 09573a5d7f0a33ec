#include "client/watch/hunt_list.h"

#include <algorithm>

#include "common/address_list/address_list.h"
#include "common/address_list/address_notation.h"
#include "common/base/error.h"
#include "common/base/file.h"
#include "common/formats/text.h"

namespace flowstitch::client {
namespace {

constexpr size_t kMaxEntryTextBytes = 200;

std::string join_cells(const std::vector<const ListCell*>& cells) {
  std::string text;
  for (const ListCell* cell : cells) {
    if (cell->text.empty() || text.size() + cell->text.size() > kMaxEntryTextBytes) continue;
    text += (text.empty() ? "" : ", ") + cell->text;
  }
  return text;
}

}  // namespace

std::vector<AddressRange> subtract_ranges(const std::vector<AddressRange>& ranges,
                                          const std::vector<AddressRange>& removed) {
  const auto add_offset = [](const NumericAddress& address, int offset) {
    return convert_to_address(address.ip_version, convert_to_integer(address) + offset);
  };
  std::vector<AddressRange> difference;
  auto next_removed = removed.begin();
  NumericAddress last_handled{.ip_version = 0};  // Initially below every address.
  for (AddressRange range : ranges) {
    while (last_handled < range.last) {
      if (last_handled >= range.first) range.first = add_offset(last_handled, 1);
      const bool may_overlap = next_removed != removed.end() && next_removed->first <= range.last;
      if (may_overlap && next_removed->first <= range.first) {
        last_handled = std::max(last_handled, next_removed++->last);
      } else {
        last_handled = may_overlap ? add_offset(next_removed->first, -1) : range.last;
        difference.push_back({range.first, last_handled});
      }
    }
  }
  return difference;
}

bool precedes_range(const AddressRange& first, const AddressRange& second) {
  return std::tie(first.first, second.last) < std::tie(second.first, first.last);
}

HuntList::HuntList(const std::string& path, const std::string& column) {
  size_t entry_count = 0;
  const auto add_entry = [&](const AddressRange& range, const auto& other_cells) {
    if (++entry_count > kMaxAddressListSize) {
      throw InputError("the list exceeds the limit of {} entries", kMaxAddressListSize);
    }
    entries_.push_back({range, join_cells(other_cells)});
    if (const auto ipv4_range = find_mapped_ipv4_range(range)) {
      entries_.push_back({*ipv4_range, join_cells(other_cells)});
    }
  };
  visit_address_list({read_file(path, kMaxInputFileBytes), path, column}, add_entry);
  entries_.shrink_to_fit();
  std::ranges::stable_sort(entries_, precedes_range, &Entry::range);
  entries_.erase(std::ranges::unique(entries_, {}, &Entry::range).begin(), entries_.end());
}

std::vector<AddressRange> HuntList::list_ranges() const {
  std::vector<AddressRange> ranges;
  std::ranges::transform(entries_, std::back_inserter(ranges), &Entry::range);
  return ranges;
}

const HuntList::Entry& HuntList::find_entry(const NumericAddress& address) const {
  auto entry = std::ranges::upper_bound(
      entries_, address, {}, [](const Entry& candidate) { return candidate.range.first; });
  while (entry != entries_.begin()) {
    if (address <= (--entry)->range.last) return *entry;
  }
  throw Error("the list has no entry for {}", format_address_range({address, address}));
}

}  // namespace flowstitch::client
