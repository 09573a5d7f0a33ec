// Publishing from an administration directory that was restored from a backup.
#include <gtest/gtest-spi.h>

#include <algorithm>

#include "admin/publish/cluster_state.h"
#include "common/config/signature.h"
#include "tests/support/revision_fixture.h"

namespace flowstitch {
namespace {

namespace fs = std::filesystem;

// All nodes have applied revision 1, which has one token, and of which there is a backup.
class RestoreTest : public RevisionFixture {
 protected:
  RestoreTest() {
    create_named_token(source_, "analyst", /*is_administrative=*/false);
    install_on_all_nodes(publish_revision());
    take_backup();
  }

  // Returns the first revision from the restored directory.
  RevisionPointer publish_before_and_after_restore(const admin::SigningOptions& options = {}) {
    publish_and_restore_backup(options);
    RevisionPointer revision = publish_revision();
    install_on_all_nodes(revision);
    return revision;
  }

  void publish_and_restore_backup(const admin::SigningOptions& options = {}) {
    install_on_all_nodes(publish_revision(options));
    restore_backup();
  }

  // Collector 0 gets the only copy.
  void copy_revision_and_restore_backup() {
    publish_revision({.is_offline = true});
    copy_to_host(kRevisionFileName);
    const RevisionPointer copied = start_node(kCollector0).revision;
    restore_backup();
    cluster_.add_revision(
        std::make_shared<Revision>(copied->serialize_for_node(kCollector0), source_.directory));
  }

  bool is_etcd_certificate_revoked(const std::string& text) {
    return std::ranges::includes(load_etcd_revocations(source_, get_authority_directory(source_)),
                                 parse_serial_numbers(text));
  }

  std::string get_operator_certificate_path() {
    return source_.get_operator_directory() + "/etcd.crt";
  }
  std::string get_source_access_path() {
    return get_access_list_path(source_.get_authority_path());
  }
  AccessList load_source_access() { return load_access_list(get_source_access_path()); }
  HashKeys load_host_keys() { return load_hash_keys(host_.get_node_directory(kRouterA)); }
  HashKeys load_source_keys() { return load_hash_keys(get_authority_directory(source_)); }

