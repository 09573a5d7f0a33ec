// tests/cluster/test_export.py checks the encoding against nfcapd.
#include "client/ipfix/exporter.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <functional>
#include <random>
#include <sstream>
#include <utility>

#include "client/follow/epoch_follower.h"
#include "client/follow/stop_signal.h"
#include "client/ipfix/reservation.h"
#include "collector/merge/part_selector.h"
#include "common/base/boot_id.h"
#include "common/base/file.h"
#include "tests/support/temporary_directory.h"

namespace flowstitch::client {
namespace {

using BytesByPort = std::map<uint64_t, uint64_t>;

constexpr Epoch kEpoch = 5000;

// The exporter has no handler for it, so it leaves the files as SIGKILL does.
struct ProcessKill {};

uint64_t take_integer(std::string_view& bytes, size_t size) {
  uint64_t value = 0;
  for (const unsigned char byte : bytes.substr(0, size)) value = value << 8 | byte;
  bytes = bytes.substr(size);
  return value;
}

// Is the source of the flows and decodes the messages.
class ExporterTest : public testing::Test, public EpochSource, public Destination {
 protected:
  ExporterTest() {
    for (uint64_t port = 0; port < 500; ++port) flows_[port] = 100 + port;
  }

  int64_t fetch_time_us() override { return kSecondUs; }
  bool is_complete(const EpochRange&) override { return is_complete_; }

  EpochListing list_epochs(const ApiRequest&) override {
    if (before_listing_) before_listing_();
    const std::vector<std::string>& ids = recording_ids_;
    return {{{kEpoch, 300, revision_, 1, ids}, {kEpoch + 1, 360, revision_, 1, ids}},
            last_expired_epoch_};
  }

  void read_records(Epoch, const FlowRowHandler& handle_rows) override {
    for (uint16_t port = 0; port < 500; ++port) handle_rows(std::array{make_row(port, 1)});
  }

  static FlowRow make_row(uint64_t port, uint64_t bytes) {
    FlowRow row{.key = {.src_port = static_cast<uint16_t>(port)}, .counters = {1, bytes}};
    row.key.ip_version = port % 7 == 0 ? 6 : 4;
    return row;
  }

  void read_flows(Epoch epoch, const FlowRowHandler& handle_rows) override {
    if (epoch != kEpoch && next_flows_.empty()) return;
    std::vector<FlowRow> rows;
    for (const auto& [port, bytes] : epoch == kEpoch ? flows_ : next_flows_) {
      rows.push_back(make_row(port, bytes));
    }
    if (++read_count_ % 2 == 0) std::ranges::reverse(rows);  // Rows have no defined order.
    handle_rows(rows);
  }

  void send_message(std::string_view message) override {
    if (remaining_message_count_-- == 0) {
      if (is_killed_at_failure_) throw ProcessKill();
      throw UnavailableError("connection lost");
    }
    is_synced_ = false;
    if (before_message_) before_message_();
    if (file_) return file_->send_message(message);
    decode_message(message);
  }

  void confirm_delivery() override {
    if (has_receiver_failed_) throw UnavailableError("connection reset");
    if (is_receiver_behind_) throw InterruptedError("stopped");
  }

  void decode_message(std::string_view message) {
    const size_t size = message.size();
    EXPECT_LE(size, 1452);
    EXPECT_EQ(take_integer(message, 2), 10);
    EXPECT_EQ(take_integer(message, 2), size);
    for (message.remove_prefix(12); !message.empty();) {
      const uint64_t set_id = take_integer(message, 2);
      const size_t set_size = take_integer(message, 2) - 4;
      for (auto set = message.substr(0, set_size); !set.empty();) decode_record(set_id, set);
      message = message.substr(set_size);
    }
  }

  std::optional<FilePosition> sync_messages() override {
    synced_ = received_;
    is_synced_ = true;
    return file_ ? file_->sync_messages() : std::nullopt;
  }

  bool is_rotated() const override { return file_ && file_->is_rotated(); }
  void reopen_file() override {
    EXPECT_TRUE(is_synced_);
    file_->reopen_file();
  }

