#include "collector/query/address_partitions.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <map>

#include "collector/index/run_directory.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kMaxSampledHourCount = 4;
// If each row is a group of two addresses with one distinct value.
constexpr double kMaxBytesPerRow = 256;
constexpr double kMinPartitionStep = 1e-4;
constexpr NumericAddress kLastIpv4Address{4, uint64_t{UINT32_MAX} << 32, 0};

// The Endpoint, and the three members of the first and of the last address. The range may extend
// from IPv4 to IPv6.
std::string format_partition(Field field, const NumericAddress& first, const NumericAddress& last) {
  return fmt::format("{} {} {} {} {} {} {}", static_cast<int>(get_endpoint(field)),
                     first.ip_version, first.high, first.low, last.ip_version, last.high, last.low);
}

// The first and last addresses of the stripes of a few hours.
std::vector<NumericAddress> sample_addresses(const ClusterScanner& scanner,
                                             double& sample_row_count) {
  const EpochRange& range = scanner.get_query().source.range;
  const SnapshotScope scope(scanner.get_snapshot());
  const std::vector<EpochIdentity> epochs =
      read_epoch_identities(scanner.get_store(), range.first, range.last);
  std::map<Epoch, std::vector<EpochIdentity>> hours;
  for (const EpochIdentity& identity : epochs)
    hours[get_hour_begin(identity.epoch)].push_back(identity);
  std::vector<NumericAddress> samples;
  double record_count = 0;
  size_t sampled_epoch_count = 0;
  size_t sampled_hour_count = 0;
  for (auto& [hour, hour_epochs] : hours) {
    const std::vector<OpenRun> runs =
        open_runs(scanner.get_store(), scanner.get_deployment().timing, hour_epochs);
    for (const OpenRun& run : runs) {
      try {
        for (const RunOrder order : {RunOrder::kByServer, RunOrder::kByClient}) {
          for (const StripeEntry& entry : run.run->list_stripes(order))
            samples.insert(samples.end(), {entry.first_address, entry.last_address});
        }
      } catch (const CorruptDataError& error) {
        run.handle_damage(error);
      }
      for (const Epoch epoch : run.epochs) record_count += run.run->find_epoch(epoch)->record_count;
      sampled_epoch_count += run.epochs.size();
    }
    if (!runs.empty() && ++sampled_hour_count == kMaxSampledHourCount) break;
  }
  if (!samples.empty())
    sample_row_count = record_count / sampled_epoch_count * epochs.size() / samples.size();
  return samples;
}

}  // namespace

void apply_address_partition(const ApiRequest& request, Query& query) {
  const std::optional<std::string> text = request.get_text(kPartitionParameter);
  if (!text) return;
  const std::vector<std::string> items = absl::StrSplit(*text, ' ');
  std::array<uint64_t, 7> values{};
  bool is_valid = items.size() == values.size();
  for (size_t index = 0; is_valid && index < values.size(); ++index)
    is_valid = absl::SimpleAtoi(items[index], &values[index]);
  const NumericAddress first{values[1], values[2], values[3]};
  const NumericAddress last{values[4], values[5], values[6]};
  const auto is_address = [](const NumericAddress& address) {
    return address.ip_version == 4 || address.ip_version == 6;
  };
  if (!is_valid || !is_address(first) || !is_address(last) || last < first)
    throw InputError("{} '{:.60}' is not an endpoint and a range of addresses", kPartitionParameter,
                     *text);
  std::vector<AddressRange> ranges = {{first, last}};
  if (first.ip_version != last.ip_version) ranges = {{first, kLastIpv4Address}, {{6, 0, 0}, last}};
  query.source.filter =
      make_conjunction({{AddressTest{PrefixSet(std::move(ranges)), values[0] == 0, values[0] != 0}},
                        std::move(query.source.filter)});
}

// A search for addresses reads few rows in each pass anyway.
bool AddressPartitioner::is_applicable(const Query& query) {
  return query.source.kind != RowKind::kSamples &&
         std::ranges::any_of(query.grouping.keys, is_address_field, &KeyField::field) &&
         !list_required_addresses(query.source.filter);
}

std::optional<AddressPartitioner> AddressPartitioner::create_partitioner(
    const ClusterScanner& scanner) {
  const auto key =
      std::ranges::find_if(scanner.get_query().grouping.keys, is_address_field, &KeyField::field);
  double sample_row_count = 0;
  std::vector<NumericAddress> samples = sample_addresses(scanner, sample_row_count);
  if (samples.empty()) return std::nullopt;
  return AddressPartitioner(scanner, *key, std::move(samples), sample_row_count);
}

AddressPartitioner::AddressPartitioner(const ClusterScanner& scanner, KeyField key,
                                       std::vector<NumericAddress> samples, double sample_row_count)
    : scanner_(scanner), key_(key), samples_(std::move(samples)) {
  std::ranges::sort(samples_);
  const double sample_bytes =
      sample_row_count * scanner.get_deployment().get_shard_count() * kMaxBytesPerRow;
  step_ = std::max(scanner.get_limits().group_memory_bytes / (sample_bytes + 1), kMinPartitionStep);
}

NumericAddress AddressPartitioner::find_address(double position) const {
  const auto index = static_cast<size_t>(position);
  NumericAddress address = samples_[index];
  if (index + 1 < samples_.size() && samples_[index + 1].ip_version == address.ip_version) {
    const __uint128_t first = convert_to_integer(address);
    const __uint128_t distance = convert_to_integer(samples_[index + 1]) - first;
    address = convert_to_address(address.ip_version,
                                 first + static_cast<__uint128_t>(distance * (position - index)));
  }
  clear_host_bits(key_.prefix_lengths, {&address, 1});
  return address;
}

ClusterScanner AddressPartitioner::take_partition() {
  const double first_position = position_;
  // A busy address spans several samples.
  do {
    position_ += step_;
  } while (!is_finished() && find_address(position_) <= first_address_);
  const NumericAddress first = first_address_;
  NumericAddress last = kGreatestAddress;
  if (!is_finished()) {
    first_address_ = find_address(position_);
    const __uint128_t end = convert_to_integer(first_address_);
    last = end == 0 ? kLastIpv4Address : convert_to_address(first_address_.ip_version, end - 1);
  }
  ApiRequest request = scanner_.get_shard_request();
  request.parameters.emplace(kPartitionParameter, format_partition(key_.field, first, last));
  Query query = scanner_.get_query();
  apply_address_partition(request, query);
  return {scanner_, std::move(request), std::move(query), first_position / get_end_position(),
          std::min(position_ / get_end_position(), 1.0)};
}

void AddressPartitioner::adapt_size(size_t group_bytes) {
  const double ratio = scanner_.get_limits().group_memory_bytes / 3.0 / (group_bytes + 1);
  step_ = std::max(step_ * std::clamp(ratio, 0.25, 2.0), kMinPartitionStep);
}

}  // namespace flowstitch::collector
