#include "collector/query/hunt_matcher.h"

#include <algorithm>

#include "collector/query/request/query_parser.h"
#include "collector/query/scan/chunk_filter.h"
#include "collector/rows/row_list.h"
#include "common/hunt/packed_ranges.h"

namespace flowstitch::collector {
namespace {

constexpr int kWordsPerListedAddress = 4;
constexpr int kListedAddressesPerFrame = 2048;

NumericAddress get_row_address(const FlowRow& row, Field field) {
  return make_numeric_address(field == Field::kSrcAddr ? row.key.src_addr : row.key.dst_addr,
                              row.key.ip_version);
}

bool is_listed(const PrefixSet& prefixes, const NumericAddress& address) {
  if (!prefixes.may_contain(address)) return false;
  const auto range =
      std::ranges::lower_bound(prefixes.get_ranges(), address, {}, &AddressRange::last);
  return range != prefixes.get_ranges().end() && range->first <= address;
}

ApiRequest make_query_request(const pb::Hunt& hunt, const EpochRange& range) {
  if (hunt.max_hits() < 1 || hunt.max_hits() > kMaxHitCount) {
    throw InputError("max_hits must be from 1 to {}", kMaxHitCount);
  }
  ApiRequest request{.parameters = {{"top", std::to_string(hunt.max_hits())}}};
  set_epoch_range(request, range);
  const auto add_parameter = [&](const char* name, const std::string& value) {
    if (!value.empty()) request.parameters.emplace(name, value);
  };
  add_parameter("filter", hunt.filter());
  add_parameter("distinct", hunt.distinct());
  if (hunt.min_distinct() > 0) add_parameter("min_distinct", std::to_string(hunt.min_distinct()));
  if (!hunt.group_by().empty() || !hunt.distinct().empty() || hunt.min_flows() > 1) {
    add_parameter("group_by", "epoch");
    add_parameter("group_by", hunt.group_by());
  }
  return request;
}

AddressTest parse_hunt_list(const pb::Hunt& hunt) {
  const std::string side = hunt.prefix_list().empty() ? "address" : hunt.prefix_list();
  if (side != "address" && side != "src_addr" && side != "dst_addr") {
    throw InputError("prefix_list '{:.60}' is not address, src_addr or dst_addr", side);
  }
  return {PrefixSet(unpack_ranges(hunt.list())), side != "dst_addr", side != "src_addr"};
}

Hunt make_invalid_hunt(const InputError& error) {
  return {.query = {.source = {.filter = make_disjunction({})}, .order = RowOrder()},
          .error = error.what()};
}

}  // namespace

bool Hunt::reaches_thresholds(const ResultRow& result) const {
  return std::max<uint64_t>(result.derived.flow_count, 1) >= min_totals.flow_count &&
         result.row.counters.packets >= min_totals.packets &&
         result.row.counters.bytes >= min_totals.bytes;
}

std::optional<NumericAddress> Hunt::find_listed_address(const FlowRow& row) const {
  std::optional<NumericAddress> lowest;
  const auto test_field = [&](Field field) {
    const NumericAddress address = get_row_address(row, field);
    if (is_listed(list->prefixes, address)) lowest = std::min(address, lowest.value_or(address));
  };
  if (list->matches_source) test_field(Field::kSrcAddr);
  if (list->matches_destination) test_field(Field::kDstAddr);
  return lowest;
}

uint64_t Hunt::hash_flow_group(const FlowRow& row, uint64_t seed) const {
  ResultRow group{row};
  if (routes) query.source.routes.add_values(query.fields, {&group, 1});
  return hash_group(group, seed);
}

uint64_t Hunt::hash_group(const ResultRow& group, uint64_t seed) const {
  for (const KeyField& key : query.grouping.keys) {
    if (is_address_field(key.field)) {
      NumericAddress address = get_row_address(group.row, key.field);
      clear_host_bits(key.prefix_lengths, {&address, 1});
      seed = hash_address(seed, address);
    } else {
      seed = mix_hash(seed, get_field_value(key.field, group.row, group.derived));
    }
  }
  return seed;
}

Hunt parse_hunt(const pb::Hunt& message, const EpochRange& range, const Deployment& deployment,
                int64_t now_us) {
  try {
    Hunt hunt{parse_query(make_query_request(message, range), RowKind::kFlows, deployment, now_us)};
    std::erase(hunt.query.fields, Field::kIngressRouters);  // They would need the epoch's report.
    for (const Field field : list_tested_fields(hunt.query.source.filter)) {
      std::vector<Field>& fields = hunt.query.fields;
      if (is_route_field(field) && !hunt.query.has_groups() &&
          std::ranges::count(fields, field) == 0)
        fields.push_back(field);
    }
    if (message.has_list()) hunt.list = parse_hunt_list(message);
    hunt.min_totals = {message.min_flows(), message.min_packets(), message.min_bytes()};
    return hunt;
  } catch (const InputError& error) {
    return make_invalid_hunt(error);
  }
}

void attach_hunt_routes(const ApiContext& context, ApiRequest& request, Hunt& hunt) {
  try {
    hunt.routes = attach_routes(context, request, hunt.query);
  } catch (const InputError& error) {
    hunt = make_invalid_hunt(error);
  }
}

HuntMatcher::HuntMatcher(const Hunt& hunt, const pb::HuntRequest& request, size_t thread_count,
                         size_t memory_limit_bytes)
    : hunt_(hunt),
      request_(request),
      layout_(hunt.query.grouping, request.hash_seed()),
      table_(layout_, memory_limit_bytes),
      writers_(thread_count, GroupWriter(table_)),
      frame_readers_(thread_count, GroupFrameReader(table_)),
      flow_hits_(*hunt.query.order, hunt.query.limit) {}

void HuntMatcher::add_rows(std::span<const FlowRow> rows, size_t thread_index) {
  std::vector<FlowRow> candidates;
  const uint32_t partition_count = request_.partition_count();
  if (hunt_.list || partition_count > 1) {
    std::ranges::copy_if(rows, std::back_inserter(candidates), [&](const FlowRow& row) {
      return (!hunt_.list || hunt_.find_listed_address(row)) &&
             (partition_count <= 1 ||
              hunt_.hash_flow_group(row, request_.hash_seed()) % partition_count ==
                  request_.partition());
    });
    rows = candidates;
  }
  if (rows.empty()) return;
  RowList list(rows);
  FieldReader reader(list, nullptr, &hunt_.query.source.routes);
  filter_chunk(reader, hunt_.query.source.filter,
               [&](RowSelection selection) { add_matches(reader, selection, thread_index); });
}

void HuntMatcher::add_matches(FieldReader& reader, RowSelection selection, size_t thread_index) {
  const bool has_groups = hunt_.query.has_groups();
  if (has_groups && !has_overflowed()) writers_[thread_index].add_rows(reader, selection);
  const bool needs_addresses = has_groups && hunt_.list && !has_overflowed();
  GroupTotals totals{};
  uint64_t hit_count = 0;
  std::vector<std::pair<uint64_t, NumericAddress>> addresses;
  for (const FlowRow& row : reader.get_chunk().read_rows(selection, {})) {
    totals += {1, row.counters.packets, row.counters.bytes};
    if (needs_addresses) {
      addresses.emplace_back(hunt_.hash_flow_group(row, request_.hash_seed()),
                             hunt_.find_listed_address(row).value());
    } else if (!has_groups && hunt_.reaches_thresholds({row})) {
      ++hit_count;
      flow_hits_.add_row({row});
    }
  }
  const std::lock_guard lock(mutex_);
  totals_ += totals;
  flow_hit_count_ += hit_count;
  for (const auto& [group_hash, address] : addresses) add_listed_address(group_hash, address);
}

void HuntMatcher::add_listed_address(uint64_t group_hash, const NumericAddress& address) {
  NumericAddress& lowest = listed_addresses_.try_emplace(group_hash, address).first->second;
  lowest = std::min(lowest, address);
}

void HuntMatcher::flush_groups() {
  for (size_t index = 0; index < writers_.size(); ++index) {
    GroupWriter::flush_buffers(writers_, index);
  }
}

void HuntMatcher::write_frames(const ByteSink& sink) {
  std::string frames;
  for (const ResultRow& hit : flow_hits_.take_rows()) {
    append_shard_row_frames({&hit.row, 1}, RowKind::kFlows, frames);
  }
  pb::HuntShardSummary summary;
  const auto write_summary = [&] {
    append_frame(FrameType::kSummary, summary.SerializeAsString(), frames);
    sink(std::exchange(frames, {}));
    summary.Clear();
  };
  if (!has_overflowed()) {
    write_group_frames(table_, sink);
    for (const auto& [group_hash, address] : listed_addresses_) {
      for (const uint64_t word : {group_hash, address.ip_version, address.high, address.low}) {
        summary.add_listed_addresses(word);
      }
      if (summary.listed_addresses_size() == kListedAddressesPerFrame * kWordsPerListedAddress) {
        write_summary();
      }
    }
  }
  summary.set_is_last(true);
  summary.set_has_overflowed(has_overflowed());
  summary.set_flows(totals_.flow_count);
  summary.set_packets(totals_.packets);
  summary.set_bytes(totals_.bytes);
  summary.set_hit_count(flow_hit_count_);
  write_summary();
}

void HuntMatcher::add_shard_hits(std::span<const FlowRow> rows) {
  for (const FlowRow& row : rows) flow_hits_.add_row({row});
}

bool HuntMatcher::read_shard_frame(FrameType type, std::string_view payload, size_t thread_index) {
  if (type != FrameType::kSummary) {
    frame_readers_[thread_index].read_frame(type, payload);
    return false;
  }
  pb::HuntShardSummary summary;
  if (!summary.ParseFromArray(payload.data(), static_cast<int>(payload.size())) ||
      summary.listed_addresses_size() % kWordsPerListedAddress != 0) {
    throw Error("a shard sent an invalid summary of a hunt");
  }
  if (summary.has_overflowed()) table_.mark_overflowed();
  const std::lock_guard lock(mutex_);
  totals_ += {summary.flows(), summary.packets(), summary.bytes()};
  flow_hit_count_ += summary.hit_count();
  const auto& words = summary.listed_addresses();
  for (int index = 0; index < words.size() && !has_overflowed(); index += kWordsPerListedAddress) {
    add_listed_address(words[index], {words[index + 1], words[index + 2], words[index + 3]});
  }
  return summary.is_last();
}

void HuntMatcher::add_to_result(HuntResult& result) {
  result.hit_count += flow_hit_count_;
  for (const ResultRow& hit : flow_hits_.take_rows()) result.hits.add_row(hit);
  const auto add_group = [&](const ResultRow& group) {
    if (!hunt_.reaches_thresholds(group)) return;
    ++result.hit_count;
    if (result.hits.get_order().get_rank(group) < result.hits.get_min_rank()) return;
    result.hits.add_row(group);
    const auto entry = listed_addresses_.find(hunt_.hash_group(group, request_.hash_seed()));
    if (entry != listed_addresses_.end()) result.listed_addresses.insert(*entry);
  };
  for (size_t stripe = 0; stripe < GroupTable::kStripeCount; ++stripe) {
    table_.visit_groups(stripe, /*top_rows=*/nullptr, add_group);
  }
}

}  // namespace flowstitch::collector