  void decode_file(const std::string& path) {
    const std::string content = read_file(path);
    for (std::string_view bytes = content; !bytes.empty();) {
      std::string_view size_field = bytes.substr(2);
      const size_t size = take_integer(size_field, 2);
      ASSERT_GT(size, 0);
      decode_message(bytes.substr(0, size));
      bytes = bytes.substr(size);
    }
  }

  // The rows of the CSV files whose names start with `prefix`.
  BytesByPort read_listed_rows(const std::string& prefix) const {
    BytesByPort rows;
    for (const auto& entry : std::filesystem::directory_iterator(directory_.get_path())) {
      if (!entry.path().filename().string().starts_with(prefix)) continue;
      std::istringstream lines(read_file(entry.path()));
      unsigned port = 0;
      unsigned bytes = 0;
      for (std::string line; std::getline(lines, line);) {
        if (sscanf(line.c_str(), "%*u,%*[^,],%*[^,],%u,%*u,%*[^,],%*u,%u", &port, &bytes) == 2) {
          rows[port] += bytes;
        }
      }
    }
    return rows;
  }

  void expect_omissions_are_reported() const {
    const BytesByPort doubtful_ports = read_listed_rows("doubtful");
    for (const auto& [port, bytes] : flows_) {
      ASSERT_TRUE(received_.contains(port) || doubtful_ports.contains(port)) << port;
    }
  }

  void decode_record(uint64_t set_id, std::string_view& set) {
    if (set_id == 2) {
      auto& fields = templates_[take_integer(set, 2)];
      fields.resize(take_integer(set, 2));
      for (auto& field : fields) field = {take_integer(set, 2), take_integer(set, 2)};
    } else if (templates_.contains(set_id)) {
      std::map<uint64_t, uint64_t> values;
      for (const auto& [id, size] : templates_[set_id]) values[id] = take_integer(set, size);
      received_[values.at(7)] += values.at(1);
    } else {
      set = {};
    }
  }

  // Starts from the state on disk, as a new process does.
  void export_revision(const std::string& revision, int64_t final_before_us = 0) {
    FollowState state(directory_.get_path());
    recover_reservation(state);
    revision_ = revision;
    Exporter exporter(*this, *this, 1);
    const FollowOptions options{.revision_window_minutes = 0};
    EpochFollower follower(*this, state, options);
    follower.poll_epochs(final_before_us, [&](const auto& epoch) {
      exporter.export_growth(state, epoch, follower.find_logged_range(epoch));
    });
  }

  // Expects that a continuous session ends with an Error.
  void run_failing_session() {
    FollowState state(directory_.get_path());
    revision_ = "a";
    EXPECT_THROW(Exporter(*this, *this, 1).follow_epochs(state, {.is_continuous = true}), Error);
  }

  void kill_during_export() {
    is_killed_at_failure_ = true;
    remaining_message_count_ = 5;
    EXPECT_THROW(export_revision("a"), ProcessKill);
  }

  void change_boot_id() {
    const std::string path = directory_.get_path() + "/reservation";
    std::string reservation = read_file(path);
    if (reservation.empty()) return;
    reservation.at(reservation.find(read_boot_id().substr(0, 8))) = 'x';
    write_file(path, reservation);
  }

