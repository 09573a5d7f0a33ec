// Signing revisions, and installing them on a host.
#include "common/revision/revision.h"

#include "common/config/pem.h"
#include "common/config/signature.h"
#include "common/protocol/message.h"
#include "tests/support/revision_fixture.h"

namespace flowstitch {
namespace {

namespace fs = std::filesystem;

using RevisionTest = RevisionFixture;

TEST_F(RevisionTest, ChangedContentChangedIndexAndAnotherAuthorityAreRefused) {
  const auto original = parse_proto<pb::Revision>(publish_revision()->serialize_for_node(kRouterA));
  EXPECT_EQ(Revision(original.SerializeAsString(), host_.directory).get_number(), 1);

  pb::Revision changed = original;
  (*changed.mutable_contents())[kAccessFileName] += "\n";
  EXPECT_THROW(Revision(changed.SerializeAsString(), host_.directory), InputError);

  auto index = parse_proto<pb::RevisionIndex>(original.index());
  index.set_number(2);
  changed = original;
  changed.set_index(index.SerializeAsString());
  EXPECT_THROW(Revision(changed.SerializeAsString(), host_.directory), InputError);

  const Deployment other = create_deployment(root_ / "other", {write_links("a,b,1\n")}, {}, {});
  EXPECT_THROW(
      Revision(admin::create_revision(other, {2})->serialize_for_node(kFeed0), host_.directory),
      InputError);
}

TEST_F(RevisionTest, IncompleteRevisionIsNeitherInstalledNorPassedOn) {
  const Revision selection(publish_revision()->serialize_for_node(kFeed0), host_.directory);
  EXPECT_TRUE(needs_revision(start_node(kFeed0), selection, kFeed0));
  EXPECT_FALSE(needs_revision(start_node(kRouterA), selection, kRouterA));
  EXPECT_THROW(selection.serialize_for_node(kCollector0), InputError);
}

TEST_F(RevisionTest, OnlyActiveRoutersAndTheAuthorityCanReadANewHashKey) {
  update_source({write_links("a,b,1\n")});
  add_hash_key(source_);
  const RevisionPointer revision = publish_revision();
  offer_revision(revision, kRouterA);
  const std::string directory = host_.get_node_directory(kRouterA);
  EXPECT_EQ(load_hash_keys(directory).size(), 2);
  EXPECT_EQ(load_hash_keys(directory), load_hash_keys(get_authority_directory(source_)));
  EXPECT_EQ(fs::status(directory + "/hash.keys").permissions(), fs::perms{0600});

  const std::string bytes = revision->serialize_for_node(kCollector0);
  const std::string keys = read_file(directory + "/hash.keys");
  for (const std::string& secret : {keys.substr(keys.size() - 33, 32), std::string("PRIVATE KEY"),
                                    load_api_token(source_.get_operator_directory())}) {
    EXPECT_EQ(bytes.find(secret), std::string::npos);
  }
  EXPECT_THROW(decrypt_bytes(*revision->find_content("nodes/router-a/hash.keys"),
                             source_.get_tls_files(kCollector0).key_path),
               Error);
  EXPECT_EQ(revision->find_content("nodes/router-c/hash.keys"), nullptr);
  fs::remove_all(root_ / "source/nodes");
  EXPECT_EQ(admin::decrypt_hash_keys(source_, *revision), load_hash_keys(directory));
}

TEST_F(RevisionTest, EnvelopeIsReusedOnlyForTheSameHashKeysAndCertificate) {
  const auto publish_envelope = [&] {
    return *publish_revision()->find_content("nodes/router-a/hash.keys");
  };
  EXPECT_EQ(publish_envelope(), publish_envelope());
  const std::string key_path = source_.get_tls_files(kRouterA).key_path;
  replace_node_key(source_, "router-a");
  EXPECT_EQ(parse_hash_keys("", decrypt_bytes(publish_envelope(), key_path)).size(), 1);
  add_hash_key(source_);
  EXPECT_EQ(parse_hash_keys("", decrypt_bytes(publish_envelope(), key_path)).size(), 2);
}

TEST_F(RevisionTest, EarlierRevisionDoesNotUndoThatOfAnotherNodeOnTheHost) {
  const LoadedDeployment feed = start_node(kFeed0);
  renew_certificates(source_);
  const RevisionPointer first = publish_revision();
  set_budget(7);
  offer_revision(publish_revision(), kRouterA);
  EXPECT_FALSE(offer_revision(first, kRouterA));
  install_revision(std::make_shared<Revision>(first->serialize_for_node(kFeed0), host_.directory),
                   feed.deployment, kFeed0);
  EXPECT_EQ(read_host_budget(), 7);
  EXPECT_EQ(load_deployment(host_.get_config_path()).routers[0].record_budget, 7);
  EXPECT_EQ(read_file(host_.get_tls_files(kFeed0).certificate_path),
            read_file(source_.get_tls_files(kFeed0).certificate_path));
}

TEST_F(RevisionTest, NodesOfAHostShareTheFileAndCompleteIt) {
  update_source(write_demands_of_core_router());
  const RevisionPointer revision = publish_revision();
  offer_revision(revision, kRouterA);
  EXPECT_EQ(start_node(kController0).id, revision->get_id());
  EXPECT_FALSE(start_node(kController0).is_installed);
  EXPECT_TRUE(offer_revision(revision, kController0));
  EXPECT_TRUE(read_shared_file(start_node(kController0).deployment, kDemandsFileName));
  EXPECT_TRUE(start_node(kRouterA).is_installed);
}

TEST_F(RevisionTest, CopyingTheOneFileSetsUpAndUpdatesAHost) {
  fs::remove(host_.get_config_path());
  fs::remove(root_ / "host" / kTopologyFileName);
  const RevisionPointer missed =
      publish_revision({.replacements = {{kInterfacesFileName, "former"}}});
  set_budget(7);
  add_hash_key(source_);
  create_named_token(source_, "analyst", /*is_administrative=*/false);
  publish_revision({.is_offline = true, .replacements = {{kInterfacesFileName, "copied"}}});
  copy_to_host(kRevisionFileName);
  EXPECT_EQ(load_initial_topology(start_node(kRouterA).deployment).links.size(), 4);
  EXPECT_FALSE(offer_revision(missed, kRouterA));
  EXPECT_EQ(read_host_budget(), 7);
  EXPECT_EQ(read_file(root_ / "host" / kInterfacesFileName), "copied");
  EXPECT_EQ(load_hash_keys(host_.get_node_directory(kRouterA)).size(), 2);
  EXPECT_EQ(get_host_access().tokens.size(), 1);
}

TEST_F(RevisionTest, PlainFilesCountOnlyUntilTheFirstRevision) {
  set_budget(7);
  copy_to_host(kConfigFileName);
  EXPECT_EQ(read_host_budget(), 7);
  install_on_all_nodes(publish_revision());
  set_budget(8);
  update_source({write_links("a,b,1\nb,c,1\nc,d,1\n")});
  create_named_token(source_, "analyst", /*is_administrative=*/false);
  for (const char* name : {kConfigFileName, kTopologyFileName, kAccessFileName}) copy_to_host(name);
  EXPECT_EQ(read_host_budget(), 7);
  EXPECT_EQ(load_initial_topology(start_node(kFeed0).deployment).links.size(), 4);
  EXPECT_TRUE(get_host_access().tokens.empty());
}

TEST_F(RevisionTest, NodeInTheAdministrationDirectoryKeepsUnpublishedEdits) {
  publish_revision();
  set_budget(7);
  replace_node_key(source_, "operator");
  create_named_token(source_, "analyst", /*is_administrative=*/false);
  const LoadedDeployment loaded = load_node_deployment(source_.get_config_path(), kController0);
  EXPECT_TRUE(loaded.is_installed);
  EXPECT_EQ(loaded.deployment.routers[0].record_budget, kDefaultRecordBudget);
  EXPECT_EQ(load_etcd_revocations(source_, get_etcd_directory(source_, 0)).size(), 1);
  const RevisionPointer next = publish_revision();
  EXPECT_EQ(next->get_deployment().routers[0].record_budget, 7);
  EXPECT_EQ(next->parse_access_list().tokens.size(), 1);
}

TEST_F(RevisionTest, OlderOrDamagedFileRollsNoNodeBack) {
  const std::string older = publish_revision()->serialize_for_node(kCollector0);
  set_budget(7);
  const RevisionPointer revision = publish_revision();
  install_on_all_nodes(revision);
  for (const std::string& content : {older, older.substr(0, 100)}) {
    write_file(root_ / "host" / kRevisionFileName, content);
    EXPECT_EQ(read_host_budget(), 7);
    EXPECT_TRUE(offer_revision(revision, kRouterA));
    EXPECT_EQ(load_revision(host_.directory, host_.directory)->get_id(), revision->get_id());
  }
}

TEST_F(RevisionTest, NodeSkipsRevisionsButRefusesAnotherBranch) {
  install_on_all_nodes(publish_revision());
  take_backup();
  publish_revision();
  set_budget(7);
  install_on_all_nodes(publish_revision());
  restore_backup();
  const admin::KnownRevisions cluster = std::exchange(cluster_, {});
  publish_revision({.is_offline = true});
  EXPECT_FALSE(offer_revision(publish_revision({.is_offline = true}), kRouterA));
  const RevisionPointer branch = publish_revision({.is_offline = true});
  EXPECT_REFUSAL(offer_revision(branch, kRouterA), "revision 4 does not descend");
  copy_to_host(kRevisionFileName);
  EXPECT_EQ(read_host_budget(), 7);

  // The agreed branch wins, and the edits of the other one are not dropped silently.
  cluster_ = cluster;
  EXPECT_REFUSAL(publish_revision(), "--force");
  const RevisionPointer next = publish_revision({}, /*is_forced=*/true);
  EXPECT_TRUE(offer_revision(next, kRouterA));
  EXPECT_EQ(read_host_budget(), 7);
  EXPECT_FALSE(next->follows(branch->get_id()));
  EXPECT_TRUE(publish_revision({.names_ancestors = false})->follows(branch->get_id()));
}

TEST_F(RevisionTest, ShardExistsOnlyInAnAgreedRevision) {
  update_source({}, 0, {{"c3", "c4", "c5"}});
  copy_to_host(kConfigFileName);
  for (const NodeId node : nodes_) EXPECT_EQ(start_node(node).deployment.get_shard_count(), 1);
  const NodeId added{Role::kCollector, 3};
  copy_node_directory(added);
  EXPECT_TRUE(is_draft_collector(start_node(added).deployment, added));

  ++source_.collectors[3].first_epoch;
  source_.collectors[4].first_epoch = source_.collectors[5].first_epoch =
      source_.collectors[3].first_epoch;
  save_deployment(source_);
  EXPECT_TRUE(offer_revision(publish_revision(), added));
  EXPECT_EQ(start_node(added).deployment.collectors[3].first_epoch,
            source_.collectors[3].first_epoch);
  EXPECT_FALSE(is_draft_collector(source_, added));

  update_source({}, -5, {{"c6", "c7", "c8"}});
  EXPECT_REFUSAL(publish_revision({.is_offline = true}), "--offline cannot add a shard");
}

TEST_F(RevisionTest, RenamedRouterKeepsItsKeyAndMovedCollectorGetsItsHostName) {
  source_.collectors[0].api_address.host = "c9.example";
  save_deployment(source_);
  update_source({.renames = {{"a", "z"}}});
  const RevisionPointer revision = publish_revision();
  offer_revision(revision, kRouterA);
  offer_revision(revision, kCollector0);
  EXPECT_TRUE(is_issued({.hosts = {"c9.example"}, .files = host_.get_tls_files(kCollector0)}));
  EXPECT_EQ(read_file(host_.directory + "/nodes/router-z/node.key"),
            read_file(source_.get_tls_files(kRouterA).key_path));
}

TEST_F(RevisionTest, FeedUpdatesTheFilesOfAStoppedRouterOnItsHost) {
  write_file(root_ / "host" / kInterfacesFileName, "former");
  update_source({.renames = {{"a", "z"}}});
  offer_revision(publish_revision({.replacements = {{kInterfacesFileName, "renamed"}}}), kFeed0);
  EXPECT_EQ(read_file(root_ / "host" / kInterfacesFileName), "renamed");
  load_router_deployment(host_.get_config_path(), "z");
  EXPECT_EQ(read_file(root_ / "host/nodes/router-z/node.key"),
            read_file(source_.get_tls_files(kRouterA).key_path));
}

TEST_F(RevisionTest, ControllerGetsNoDemandsWithFormerRouterNames) {
  update_source(write_demands_of_core_router());
  install_on_all_nodes(publish_revision());
  update_source({.renames = {{"b", "z"}}});
  offer_revision(publish_revision(), kRouterA);
  const Deployment deployment = start_node(kController0).deployment;
  EXPECT_EQ(deployment.routers[1].name, "z");
  EXPECT_EQ(read_shared_file(deployment, kDemandsFileName), std::nullopt);
}

TEST_F(RevisionTest, ChangesThatStoredDataForbidsAreRefused) {
  const Deployment former = source_;
  update_source({}, 0, {{"c3", "c4", "c5"}});
  const Deployment running = publish_revision()->get_deployment();
  EXPECT_NO_THROW(check_transition(former, running));
  EXPECT_THROW(check_transition(running, former), InputError);
  std::vector<Deployment> changed(4, running);
  changed[0].timing.epoch_us *= 2;
  ++changed[1].shard_seed;
  changed[2].routers.pop_back();
  ++changed[3].collectors[3].first_epoch;
  for (const Deployment& next : changed) EXPECT_THROW(check_transition(running, next), InputError);
}

TEST_F(RevisionTest, ExpiredCertificateIsNeitherPublishedNorInstalled) {
  const std::string path = source_.get_tls_files(kRouterA).certificate_path;
  const std::string valid = read_file(path);
  const auto certificate = read_certificate(path);
  const auto authority_key = read_private_key(get_authority_directory(source_) / "ca.key");
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), -60);
  ASSERT_GT(X509_sign(certificate.get(), authority_key.get(), EVP_sha256()), 0);
  const std::string expired = serialize_to_string(
      "encode", [&](BIO* stream) { return PEM_write_bio_X509(stream, certificate.get()); });
  const std::string relative_path = "nodes/router-a/node.crt";
  offer_revision(publish_revision({.replacements = {{relative_path, expired}}}), kRouterA);
  EXPECT_EQ(read_file(host_.get_tls_files(kRouterA).certificate_path), valid);

