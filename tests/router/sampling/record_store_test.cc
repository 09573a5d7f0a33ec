#include <gtest/gtest.h>
#include <sched.h>
#include <sys/mount.h>

#include <fstream>
#include <random>

#include "common/base/error.h"
#include "common/base/file.h"
#include "common/base/log.h"
#include "router/sampling/flow_table.h"
#include "router/sampling/part_splitter.h"
#include "tests/support/killed_process.h"
#include "tests/support/temporary_directory.h"

namespace flowstitch::router {
namespace {

constexpr uint16_t kLongFlowCount = 8;
constexpr uint32_t kStorePoolCapacity = 20;

// Packet `index` belongs to long flow index % kLongFlowCount. Nearly each one starts a new part,
// and a further record is replaced after each. The size of a packet identifies its flow.
[[noreturn]] void change_table_forever(FlowTable& table, PartSplitter& splitter,
                                       std::atomic<uint32_t>& packet_count) {
  const std::array<uint8_t, 20> header = {0x45};
  const Packet frame{.data = header.data(), .size = header.size()};
  const auto start_record = [&](uint16_t flow, uint32_t offset_us) {
    const ParsedPacket packet{.key = {.src_port = flow}, .ip_length = 100U + flow, .ttl = 64};
    const SlotIndex slot = table.insert_record(packet.key, 0, {flow}, flow + 1);
    splitter.start_record(table, slot, {packet, frame, offset_us}, kFirstHeadStage);
    return slot;
  };
  for (uint32_t index = 0;; packet_count = ++index) {
    const uint16_t flow = index % kLongFlowCount;
    if (index < kLongFlowCount) {
      start_record(flow, index);
      continue;
    }
    splitter.start_batch(0);
    table.get_newest_part(flow).set_stage(index % 3 == 0 ? kGainedRangeStage : kEndedStage);
    splitter.count_packet(table, flow, {{.ip_length = 100U + flow, .ttl = 64}, frame, index});
    table.erase_record(start_record(kLongFlowCount + index % 1000, index));
  }
}

void check_recovered_records(const RecordStore& records, uint64_t confirmed_packet_count) {
  uint64_t packet_count = 0;
  records.visit_slots([&](SlotIndex slot) {
    FlowRecord record;
    records.read_record(slot, 0, record);
    const uint16_t flow = record.key.src_port;
    const Counters total = record.sum_parts();
    const uint64_t window_packet_count = (total.last_us - total.first_us) / kLongFlowCount + 1;
    ASSERT_EQ(record.version, flow + 1);
    ASSERT_EQ(total.bytes % (100 + flow), 0);
    ASSERT_LE(total.packets, total.bytes / (100 + flow));
    ASSERT_LE(total.bytes / (100 + flow), window_packet_count);
    if (flow < kLongFlowCount) packet_count += total.packets;
  });
  ASSERT_GE(packet_count, confirmed_packet_count);
  ASSERT_LE(packet_count, confirmed_packet_count + 1);
}

TEST(RecordStoreTest, AKillDuringAnyChangeLosesAndRepeatsNoPacket) {
  const TemporaryDirectory directory("/dev/shm");
  const std::string path = directory.get_path() + "/table";
  const auto packet_count = make_process_shared<std::atomic<uint32_t>>();
  std::mt19937 random(1);
  uint64_t total_packet_count = 0;
  for (int trial = 0; trial < 500 && !HasFailure(); ++trial) {
    const auto delay_ns = static_cast<int64_t>(1 + random() % 200'000);
    *packet_count = 0;
    const int status = run_in_child_process([&] {
      FlowTable table(kLongFlowCount + 1, kStorePoolCapacity, path);
      PartSplitter splitter(Timing{});
      schedule_own_kill(delay_ns);
      change_table_forever(table, splitter, *packet_count);
    });
    ASSERT_EQ(status, SIGKILL);
    check_recovered_records(RecordStore(path, 1), *packet_count);
    total_packet_count += *packet_count;
    std::filesystem::remove(path);
  }
  EXPECT_GT(total_packet_count, 0);
}

TEST(RecordStoreTest, RefusesAFileWithAnotherFormatOrAnInvalidHeader) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() + "/table";
  for (const int offset : {0, 4, 11, 15, 19, 23, 99}) {
    std::filesystem::remove(path);
    const RecordStore original(10, 10, path);
    std::fstream(path).seekp(offset).put('\x03');
    EXPECT_THROW(RecordStore(path, 1), Error) << offset;
  }
  std::filesystem::resize_file(path, 100);
  EXPECT_THROW(RecordStore(path, 1), Error);
}

TEST(RecordStoreTest, OpensFormat1WhichHasNoRoomForFloods) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() + "/table";
  {
    FlowTable table(10, 10, path);
    table.count_packet(table.insert_record(make_flow_key(1), 0, {}, 1), {.ip_length = 100}, 0);
  }
  constexpr size_t kHeaderSize = 128;
  constexpr size_t kFloodsSize = 2048;
  std::string content = read_file(path).erase(kHeaderSize, kFloodsSize).append(kFloodsSize, '\0');
  content[4] = 1;
  std::ofstream(path) << content;
  RecordStore records(path, 1);
  ASSERT_EQ(records.get_record_count(), 1);
  EXPECT_EQ(records.get_key(0), make_flow_key(1));
  EXPECT_EQ(records.sum_parts(0).bytes, 100);
  EXPECT_FALSE(records.try_add_flood({}));
}

TEST(RecordStoreTest, CountsInPrivateMemoryIfTheFileCannotBeCreated) {
  set_log_level(LogLevel::kOff);
  const TemporaryDirectory directory;
  FlowTable table(10, 10, directory.get_path() + "/missing/table");
  table.count_packet(table.insert_record({}, 0, {}, 1), {.ip_length = 100}, 0);
  EXPECT_EQ(table.sum_parts(0).bytes, 100);
}

// A large capacity leaves few tag bits, so every tag value occurs, including 0.
TEST(FlowTableTest, FindsEveryRecordWithoutAPrediction) {
  FlowTable table(1'000'000, 0);
  for (uint16_t flow = 0; flow < 20'000; ++flow) {
    const SlotIndex slot = table.insert_record({.src_port = flow}, 0, {flow}, 1);
    table.count_packet(slot, {}, 0);
    ASSERT_EQ(table.find_slot({.src_port = flow}, 0, {flow}, kNoSlot), slot);
  }
}

// Affects only the calling process.
bool mount_small_tmpfs(const std::string& path) {
  return unshare(CLONE_NEWNS) == 0 &&
         mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) == 0 &&
         mount("tmpfs", path.c_str(), "tmpfs", 0, "size=256k") == 0;
}

TEST(RecordStoreTest, KeepsAllRecordsButDeletesItsFileWhenTheTmpfsFills) {
  constexpr uint32_t kRecordCount = 20'000;
  set_log_level(LogLevel::kOff);
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() + "/table";
  const auto byte_count = make_process_shared<std::optional<uint64_t>>();
  const int status = run_in_child_process([&] {
    if (!mount_small_tmpfs(directory.get_path())) return;
    FlowTable table(kRecordCount, 10, path);
    for (uint16_t flow = 0; flow < kRecordCount; ++flow) {
      table.count_packet(table.insert_record({.src_port = flow}, 0, {flow}, 1), {.ip_length = 100},
                         0);
    }
    *byte_count = 0;
    table.visit_slots([&](SlotIndex slot) { **byte_count += table.sum_parts(slot).bytes; });
    if (std::filesystem::exists(path)) throw Error("{} lacks records, but was not deleted", path);
  });
  ASSERT_EQ(status, 0);
  if (!*byte_count) GTEST_SKIP() << "mounting a tmpfs needs CAP_SYS_ADMIN";
  EXPECT_EQ(**byte_count, 100 * kRecordCount);
}

}  // namespace
}  // namespace flowstitch::router
