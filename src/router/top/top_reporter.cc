#include "router/top/top_reporter.h"

#include <algorithm>

#include "common/base/elapsed.h"
#include "router/top/report_builder.h"

namespace flowstitch::router {
namespace {

// Throws InputError.
std::vector<AddressKey> decode_pinned_addresses(
    const google::protobuf::RepeatedPtrField<std::string>& addresses) {
  std::vector<AddressKey> keys;
  for (const std::string& bytes : addresses) {
    if (bytes.size() != sizeof(uint32_t) && bytes.size() != sizeof(IpAddress)) {
      throw InputError("a pinned address has {} bytes; expected 4 or 16", bytes.size());
    }
    if (keys.size() == kMaxPinnedAddressCount) break;
    keys.push_back({.ip_version = bytes.size() == sizeof(IpAddress) ? 6U : 4U});
    std::ranges::copy(bytes, keys.back().address.begin());
  }
  return keys;
}

}  // namespace

TopReporter::TopReporter(Transport& transport, const PacketSource& source, int64_t now_us,
                         uint64_t seed)
    : transport_(transport),
      source_(source),
      port_names_(source.get_port_names()),
      random_(seed),
      counter_(now_us, random_(), std::bind_front(&TopReporter::add_report, this)) {}

void TopReporter::handle_message(int64_t now_us, NodeId source, const Message& message) {
  if (message.channel != Channel::kTop) return;
  if (source.role != Role::kCollector) {
    throw InputError("only a collector may subscribe to the live view");
  }
  const auto request = parse_proto<pb::TopSubscription>(message.header.view());
  subscriptions_[source] = {now_us,
                            {decode_pinned_addresses(request.pinned_destinations()),
                             decode_pinned_addresses(request.pinned_sources())}};
  update_pinned_addresses();
  if (request.first_resent_window() == 0) return;
  for (const auto& [window, report] : reports_) {
    if (window >= request.first_resent_window()) send_report(source, report);
  }
}

void TopReporter::handle_tick(int64_t now_us) {
  const size_t expired_count = std::erase_if(subscriptions_, [&](const auto& entry) {
    return has_elapsed(now_us, entry.second.renewal_us, kTopLeaseUs);
  });
  if (expired_count > 0) update_pinned_addresses();
  counter_.close_windows(std::min(now_us, source_.get_watermark_us()));
}

void TopReporter::collect_metrics(Metrics& metrics) const {
  metrics.push_back({"router_top_sent_bytes_total", "Bytes of reports for the live view",
                     static_cast<double>(sent_byte_count_)});
}

void TopReporter::add_report(TopWindow window, const WindowCounts& counts, bool has_drops) {
  pb::TopReport report = build_top_report(counts, port_names_, random_);
  port_names_ = source_.get_port_names();
  report.set_has_drops(has_drops);
  pb::TopReportHeader header;
  header.set_window(window);
  const Message message =
      make_message(Channel::kTop, header, SharedBytes(report.SerializeAsString()));
  reports_.emplace_front(window, message);
  if (reports_.size() > kRetainedTopReportCount) reports_.pop_back();
  for (const auto& [collector, subscription] : subscriptions_) send_report(collector, message);
}

// A backlog of reports would be outdated on arrival, and take the queue space of uploads.
void TopReporter::send_report(NodeId collector, const Message& message) {
  constexpr size_t kMaxQueuedBytes = size_t{2} << 20;
  if (transport_.get_queued_bytes(collector) > kMaxQueuedBytes) return;
  transport_.send_message(collector, message);
  sent_byte_count_ += message.header.size() + message.payload.size();
}

void TopReporter::update_pinned_addresses() {
  PinnedAddresses all;
  for (size_t direction = 0; direction < kTopDirectionCount; ++direction) {
    for (const auto& [collector, subscription] : subscriptions_) {
      const std::vector<AddressKey>& keys = subscription.pinned_addresses[direction];
      all[direction].insert(all[direction].end(), keys.begin(), keys.end());
    }
  }
  counter_.set_pinned_addresses(std::move(all));
}

}  // namespace flowstitch::router
