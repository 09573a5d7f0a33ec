#include "collector/node/stored_revision.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>

#include "admin/publish/signing.h"
#include "admin/setup/setup.h"
#include "collector/api/revision_routes.h"
#include "common/base/file.h"
#include "common/protocol/shard_announcement.h"
#include "common/revision/server.h"
#include "tests/support/memory_object_store.h"
#include "tests/support/temporary_directory.h"

namespace flowstitch::collector {
namespace {

struct SilentTransport final : Transport {
  void send_message(NodeId /*destination*/, Message /*message*/) override {}
  size_t get_queued_bytes(NodeId /*destination*/) const override { return 0; }
};

class StoredRevisionTest : public testing::Test {
 protected:
  StoredRevisionTest() { std::filesystem::create_directory(data_path_); }

  Deployment create_network() {
    const std::string links_path = directory_.get_path() + "/links.csv";
    write_file(links_path, "source,target,weight\na,b,1\n");
    return create_deployment(directory_.get_path() + "/config", {links_path}, {}, {});
  }

  void post_revision(const Deployment& next, uint64_t number) {
    const ApiRoutes routes = make_revision_routes(context_, server_);
    std::ranges::find(routes, "POST", &ApiRoute::method)
        ->handle({.method = "POST", .body = create_revision(next, number, read_clock_us())});
  }

  SilentTransport transport_;
  TemporaryDirectory directory_;
  const std::string data_path_ = directory_.get_path() + "/data";
  const Deployment deployment_ = create_network();
  MemoryObjectStore store_;
  HistoryBuilder history_builder_{{}, {{"a", "b"}}, {true, true}};
  std::function<int64_t()> get_time_us_ = [] { return read_clock_us(); };
  const ApiContext context_{deployment_, 0, store_, history_builder_,
                            [this] { return get_time_us_(); }};
  RevisionServer server_{deployment_, {Role::kCollector, 0}, data_path_, transport_};
};

TEST_F(StoredRevisionTest, RefusedRevisionAnnouncesNoShard) {
  post_revision(deployment_, 1);
  const ShardAddition shard{ServerLayout().collector_hosts};
  const Deployment next =
      update_deployment(deployment_.directory, {}, read_clock_us(), shard).deployment;
  EXPECT_THROW(post_revision(next, 1), InputError);
  EXPECT_EQ(store_.read_local(kPermanentEpoch)->objects.size(), 0);
  post_revision(next, 2);
  EXPECT_EQ(store_.read_local(kPermanentEpoch)->objects.size(), 1);
}

class CopiedShardRevisionTest : public StoredRevisionTest {
 protected:
  void report_added_shard() {
    pb::RevisionMessage message;
    message.mutable_report()->set_shard_count(2);
    server_.handle_message(0, {Role::kRouter, 0}, make_message(Channel::kRevision, message));
  }

  bool try_postponement() {
    try {
      post_revision(next_, server_.get_number() + 1);
      return true;
    } catch (const InputError& error) {
      EXPECT_NE(std::string(error.what()).find("already records"), std::string::npos);
      return false;
    }
  }

  const Epoch open_epoch_ = deployment_.timing.get_epoch(read_clock_us());
  const Deployment next_ = update_deployment(deployment_.directory, {}, read_clock_us(),
                                             {ServerLayout().collector_hosts})
                               .deployment;
};

TEST_F(CopiedShardRevisionTest, ShardIsNotPostponedOnceARouterRecordsForIt) {
  store_.write_quorum(encode_shard_announcement({2, open_epoch_ + 1}));
  report_added_shard();
  EXPECT_FALSE(try_postponement());
}

TEST_F(CopiedShardRevisionTest, ShardIsPostponedIfNoRouterHasIt) {
  store_.write_quorum(encode_shard_announcement({2, open_epoch_}));
  EXPECT_TRUE(try_postponement());
}

TEST_F(CopiedShardRevisionTest, ShardIsPostponedBeforeARouterRecordsForIt) {
  store_.write_quorum(encode_shard_announcement({2, open_epoch_ + 100}));
  report_added_shard();
  EXPECT_TRUE(try_postponement());
}

// One router causes no announcement. PostponedShardTest shows that its records are saved.
TEST_F(CopiedShardRevisionTest, ShardThatOneRouterUsesIsPostponed) {
  report_added_shard();
  EXPECT_TRUE(try_postponement());
}

// An open bug: an announcement cannot be withdrawn.
TEST_F(StoredRevisionTest, RevisionThatLosesARaceAnnouncesNoShard) {
  const auto competing_revision = std::make_shared<const Revision>(
      create_revision(deployment_, 1, read_clock_us()), deployment_.directory);
  const ShardAddition shard{ServerLayout().collector_hosts};
  const Deployment next =
      update_deployment(deployment_.directory, {}, read_clock_us(), shard).deployment;
  const auto count_announcements = [&] {
    return store_.read_local(kPermanentEpoch)->objects.size();
  };
  get_time_us_ = [&] {
    if (count_announcements() > 0) server_.store_revision(competing_revision);
    return read_clock_us();
  };
  EXPECT_THROW(post_revision(next, 1), InputError);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_announcements(), 0), "count_announcements");
}

TEST_F(StoredRevisionTest, RevealsAnotherDeploymentUnlessItIsDamaged) {
  post_revision(deployment_, 1);
  const std::unique_ptr<Disk> disk = open_disk(data_path_);
  EXPECT_NO_THROW(check_stored_revision(*disk, deployment_.shard_seed));
  EXPECT_THROW(check_stored_revision(*disk, deployment_.shard_seed + 1), InputError);

  std::string content = read_file(data_path_ + "/revision");
  const std::string seed = std::to_string(static_cast<int64_t>(deployment_.shard_seed));
  content.at(content.find(seed) + seed.size() - 1) ^= 1;
  write_file(data_path_ + "/revision", content);
  EXPECT_NO_THROW(check_stored_revision(*disk, deployment_.shard_seed));
}

}  // namespace
}  // namespace flowstitch::collector
