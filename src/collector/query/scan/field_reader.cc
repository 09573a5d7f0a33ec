#include "collector/query/scan/field_reader.h"

#include <algorithm>

namespace flowstitch::collector {
namespace {

// From this many selected rows in a block, converting a whole dictionary beats random access.
constexpr size_t kMinRowCountForFullConversion = kBlockSize / 8;
constexpr uint64_t kMillisecondsPerSecond = 1000;

}  // namespace

void clear_host_bits(const PrefixLengths& lengths, std::span<NumericAddress> addresses) {
  if (lengths == PrefixLengths()) return;
  // An IPv4 address is aligned with the first bits of an IPv6 address.
  const NumericAddress all_bits{6, UINT64_MAX, UINT64_MAX};
  const std::array masks = {make_prefix_range(all_bits, lengths.ipv4).first,
                            make_prefix_range(all_bits, lengths.ipv6).first};
  for (NumericAddress& address : addresses) {
    address.high &= masks[address.ip_version == 6].high;
    address.low &= masks[address.ip_version == 6].low;
  }
}

template <typename Converter>
void FieldReader::convert_addresses(Endpoint endpoint, RowSelection rows, Converter convert,
                                    std::vector<uint64_t>& cache, ValueBlock& values) {
  if (cache.empty()) {
    const AddressDictionary* dictionary = chunk_.find_dictionary(endpoint);
    thread_local AddressBlock addresses;  // Clearing one would take longer than a few rows do.
    if (dictionary == nullptr || rows.size() < kMinRowCountForFullConversion) {
      chunk_.read_addresses(endpoint, rows, addresses.data());
      return convert({addresses.data(), rows.size()}, values.data());
    }
    cache.resize(dictionary->get_size());
    for (uint32_t begin = 0; begin < cache.size(); begin += kBlockSize) {
      const uint32_t count = std::min(kBlockSize, dictionary->get_size() - begin);
      dictionary->read_range(begin, count, addresses.data());
      convert({addresses.data(), count}, &cache[begin]);
    }
  }
  chunk_.read_values(get_address_field(endpoint), rows, values);
  for (uint64_t& value : std::span(values).first(rows.size())) value = cache[value];
}

// A filter and a grouping read a field several times, each time for some of the same rows.
void FieldReader::read_route_values(Field field, RowSelection rows, ValueBlock& values) {
  RouteCache& cache = route_caches_[field];
  if (!cache.dictionary_values.empty()) return look_up_routes(field, rows, cache, values);
  size_t found_count = 0;
  for (size_t index = 0; index < cache.rows.size() && found_count < rows.size(); ++index) {
    if (cache.rows[index] == rows[found_count]) values[found_count++] = cache.values[index];
  }
  if (found_count == rows.size()) return;
  look_up_routes(field, rows, cache, values);
  cache.rows.assign(rows.begin(), rows.end());
  cache.values.assign(values.begin(), values.begin() + std::ssize(rows));
}

void FieldReader::look_up_routes(Field field, RowSelection rows, RouteCache& cache,
                                 ValueBlock& values) {
  const Endpoint endpoint = get_endpoint(field);
  const std::optional<Epoch> epoch =
      routes_->needs_history(field) ? chunk_.find_constant(Field::kEpoch) : 0;
  if (epoch) {
    const auto find_values = [&](std::span<NumericAddress> addresses, uint64_t* output) {
      routes_->find_values(field, addresses, {&*epoch, 1}, output);
    };
    return convert_addresses(endpoint, rows, find_values, cache.dictionary_values, values);
  }
  thread_local AddressBlock addresses;
  ValueBlock epochs;
  chunk_.read_addresses(endpoint, rows, addresses.data());
  chunk_.read_values(Field::kEpoch, rows, epochs);
  routes_->find_values(field, {addresses.data(), rows.size()}, {epochs.data(), rows.size()},
                       values.data());
}

// Both times are truncated to milliseconds first, as they are in an IPFIX export.
void FieldReader::read_duration_ms(RowSelection rows, ValueBlock& values) {
  ValueBlock first_us;
  read_values(Field::kFirstUs, rows, first_us);
  read_values(Field::kLastUs, rows, values);
  for (size_t index = 0; index < rows.size(); ++index) {
    values[index] = values[index] / kMillisecondUs - first_us[index] / kMillisecondUs;
  }
}

void FieldReader::read_ratio(Field dividend, uint64_t factor, Field divisor, RowSelection rows,
                             ValueBlock& values) {
  ValueBlock divisors;
  read_values(divisor, rows, divisors);
  read_values(dividend, rows, values);
  for (size_t index = 0; index < rows.size(); ++index) {
    values[index] = divisors[index] == 0 ? 0 : values[index] * factor / divisors[index];
  }
}

void FieldReader::read_values(Field field, RowSelection rows, ValueBlock& values) {
  switch (field) {
    case Field::kDurationMs:
      return read_duration_ms(rows, values);
    case Field::kPacketsPerSecond:
      return read_ratio(Field::kPackets, kMillisecondsPerSecond, Field::kDurationMs, rows, values);
    case Field::kBitsPerSecond:
      return read_ratio(Field::kBytes, 8 * kMillisecondsPerSecond, Field::kDurationMs, rows,
                        values);
    case Field::kBytesPerPacket:
      return read_ratio(Field::kBytes, 1, Field::kPackets, rows, values);
    default:
      if (is_route_field(field)) return read_route_values(field, rows, values);
      return chunk_.read_values(field, rows, values);
  }
}

void FieldReader::read_key_values(const KeyField& key, RowSelection rows, ValueBlock& values) {
  read_values(key.field, rows, values);
  if (key.epoch_step == 1) return;
  for (uint64_t& epoch : std::span(values).first(rows.size())) epoch -= epoch % key.epoch_step;
}

void FieldReader::read_key_addresses(const KeyField& key, RowSelection rows,
                                     AddressBlock& addresses) {
  chunk_.read_addresses(get_endpoint(key.field), rows, addresses.data());
  clear_host_bits(key.prefix_lengths, {addresses.data(), rows.size()});
}

void FieldReader::read_address_hashes(const KeyField& key, RowSelection rows, ValueBlock& hashes) {
  const auto hash_addresses = [&](std::span<NumericAddress> addresses, uint64_t* output) {
    clear_host_bits(key.prefix_lengths, addresses);
    for (const NumericAddress& address : addresses) *output++ = hash_address(0, address);
  };
  const Endpoint endpoint = get_endpoint(key.field);
  convert_addresses(endpoint, rows, hash_addresses, address_hashes_[static_cast<size_t>(endpoint)],
                    hashes);
}

}  // namespace flowstitch::collector
