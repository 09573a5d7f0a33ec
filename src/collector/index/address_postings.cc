#include "collector/index/address_postings.h"

#include <algorithm>
#include <utility>

#include "collector/index/flow_rollup.h"
#include "collector/index/varint.h"

namespace flowstitch::collector {
namespace {

// Turns kDiscardHop and kNoRouter into small numbers.
constexpr RouterId kStoredHopOffset = 2;
constexpr uint64_t kHasUnprovenBytesBit = 4;  // Between the status and the version.

FlowRow read_flow_copy(const SortKey& key, PostingType type, Epoch epoch, int64_t epoch_us,
                       ByteCursor& cursor) {
  FlowRow flow{.epoch = epoch};
  flow.key.ip_version = key.high;
  flow.key.src_addr = NumericAddress{key.high, key.middle, key.low}.get_bytes();
  const size_t address_size = get_address_bit_count(key.high) / 8;
  std::copy_n(cursor.read_bytes(address_size), address_size, flow.key.dst_addr.begin());
  if (type == PostingType::kDestinationCopy) std::swap(flow.key.src_addr, flow.key.dst_addr);
  flow.key.src_port = cursor.read_value<uint16_t>();
  flow.key.dst_port = cursor.read_value<uint16_t>();
  flow.key.protocol = cursor.read_value<uint8_t>();
  flow.tcp_flags = cursor.read_value<uint8_t>();
  for (RouterId* hop : {&flow.context.previous, &flow.context.router, &flow.context.next}) {
    *hop = read_varint(cursor) - kStoredHopOffset;
  }
  const uint64_t version_and_status = read_varint(cursor);
  flow.version = version_and_status >> 3;
  if ((version_and_status & kHasUnprovenBytesBit) != 0) flow.unproven_bytes = read_varint(cursor);
  flow.status = static_cast<RecordStatus>(version_and_status & 3);
  flow.merged_packets = flow.counters.packets = read_varint(cursor);
  flow.merged_bytes = flow.counters.bytes = read_varint(cursor);
  const uint64_t first_us = epoch * epoch_us + read_varint(cursor);
  flow.counters.first_us = static_cast<int64_t>(first_us);
  flow.counters.last_us = static_cast<int64_t>(first_us + read_varint(cursor));
  return flow;
}

// The postings of any number of addresses in one epoch.
struct EpochPostings {
  std::vector<bool> is_batch_read;
  std::vector<std::pair<size_t, FlowRow>> copies;  // Each with its batch index.

  void add_batch(size_t index) {
    if (index >= is_batch_read.size()) is_batch_read.resize(index + 1);
    is_batch_read[index] = true;
  }

  AddressRows list_rows() const {
    AddressRows rows;
    for (uint32_t index = 0; index < is_batch_read.size(); ++index) {
      if (is_batch_read[index]) rows.batch_indexes.push_back(index);
    }
    for (const auto& [index, flow] : copies) {
      if (index >= is_batch_read.size() || !is_batch_read[index]) rows.flows.push_back(flow);
    }
    // A flow has two copies if both of its addresses are in the ranges.
    std::ranges::sort(rows.flows, {}, [](const FlowRow& flow) {
      return std::pair(flow.context.router, make_numeric_key(flow.key));
    });
    rows.flows.erase(std::unique(rows.flows.begin(), rows.flows.end()), rows.flows.end());
    return rows;
  }
};

// `rows` has one element for each of `epochs`.
void read_revisions(const IndexFile& file, std::span<const EpochIdentity> epochs,
                    std::span<AddressRows> rows) {
  const std::array keys = {
      SortKeyRange{make_rollup_key(TableId::kRevisions, {epochs.front().epoch}),
                   make_rollup_key(TableId::kRevisions, {epochs.back().epoch})}};
  for (SortedFileCursor entries(file.get_entries(), keys); entries.read_entry();) {
    const auto identity =
        std::ranges::find(epochs, get_rollup_values(entries.get_key())[0], &EpochIdentity::epoch);
    if (identity == epochs.end()) continue;
    rows[identity - epochs.begin()].revision =
        ByteCursor(entries.get_value()).read_value<uint64_t>();
  }
}

}  // namespace

void append_flow_copy(const FlowRow& flow, PostingType type, int64_t epoch_us,
                      std::string& output) {
  const IpAddress& other = type == PostingType::kSourceCopy ? flow.key.dst_addr : flow.key.src_addr;
  output.append(reinterpret_cast<const char*>(other.data()),
                get_address_bit_count(flow.key.ip_version) / 8);
  append_value(flow.key.src_port, output);
  append_value(flow.key.dst_port, output);
  append_value(flow.key.protocol, output);
  append_value(flow.tcp_flags, output);
  for (const RouterId hop : {flow.context.previous, flow.context.router, flow.context.next}) {
    append_varint(static_cast<RouterId>(hop + kStoredHopOffset), output);
  }
  append_varint(uint64_t{flow.version} << 3 | (flow.unproven_bytes > 0 ? kHasUnprovenBytesBit : 0) |
                    static_cast<uint64_t>(flow.status),
                output);
  if (flow.unproven_bytes > 0) append_varint(flow.unproven_bytes, output);
  append_varint(flow.counters.packets, output);
  append_varint(flow.counters.bytes, output);
  // Both differences are modulo 2^64, so any time can be stored.
  const auto first_us = static_cast<uint64_t>(flow.counters.first_us);
  append_varint(first_us - flow.epoch * epoch_us, output);
  append_varint(flow.counters.last_us - first_us, output);
}

std::optional<std::vector<AddressRows>> find_address_rows(const IndexFile& file,
                                                          std::span<const EpochIdentity> epochs,
                                                          std::span<const SortKeyRange> ranges,
                                                          bool uses_copies) {
  const Epoch hour_begin = get_hour_begin(epochs.front().epoch);
  std::array<std::optional<EpochPostings>, kEpochsPerHour> hour_postings;
  for (const EpochIdentity& identity : epochs) hour_postings[identity.epoch - hour_begin].emplace();
  size_t copy_count = 0;
  for (SortedFileCursor entries(file.get_entries(), ranges); entries.read_entry();) {
    for (ByteCursor cursor(entries.get_value()); cursor.get_remaining_size() > 0;) {
      const size_t epoch_offset = cursor.read_value<uint8_t>() % kEpochsPerHour;
      std::optional<EpochPostings>& postings = hour_postings[epoch_offset];
      size_t batch_index = 0;
      for (uint64_t count = read_varint(cursor); count > 0; --count) {
        const uint64_t posting = read_varint(cursor);
        const auto type = static_cast<PostingType>(posting % (1 << kPostingTypeWidth));
        batch_index += posting >> kPostingTypeWidth;
        if (postings && (type == PostingType::kBatch || !uses_copies))
          postings->add_batch(batch_index);
        if (type < PostingType::kSourceCopy) continue;
        const FlowRow flow = read_flow_copy(entries.get_key(), type, hour_begin + epoch_offset,
                                            file.get_epoch_us(), cursor);
        if (!postings || !uses_copies) continue;
        if (++copy_count > kMaxCollectedCopyCount) return std::nullopt;
        postings->copies.emplace_back(batch_index, flow);
      }
    }
  }
  std::vector<AddressRows> rows;
  for (const EpochIdentity& identity : epochs) {
    rows.push_back(hour_postings[identity.epoch - hour_begin]->list_rows());
  }
  if (!std::ranges::all_of(rows, std::ranges::empty, &AddressRows::batch_indexes))
    read_revisions(file, epochs, rows);
  return rows;
}

}  // namespace flowstitch::collector
