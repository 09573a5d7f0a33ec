#include "collector/top/top_summary.h"
#include "common/protocol/top.pb.h"
#include "tests/simulation/cluster.h"

namespace flowstitch::simulation {
namespace {

// Asks one collector for the live view, as the route does, and compares it with the true packets.
class LiveViewClient {
 public:
  LiveViewClient(Cluster& cluster, Process& process)
      : cluster_(cluster),
        process_(process),
        subscriber_(process.add_component<collector::TopSubscriber>(process)) {
    for (RouterId router = 0; router < cluster.get_router_count(); ++router) {
      routers_.push_back(router);
    }
    process.schedule_periodically(kTopWindowUs, [this] { check_view(); });
  }

 private:
  void check_view() {
    constexpr int64_t kMaxIncompleteUs = 3 * kSecondUs;
    const int64_t now_us = process_.get_time_us();
    const TopWindow window_count = cluster_.scheduler.draw_integer(1, 4);
    subscriber_.register_request(now_us, routers_, window_count);
    if (const auto range = subscriber_.find_ready_range(now_us, window_count)) {
      const std::vector<collector::RouterTopReports> routers =
          subscriber_.get_reports(now_us, *range);
      if (std::ranges::count_if(routers, std::bind_front(&LiveViewClient::check_router, this,
                                                         *range)) == std::ssize(routers)) {
        complete_us_ = now_us;
      }
    }
    const int64_t recovery_us =
        cluster_.timing.get_start_us(kFirstSimulatedEpoch + kFaultEpochCount + 1);
    if (now_us - std::max(complete_us_, recovery_us) > kMaxIncompleteUs) {
      cluster_.checker.add_violation(Property::kConvergence, "the live view lacks a router");
    }
  }

  // Returns false if the router is missing.
  bool check_router(collector::TopWindowRange range, const collector::RouterTopReports& reports) {
    const collector::TopSummary summary = collector::summarize_top_reports(
        {&reports, 1}, {.window_count = range.count, .limit = 2}, {});
    subscriber_.pin_addresses(process_.get_time_us(), kTopDestinations, summary.pinned_addresses);
    double rate = 0;
    for (const collector::TopRow& row : summary.rows) rate += row.rates[collector::kTopPackets];
    const int64_t count = std::llround(rate * convert_to_seconds(range.count * kTopWindowUs));
    const auto count_packets = [&](Cluster::WindowPacketCounts& counts, TopWindow last) {
      int64_t sum = 0;
      for (TopWindow window = last; window > last - range.count; --window) {
        sum += counts[{reports.router, window}];
      }
      return sum;
    };
    int64_t true_count = count_packets(cluster_.entering_packet_counts, range.last);
    const int64_t min_count =
        true_count - count_packets(cluster_.misdated_packet_counts, range.last);
    // A late router counts with its newest period, which is of any age while a backlog arrives.
    // Its clock may also be ahead.
    TopWindow last = cluster_.timing.get_start_us(kFirstSimulatedEpoch) / kTopWindowUs;
    const TopWindow max_window = range.last + static_cast<TopWindow>(kRetainedTopReportCount);
    for (; reports.is_late && last <= max_window; ++last) {
      true_count = std::max(true_count, count_packets(cluster_.entering_packet_counts, last));
    }
    const bool is_named =
        reports.is_late || !summary.missing_routers.empty() || !summary.dropping_routers.empty();
    cluster_.checker.increment_counter(is_named ? "named_live_router" : "exact_live_router");
    if (count > true_count || (count < min_count && !is_named)) {
      cluster_.checker.add_violation(
          count > true_count ? Property::kLiveLowerBounds : Property::kNamedLiveRouters,
          fmt::format("router {} has {} packets in the {} windows up to {}, instead of {}",
                      reports.router, count, range.count, range.last, true_count));
    }
    return summary.missing_routers.empty();
  }

  Cluster& cluster_;
  Process& process_;
  collector::TopSubscriber& subscriber_;
  std::vector<RouterId> routers_;
  int64_t complete_us_ = process_.get_time_us();  // Of the latest view with all routers.
};

}  // namespace

void inject_live_view_bug(InjectedBug bug, Message& message) {
  auto header = parse_proto<pb::TopReportHeader>(message.header.view());
  auto report = parse_proto<pb::TopReport>(message.payload.view());
  if (bug == InjectedBug::kMisdatedLiveReports) header.set_window(header.window() + 1);
  if (bug == InjectedBug::kHiddenLiveDrops) report.clear_has_drops();
  message = make_message(message.channel, header, SharedBytes(report.SerializeAsString()));
}

void start_live_view(Cluster& cluster, Process& process) {
  process.add_component<LiveViewClient>(cluster, process);
}

}  // namespace flowstitch::simulation
