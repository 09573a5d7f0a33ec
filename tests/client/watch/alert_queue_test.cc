#include "client/watch/alert_queue.h"

#include <gtest/gtest.h>

#include <filesystem>

#include "common/base/file.h"
#include "tests/support/temporary_directory.h"

namespace flowstitch::client {
namespace {

class AlertQueueTest : public testing::Test {
 protected:
  AlertQueueTest() { restart_queue(); }

  void restart_queue() {
    const auto append_names = [this](const Alerts& alerts) {
      for (const Alert& alert : alerts) names_ += alert.get<std::string>();
    };
    queue_.emplace(AlertSink{"sink", append_names, /*needs_refresh=*/true}, directory_.get_path());
  }

  std::string deliver_alerts() {
    std::stop_source stop;
    stop.request_stop();
    while (queue_->deliver_batch(stop.get_token())) {
    }
    return std::exchange(names_, {});
  }

  TemporaryDirectory directory_;
  std::optional<AlertQueue> queue_;
  std::string names_;
};

TEST_F(AlertQueueTest, BacklogsOfSeveralRunsAreDeliveredOnceWithThresholdsFirst) {
  for (const char* name : {"a", "b"}) {
    queue_->add_alerts({name}, {});
    restart_queue();
  }
  queue_->add_urgent_alerts({"c"});
  restart_queue();
  EXPECT_EQ(deliver_alerts(), "cab");
  restart_queue();
  EXPECT_EQ(deliver_alerts(), "");
}

TEST_F(AlertQueueTest, ThresholdAlertIsDeliveredAlthoughItCannotBeSaved) {
  std::filesystem::remove(directory_.get_path() + "/sink");
  write_file(directory_.get_path() + "/sink", "");
  queue_->add_urgent_alerts({"a"});
  EXPECT_EQ(deliver_alerts(), "a");
}

TEST_F(AlertQueueTest, FiringAlertsAreRefreshedAfterTheUrgentOnesAndNotAtEveryCall) {
  queue_->set_firing_alerts({"b"});
  queue_->add_urgent_alerts({"a"});
  EXPECT_EQ(deliver_alerts(), "ab");
  EXPECT_EQ(deliver_alerts(), "");
}

}  // namespace
}  // namespace flowstitch::client
