#include "collector/revisions/publication.h"

#include "collector/revisions/revision_log.h"
#include "common/protocol/shard_announcement.h"
#include "common/revision/server.h"
#include "tests/support/memory_object_store.h"
#include "tests/support/revision_fixture.h"

namespace flowstitch::collector {
namespace {

struct SilentTransport final : Transport {
  void send_message(NodeId /*destination*/, Message /*message*/) override {}
  size_t get_queued_bytes(NodeId /*destination*/) const override { return 0; }
};

// Two collectors that run with host_, and pass no revision to each other.
class PublicationTest : public RevisionFixture {
 protected:
  void post_revision(const RevisionPointer& revision, size_t collector_index = 0) {
    make_publication_routes(context_, servers_.at(collector_index))
        .front()
        .handle({.method = "POST", .body = revision->get_message().SerializeAsString()});
  }

  std::vector<ShardAnnouncement> list_announcements() {
    std::vector<ShardAnnouncement> announcements;
    for (const StoredObject& object :
         store_.read_quorum_objects(kPermanentEpoch, {kShardAnnouncementKind})) {
      announcements.push_back(decode_shard_announcement(object.id));
    }
    return announcements;
  }

  void add_shard(int epochs_ago = 0) {
    update_source({}, epochs_ago, {ServerLayout().collector_hosts, 0});
  }

