#include "collector/query/peer_filters.h"

#include "collector/query/scan/epoch_filter.h"
#include "common/base/cancellation.h"
#include "common/batch/byte_io.h"
#include "common/flow/address.h"

namespace flowstitch::collector {
namespace {

constexpr const char* kAbsentEpochsPath = "/v1/shard/absent-epochs";
constexpr const char* kAbsentEpochsType = "application/octet-stream";

ApiResponse list_absent_epochs(const ApiContext& context, const ApiRequest& request) {
  const Timing& timing = context.deployment.timing;
  const EpochRange range =
      parse_epoch_range(request, timing, context.get_time_us(), timing.epoch_us);
  std::vector<NumericAddress> addresses;
  for (const std::string& text : request.get_list("address")) {
    const std::optional<ParsedIpAddress> address = parse_ip_address(text);
    if (!address) throw InputError("address '{:.60}' is not an IP address", text);
    addresses.push_back(make_numeric_address(address->address, address->ip_version));
  }
  ApiResponse response{.content_type = kAbsentEpochsType};
  for (const EpochDigest& epoch : context.store.list_local_epochs(range.first, range.last)) {
    check_not_cancelled(request.cancellation);
    if (search_epoch_filter(context.store, epoch, addresses) == EpochFilterResult::kAbsent) {
      append_value(epoch, response.body);
    }
  }
  return response;
}

}  // namespace

std::vector<EpochDigest> fetch_absent_epochs(const ApiContext& context, const EpochRange& range,
                                             std::span<const NumericAddress> addresses) {
  ApiRequest request{.path = kAbsentEpochsPath};
  set_epoch_range(request, range);
  for (const NumericAddress& address : addresses) {
    request.parameters.emplace("address",
                               format_ip_address(address.get_bytes(), address.ip_version));
  }
  const std::string body = context.fetch_from_peer_replica(request);
  std::vector<EpochDigest> epochs;
  for (ByteCursor cursor(body); cursor.get_remaining_size() > 0;) {
    epochs.push_back(cursor.read_value<EpochDigest>());
  }
  return epochs;
}

ApiRoute make_absent_epochs_route(const ApiContext& context) {
  return {.method = "GET",
          .path = kAbsentEpochsPath,
          .summary = "For other collectors: the epochs whose filter has none of the addresses",
          .parameters = add_time_range_parameters({{"address", "An IP address", "array"}}),
          .handle = std::bind_front(list_absent_epochs, std::cref(context)),
          .response_description = "Each epoch and its digest, as little-endian 64-bit integers",
          .response_types = {kAbsentEpochsType}};
}

}  // namespace flowstitch::collector
