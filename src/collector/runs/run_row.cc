#include "collector/runs/run_row.h"

#include <algorithm>
#include <boost/sort/pdqsort/pdqsort.hpp>

#include "common/base/huge_pages.h"

namespace flowstitch::collector {
namespace {

// One word of a sort key in the upper half, and a row index in the lower half.
using SortEntry = __uint128_t;

constexpr size_t kSortPrefetchDistance = 8;

template <uint64_t kIpVersion>
uint64_t get_key_word(const RunRow& row, size_t word_index) {
  const Conversation& key = row.conversation;
  if (kIpVersion == 4)
    return word_index == 0 ? key.leading.high | key.peer_high >> 32 : row.get_last_key_word();
  return std::array{key.leading.high, key.leading.low, key.peer_high, key.peer_low,
                    row.get_last_key_word()}[word_index];
}

// Sorts `entries`, whose rows have equal key words before `word_index`.
template <uint64_t kIpVersion>
void sort_entries(const RunRow* rows, std::span<SortEntry> entries, const SortEntry* entries_end,
                  size_t word_index) {
  constexpr size_t kWordCount = kIpVersion == 4 ? 2 : 5;
  for (SortEntry& entry : entries) {
    if (entries_end - &entry > std::ptrdiff_t{kSortPrefetchDistance})
      __builtin_prefetch(
          &rows[static_cast<uint32_t>((&entry)[kSortPrefetchDistance])].conversation.transport);
    const auto row_index = static_cast<uint32_t>(entry);
    entry = SortEntry{get_key_word<kIpVersion>(rows[row_index], word_index)} << 64 | row_index;
  }
  boost::sort::pdqsort_branchless(entries.begin(), entries.end());
  for (size_t begin = 0, end = 0; word_index + 1 < kWordCount && begin < entries.size();
       begin = end) {
    while (end < entries.size() && entries[end] >> 64 == entries[begin] >> 64) ++end;
    if (end - begin > 1)
      sort_entries<kIpVersion>(rows, entries.subspan(begin, end - begin), entries_end,
                               word_index + 1);
  }
}

}  // namespace

void sort_run_rows(std::span<RunRow> rows, std::span<RunRow*> output) {
  std::vector<SortEntry> entries;
  reserve_huge_pages(entries, rows.size());
  entries.resize(rows.size());
  size_t ipv4_count = 0;
  for (size_t index = 0, ipv6_begin = rows.size(); index < rows.size(); ++index)
    entries[rows[index].conversation.leading.ip_version == 4 ? ipv4_count++ : --ipv6_begin] = index;
  const SortEntry* end = entries.data() + entries.size();
  sort_entries<4>(rows.data(), std::span(entries).first(ipv4_count), end, 0);
  sort_entries<6>(rows.data(), std::span(entries).subspan(ipv4_count), end, 0);
  std::ranges::transform(entries, output.begin(),
                         [&](SortEntry entry) { return &rows[static_cast<uint32_t>(entry)]; });
}

}  // namespace flowstitch::collector
