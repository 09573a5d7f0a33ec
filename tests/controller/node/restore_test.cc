#include <gtest/gtest.h>

#include <map>
#include <string>
#include <vector>

#include "common/base/log.h"
#include "tests/controller/model/model_cluster.h"

namespace flowstitch::controller {
namespace {

// Two linked routers. Hash key 2 is in force at the backup, and key 3 afterwards.
class ControllerRestoreTest : public testing::Test {
 protected:
  ControllerRestoreTest() {
    rotate_to_key(2);
    etcd_backup_ = cluster_.get_etcd().run_transaction({.reads = {make_prefix_range("/")}}).values;
    store_backup_ = cluster_.get_store().read_retained(first_epoch_, cluster_.get_epoch());
    rotate_to_key(3);
  }

  static ControllerConfig make_pair_config() {
    set_log_level(LogLevel::kOff);
    ControllerConfig config{.record_budgets = {100'000, 100'000}};
    config.topology.router_names = {"a", "b"};
    config.topology.set_link({0, 1});
    config.topology.set_link({1, 0});
    config.edge_routers = {0, 1};
    config.demands = {{0, 1, 10'000}, {1, 0, 10'000}};
    return config;
  }

  void rotate_to_key(uint32_t key_id) {
    request_hash_key(cluster_.get_etcd(), key_id);
    for (const RouterId router : {0, 1}) cluster_.get_router(router).add_hash_key(key_id);
    cluster_.run_epochs(5);
  }

  void restore_etcd() {
    cluster_.get_etcd().run_transaction({.deletions = {make_prefix_range("/")}});
    for (const auto& [key, value] : etcd_backup_) {
      if (!key.ends_with("/leader")) cluster_.get_etcd().run_transaction({.puts = {{key, value}}});
    }
  }

  void restore_store() {
    MemoryObjectStore& store = cluster_.get_store();
    for (Epoch epoch = first_epoch_; epoch <= cluster_.get_epoch(); ++epoch)
      store.remove_epoch(epoch);
    for (const auto& snapshot : store_backup_) {
      for (const StoredObject& object : snapshot->objects) store.write_quorum(object);
    }
  }

  void expect_one_version_with_key_3() {
    cluster_.run_epochs(5);
    const pb::ControllerStatus status = cluster_.get_status();
    ASSERT_EQ(status.versions_size(), 1);
    EXPECT_EQ(get_hash_key_id(status.versions(0).hash_keys(), UINT64_MAX), 3);
    EXPECT_EQ(status.requested_hash_key_id(), 0);
    for (const RouterId router : {0, 1}) {
      EXPECT_EQ(cluster_.get_router(router).get_oldest_version(), status.versions(0).version());
      EXPECT_EQ(get_hash_key_id(cluster_.get_router(router).get_hash_keys(), UINT64_MAX), 3);
    }
  }

  const ControllerConfig config_ = make_pair_config();
  ModelCluster cluster_{config_, config_.demands};
  const Epoch first_epoch_ = cluster_.get_epoch() - 1;
  std::map<std::string, std::string> etcd_backup_;
  std::vector<EpochSnapshotPointer> store_backup_;
};

TEST_F(ControllerRestoreTest, OlderEtcdDoesNotReturnToAReplacedKey) {
  restore_etcd();
  expect_one_version_with_key_3();
}

TEST_F(ControllerRestoreTest, OlderEtcdPlansFromTheCollectorsVersion) {
  request_drain(cluster_.get_etcd(), 0, /*is_drained=*/true);
  cluster_.run_epochs(1);
  cluster_.set_topology(config_.topology);
  cluster_.run_epochs(1);
  const size_t version_count = cluster_.list_versions().size();
  restore_etcd();
  request_drain(cluster_.get_etcd(), 0, /*is_drained=*/true);
  cluster_.run_epochs(1);
  EXPECT_EQ(cluster_.list_versions().size(), version_count);
}

TEST_F(ControllerRestoreTest, AddedShardDoesNotRestartThePlan) {
  const size_t version_count = cluster_.list_versions().size();
  etcd_backup_.clear();
  restore_etcd();
  const auto partition_first_shard = [&](bool is_partitioned) {
    for (uint16_t index = 0; index < kReplicaCount; ++index) {
      cluster_.set_partitioned({Role::kCollector, index}, is_partitioned);
    }
  };
  partition_first_shard(true);
  cluster_.run_epochs(0.5, [&] {
    for (uint16_t index = 0; index < 3; ++index) {
      cluster_.deliver_message({Role::kCollector, kReplicaCount}, {Role::kController, index},
                               make_message(Channel::kStatus, pb::StoreSummary()));
    }
  });
  partition_first_shard(false);
  expect_one_version_with_key_3();
  EXPECT_EQ(cluster_.list_versions().size(), version_count);
}

TEST_F(ControllerRestoreTest, DamagedVersionInEtcdIsReplacedByTheCollectorsCopy) {
  EtcdClient& etcd = cluster_.get_etcd();
  for (auto [key, value] : etcd.run_transaction({.reads = {make_prefix_range("/")}}).values) {
    if (key.ends_with("/leader")) etcd.run_transaction({.deletions = {make_prefix_range(key)}});
    if (!key.ends_with("/last")) continue;
    value.back() ^= 1;
    etcd.run_transaction({.puts = {{key, value}}});
  }
  expect_one_version_with_key_3();
  EXPECT_EQ(read_active_versions(etcd).size(), 1);
}

TEST_F(ControllerRestoreTest, RouterWithAnotherVersionOfTheSameNumberGetsANewOne) {
  const pb::VersionInfo newest = cluster_.get_status().versions(0);
  cluster_.restart_router(0);
  pb::Assignment lost;
  lost.set_router_incarnation(cluster_.get_router(0).get_incarnation());
  *lost.mutable_hash_keys() = newest.hash_keys();
  lost.add_versions()->set_version(newest.version());
  lost.mutable_versions(0)->set_cutover_us(newest.cutover_us() - 1);
  cluster_.get_router(0).accept_assignment(lost);
  expect_one_version_with_key_3();
  EXPECT_EQ(cluster_.compute_coverage({0, 1}), 1);
}

TEST_F(ControllerRestoreTest, RotatesOnlyToAKeyOnWhichAllRoutersAgreeEvenIfItsIdIsInUse) {
  const auto get_key_check = [&] {
    return cluster_.get_router(0).get_hash_keys().next_key_check();
  };
  request_hash_key(cluster_.get_etcd(), 4);
  cluster_.get_router(0).add_hash_key(4, 41);
  cluster_.get_router(1).add_hash_key(4, 42);
  cluster_.run_epochs(1);
  EXPECT_EQ(cluster_.get_status().requested_hash_key_id(), 4);
  for (const uint32_t key_check : {42, 43}) {
    for (const RouterId router : {0, 1}) cluster_.get_router(router).add_hash_key(4, key_check);
    cluster_.run_epochs(4);
    EXPECT_EQ(get_key_check(), key_check);
  }
  const size_t version_count = cluster_.list_versions().size();
  cluster_.run_epochs(2);
  EXPECT_EQ(cluster_.list_versions().size(), version_count);
}

TEST_F(ControllerRestoreTest, OlderShardAndOlderEtcdFollowTheRouters) {
  restore_store();
  restore_etcd();
  expect_one_version_with_key_3();
}

TEST_F(ControllerRestoreTest, OlderShardAndEmptyEtcdFollowTheRouters) {
  etcd_backup_.clear();
  restore_store();
  restore_etcd();
  expect_one_version_with_key_3();
}

}  // namespace
}  // namespace flowstitch::controller