  void expect_same_file(const std::string& name) {
    EXPECT_EQ(read_file(root_ / "source" / name), read_file(root_ / "current" / name)) << name;
  }
};

TEST_F(RestoreTest, BackupUndoesNoRevocationTokenHashKeyOrRenewal) {
  add_hash_key(source_);
  revoke_named_token(source_, "analyst");
  create_named_token(source_, "auditor", /*is_administrative=*/false);
  replace_node_key(source_, "collector-2");
  replace_node_key(source_, "operator");
  renew_certificates(source_);
  publish_before_and_after_restore();
  EXPECT_EQ(load_host_keys().size(), 2);
  for (const char* name : {kAccessFileName, "authority/hash.keys", "nodes/router-c/node.crt",
                           "nodes/collector-2/node.crt"}) {
    expect_same_file(name);
  }
  EXPECT_EQ(get_host_access(), load_source_access());
  EXPECT_EQ(load_etcd_revocations(host_, get_etcd_directory(host_, 0)).size(), 1);
  for (const char* name : {"collector-2", "operator"}) {
    EXPECT_PRED_FORMAT2(testing::IsSubstring, name + std::string(" lacks the current private key"),
                        join_messages());
  }
}

TEST_F(RestoreTest, NodeKeepsRevocationsAndHashKeysThatAnOverridingRevisionLacks) {
  const admin::KnownRevisions former = cluster_;
  add_hash_key(source_);
  revoke_named_token(source_, "analyst");
  replace_node_key(source_, "collector-2");
  replace_node_key(source_, "operator");
  publish_and_restore_backup();
  cluster_ = former;
  publish_revision();
  install_on_all_nodes(publish_revision({.names_ancestors = false}));
  EXPECT_EQ(load_host_keys().size(), 2);
  EXPECT_TRUE(get_host_access().tokens.empty());
  EXPECT_EQ(load_access_list(root_ / "host" / kAccessFileName).revoked_keys.size(), 2);
  EXPECT_EQ(load_etcd_revocations(host_, get_etcd_directory(host_, 0)).size(), 1);
}

TEST_F(RestoreTest, RevisionThatOnlyARouterHasStopsPublishingUntilItsFileIsCopied) {
  const admin::KnownRevisions former = cluster_;
  set_budget(7);
  add_hash_key(source_);
  const RevisionPointer lost = publish_revision();
  offer_revision(lost, kRouterA);
  restore_backup();
  cluster_ = former;
  std::map<std::string, pb::NodeReport> reports;
  reports["router:0"].set_installed_number(lost->get_number());
  reports["router:0"].set_installed_digest(lost->get_id().digest);
  EXPECT_REFUSAL(admin::choose_revision_number(source_, cluster_, reports, false),
                 "router-a has a revision 2");
  EXPECT_EQ(admin::choose_revision_number(source_, cluster_, reports, true), 3);
  write_file(root_ / "source" / kRevisionFileName, read_file(root_ / "host" / kRevisionFileName));
  install_on_all_nodes(publish_revision());
  EXPECT_EQ(read_host_budget(), 7);
  EXPECT_EQ(load_source_keys().size(), 2);
  EXPECT_EQ(admin::choose_revision_number(source_, cluster_, reports, false), 4);
}

TEST_F(RestoreTest, RevocationCoversEtcdCertificatesThatWereRenewedAfterTheBackup) {
  renew_certificates(source_);
  const std::string renewed = read_file(get_operator_certificate_path());
  publish_and_restore_backup();
  replace_node_key(source_, "operator");
  EXPECT_EQ(load_etcd_revocations(source_, get_authority_directory(source_)),
            parse_serial_numbers(renewed));
}

// The parameter is whether `revoke` runs before the first `publish`.
class LostKeyTest : public RestoreTest, public testing::WithParamInterface<bool> {};

TEST_P(LostKeyTest, RevocationCoversKeysThatWereIssuedAfterTheBackup) {
  const TlsFiles files = source_.get_tls_files({Role::kCollector, 2});
  for (const char* name : {"collector-2", "operator"}) replace_node_key(source_, name);
  const std::string lost_digest = read_key_digest(files.certificate_path);
  const std::string lost_certificate = read_file(get_operator_certificate_path());
  publish_and_restore_backup();
  if (!GetParam()) {
    publish_revision();
    // The operator may still copy these keys back.
    EXPECT_FALSE(load_source_access().revoked_keys.contains(lost_digest));
    EXPECT_FALSE(is_etcd_certificate_revoked(lost_certificate));
  }
  for (const char* name : {"collector-2", "operator"}) replace_node_key(source_, name);
  const RevisionPointer revision = publish_revision();
  EXPECT_TRUE(revision->parse_access_list().revoked_keys.contains(lost_digest));
  EXPECT_TRUE(is_etcd_certificate_revoked(lost_certificate));
  EXPECT_TRUE(list_revoked_directories(source_).empty());
  EXPECT_TRUE(
      matches_private_key(*revision->find_content("nodes/collector-2/node.crt"), files.key_path));
}

INSTANTIATE_TEST_SUITE_P(Orders, LostKeyTest, testing::Bool());

TEST_F(RestoreTest, ReplacementInTheBackupDoesNotRevokeALaterOne) {
  replace_node_key(source_, "operator");
  take_backup();
  replace_node_key(source_, "operator");
  const std::string later_certificate = read_file(get_operator_certificate_path());
  publish_before_and_after_restore();
  EXPECT_FALSE(is_etcd_certificate_revoked(later_certificate));
}

TEST_F(RestoreTest, RevocationCoversASerialNumberThatOnlyTheStoredRevisionHas) {
  const std::string path = get_etcd_directory(source_, 1) / "etcd.crt";
  fs::remove(path);  // The key gets a new serial number, as in a renewal by release 0.5.0.
  update_node_directories(source_);
  const std::string renewed = read_file(path);
  publish_before_and_after_restore();
  EXPECT_FALSE(is_etcd_certificate_revoked(renewed));
  replace_node_key(source_, "etcd-1");
  EXPECT_TRUE(is_etcd_certificate_revoked(renewed));
}

// An open bug: release 0.4.0 kept no former certificate, and 0.5.0 published none of the operator.
TEST_F(RestoreTest, UnrecordedSerialNumberIsNotRevoked) {
  TlsFiles files = source_.get_etcd_tls_files(source_.get_operator_directory());
  files.certificate_path = root_ / "unrecorded.crt";
  issue_certificate({"operator", {}, files, get_authority_directory(source_) / "etcd-ca.key"});
  replace_node_key(source_, "operator");
  EXPECT_NONFATAL_FAILURE(
      EXPECT_TRUE(is_etcd_certificate_revoked(read_file(files.certificate_path))),
      "is_etcd_certificate_revoked");
}

TEST_F(RestoreTest, RenewalInARestoredDirectoryDoesNotValidateARevokedKey) {
  replace_node_key(source_, "operator");
  const SerialNumbers revoked = load_etcd_revocations(source_, get_authority_directory(source_));
  publish_and_restore_backup();
  renew_certificates(source_);
  EXPECT_EQ(parse_serial_numbers(read_file(get_operator_certificate_path())), revoked);
  fs::remove(get_operator_certificate_path());
  renew_certificates(source_);
  publish_revision();
  EXPECT_TRUE(is_etcd_certificate_revoked(read_file(get_operator_certificate_path())));
}

TEST_F(RestoreTest, TokenThatWasRemovedByAnEditStaysRevoked) {
  save_access_list(get_source_access_path(), {});
  publish_and_restore_backup();
  create_named_token(source_, "auditor", /*is_administrative=*/false);
  const AccessList list = publish_revision()->parse_access_list();
  EXPECT_FALSE(list.tokens.contains("analyst"));
  EXPECT_TRUE(list.tokens.contains("auditor"));
}

// Release 0.5.0 revoked a token by removing it, and wrote no authority/unverified-tokens.
TEST_F(RestoreTest, TokenThatRelease5DistributedAndRemovedByCopiesStaysRevoked) {
  cluster_.token_digests = {{load_source_access().tokens.at("analyst").digest}};
  create_named_token(source_, "copied", /*is_administrative=*/false);
  fs::remove(get_authority_directory(source_) / "unverified-tokens");
  create_named_token(source_, "auditor", /*is_administrative=*/false);
  const AccessList list = publish_revision()->parse_access_list();
  EXPECT_FALSE(list.tokens.contains("copied"));
  EXPECT_TRUE(list.tokens.contains("analyst"));
  EXPECT_TRUE(list.tokens.contains("auditor"));
}

TEST_F(RestoreTest, UnverifiedTokenStaysIfNoCollectorHasAnAccessList) {
  fs::remove(root_ / "backup/authority/unverified-tokens");
  EXPECT_EQ(publish_before_and_after_restore()->parse_access_list().tokens.size(), 1);
}

TEST_F(RestoreTest, RevocationThatWasCopiedToOneHostIsRecovered) {
  revoke_named_token(source_, "analyst");
  replace_node_key(source_, "collector-2");
  copy_revision_and_restore_backup();
  EXPECT_EQ(publish_revision()->parse_access_list().revoked_keys.size(), 2);
  expect_same_file(kAccessFileName);
}

TEST_F(RestoreTest, UnsignedRevocationStaysInForceOnItsHostOnly) {
  AccessList list = get_host_access();
  list.add_revocations({{std::string(64, 'a'), "collector-2"}});
  save_access_list(root_ / "host" / kAccessFileName, list);
  install_on_all_nodes(publish_revision());
  EXPECT_EQ(load_access_list(root_ / "host" / kAccessFileName), list);
  EXPECT_EQ(get_host_access(), list);
  EXPECT_TRUE(load_source_access().revoked_keys.empty());
  EXPECT_EQ(join_messages(), "");
}

TEST_F(RestoreTest, RotationInARestoredDirectoryKeepsTheRoutersKeysAndChoosesAnUnusedId) {
  add_hash_key(source_);
  publish_and_restore_backup();
  admin::merge_hash_keys(source_, cluster_);
  EXPECT_EQ(load_hash_keys(source_.get_node_directory(kRouterA)), load_host_keys());
  admin::ClusterState state;
  for (const NodeId node : {kRouterA, kRouterB})
    describe_node_keys(host_, node, state.reports[format_node_id(node)]);
  const int64_t now_us = read_clock_us();
  EXPECT_EQ(admin::find_max_used_key_id(source_, state, now_us), now_us / kSecondUs);
  state.reports["router:2"].add_hash_key_ids(3);
  EXPECT_EQ(admin::find_max_used_key_id(source_, state, now_us), 3);
}

TEST_F(RestoreTest, SecondHashKeyWithTheSameIdIsRefused) {
  add_hash_key(source_);
  publish_and_restore_backup();
  const HashKeys keys = load_host_keys();
  ASSERT_EQ(add_hash_key(source_), 2);
  EXPECT_REFUSAL(offer_revision(admin::create_revision(source_, {3}), kRouterA),
                 "hash key 2 differs");
  EXPECT_EQ(load_host_keys(), keys);
  EXPECT_REFUSAL(publish_revision(), "another hash key 2");
  EXPECT_EQ(load_source_keys(), keys);
  EXPECT_EQ(add_hash_key(source_, /*max_used_id=*/5), 6);
}

TEST_F(RestoreTest, HashKeysAreNotPublishedForARevokedRouterKey) {
  replace_node_key(source_, "router-c");
  const RevisionPointer revision = publish_before_and_after_restore();
  const auto decrypt_keys = [&](const char* directory) {
    return decrypt_bytes(*revision->find_content("nodes/router-c/hash.keys"),
                         root_ / directory / "nodes/router-c/node.key");
  };
  EXPECT_THROW(decrypt_keys("source"), Error);
  EXPECT_EQ(parse_hash_keys("", decrypt_keys("current")), load_host_keys());
}

TEST_F(RestoreTest, RoutersThatAreAddedAgainCannotTakeExistingIds) {
  update_source({write_links("a,b,1\nb,c,1\nc,e,1\nc,d,1\n")}, 1);
  publish_and_restore_backup();
  update_source({write_links("a,b,1\nb,c,1\nc,d,1\nc,e,1\n")});
  EXPECT_THROW(check_transition(cluster_.get_newest()->get_deployment(), source_), InputError);
  const std::string edited = read_file(source_.get_config_path());
  EXPECT_REFUSAL(publish_revision(), "--force takes that of the cluster");
  EXPECT_EQ(read_file(source_.get_config_path()), edited);
  publish_revision({}, /*is_forced=*/true);
  EXPECT_EQ(read_file(root_ / "source/rejected" / kConfigFileName), edited);
  for (const char* name : {kConfigFileName, "nodes/router-d/node.crt", "nodes/router-e/node.crt"})
    expect_same_file(name);
}

TEST_F(RestoreTest, BackupDoesNotUndoARetirement) {
  update_source({write_links("a,b,1\n")}, 10);
  EXPECT_TRUE(publish_before_and_after_restore()->get_deployment().routers[2].retired_epoch);
  expect_same_file(kTopologyFileName);
}

TEST_F(RestoreTest, BackupWithAnUnpublishedRetirementDoesNotUndoTheReturn) {
  update_source({write_links("a,b,1\n")}, 10);
  take_backup();
  update_source({write_links("a,b,1\nb,c,1\n")}, 5);
  publish_and_restore_backup();
  EXPECT_REFUSAL(publish_revision(), "--force");
  EXPECT_FALSE(publish_revision({}, /*is_forced=*/true)->get_deployment().routers[2].retired_epoch);
}

TEST_F(RestoreTest, BackupDoesNotTurnAnEdgeRouterIntoACoreRouter) {
  update_source(write_demands_of_core_router(), 10);
  EXPECT_TRUE(publish_before_and_after_restore()->get_deployment().routers[1].is_edge);
  for (const char* name : {kConfigFileName, kDemandsFileName}) expect_same_file(name);
}

TEST_F(RestoreTest, BackupDoesNotUndoAnEdgeRouterThatWasOnlyCopied) {
  update_source(write_demands_of_core_router(), 10);
  copy_revision_and_restore_backup();
  EXPECT_TRUE(publish_revision()->get_deployment().routers[1].is_edge);
}

TEST_F(RestoreTest, RestoredDirectoryMayEditWhatNoLaterRevisionHasChanged) {
  revoke_named_token(source_, "analyst");
  publish_and_restore_backup();
  update_source(write_demands_of_core_router());
  const RevisionPointer revision = publish_revision();
  EXPECT_TRUE(revision->get_deployment().routers[1].is_edge);
  EXPECT_TRUE(revision->parse_access_list().tokens.empty());
}

TEST_F(RestoreTest, EditAfterALostAnswerIsNoConflict) {
  set_budget(7);
  cluster_.revisions = {sign_revision()};
  set_budget(8);
  EXPECT_EQ(publish_revision()->get_deployment().routers[0].record_budget, 8);
}

TEST_F(RestoreTest, TableStaysAfterALostAnswer) {
  publish_revision({.replacements = {{kInterfacesFileName, "former"}}});
  cluster_.revisions = {sign_revision({.replacements = {{kInterfacesFileName, "new"}}})};
  set_budget(8);
  const RevisionPointer revision = publish_revision();
  EXPECT_EQ(*revision->find_content(kInterfacesFileName), "new");
  EXPECT_EQ(revision->get_deployment().routers[0].record_budget, 8);
}

TEST_F(RestoreTest, TableThatIsStoredAfterALostAnswerIsAnEdit) {
  cluster_.revisions = {sign_revision(
      {.replacements = {{kInterfacesFileName, "sent"}, {kIsisRoutersFileName, "sent"}}})};
  store_table(source_, kIsisRoutersFileName, "later");
  const RevisionPointer revision = publish_revision();
  ASSERT_TRUE(revision->has_content(kInterfacesFileName));
  EXPECT_EQ(*revision->find_content(kIsisRoutersFileName), "later");
}

TEST_F(RestoreTest, AddedNodesKeepTheirKeysAlsoInARenewal) {
  update_source({write_links("a,b,1\nb,c,1\nc,d,1\n")}, 0, {{"c3", "c4", "c5"}});
  publish_before_and_after_restore();
  EXPECT_FALSE(fs::exists(root_ / "source/nodes/collector-3/node.key"));
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "collector-3 lacks the current private key",
                      join_messages());
  renew_certificates(source_);
  const RevisionPointer revision = publish_revision();
  for (const std::string name : {"nodes/collector-3/node.", "nodes/router-d/node."}) {
    const std::string& certificate = *revision->find_content(name + "crt");
    EXPECT_NE(certificate, read_file(root_ / "current" / (name + "crt")));
    EXPECT_TRUE(matches_private_key(certificate, root_ / "current" / (name + "key")));
  }
}

TEST_F(RestoreTest, LostNodeDirectoryDoesNotReplaceTheNodesKey) {
  fs::remove_all(source_.get_node_directory(kCollector0));
  update_node_directories(source_);
  EXPECT_TRUE(matches_private_key(*publish_revision()->find_content("nodes/collector-0/node.crt"),
                                  host_.get_tls_files(kCollector0).key_path));
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "collector-0 lacks the current private key",
                      join_messages());
}

