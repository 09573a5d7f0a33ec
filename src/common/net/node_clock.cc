#include "common/net/node_clock.h"

#include "common/base/boot_id.h"
#include "common/clock/clock_record.h"
#include "common/http/tls_context.h"

namespace flowstitch {
namespace {

HostClocks make_host_clocks(const std::shared_ptr<Host>& host) {
  return {read_boot_id(), [] { return read_clock_us(CLOCK_BOOTTIME); },
          std::bind_front(&Host::measure_origin_us, host)};
}

// Ends NodeRuntime::run once the clock is admitted.
class AdmissionWaiter final : public StateMachine {
 public:
  AdmissionWaiter(NodeRuntime& runtime, const AdmittedClock& clock)
      : runtime_(runtime), clock_(clock) {}

  void handle_message(int64_t now_us, NodeId /*source*/, const Message& /*message*/) override {
    handle_tick(now_us);
  }
  void handle_tick(int64_t /*now_us*/) override {
    if (clock_.is_admitted()) runtime_.stop();
  }

 private:
  NodeRuntime& runtime_;
  const AdmittedClock& clock_;
};

}  // namespace

NodeClock::NodeClock(NodeRuntime& runtime, const Deployment& deployment, NodeId self,
                     const NodeOptions& options)
    : runtime_(runtime),
      clock_(std::make_shared<AdmittedClock>(deployment.timing,
                                             make_host_clocks(options.runtime.host),
                                             read_clock_record(options.data_directory))),
      executor_(runtime),
      agreement_({self, deployment.timing, static_cast<uint16_t>(deployment.collectors.size()),
                  std::bind_front(write_clock_record, options.data_directory)},
                 *clock_, runtime.get_transport(), executor_) {
  runtime.set_clock([clock = clock_] { return clock->get_time_us(); });
  set_certificate_clock(
      [clock = clock_] { return std::max(clock->get_time_us(), clock->get_floor_us()); });
}

bool NodeClock::wait_for_admission(std::vector<StateMachine*> machines) {
  constexpr int64_t kTickIntervalUs = 20 * kMillisecondUs;
  if (clock_->is_admitted()) return true;
  AdmissionWaiter waiter(runtime_, *clock_);
  machines.insert(machines.end(), {&agreement_, &waiter});
  runtime_.run(machines, kTickIntervalUs);
  return clock_->is_admitted();
}

}  // namespace flowstitch