  SilentTransport transport_;
  MemoryObjectStore store_;
  HistoryBuilder history_builder_{{}, {{"a", "b", "c"}}, {true, false, true}};
  const int64_t start_us_ = read_clock_us();
  std::function<void()> handle_time_read_ = [] {};
  const ApiContext context_{host_, 0, store_, history_builder_, [this] {
                              handle_time_read_();
                              return start_us_;
                            }};
  std::array<RevisionServer, 2> servers_{
      RevisionServer{host_, kCollector0, "", transport_},
      RevisionServer{host_, {Role::kCollector, 1}, "", transport_}};
};

TEST_F(PublicationTest, OnlyOneOfTwoPublishersWinsAndItsRequestMayBeRepeated) {
  post_revision(publish_revision());
  const RevisionPointer loser = sign_revision();
  set_budget(7);
  const RevisionPointer winner = sign_revision();
  post_revision(winner, 0);
  EXPECT_REFUSAL(post_revision(loser, 1), "does not descend from the cluster's revision 2");
  EXPECT_EQ(servers_[1].get_revision()->get_id(), winner->get_id());
  EXPECT_TRUE(servers_[1].get_revision()->is_complete_for(kCollector0));
  EXPECT_NO_THROW(post_revision(winner, 1));
  const RevisionPointer later_loser =
      admin::create_revision(source_, {.number = 3, .parent = loser});
  EXPECT_REFUSAL(post_revision(later_loser, 1), "does not descend");
}

TEST_F(PublicationTest, OfflineRevisionBesideAnAgreedOneThatNoNodeGotCanBeContinued) {
  post_revision(publish_revision(), 1);
  post_revision(sign_revision(), 0);  // Collector 0 then fails for good.
  set_budget(7);
  cluster_.revisions = {publish_revision({.is_offline = true})};
  servers_[1].store_revision(cluster_.get_newest());
  EXPECT_REFUSAL(post_revision(sign_revision(), 1), "--override-nodes");
  post_revision(sign_revision({.names_ancestors = false}), 1);
  EXPECT_EQ(servers_[1].get_revision()->get_deployment().routers[0].record_budget, 7);
}

TEST_F(PublicationTest, LogStoresAnUnchangedFileOnce) {
  post_revision(publish_revision());
  set_budget(7);
  post_revision(publish_revision());
  pb::Revision stored;
  for (const StoredObject& object :
       store_.read_quorum_objects(kPermanentEpoch, {ObjectKind::kRevisionContent})) {
    if (object.id.sequence == 1) stored = parse_proto<pb::Revision>(object.content.view());
  }
  EXPECT_EQ(stored.contents().size(), 2);  // With the authority's envelope.
  EXPECT_TRUE(stored.contents().contains(kConfigFileName));
}

TEST_F(PublicationTest, RefusedRevisionAnnouncesNoShard) {
  const RevisionPointer winner = sign_revision();
  add_shard();
  const RevisionPointer loser = sign_revision();
  post_revision(winner);
  EXPECT_THROW(post_revision(loser), InputError);
  EXPECT_TRUE(list_announcements().empty());
  post_revision(admin::create_revision(source_, {.number = 2, .parent = winner}));
  EXPECT_EQ(list_announcements().size(), 1);
}

// LateShardTest shows that a replica with the winner ignores such an announcement.
TEST_F(PublicationTest, RevisionThatLosesARaceLeavesOnlyAVoidAnnouncement) {
  const RevisionPointer winner = sign_revision();
  add_shard();
  handle_time_read_ = [&] {
    if (!list_announcements().empty())
      append_revision(store_, {}, winner->get_message(), nullptr, 1);
  };
  EXPECT_REFUSAL(post_revision(sign_revision()), "another publisher's revision 1 has won");
  ASSERT_EQ(list_announcements().size(), 1);
  EXPECT_EQ(list_announcements()[0].revision_number, 1);
  EXPECT_EQ(servers_[0].get_revision()->get_id(), winner->get_id());
}

TEST_F(PublicationTest, ShardWhoseFirstEpochIsTooEarlyIsRefused) {
  add_shard(/*epochs_ago=*/5);
  EXPECT_REFUSAL(post_revision(sign_revision()), "raise it to at least");
  EXPECT_TRUE(list_announcements().empty());
}

TEST_F(PublicationTest, RevisionsOfAnEarlierReleaseAndOfflineOnesAreRefused) {
  EXPECT_REFUSAL(post_revision(publish_unlinked_revision()), "by an earlier release");
  post_revision(publish_revision());
  EXPECT_REFUSAL(post_revision(publish_revision({.is_offline = true})), "signed offline");
  post_revision(publish_revision());
  EXPECT_EQ(read_revision_log_head(store_).id.number, 4);
}

// The cluster has never published, and runs with copied files.
class CopiedFilesTest : public PublicationTest {
 protected:
  void copy_files_and_restore_backup() {
    copy_to_host(kConfigFileName);
    host_ = load_deployment(host_.get_config_path());
    restore_backup();
  }
};

TEST_F(CopiedFilesTest, BackupDoesNotUndoAnEdgeRouter) {
  take_backup();
  update_source(write_demands_of_core_router(), 10);
  copy_files_and_restore_backup();
  EXPECT_REFUSAL(post_revision(sign_revision()), "router 'b' is an edge router in epoch");
  write_file(source_.get_config_path(), read_file(host_.get_config_path()));
  EXPECT_NO_THROW(post_revision(sign_revision()));
}

TEST_F(CopiedFilesTest, BackupDoesNotUndoARetirement) {
  take_backup();
  update_source({write_links("a,b,1\n")}, 10);
  copy_files_and_restore_backup();
  EXPECT_REFUSAL(post_revision(sign_revision()), "router 'c' is retired in epoch");
}

TEST_F(CopiedFilesTest, BackupDoesNotUndoAReturn) {
  update_source({write_links("a,b,1\n")}, 10);
  take_backup();
  update_source({write_links("a,b,1\nb,c,1\n")}, 5);
  copy_files_and_restore_backup();
  EXPECT_REFUSAL(post_revision(sign_revision()), "router 'c' is active in epoch");
}

TEST_F(CopiedFilesTest, FirstRevisionMayRetireARouterAndAddAnEdgeRouter) {
  update_source(write_demands_of_core_router(), 10);
  update_source({write_links("a,b,1\n")}, 5);
  EXPECT_NO_THROW(post_revision(sign_revision()));
}

}  // namespace
}  // namespace flowstitch::collector
