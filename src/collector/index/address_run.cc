#include "collector/index/address_run.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <utility>

namespace flowstitch::collector {
namespace {

struct DictionaryEntryTotals {
  GroupTotals totals{};
  uint32_t record_count = 0;
};

// By Endpoint and dictionary index.
std::array<std::vector<DictionaryEntryTotals>, 2> sum_by_dictionary_entry(MergedBatch& batch) {
  std::array<std::vector<DictionaryEntryTotals>, 2> sums;
  const uint32_t record_count = batch.get_row_count();
  std::vector<uint32_t> flow_rows;
  std::vector<uint32_t> all_rows;
  std::array<ValueBlock, 3> columns;
  auto& [packets, bytes, indexes] = columns;
  for (uint32_t begin = 0; begin < record_count; begin += kBlockSize) {
    const uint32_t end = std::min(begin + kBlockSize, record_count);
    all_rows.resize(end - begin);
    for (uint32_t row = begin; row < end; ++row) all_rows[row - begin] = row;
    batch.select_rows(begin, end, flow_rows);
    if (!flow_rows.empty()) {
      batch.read_values(Field::kPackets, flow_rows, packets);
      batch.read_values(Field::kBytes, flow_rows, bytes);
    }
    for (const Endpoint endpoint : kEndpoints) {
      std::vector<DictionaryEntryTotals>& entries = sums[static_cast<size_t>(endpoint)];
      entries.resize(batch.get_dictionary(endpoint).get_size());
      batch.read_values(get_address_field(endpoint), all_rows, indexes);
      for (uint32_t row = begin; row < end; ++row) ++entries[indexes[row - begin]].record_count;
      for (size_t index = 0; index < flow_rows.size(); ++index) {
        entries[indexes[flow_rows[index] - begin]].totals += {1, packets[index], bytes[index]};
      }
    }
  }
  return sums;
}

}  // namespace

struct AddressRun::IdMaps {
  absl::flat_hash_map<uint32_t, uint32_t> ipv4;
  absl::flat_hash_map<std::pair<uint64_t, uint64_t>, uint32_t> ipv6;
};

AddressRun::AddressRun(size_t first_batch_index)
    : first_batch_index_(first_batch_index), id_maps_(std::make_unique<IdMaps>()) {}

AddressRun::~AddressRun() = default;

std::vector<uint32_t> AddressRun::assign_ids(const AddressDictionary& dictionary) {
  std::vector<NumericAddress> addresses(dictionary.get_size());
  dictionary.read_all(addresses.data());
  std::vector<uint32_t> ids(addresses.size());
  for (size_t index = 0; index < addresses.size(); ++index) {
    const NumericAddress& later = addresses[std::min(index + kPrefetchDistance, ids.size() - 1)];
    later.ip_version == 4 ? id_maps_->ipv4.prefetch(later.high >> 32)
                          : id_maps_->ipv6.prefetch({later.high, later.low});
    const NumericAddress& address = addresses[index];
    const auto new_id = static_cast<uint32_t>(summaries_.size());
    ids[index] =
        address.ip_version == 4
            ? id_maps_->ipv4.try_emplace(address.high >> 32, new_id).first->second
            : id_maps_->ipv6.try_emplace({address.high, address.low}, new_id).first->second;
    if (ids[index] == new_id) summaries_.push_back({address});
  }
  return ids;
}

void AddressRun::add_batch(MergedBatch& batch) {
  const auto sums = sum_by_dictionary_entry(batch);
  auto& endpoint_ids = batch_ids_.emplace_back();
  for (size_t endpoint = 0; endpoint < kEndpoints.size(); ++endpoint) {
    const std::vector<uint32_t>& ids = endpoint_ids[endpoint] =
        assign_ids(batch.get_dictionary(kEndpoints[endpoint]));
    dictionary_entry_count_ += ids.size();
    for (size_t index = 0; index < ids.size(); ++index) {
      prefetch_summary(ids, index);
      AddressSummary& summary = summaries_[ids[index]];
      summary.record_count += sums[endpoint][index].record_count;
      summary.totals[endpoint] += sums[endpoint][index].totals;
      ++summary.dictionary_count;
    }
  }
}

size_t AddressRun::estimate_memory_bytes() const {
  constexpr size_t kBytesPerAddress = 2 * sizeof(AddressSummary);
  constexpr size_t kBytesPerDictionaryEntry = 12;
  return summaries_.size() * kBytesPerAddress + dictionary_entry_count_ * kBytesPerDictionaryEntry;
}

std::vector<uint32_t> AddressRun::sort_ids() const {
  std::vector<uint64_t> ipv4;
  ipv4.reserve(id_maps_->ipv4.size());
  for (const auto& [address, id] : id_maps_->ipv4) ipv4.push_back(uint64_t{address} << 32 | id);
  std::ranges::sort(ipv4);
  std::vector<std::pair<std::pair<uint64_t, uint64_t>, uint32_t>> ipv6(id_maps_->ipv6.begin(),
                                                                       id_maps_->ipv6.end());
  std::ranges::sort(ipv6);
  std::vector<uint32_t> ids(ipv4.begin(), ipv4.end());
  for (const auto& [address, id] : ipv6) ids.push_back(id);
  return ids;
}

}  // namespace flowstitch::collector
