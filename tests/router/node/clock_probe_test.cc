#include "tests/router/node/router_fixture.h"

namespace flowstitch::router {
namespace {

TEST_F(RouterTest, StatesAMeasuredClockErrorAndUploadsOnTime) {
  constexpr int64_t kMeasuredErrorUs = 3600 * kSecondUs;
  send_versions(0, {{1, kLowerHalf}});
  EXPECT_TRUE(reports_.back().has_clock_reading());
  for (const int64_t epoch : {0, 1}) {
    pb::Assignment assignment;
    assignment.set_router_incarnation(kIncarnation);
    assignment.mutable_clock_probe()->set_send_us(123);
    assignment.mutable_clock_probe()->set_measured_error_us(epoch == 0 ? kMeasuredErrorUs : 0);
    const int64_t time_us = epoch * kTiming.epoch_us + kSecondUs;
    router_->handle_message(time_us, {Role::kController, 0},
                            make_message(Channel::kControl, assignment));
    const pb::ClockReading reading = reports_.back().clock_reading();
    EXPECT_EQ(reading.probe_us(), 123);
    EXPECT_EQ(reading.time_us(), time_us);
    EXPECT_EQ(reading.error_us(), kTiming.clock_error_us);
    run_tick((epoch + 1) * kTiming.epoch_us / kMillisecondUs);
    EXPECT_EQ(get_manifest(epoch).clock_error_us(),
              epoch == 0 ? kMeasuredErrorUs : kTiming.clock_error_us);
  }
}

}  // namespace
}  // namespace flowstitch::router
