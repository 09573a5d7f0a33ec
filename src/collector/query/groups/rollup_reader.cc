#include "collector/query/groups/rollup_reader.h"

#include <algorithm>

#include "collector/index/address_rollup.h"

namespace flowstitch::collector {
namespace {

// The keys of `table` whose first value is in [first, last].
SortKeyRange make_table_range(TableId table, uint64_t first = 0, uint64_t last = UINT64_MAX >> 8) {
  return {make_rollup_key(table, {first}),
          {make_rollup_key(table, {last}).high, UINT64_MAX, UINT64_MAX}};
}

std::vector<SortKeyRange> list_bucket_ranges(TableId table, const BucketSet& buckets) {
  std::vector<SortKeyRange> ranges;
  for (uint64_t bucket = 0; bucket < kBucketCount; ++bucket) {
    if (buckets.contains(bucket))
      ranges.push_back(make_table_range(table, bucket << 8, bucket << 8 | UINT8_MAX));
  }
  return ranges;
}

template <typename Visitor>
void visit_saved_totals(const IndexFile& file, const std::vector<SortKeyRange>& ranges,
                        Visitor visit) {
  visit_verified_entries(
      file.get_entries(), ranges,
      [&](const SortKey& key, std::string_view value) { visit(key, decode_group_totals(value)); });
}

}  // namespace

std::optional<RollupReader> RollupReader::choose_table(const RowSource& source,
                                                       const Grouping& grouping) {
  if (source.kind != RowKind::kFlows || grouping.distinct) return std::nullopt;
  std::vector<Field> source_fields = {Field::kSrcAddr};
  std::ranges::copy(kSourceRouteFields, std::back_inserter(source_fields));
  std::vector<Field> destination_fields;
  std::ranges::transform(source_fields, std::back_inserter(destination_fields),
                         get_destination_field);
  // The smallest comes first.
  const std::vector<Table> tables = {
      {TableId::kProtocols, {Field::kEpoch, Field::kProtocol, Field::kTcpFlags}},
      {TableId::kContexts, {Field::kRouter, Field::kPrevious, Field::kNext}},
      {TableId::kDestinationPorts, {Field::kProtocol, Field::kDstPort}},
      {TableId::kSourcePorts, {Field::kProtocol, Field::kSrcPort}},
      {TableId::kDestinations, destination_fields},
      {TableId::kSources, source_fields}};
  for (const Table& table : tables) {
    const RollupReader reader(table, source, grouping);
    const auto is_known = [&](Field field) {
      return field == Field::kEpoch || reader.find_field(field) < table.fields.size();
    };
    if (reader.can_evaluate(source.filter) &&
        std::ranges::all_of(grouping.keys, is_known, &KeyField::field))
      return reader;
  }
  return std::nullopt;
}

size_t RollupReader::find_field(Field field) const {
  return std::ranges::find(table_.fields, field) - table_.fields.begin();
}

std::vector<Field> RollupReader::list_route_fields() const {
  const std::vector<Field> tested_fields = list_tested_fields(source_.filter);
  std::vector<Field> fields;
  std::ranges::copy_if(table_.fields, std::back_inserter(fields), [&](Field field) {
    return is_route_field(field) &&
           (std::ranges::count(tested_fields, field) > 0 ||
            std::ranges::count(grouping_.keys, field, &KeyField::field) > 0);
  });
  return fields;
}

// An address test is left to the runs, of which it reads far fewer bytes.
bool RollupReader::can_evaluate(const Condition& condition) const {
  if (const auto* test = std::get_if<ValueTest>(&condition.test)) {
    return find_field(test->field) < table_.fields.size();
  }
  const auto* operands = std::get_if<Conjunction>(&condition.test);
  return operands != nullptr &&
         std::ranges::all_of(*operands, std::bind_front(&RollupReader::can_evaluate, this));
}

bool RollupReader::evaluate_condition(const Condition& condition, const FieldValues& values) const {
  if (const auto* test = std::get_if<ValueTest>(&condition.test)) {
    return test->values.contains(values[find_field(test->field)]) != condition.is_negated;
  }
  for (const Condition& operand : std::get<Conjunction>(condition.test)) {
    if (!evaluate_condition(operand, values)) return condition.is_negated;
  }
  return !condition.is_negated;
}

const IndexKind& RollupReader::get_index_kind() const {
  return is_address_field(table_.fields[0]) ? kAddressRollup : kFlowRollup;
}

bool RollupReader::has_saved_buckets() const {
  return is_address_field(table_.fields[0]) &&
         grouping_.keys == std::vector{KeyField{table_.fields[0]}};
}

bool RollupReader::can_read_file(const IndexFile& file,
                                 std::span<const EpochIdentity> epochs) const {
  const auto divides_file = [&](const KeyField& key) {
    return key.field == Field::kEpoch && table_.fields[0] != Field::kEpoch &&
           epochs.front().epoch / key.epoch_step != epochs.back().epoch / key.epoch_step;
  };
  return epochs.size() == file.get_epochs().size() &&
         std::ranges::none_of(grouping_.keys, divides_file) &&
         (list_route_fields().empty() ||
          source_.routes.has_one_version(epochs.front().epoch, epochs.back().epoch));
}

// Routes are looked up in blocks, so that their cache misses overlap.
template <typename Visitor>
void RollupReader::visit_entries(const IndexFile& file, const std::vector<SortKeyRange>& ranges,
                                 Visitor visit) const {
  const std::vector<Field> route_fields = list_route_fields();
  std::vector<std::tuple<SortKey, GroupTotals, FieldValues>> entries;
  std::vector<NumericAddress> addresses;
  const auto visit_block = [&] {
    for (const Field field : route_fields) {
      ValueBlock values;
      source_.routes.find_values(field, addresses, {&file.get_epochs()[0].epoch, 1}, values.data());
      const size_t field_index = find_field(field);
      for (size_t index = 0; index < entries.size(); ++index)
        std::get<FieldValues>(entries[index])[field_index] = values[index];
    }
    for (const auto& entry : entries) std::apply(visit, entry);
    entries.clear();
    addresses.clear();
  };
  visit_saved_totals(file, ranges, [&](const SortKey& key, const GroupTotals& totals) {
    FieldValues values{};
    std::ranges::copy(get_rollup_values(key), values.begin());
    if (route_fields.empty()) return visit(key, totals, values);
    entries.emplace_back(key, totals, values);
    addresses.push_back(get_key_address(key));
    if (entries.size() == kBlockSize) visit_block();
  });
  visit_block();
}

void RollupReader::read_totals(const IndexFile& file, const BucketSet& buckets,
                               uint64_t bucket_seed, const TotalsHandler& handle_totals) const {
  const bool has_all_buckets = buckets.count_buckets() == kBucketCount;
  const bool seeks_buckets =
      !has_all_buckets && has_saved_buckets() && bucket_seed == kSavedBucketSeed;
  const bool has_addresses = is_address_field(table_.fields[0]);
  const std::vector<KeyField>& keys = grouping_.keys;
  std::vector<size_t> field_indexes;
  for (const KeyField& key : keys) field_indexes.push_back(find_field(key.field));
  std::vector<KeyValue> key_values(keys.size());
  const auto read_entry = [&](const SortKey& saved_key, const GroupTotals& totals,
                              const FieldValues& values) {
    if (!evaluate_condition(source_.filter, values)) return;
    for (size_t index = 0; index < keys.size(); ++index) {
      KeyValue& value = key_values[index];
      if (keys[index].field == Field::kEpoch) {
        const Epoch epoch = field_indexes[index] == 0 ? values[0] : file.get_epochs()[0].epoch;
        value.number = epoch - epoch % keys[index].epoch_step;
      } else if (has_addresses && field_indexes[index] == 0) {
        value.address = get_key_address(saved_key);
        clear_host_bits(keys[index].prefix_lengths, {&value.address, 1});
      } else {
        value.number = values[field_indexes[index]];
      }
    }
    if (has_all_buckets || buckets.contains(find_bucket(keys, key_values, bucket_seed)))
      handle_totals(key_values, totals);
  };
  visit_entries(file,
                seeks_buckets ? list_bucket_ranges(table_.id, buckets)
                              : std::vector{make_table_range(table_.id)},
                read_entry);
}

void RollupReader::add_saved_bounds(const IndexFile& file, Field counter,
                                    BucketBounds& bounds) const {
  visit_saved_totals(file, {make_table_range(get_bounds_table(table_.id))},
                     [&](const SortKey& key, const GroupTotals& bound) {
                       bounds.add_totals(get_rollup_values(key)[0], counter, bound);
                     });
}

}  // namespace flowstitch::collector