  write_file(path, expired);
  EXPECT_FALSE(has_expired(*publish_revision()->find_content(relative_path), path));
}

TEST_F(RevisionTest, EtcdKeepsItsPathsWhenTheDirectoryMoves) {
  take_backup();
  source_.directory = root_ / "backup";
  source_.timing.path_delay_us = 400 * kMillisecondUs;
  save_deployment(source_);
  offer_revision(publish_revision(), kController0);
  const std::string config = read_file(host_.get_etcd_config_path(0));
  EXPECT_NE(config.find("election-timeout: 8000"), std::string::npos);
  EXPECT_NE(config.find("/source/nodes/etcd-0/etcd.key"), std::string::npos);
  EXPECT_EQ(config.find("/backup/"), std::string::npos);
}

TEST_F(RevisionTest, WatchersShareRevocationsWhileTheFileIsInvalidOrAbsent) {
  const std::string path = get_access_list_path(source_.get_authority_path());
  create_named_token(source_, "analyst", /*is_administrative=*/false);
  replace_node_key(source_, "collector-2");
  ASSERT_EQ(AccessListWatcher(path).get_list()->tokens.size(), 1);
  const AccessList expected{.revoked_keys = load_access_list(path).revoked_keys};
  write_file(path, "[[token");
  EXPECT_EQ(*AccessListWatcher(path).get_list(/*max_age_us=*/0), expected);
  fs::remove(path);
  EXPECT_EQ(*AccessListWatcher(path).get_list(/*max_age_us=*/0), expected);
}

