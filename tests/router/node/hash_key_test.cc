// Key rotations lose no packet in transit, and two keys with one id are never mixed.
#include <numeric>

#include "tests/router/node/router_fixture.h"

namespace flowstitch::router {
namespace {

class HashKeyTest : public RouterTest {
 protected:
  static constexpr uint32_t kFlowCount = 80;

  // The check value that the router reports for `key`.
  uint32_t get_key_check(const HashKey& key) {
    const auto keys = std::exchange(keys_, {{1, key}});
    start_router(0, {});
    router_->handle_tick(0);
    keys_ = keys;
    start_router(0, {});
    const auto& checks = reports_.back().hash_key_checks();
    return checks.empty() ? 0 : checks[0];
  }

  void expect_lower_half(size_t epoch, const HashKey& key) const {
    FlowHasher hasher(key);
    for (uint32_t flow = 0; flow < kFlowCount; ++flow) {
      EXPECT_EQ(has_record(epoch, flow),
                contains_hash(kLowerHalf, hasher.hash_key(make_flow_key(flow)).position));
    }
  }
};

// The next router, which owns the upper half, may see the last packets under the new key.
TEST_F(HashKeyTest, RecordsUnderBothKeysInTheGuardIntervalBeforeARotation) {
  key_schedule_.set_next_key_id(2);
  key_schedule_.set_next_key_epoch(2);
  add_packets({3990, 7985, 7990, 11'990}, kFlowCount);
  send_versions(0, {{.number = 3, .ranges = kLowerHalf, .next_key_version = 2}});
  run_tick(12'000);
  expect_lower_half(0, keys_[1]);
  expect_lower_half(2, keys_[2]);
  for (uint32_t flow = 0; flow < kFlowCount; ++flow) {
    const FlowRecord record{.key = make_flow_key(flow)};
    EXPECT_EQ(has_record(1, flow), is_in_lower_half(record, 1) || is_in_lower_half(record, 2));
  }
  for (const FlowRecord& record : get_records(1)) {
    EXPECT_EQ(record.version, is_in_lower_half(record, 1) ? 3 : 2);
    const Numbers packet_counts = get_part_packets(record);
    EXPECT_EQ(std::reduce(packet_counts.begin(), packet_counts.end()), 2);
  }
}

TEST_F(HashKeyTest, KeepsTheKeyInForceUntilTheRotationToAnotherKeyWithItsId) {
  const HashKey replacement{9};
  const uint32_t replacement_check = get_key_check(replacement);
  key_schedule_.set_key_check(get_key_check(kTestHashKey));
  add_packets({9000, 13'000}, kFlowCount);
  send_versions(0, {{1, kLowerHalf}});
  keys_[1] = replacement;
  run_tick(4000);
  key_schedule_.set_next_key_id(1);
  key_schedule_.set_next_key_check(replacement_check);
  key_schedule_.set_next_key_epoch(3);
  send_versions(5000, {{2, kLowerHalf}});
  run_tick(16'000);
  expect_lower_half(2, kTestHashKey);
  expect_lower_half(3, replacement);
}

TEST_F(HashKeyTest, RestartedRouterRecordsOnlyUnderTheKeyThatTheVersionNames) {
  key_schedule_.set_key_check(get_key_check({9}));
  EXPECT_THROW(send_versions(0, {{1, kLowerHalf}}), InputError);
  key_schedule_.set_next_key_id(1);
  key_schedule_.set_next_key_check(get_key_check(kTestHashKey));
  key_schedule_.set_next_key_epoch(1);
  add_packets({5000}, kFlowCount);
  send_versions(4100, {{2, kLowerHalf}});
  run_tick(8000);
  expect_lower_half(epochs_.size() - 1, kTestHashKey);
}

}  // namespace
}  // namespace flowstitch::router