TEST_F(RestoreTest, BackupUndoesNeitherARenameNorATable) {
  store_table(source_, kInterfacesFileName, "a");
  publish_revision();
  take_backup();
  update_source({.renames = {{"a", "z"}}});
  const RevisionPointer revision = publish_before_and_after_restore(
      {.replacements = {{kInterfacesFileName, "z"}, {kOspfRoutersFileName, "z"}}});
  for (const char* name : {kInterfacesFileName, kOspfRoutersFileName})
    EXPECT_EQ(*revision->find_content(name), "z");
  expect_same_file("nodes/router-z/node.key");
}

class EarlierRestoreTest : public RevisionFixture {};

TEST_F(EarlierRestoreTest, BackupOfRelease6UndoesNothing) {
  publish_unlinked_revision();
  take_backup();
  set_budget(7);
  add_hash_key(source_);
  publish_unlinked_revision();
  restore_backup();
  EXPECT_REFUSAL(publish_revision(), "--force");
  install_on_all_nodes(publish_revision({}, /*is_forced=*/true));
  EXPECT_EQ(read_host_budget(), 7);
  EXPECT_EQ(load_hash_keys(get_authority_directory(source_)).size(), 2);
}

TEST_F(EarlierRestoreTest, CurrentDirectoryOfRelease6ReplacesARevisionThatTheCollectorsHaveLost) {
  std::map<std::string, pb::NodeReport> reports;
  reports["router:0"].set_installed_number(publish_unlinked_revision()->get_number());
  EXPECT_EQ(admin::choose_revision_number(source_, {}, reports, false), 2);
  reports["router:0"].set_installed_number(2);
  EXPECT_REFUSAL(admin::choose_revision_number(source_, {}, reports, false), "--override-nodes");
}

}  // namespace
}  // namespace flowstitch