TEST_F(RevisionTest, UpgradedNodeKeepsFilesThatWereCopiedAfterItsLastRevision) {
  const RevisionPointer installed = publish_unlinked_revision();
  write_revision_marker(host_.get_node_directory(kRouterA), {installed->get_number()});
  set_budget(7);
  copy_to_host(kConfigFileName);
  EXPECT_FALSE(offer_revision(installed, kRouterA));
  EXPECT_EQ(read_host_budget(), 7);
  EXPECT_TRUE(offer_revision(publish_revision(), kRouterA));
  EXPECT_EQ(read_host_budget(), 7);
}

TEST_F(RevisionTest, UpgradedNodeInstallsAMissedRevisionButNoneOfAnEarlierReleaseAfterwards) {
  set_budget(7);
  EXPECT_TRUE(offer_revision(publish_unlinked_revision(), kRouterA));
  EXPECT_EQ(read_host_budget(), 7);
  EXPECT_TRUE(offer_revision(publish_revision(), kRouterA));
  EXPECT_REFUSAL(offer_revision(publish_unlinked_revision(), kRouterA), "does not descend");
}

TEST_F(RevisionTest, UpgradedNodeTakesTheRevisionThatItInstalledBeforeItsUpgrade) {
  const RevisionPointer revision = publish_revision();
  write_revision_marker(host_.get_node_directory(kRouterA), {revision->get_number()});
  EXPECT_TRUE(offer_revision(revision, kRouterA));
}

// The parameter is a release. Earlier ones had no revisions.
class StoredReleaseTest : public testing::TestWithParam<std::string> {};

TEST_P(StoredReleaseTest, RevisionOpens) {
  const std::string directory = "tests/data/revision-" + GetParam();
  const RevisionPointer revision = load_revision(directory, directory);
  ASSERT_TRUE(revision);
  EXPECT_EQ(revision->get_id(), RevisionId{1});
  EXPECT_TRUE(revision->is_complete_for(kCollector0));
  EXPECT_EQ(load_initial_topology(revision->get_deployment()).links.size(), 2);
  const AccessList list = revision->parse_access_list();
  EXPECT_TRUE(list.tokens.contains("analyst"));
  EXPECT_EQ(list.revoked_keys.size(), 1);  // Not its proof.
}

INSTANTIATE_TEST_SUITE_P(Releases, StoredReleaseTest, testing::Values("0.5.0", "0.6.0"));

}  // namespace
}  // namespace flowstitch
