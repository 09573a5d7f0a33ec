#include "collector/query/scan/field_reader.h"

#include <algorithm>

#include "common/base/invariant.h"

namespace flowstitch::collector {
namespace {

// From this many selected rows in a block, converting a whole dictionary beats random access.
constexpr size_t kMinRowCountForFullConversion = kBlockSize / 8;
constexpr uint64_t kMillisecondsPerSecond = 1000;

Endpoint get_endpoint(Field field) {
  return field == Field::kSrcAddr || field == Field::kSrcAs ? Endpoint::kSource
                                                            : Endpoint::kDestination;
}

BatchColumn get_stored_column(Field field) {
  constexpr std::pair<Field, BatchColumn> kColumns[] = {
      {Field::kBytes, BatchColumn::kBytes},        {Field::kPackets, BatchColumn::kPackets},
      {Field::kSrcPort, BatchColumn::kSourcePort}, {Field::kDstPort, BatchColumn::kDestinationPort},
      {Field::kProtocol, BatchColumn::kProtocol},  {Field::kTcpFlags, BatchColumn::kTcpFlags},
      {Field::kVersion, BatchColumn::kVersion},    {Field::kFirstUs, BatchColumn::kFirstUs}};
  const auto* entry = std::ranges::find(kColumns, field, &std::pair<Field, BatchColumn>::first);
  CHECK_INVARIANT(entry != std::end(kColumns), "{} is not stored", get_field_name(field));
  return entry->second;
}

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
  batch_.read_address_indexes(endpoint, rows, values.data());
  if (cache.empty()) {
    const AddressDictionary& dictionary = batch_.get_dictionary(endpoint);
    if (rows.size() < kMinRowCountForFullConversion) {
      std::array<NumericAddress, kMinRowCountForFullConversion> addresses;
      dictionary.gather_addresses({values.data(), rows.size()}, addresses.data());
      return convert({addresses.data(), rows.size()}, values.data());
    }
    AddressBlock addresses;
    cache.resize(dictionary.get_size());
    for (uint32_t begin = 0; begin < cache.size(); begin += kBlockSize) {
      const uint32_t count = std::min(kBlockSize, dictionary.get_size() - begin);
      dictionary.read_range(begin, count, addresses.data());
      convert({addresses.data(), count}, &cache[begin]);
    }
  }
  for (uint64_t& value : std::span(values).first(rows.size())) value = cache[value];
}

// Both times are truncated to milliseconds first, as they are in an IPFIX export.
void FieldReader::read_duration_ms(RowSelection rows, ValueBlock& values) {
  ValueBlock first_us;
  read_values(Field::kFirstUs, rows, first_us);
  batch_.read_column(BatchColumn::kDurationUs, rows, values.data());
  for (size_t index = 0; index < rows.size(); ++index) {
    values[index] = (first_us[index] % kMillisecondUs + values[index]) / kMillisecondUs;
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
  const BatchInfo& info = batch_.get_reader().get_info();
  const std::span<uint64_t> output(values.data(), rows.size());
  switch (field) {
    case Field::kSrcAddr:
    case Field::kDstAddr:
      return batch_.read_address_indexes(get_endpoint(field), rows, values.data());
    case Field::kEpoch:
    case Field::kRouter:
      std::ranges::fill(output, field == Field::kEpoch ? info.epoch : info.router);
      return;
    case Field::kPrevious:
    case Field::kNext:
      batch_.read_column(BatchColumn::kHops, rows, values.data());
      for (uint64_t& value : output) {
        const Context context = unpack_hops(info.router, value);
        value = field == Field::kPrevious ? context.previous : context.next;
      }
      return;
    case Field::kLastUs: {
      ValueBlock durations_us;
      batch_.read_column(BatchColumn::kDurationUs, rows, durations_us.data());
      read_values(Field::kFirstUs, rows, values);
      std::ranges::transform(output, durations_us, output.begin(), std::plus());
      return;
    }
    case Field::kSrcAs:
    case Field::kDstAs: {
      const auto find_numbers = [&](std::span<NumericAddress> addresses, uint64_t* numbers) {
        as_table_->find_as_numbers(addresses, numbers);
      };
      const Endpoint endpoint = get_endpoint(field);
      return convert_addresses(endpoint, rows, find_numbers,
                               as_numbers_[static_cast<size_t>(endpoint)], values);
    }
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
      return batch_.read_column(get_stored_column(field), rows, values.data());
  }
}

void FieldReader::read_key_values(const KeyField& key, RowSelection rows, ValueBlock& values) {
  if (key.epoch_step == 1) return read_values(key.field, rows, values);
  const Epoch epoch = batch_.get_reader().get_info().epoch;
  std::fill_n(values.begin(), rows.size(), epoch - epoch % key.epoch_step);
}

void FieldReader::read_key_addresses(const KeyField& key, RowSelection rows,
                                     AddressBlock& addresses) {
  batch_.read_addresses(get_endpoint(key.field), rows, addresses.data());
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