  TemporaryDirectory directory_;
  BytesByPort flows_;
  BytesByPort next_flows_;  // Of the next epoch.
  std::string revision_;
  std::vector<std::string> recording_ids_ = {"0-1"};
  std::optional<Epoch> last_expired_epoch_;
  std::unique_ptr<Destination> file_;  // If set, it receives the messages.
  std::function<void()> before_message_;
  std::function<void()> before_listing_;
  BytesByPort received_;
  BytesByPort synced_;
  std::map<uint64_t, std::vector<std::pair<uint64_t, uint64_t>>> templates_;
  bool is_synced_ = true;
  bool is_complete_ = false;
  bool is_killed_at_failure_ = false;
  bool has_receiver_failed_ = false;
  bool is_receiver_behind_ = false;
  int read_count_ = 0;
  int remaining_message_count_ = -1;
};

TEST_F(ExporterTest, ResumesWithinAnEpochWithoutLossOrRepetition) {
  for (const int message_count : {0, 4, 7}) {
    remaining_message_count_ = message_count;
    EXPECT_THROW(export_revision("a"), UnavailableError);
  }
  EXPECT_GT(received_.size(), 100);
  export_revision("a");
  EXPECT_EQ(received_, flows_);
}

TEST_F(ExporterTest, AKilledProcessLosesOnlyOneMessage) {
  kill_during_export();
  export_revision("a");
  EXPECT_GT(received_.size(), flows_.size() - 30);
  expect_omissions_are_reported();
  EXPECT_TRUE(std::ranges::includes(flows_, received_));
}

TEST_F(ExporterTest, APowerLossRepeatsNothingAndOmitsOnlyReservedRows) {
  for (uint64_t port = 0; port < 40'000; ++port) flows_[port] = 100;
  kill_during_export();
  const size_t sent_count = received_.size();
  ASSERT_GT(sent_count, 0);
  write_file(directory_.get_path() + "/300.log", "");  // No entry had been synced.
  change_boot_id();
  export_revision("a");
  EXPECT_EQ(received_.size(), sent_count + 40'000 - 32'768);
  expect_omissions_are_reported();
  EXPECT_TRUE(std::ranges::includes(flows_, received_));
}

TEST_F(ExporterTest, APowerLossLeavesEveryFlowInAFileExactlyOnce) {
  const std::string path = directory_.get_path() + "/flows.ipfix";
  file_ = open_destination(path, 1);
  export_revision("earlier");
  for (auto& [port, bytes] : flows_) bytes += 7;
  kill_during_export();
  std::filesystem::resize_file(path, std::filesystem::file_size(path) - 2000);  // A torn message.
  change_boot_id();
  export_revision("a");
  decode_file(path);
  EXPECT_EQ(received_, flows_);
  EXPECT_TRUE(read_listed_rows("doubtful").empty());
}

TEST_F(ExporterTest, ReportsDoubtfulRowsIfTheFileWasRotatedAfterACrash) {
  const std::string path = directory_.get_path() + "/flows.ipfix";
  file_ = open_destination(path, 1);
  kill_during_export();
  std::filesystem::rename(path, path + ".1");
  file_ = open_destination(path, 1);
  export_revision("a");
  decode_file(path + ".1");
  decode_file(path);
  EXPECT_TRUE(std::ranges::includes(flows_, received_));
  expect_omissions_are_reported();
}

TEST_F(ExporterTest, ARotationDuringAWriteMakesOnlyThatMessageDoubtful) {
  const std::string path = directory_.get_path() + "/flows.ipfix";
  file_ = open_destination(path, 1);
  before_message_ = [&, message_count = 0]() mutable {
    if (++message_count != 5) return;
    std::filesystem::copy_file(path, path + ".1");
    std::filesystem::remove(path);
  };
  export_revision("a");
  decode_file(path + ".1");
  templates_.clear();
  decode_file(path);
  EXPECT_TRUE(std::ranges::includes(flows_, received_));
  EXPECT_LE(read_listed_rows("doubtful").size(), 24);
  expect_omissions_are_reported();
}

TEST_F(ExporterTest, BytesThatMoveBetweenEpochsAreExportedOnce) {
  flows_ = {{1, 100}, {2, 100}, {3, 100}};
  next_flows_ = {{1, 500}, {2, 500}, {4, 40}};
  export_revision("a");
  flows_ = {{1, 170}, {2, 60}, {3, 130}, {4, 40}};
  next_flows_ = {{1, 450}, {2, 540}};
  export_revision("b");
  EXPECT_EQ(received_, (BytesByPort{{1, 620}, {2, 600}, {3, 130}, {4, 40}}));
  flows_[1] += 5;  // The 50 bytes that moved are not withheld again.
  export_revision("c");
  EXPECT_EQ(received_[1], 625);
  EXPECT_EQ(read_listed_rows("lowered"), BytesByPort());
}

// The rows come from merge's own selection among the records of two routers on one path. The first
// router uploads its epochs late.
class LateRouterExportTest : public ExporterTest {
 protected:
  static constexpr Timing kTiming{.epoch_us = 1000, .clock_error_us = 20, .path_delay_us = 40};
  static constexpr Epoch kEpochCount = 6;
  static constexpr uint16_t kFlowCount = 3000;

  LateRouterExportTest() {
    for (uint16_t port = 0; port < kFlowCount; ++port) add_flow(port);
  }

  int64_t draw_integer(int64_t min, int64_t max) {
    return std::uniform_int_distribution(min, max)(random_);
  }

  // Each packet has one byte.
  void add_flow(uint16_t port) {
    std::vector<int64_t> times_us(draw_integer(5, 200));
    for (int64_t& time_us : times_us)
      time_us = kTiming.get_start_us(kEpoch) + draw_integer(100, kEpochCount * 1000 - 100);
    std::ranges::sort(times_us);
    true_bytes_[port] = times_us.size();
    for (const RouterId router : {0, 1}) {
      const int64_t offset_us = draw_integer(-20, 20) + router * draw_integer(0, 40);
      const auto ttl = static_cast<uint8_t>(61 - router);
      bool is_recording = true;
      bool starts_part = true;
      for (const int64_t true_us : times_us) {
        if (draw_integer(0, is_recording ? 60 : 15) == 0) is_recording = !is_recording;
        starts_part |= !is_recording || draw_integer(0, 10) == 0;
        if (!is_recording) continue;
        const int64_t time_us = true_us + offset_us;
        auto& parts = parts_[{kTiming.get_epoch(time_us), port}];
        if (std::exchange(starts_part, false) || parts.empty() ||
            parts.back().context.router != router) {
          parts.push_back({{{0, 0, time_us, time_us}, {ttl, ttl}}, {.router = router}});
        }
        parts.back().packets = ++parts.back().bytes;
        parts.back().last_us = time_us;
      }
    }
  }

  std::vector<collector::MergePart> list_saved_parts(Epoch epoch, uint16_t port) {
    std::vector<collector::MergePart> parts = parts_[{epoch, port}];
    std::erase_if(parts, [&](const auto& part) {
      return part.context.router == 0 && epoch >= first_late_epoch_;
    });
    return parts;
  }

  uint64_t merge_flow(Epoch epoch, uint16_t port) {
    auto parts = list_saved_parts(epoch, port);
    auto previous_parts = list_saved_parts(epoch - 1, port);
    collector::PartSelector(kTiming, epoch).select_parts(parts, previous_parts);
    uint64_t bytes = 0;
    for (const auto& part : parts) bytes += part.is_counted ? part.bytes : 0;
    return bytes;
  }

  EpochListing list_epochs(const ApiRequest& period) override {
    const Epoch first = period.get_integer("epoch", 0, INT32_MAX).value_or(kEpoch);
    const Epoch end = first + period.get_integer("epoch_count", 0, INT32_MAX).value_or(kEpochCount);
    EpochListing listing;
    for (Epoch epoch = std::max(first, kEpoch); epoch < std::min(end, kEpoch + kEpochCount);
         ++epoch)
      listing.epochs.push_back({epoch, kTiming.get_start_us(epoch),
                                std::to_string(std::min(first_late_epoch_, epoch + 1)), 1,
                                recording_ids_});
    return listing;
  }

  void read_flows(Epoch epoch, const FlowRowHandler& handle_rows) override {
    std::vector<FlowRow> rows;
    for (uint16_t port = 0; port < kFlowCount; ++port) {
      FlowRow& row = rows.emplace_back(make_row(port, merge_flow(epoch, port)));
      row.counters.packets = row.counters.bytes;
      uint64_t& previous_bytes = previous_bytes_[{epoch, port}];
      lowered_row_count_ +=
          row.counters.bytes < std::exchange(previous_bytes, row.counters.bytes) ? 1 : 0;
    }
    handle_rows(rows);
  }

  void expect_no_excess_over_truth() {
    export_revision("");
    for (const auto& [port, bytes] : received_)
      EXPECT_LE(bytes, true_bytes_[port]) << "port " << port << ", " << first_late_epoch_;
  }

  void expect_all_rows_were_received() {
    EXPECT_GT(lowered_row_count_, 100);
    for (uint16_t port = 0; port < kFlowCount; ++port) {
      uint64_t merged_bytes = 0;
      for (Epoch index = 0; index < kEpochCount; ++index)
        merged_bytes += merge_flow(kEpoch + index, port);
      EXPECT_GE(received_[port], merged_bytes) << "port " << port;
    }
  }

  std::mt19937 random_{1};
  std::map<std::pair<Epoch, uint16_t>, std::vector<collector::MergePart>> parts_;
  std::map<std::pair<Epoch, uint16_t>, uint64_t> previous_bytes_;
  BytesByPort true_bytes_;
  Epoch first_late_epoch_ = kEpoch;
  size_t lowered_row_count_ = 0;
};

TEST_F(LateRouterExportTest, NeverExceedsTheTruthIfTheEpochsArriveOneByOne) {
  for (; first_late_epoch_ <= kEpoch + kEpochCount; ++first_late_epoch_)
    expect_no_excess_over_truth();
  expect_all_rows_were_received();
}

TEST_F(LateRouterExportTest, NeverExceedsTheTruthIfTheEpochsArriveAtOnce) {
  expect_no_excess_over_truth();
  first_late_epoch_ = kEpoch + kEpochCount;
  expect_no_excess_over_truth();
  expect_all_rows_were_received();
}

// The receiver's counters are an expected failure, because no IPFIX message lowers one.
TEST_F(ExporterTest, ListsTheExcessOfLoweredAndRemovedFlows) {
  flows_ = {{1, 100}, {2, 100}, {3, 100}};
  export_revision("a");
  flows_ = {{1, 100}, {2, 70}};
  export_revision("b");
  EXPECT_EQ(read_listed_rows("lowered"), (BytesByPort{{2, 30}, {3, 100}}));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(received_, flows_), "");
  flows_[2] = 110;
  export_revision("c");
  EXPECT_EQ(read_listed_rows("lowered"), (BytesByPort{{3, 100}}));
}

// The receiver's counters are an expected failure, because IPFIX has no acknowledgements.
TEST_F(ExporterTest, ListsTheFlowsThatWereInTransitWhenTheReceiverFailed) {
  remaining_message_count_ = 5;
  EXPECT_THROW(export_revision("a"), UnavailableError);
  received_.clear();
  export_revision("a");
  expect_omissions_are_reported();
  EXPECT_EQ(read_listed_rows("doubtful").size() + received_.size(), flows_.size());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(received_.size(), flows_.size()), "");
}

TEST_F(ExporterTest, ListsTheFlowsOfAFailedReceiverIfTheCollectorsFailBeforeTheNextSend) {
  has_receiver_failed_ = true;
  before_listing_ = [&] {
    if (received_.size() == flows_.size()) throw UnavailableError("no collector answered");
  };
  run_failing_session();
  EXPECT_EQ(read_listed_rows("doubtful"), flows_);
}

TEST_F(ExporterTest, AStopListsTheSentFlowsOnlyIfTheReceiverHasFailed) {
  before_message_ = [&, message_count = 0]() mutable {
    if (++message_count % 4 == 0) throw InterruptedError("stopped");
  };
  run_failing_session();
  EXPECT_EQ(read_listed_rows("doubtful"), BytesByPort{});

  received_.clear();
  has_receiver_failed_ = true;
  run_failing_session();
  ASSERT_FALSE(received_.empty());
  EXPECT_EQ(read_listed_rows("doubtful"), received_);
}

TEST_F(ExporterTest, AStopBesideASlowReceiverListsOnlyTheLastReservation) {
  next_flows_ = {{600, 1}, {601, 2}};
  is_receiver_behind_ = true;
  before_listing_ = [&] {
    if (received_.contains(600)) throw InterruptedError("stopped");
  };
  run_failing_session();
  EXPECT_EQ(read_listed_rows("doubtful"), next_flows_);
}

TEST_F(ExporterTest, MisdatedFlowsAreNotSubtractedFromTheRealOnes) {
  flows_ = {{1, 100}, {2, 100}};
  next_flows_ = {{1, 500}};
  export_revision("a");
  received_.clear();
  recording_ids_ = {"0-2"};
  flows_ = {{1, 30}};
  next_flows_ = {{2, 40}};
  export_revision("b");
  export_revision("c");
  EXPECT_EQ(received_, (BytesByPort{{1, 30}, {2, 40}}));
}

TEST_F(ExporterTest, BytesThatExpiredAreNotWithheldFromTheNextEpoch) {
  flows_ = {{1, 100}, {2, 100}};
  export_revision("a");
  flows_.erase(1);
  last_expired_epoch_ = kEpoch;
  next_flows_ = {{1, 500}};
  export_revision("b");
  EXPECT_EQ(received_, (BytesByPort{{1, 600}, {2, 100}}));
}

TEST_F(ExporterTest, ResumesFromStateFormat1) {
  flows_ = {{1, 100}, {2, 100}, {3, 100}};
  const auto encode_words = [](std::initializer_list<uint64_t> words) {
    return std::string(reinterpret_cast<const char*>(words.begin()), 8 * words.size());
  };
  const std::string path = directory_.get_path();
  write_file(path + "/state.json", R"({"format_version":1,"revisions":[[300,""]]})");
  write_file(path + "/300.log", encode_words({hash_flow_key({.src_port = 1}), 1, 60}));
  write_file(path + "/300.log.reserved",
             encode_words({0, 24, hash_flow_key({.src_port = 2}), 1, 100}));
  export_revision("a");
  EXPECT_EQ(received_, (BytesByPort{{1, 40}, {3, 100}}));
}

TEST_F(ExporterTest, ARebootAfterAnOrderlyStopOmitsNothing) {
  remaining_message_count_ = 5;
  EXPECT_THROW(export_revision("a"), UnavailableError);
  change_boot_id();
  export_revision("a");
  EXPECT_EQ(received_, flows_);
}

TEST_F(ExporterTest, SyncsTheDestinationAfterAnEpoch) {
  export_revision("a");
  EXPECT_EQ(synced_, flows_);
}

TEST_F(ExporterTest, SendsOnlyTheGrowthOfARevisedEpoch) {
  export_revision("a");
  export_revision("a");
  EXPECT_EQ(read_count_, 1);
  flows_[3] += 40;
  flows_[1000] = 60;
  export_revision("b");
  EXPECT_EQ(received_, flows_);
}

TEST_F(ExporterTest, DeletesTheLogOfACompleteEpochAndNeverRepeatsIt) {
  is_complete_ = true;
  export_revision("a");
  EXPECT_FALSE(std::filesystem::exists(directory_.get_path() + "/300.log"));
  export_revision("b", 301);
  export_revision("c");
  EXPECT_EQ(received_, flows_);
}

TEST_F(ExporterTest, ReturnsToThePresentAfterClocksRanAhead) {
  constexpr int64_t kFutureUs = 86'400 * kSecondUs;
  {
    FollowState state(directory_.get_path());
    for (const int64_t start_us : {int64_t{300}, kFutureUs, kFutureUs + 300, kFutureUs + 600}) {
      state.finalize_through(start_us);
    }
  }
  FollowState(directory_.get_path()).reopen_skipped_period(kFutureUs + 900);
  EXPECT_GT(FollowState(directory_.get_path()).get_open_start_us(), kFutureUs);
  FollowState(directory_.get_path()).reopen_skipped_period(900);
  const FollowState state(directory_.get_path());
  EXPECT_EQ(state.get_open_start_us(), 300);
  EXPECT_FALSE(state.is_final(600));
  EXPECT_TRUE(state.is_final(kFutureUs));
}

TEST_F(ExporterTest, RefusesAStateDirectoryThatIsInUse) {
  const FollowState state(directory_.get_path());
  EXPECT_THROW(export_revision("a"), InputError);
}

}  // namespace
}  // namespace flowstitch::client
