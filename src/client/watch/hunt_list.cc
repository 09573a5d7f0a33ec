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
