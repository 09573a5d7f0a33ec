#include "collector/index/flow_rollup.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <map>

#include "collector/index/prefix_counter.h"
#include "collector/index/varint.h"
#include "collector/merge/merged_batch.h"
#include "common/base/cancellation.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kListedPrefixCount = 512;

void sum_group_totals(const SortKey& /*key*/, std::span<const std::string_view> values,
                      std::string& output) {
  GroupTotals totals{};
  for (const std::string_view value : values) totals += decode_group_totals(value);
  append_group_totals(totals, output);
}

class FlowRollupBuilder {
 public:
  void add_rows(RowChunk& chunk, RowSelection rows) {
    std::array<ValueBlock, 6> columns;
    auto& [protocols, packets, bytes, values, previous_hops, next_hops] = columns;
    chunk.read_values(Field::kProtocol, rows, protocols);
    chunk.read_values(Field::kPackets, rows, packets);
    chunk.read_values(Field::kBytes, rows, bytes);
    for (ProtocolTable& table : protocol_tables_) {
      chunk.read_values(table.field, rows, values);
      for (size_t index = 0; index < rows.size(); ++index) {
        std::vector<GroupTotals>& totals = table.totals[static_cast<uint8_t>(protocols[index])];
        const size_t value = static_cast<uint16_t>(values[index]);
        if (value >= totals.size()) totals.resize(value + 1);
        totals[value] += {1, packets[index], bytes[index]};
      }
    }
    for (const Endpoint endpoint : kEndpoints) {
      chunk.read_addresses(endpoint, rows, addresses_.data());
      prefixes_[static_cast<size_t>(endpoint)].add_flows(std::span(addresses_).first(rows.size()),
                                                         packets, bytes);
    }
    chunk.read_values(Field::kRouter, rows, values);
    chunk.read_values(Field::kPrevious, rows, previous_hops);
    chunk.read_values(Field::kNext, rows, next_hops);
    for (size_t index = 0; index < rows.size(); ++index) {
      const Context context{.previous = static_cast<RouterId>(previous_hops[index]),
                            .router = static_cast<RouterId>(values[index]),
                            .next = static_cast<RouterId>(next_hops[index])};
      contexts_[context.pack()] += {1, packets[index], bytes[index]};
    }
  }

  void add_totals(const FlowRollupBuilder& other) {
    for (size_t index = 0; ProtocolTable & table : protocol_tables_) {
      const ProtocolTable& other_table = other.protocol_tables_[index++];
      for (size_t protocol = 0; protocol < table.totals.size(); ++protocol) {
        std::vector<GroupTotals>& totals = table.totals[protocol];
        const std::vector<GroupTotals>& added = other_table.totals[protocol];
        totals.resize(std::max(totals.size(), added.size()));
        for (size_t value = 0; value < added.size(); ++value) totals[value] += added[value];
      }
    }
    for (const auto& [context, totals] : other.contexts_) contexts_[context] += totals;
  }

  void list_entries(Epoch epoch, const FlowEntryHandler& handle_entry) const {
    const auto add_entry = [&](TableId table, const RollupValues& values,
                               const GroupTotals& totals) {
      if (totals.flow_count > 0) handle_entry(make_rollup_key(table, values), totals);
    };
    for (const ProtocolTable& table : protocol_tables_) {
      for (uint64_t protocol = 0; protocol < table.totals.size(); ++protocol) {
        for (uint64_t value = 0; value < table.totals[protocol].size(); ++value) {
          add_entry(table.id,
                    table.id == TableId::kProtocols ? RollupValues{epoch, protocol, value}
                                                    : RollupValues{protocol, value},
                    table.totals[protocol][value]);
        }
      }
    }
    for (const auto& [context, totals] :
         std::map<uint64_t, GroupTotals>(contexts_.begin(), contexts_.end())) {
      add_entry(TableId::kContexts,
                {context >> 32, context >> 16 & UINT16_MAX, context & UINT16_MAX}, totals);
    }
  }

  // The first of `builders` has the totals of all.
  static void list_prefix_entries(std::span<const FlowRollupBuilder> builders,
                                  const FlowEntryHandler& handle_entry) {
    GroupTotals all_flows{};
    for (const auto& [context, totals] : builders[0].contexts_) all_flows += totals;
    for (const TableId table : {TableId::kSourcePrefixes, TableId::kDestinationPrefixes}) {
      std::vector<const PrefixCounter*> counters;
      for (const FlowRollupBuilder& builder : builders) {
        counters.push_back(&builder.prefixes_[table == TableId::kDestinationPrefixes]);
      }
      const auto [prefixes, is_truncated] =
          PrefixCounter::list_largest(counters, kListedPrefixCount);
      handle_entry(make_rollup_key(table, {0, !is_truncated}), all_flows);
      for (const PrefixTotals& prefix : prefixes) {
        handle_entry(make_rollup_key(table, {prefix.code, prefix.is_exact}), prefix.totals);
      }
    }
  }

 private:
  struct ProtocolTable {
    TableId id;
    Field field;
    std::array<std::vector<GroupTotals>, 256> totals;  // By protocol and the value in `field`.
  };

  std::array<ProtocolTable, 3> protocol_tables_ = {{{TableId::kProtocols, Field::kTcpFlags},
                                                    {TableId::kSourcePorts, Field::kSrcPort},
                                                    {TableId::kDestinationPorts, Field::kDstPort}}};
  absl::flat_hash_map<uint64_t, GroupTotals> contexts_;  // By Context::pack.
  std::array<PrefixCounter, kEndpoints.size()> prefixes_;
  std::array<NumericAddress, kBlockSize> addresses_;
};

}  // namespace

const IndexKind kFlowRollup{
    .name = "flow.rollup", .version = 2, .combine_values = sum_group_totals, .min_version = 1};

void append_group_totals(const GroupTotals& totals, std::string& output) {
  for (const uint64_t value : {totals.flow_count, totals.packets, totals.bytes}) {
    append_varint(value, output);
  }
}

GroupTotals decode_group_totals(std::string_view value) {
  ByteCursor cursor(value);
  return {read_varint(cursor), read_varint(cursor), read_varint(cursor)};
}

void list_flow_entries(const MergedEpoch& epoch, const ThreadOptions& threads,
                       const std::stop_token& stop, const FlowEntryHandler& handle_entry) {
  std::vector<FlowRollupBuilder> builders(threads.thread_count);
  run_tasks(epoch.get_batch_count(), threads, [&](size_t index, size_t thread_index) {
    FlowRollupBuilder& builder = builders[thread_index];
    check_not_cancelled(stop);
    epoch.visit_batch(index, RowKind::kFlows, [&](RowChunk& chunk) {
      chunk.visit_blocks([&](RowSelection rows) { builder.add_rows(chunk, rows); });
    });
  });
  for (const FlowRollupBuilder& other : std::span(builders).subspan(1))
    builders[0].add_totals(other);
  builders[0].list_entries(epoch.get_epoch(), handle_entry);
  FlowRollupBuilder::list_prefix_entries(builders, handle_entry);
}

void write_flow_rollup(const MergedEpoch& epoch, const ThreadOptions& threads,
                       const std::stop_token& stop, SortedFileWriter& writer) {
  std::string value;
  list_flow_entries(epoch, threads, stop, [&](const SortKey& key, const GroupTotals& totals) {
    value.clear();
    append_group_totals(totals, value);
    writer.add_entry(key, value);
  });
}

}  // namespace flowstitch::collector
