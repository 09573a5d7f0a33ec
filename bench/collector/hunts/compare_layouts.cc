// Stores the rows of a run in four layouts, with the encoders of runs. Prints the bytes per row,
// and for each hunt the blocks and megabytes that it must read. See journal/sorted-runs.md.
//   compare_layouts RUN_FILE EPOCH_COUNT SEED RECORDS_PER_EPOCH
#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "bench/collector/hunts/skewed_flows.h"
#include "collector/runs/block_decoder.h"
#include "collector/runs/block_encoder.h"
#include "collector/runs/run.h"
#include "common/base/parallel.h"

namespace flowstitch::collector {
namespace {

constexpr ThreadOptions kThreads{4};

struct Hunt {
  std::string name;
  std::vector<std::pair<uint32_t, uint32_t>> ranges;  // Of IPv4 addresses, ascending.

  bool has_address(const NumericAddress& address) const {
    const auto range = std::ranges::lower_bound(ranges, address.high >> 32, {},
                                                &std::pair<uint32_t, uint32_t>::second);
    return address.ip_version == 4 && range != ranges.end() && range->first <= address.high >> 32;
  }
};

std::vector<Hunt> list_hunts(const SkewedWorkload& workload) {
  const auto make_prefix = [](const char* name, uint32_t host, uint32_t host_mask) {
    return Hunt{name, {{host & ~host_mask, host | host_mask}}};
  };
  std::vector hunts = {make_prefix("command_server", kCommandServer, 0),
                       make_prefix("net24", workload.get_client(20'000'001), 0xFF),
                       make_prefix("busy_server", workload.get_server(109), 0),
                       make_prefix("net16", workload.get_client(123'456), 0xFFFF)};
  for (const size_t size : {10'000, 100'000}) {
    Hunt& hunt = hunts.emplace_back(Hunt{fmt::format("list{}", size)});
    for (const uint32_t host : workload.make_block_list(size)) hunt.ranges.emplace_back(host, host);
    std::ranges::sort(hunt.ranges);
  }
  return hunts;
}

std::vector<RunRow> read_rows(const Run& run, size_t epoch_count) {
  std::vector<RunRow> result;
  result.reserve(run.get_row_count(RunOrder::kByServer));
  const auto decoder = std::make_unique<BlockDecoder>();
  for (const StripeEntry& entry : run.list_stripes(RunOrder::kByServer)) {
    StripeReader stripe(run.get_file(), RunOrder::kByServer, entry);
    for (const uint32_t block : stripe.list_blocks()) {
      decoder->open_block(stripe, block, run.get_scale());
      const BlockColumns& columns = decoder->decode_groups(ColumnGroup::kEpochs);
      std::vector<uint32_t> rows;
      for (uint32_t row = 0; row < decoder->get_row_count(); ++row) {
        if (columns.epoch_offsets[row] < epoch_count) rows.push_back(row);
      }
      decoder->append_rows(rows, result);
    }
  }
  return result;
}

void swap_addresses(RunRow& row) {
  Conversation& key = row.conversation;
  std::swap(key.leading.high, key.peer_high);
  std::swap(key.leading.low, key.peer_low);
}

enum class Content { kRecords, kFlows, kPostings };

struct OrderCost {
  double bytes = 0;
  // By hunt: the blocks with a matching leading address, and those with any matching address.
  std::vector<std::array<double, 2>> block_counts, read_bytes;
};

// `is_swapped(row)` says whether the client leads. Postings are the distinct pairs of addresses.
OrderCost build_order(std::vector<RunRow>& rows,
                      const std::function<bool(const RunRow&)>& is_swapped, Content content,
                      const EpochScale& scale, std::span<const Hunt> hunts) {
  std::vector<bool> was_swapped(rows.size());
  for (size_t index = 0; index < rows.size(); ++index) {
    if ((was_swapped[index] = is_swapped(rows[index]))) swap_addresses(rows[index]);
  }
  std::vector<RunRow*> sorted(rows.size());
  sort_run_rows(rows, sorted);
  if (content == Content::kPostings) {
    const auto get_pair = [](const RunRow* row) {
      return std::pair(row->conversation.leading, row->conversation.get_peer());
    };
    sorted.erase(std::ranges::unique(sorted, {}, get_pair).begin(), sorted.end());
  }
  OrderCost cost{0, decltype(cost.block_counts)(hunts.size()),
                 decltype(cost.block_counts)(hunts.size())};
  std::mutex mutex;
  run_tasks(
      (sorted.size() + kRunBlockRowCount - 1) / kRunBlockRowCount, kThreads,
      [&](size_t index, size_t /*thread_index*/) {
        std::span block = std::span(sorted).subspan(index * kRunBlockRowCount);
        block = block.first(std::min<size_t>(block.size(), kRunBlockRowCount));
        const EncodedGroups groups = encode_run_block(
            block, content == Content::kRecords ? RunOrder::kByServer : RunOrder::kByClient, scale);
        double size = 0;
        for (size_t group = 0; group < groups.size(); ++group) {
          using enum ColumnGroup;
          const GroupMask kept =
              get_group_bit(kLeadingAddresses) | get_group_bit(kRowTypes) | get_group_bit(kPeers);
          if (content != Content::kPostings || (kept >> group & 1) != 0)
            size += groups[group].size();
        }
        std::vector<std::array<bool, 2>> matches(hunts.size());
        for (size_t hunt = 0; hunt < hunts.size(); ++hunt) {
          for (const RunRow* row : block) {
            matches[hunt][0] =
                matches[hunt][0] || hunts[hunt].has_address(row->conversation.leading);
            matches[hunt][1] = matches[hunt][1] || matches[hunt][0] ||
                               hunts[hunt].has_address(row->conversation.get_peer());
          }
        }
        const std::lock_guard lock(mutex);
        cost.bytes += size;
        for (size_t entry = 0; entry < 2 * hunts.size(); ++entry) {
          cost.block_counts[entry / 2][entry % 2] += matches[entry / 2][entry % 2];
          cost.read_bytes[entry / 2][entry % 2] += matches[entry / 2][entry % 2] * size;
        }
      });
  for (size_t index = 0; index < rows.size(); ++index) {
    if (was_swapped[index]) swap_addresses(rows[index]);
  }
  return cost;
}

void compare_layouts(const Run& run, size_t epoch_count, const SkewedWorkload& workload) {
  std::vector<RunRow> rows = read_rows(run, epoch_count);
  const std::vector<Hunt> hunts = list_hunts(workload);
  absl::flat_hash_map<uint64_t, uint32_t> row_counts;  // By the hash of an address.
  for (const RunRow& row : rows) {
    for (const NumericAddress& address : {row.conversation.leading, row.conversation.get_peer()})
      ++row_counts[hash_address(0, address)];
  }
  const auto is_client_busier = [&](const RunRow& row) {
    return row_counts[hash_address(0, row.conversation.get_peer())] >
           row_counts[hash_address(0, row.conversation.leading)];
  };
  const auto is_request = [](const RunRow& row) { return !row.is_reply; };
  const auto print_layout = [&](const char* name,
                                const std::function<bool(const RunRow&)>& is_swapped,
                                Content second_content) {
    const OrderCost first =
        build_order(rows, is_swapped, Content::kRecords, run.get_scale(), hunts);
    const OrderCost second =
        build_order(rows, std::not_fn(is_swapped), second_content, run.get_scale(), hunts);
    fmt::print("{}: {:.1f} + {:.1f} bytes per row", name, first.bytes / rows.size(),
               second.bytes / rows.size());
    const bool follows_postings = second_content == Content::kPostings;
    for (size_t hunt = 0; hunt < hunts.size(); ++hunt) {
      fmt::print("; {} {:.0f} blocks {:.1f} MB", hunts[hunt].name,
                 first.block_counts[hunt][follows_postings] + second.block_counts[hunt][0],
                 (first.read_bytes[hunt][follows_postings] + second.read_bytes[hunt][0]) / 1e6);
    }
    fmt::print("\n");
  };
  print_layout("by source and by destination", is_request, Content::kFlows);
  print_layout("by source, with postings", is_request, Content::kPostings);
  print_layout("by the busier address, with postings", is_client_busier, Content::kPostings);
  print_layout(
      "by server and by client", [](const RunRow& /*row*/) { return false; }, Content::kFlows);
}

}  // namespace
}  // namespace flowstitch::collector

int main(int argument_count, char** arguments) {
  using namespace flowstitch::collector;
  const std::vector<std::string> values(arguments + 1, arguments + argument_count);
  compare_layouts(Run(open_run_file(values.at(0))), std::stoull(values.at(1)),
                  {.seed = std::stoull(values.at(2)), .record_count = std::stoull(values.at(3))});
}
