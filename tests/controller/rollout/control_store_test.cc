#include "controller/rollout/control_store.h"

#include <gtest/gtest.h>

#include <random>

#include "tests/support/memory_etcd.h"

namespace flowstitch::controller {
namespace {

constexpr int64_t kLeaseSeconds = 2;

VersionPointer make_version(uint32_t number, size_t incompressible_bytes = 0) {
  pb::RangeTables tables;
  pb::RangeTable& table = *tables.add_routers();
  std::mt19937 random(number);
  for (size_t index = 0; index < incompressible_bytes / 4; ++index) table.add_bounds(random());
  pb::StoredVersion stored;
  stored.mutable_info()->set_version(number);
  stored.set_compressed_tables(compress_tables(tables));
  return encode_version(stored, tables);
}

// Fails every transaction after the first `remaining_count`.
class FailingEtcd : public MemoryEtcd {
 public:
  using MemoryEtcd::MemoryEtcd;
  EtcdResult run_transaction(const EtcdTransaction& transaction) override {
    if (remaining_count-- <= 0) throw UnavailableError("injected");
    return MemoryEtcd::run_transaction(transaction);
  }
  int remaining_count = INT_MAX;
};

std::optional<Term> start_term(ControlStore& store) {
  const std::optional<TermId> id = store.run_campaign().term;
  return id ? store.open_term(*id) : std::nullopt;
}

class ControlStoreTest : public testing::Test {
 protected:
  int64_t now_us_ = 0;
  FailingEtcd etcd_{[this] { return now_us_; }};
  ControlStore first_{etcd_, 0, kLeaseSeconds};
  ControlStore second_{etcd_, 1, kLeaseSeconds};
};

TEST_F(ControlStoreTest, RenewedTermExcludesOtherControllers) {
  ASSERT_TRUE(start_term(first_));
  for (; now_us_ < 10 * kSecondUs; now_us_ += kSecondUs) {
    EXPECT_TRUE(first_.confirm_term());
    EXPECT_FALSE(start_term(second_));
  }
  first_.end_term();
  EXPECT_TRUE(start_term(second_));
}

TEST_F(ControlStoreTest, FollowerRevokesOnlyALeaseWithoutARenewalInTheLastSecond) {
  ASSERT_TRUE(start_term(first_));
  now_us_ += kSecondUs - 1;
  EXPECT_TRUE(second_.run_campaign(/*may_revoke=*/true).has_seen_renewal);
  now_us_ += 1;
  EXPECT_FALSE(second_.run_campaign(/*may_revoke=*/false).term);
  EXPECT_TRUE(second_.run_campaign(/*may_revoke=*/true).term);
  EXPECT_FALSE(first_.commit_version(*make_version(1)));
}

TEST_F(ControlStoreTest, NextCampaignDisablesTheSessionThatWritesForTheTerm) {
  ControlStore writer(etcd_, 0, kLeaseSeconds);
  const TermId id = first_.run_campaign().term.value();
  ASSERT_TRUE(writer.open_term(id));
  ASSERT_TRUE(writer.commit_version(*make_version(1)));
  ASSERT_TRUE(first_.run_campaign().term);
  EXPECT_FALSE(writer.commit_version(*make_version(2)));
  EXPECT_FALSE(writer.open_term(id));
}

TEST_F(ControlStoreTest, TermEndsWhenEtcdLosesItsDataAndRepeatsTheRevision) {
  const uint64_t number = start_term(first_).value().number;
  etcd_.erase_data();
  ASSERT_EQ(start_term(second_).value().number, number);
  EXPECT_FALSE(first_.confirm_term());
  EXPECT_FALSE(first_.commit_version(*make_version(1)));
  EXPECT_TRUE(second_.confirm_term());
}

TEST_F(ControlStoreTest, DeposedLeaderCommitsNothing) {
  const Term first_term = start_term(first_).value();
  ASSERT_TRUE(first_.commit_version(*make_version(1)));
  ASSERT_TRUE(first_.commit_version(*make_version(2)));
  now_us_ += kLeaseSeconds * kSecondUs;
  EXPECT_FALSE(first_.commit_version(*make_version(3)));

  const Term second_term = start_term(second_).value();
  EXPECT_GT(second_term.number, first_term.number);
  EXPECT_FALSE(first_.confirm_term());
  EXPECT_FALSE(first_.commit_version(*make_version(3)));
  EXPECT_FALSE(first_.deactivate_versions_before(2));
  EXPECT_EQ(read_active_versions(etcd_).size(), 2);
}

TEST_F(ControlStoreTest, NextTermInheritsActiveVersionsAndRequests) {
  request_drain(etcd_, 7, true);
  request_drain(etcd_, 70, true);
  request_drain(etcd_, 7, false);
  request_hash_key(etcd_, 3);
  ASSERT_TRUE(start_term(first_));
  for (uint32_t number = 9; number <= 11; ++number) first_.commit_version(*make_version(number));
  first_.deactivate_versions_before(10);

  const Term term = start_term(first_).value();
  ASSERT_EQ(term.versions.size(), 2);
  EXPECT_EQ(term.versions[0]->get_number(), 10);
  EXPECT_EQ(term.requests.drained_routers, std::set<RouterId>{70});
  EXPECT_EQ(term.requests.hash_key_id, 3);
}

TEST_F(ControlStoreTest, LargeVersionIsCommittedWholeOrNotAtAll) {
  ASSERT_TRUE(start_term(first_));
  etcd_.remaining_count = 3;
  EXPECT_THROW(first_.commit_version(*make_version(1, 4'000'000)), UnavailableError);
  etcd_.remaining_count = INT_MAX;
  EXPECT_TRUE(start_term(first_).value().versions.empty());

  const VersionPointer version = make_version(1, 2'000'000);
  ASSERT_TRUE(first_.commit_version(*version));
  EXPECT_TRUE(read_active_versions(etcd_).at(0)->content.view() == version->content.view());
}

TEST_F(ControlStoreTest, NoCommitFollowsOneWithAnUnknownOutcome) {
  ASSERT_TRUE(start_term(first_));
  etcd_.remaining_count = 0;
  EXPECT_THROW(first_.commit_version(*make_version(1)), UnavailableError);
  etcd_.remaining_count = INT_MAX;
  EXPECT_FALSE(first_.commit_version(*make_version(2)));
  EXPECT_TRUE(start_term(first_).value().versions.empty());
}

}  // namespace
}  // namespace flowstitch::controller
