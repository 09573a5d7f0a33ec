// tests/cluster/test_export.py checks the encoding against nfcapd.
#include "client/ipfix/exporter.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "common/base/file.h"
#include "tests/support/temporary_directory.h"

namespace flowstitch::client {
namespace {

using BytesByPort = std::map<uint64_t, uint64_t>;

// The exporter has no handler for it, so it leaves the files as SIGKILL does.
struct ProcessKill {};

uint64_t take_integer(std::string_view& bytes, size_t size) {
  uint64_t value = 0;
  for (const unsigned char byte : bytes.substr(0, size)) value = value << 8 | byte;
  bytes = bytes.substr(size);
  return value;
}

// Is the source of the flows and decodes the messages.
class ExporterTest : public testing::Test, public FlowSource, public Destination {
 protected:
  ExporterTest() {
    for (uint64_t port = 0; port < 500; ++port) flows_[port] = 100 + port;
  }

  bool is_complete(const EpochRange&) override { return is_complete_; }

  void read_flows(Epoch, const FlowRowHandler& handle_rows) override {
    std::vector<FlowRow> rows;
    for (const auto& [port, bytes] : flows_) {
      rows.push_back({.key = {.src_port = static_cast<uint16_t>(port)}, .counters = {1, bytes}});
      rows.back().key.ip_version = port % 7 == 0 ? 6 : 4;
    }
    if (++read_count_ % 2 == 0) std::ranges::reverse(rows);  // Rows have no defined order.
    handle_rows(rows);
  }

  void send_message(std::string_view message) override {
    if (remaining_message_count_-- == 0) {
      if (is_killed_at_failure_) throw ProcessKill();
      throw UnavailableError("connection lost");
    }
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

  void sync_messages() override { synced_ = received_; }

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
    ExportState state(directory_.get_path());
    const std::vector<EpochRevision> epochs{{5, 300, revision}};
    Exporter(*this, *this, 1, [] {}).export_changes(state, epochs, final_before_us);
  }

  void kill_during_export() {
    is_killed_at_failure_ = true;
    remaining_message_count_ = 5;
    EXPECT_THROW(export_revision("a"), ProcessKill);
  }

  void change_boot_id() {
    const std::string path = directory_.get_path() + "/300.log.reserved";
    if (!std::filesystem::exists(path)) return;
    std::string reservation = read_file(path);
    reservation[0] ^= 1;
    write_file(path, reservation);
  }

  TemporaryDirectory directory_;
  BytesByPort flows_;
  BytesByPort received_;
  BytesByPort synced_;
  std::map<uint64_t, std::vector<std::pair<uint64_t, uint64_t>>> templates_;
  bool is_complete_ = false;
  bool is_killed_at_failure_ = false;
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
  EXPECT_TRUE(std::ranges::includes(flows_, received_));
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
    ExportState state(directory_.get_path());
    for (const int64_t start_us : {int64_t{300}, kFutureUs, kFutureUs + 300, kFutureUs + 600}) {
      state.finalize_through(start_us);
    }
  }
  ExportState(directory_.get_path()).reopen_skipped_period(kFutureUs + 900);
  EXPECT_GT(ExportState(directory_.get_path()).get_open_start_us(), kFutureUs);
  ExportState(directory_.get_path()).reopen_skipped_period(900);
  const ExportState state(directory_.get_path());
  EXPECT_EQ(state.get_open_start_us(), 300);
  EXPECT_FALSE(state.is_final(600));
  EXPECT_TRUE(state.is_final(kFutureUs));
}

TEST_F(ExporterTest, RefusesAStateDirectoryThatIsInUse) {
  const ExportState state(directory_.get_path());
  EXPECT_THROW(export_revision("a"), InputError);
}

}  // namespace
}  // namespace flowstitch::client
