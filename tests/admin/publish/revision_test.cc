#include "common/revision/revision.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <filesystem>
#include <functional>
#include <optional>

#include "admin/authority/issuer.h"
#include "admin/authority/secrets.h"
#include "admin/publish/directory_recovery.h"
#include "admin/setup/setup.h"
#include "common/base/file.h"
#include "common/config/access_list.h"
#include "common/config/pem.h"
#include "common/config/revision_marker.h"
#include "common/config/signature.h"
#include "common/protocol/message.h"
#include "common/revision/node_files.h"
#include "tests/support/temporary_directory.h"

namespace flowstitch {
namespace {

namespace fs = std::filesystem;

constexpr NodeId kRouter{Role::kRouter, 0};
constexpr NodeId kCollector{Role::kCollector, 0};
constexpr NodeId kFeed{Role::kFeed, 0};

// An administration directory, and a host that runs router a, collector 0 and the feed.
class RevisionTest : public testing::Test {
 protected:
  RevisionTest() {
    source_ = create_deployment(root_ / "source", {write_links("a,b,1\nb,c,1\n")}, {}, {});
    host_ = source_;
    host_.directory = root_ / "host";
    fs::copy(source_.directory, host_.directory);
    fs::create_directories(host_.directory + "/nodes");
    for (const NodeId node : {kRouter, kCollector, kFeed}) copy_node_directory(node);
  }

  std::string write_links(const std::string& rows) {
    write_file(root_ / "links.csv", "source,target,weight\n" + rows);
    return root_ / "links.csv";
  }

  void copy_node_directory(NodeId node) {
    fs::remove_all(host_.get_node_directory(node));
    fs::copy(source_.get_node_directory(node), host_.get_node_directory(node));
  }

  Revision publish_revision(uint64_t number) {
    source_ = load_deployment(source_.get_config_path());
    Revision revision(create_revision(source_, number, 0), source_.directory);
    mark_all_directories(source_, number);
    return revision;
  }

  std::string install_on_host(const Revision& revision, NodeId node) {
    return install_revision(Revision(revision.serialize_for_node(node), host_.directory), host_,
                            node);
  }

  void set_budget(uint32_t budget) {
    source_.routers[0].record_budget = budget;
    save_deployment(source_);
  }

  uint32_t read_host_budget() {
    return load_deployment(host_.get_config_path()).routers[0].record_budget;
  }

  TemporaryDirectory directory_;
  const fs::path root_ = directory_.get_path();
  Deployment source_;
  Deployment host_;
};

TEST_F(RevisionTest, ChangedContentChangedIndexAndAnotherAuthorityAreRefused) {
  const auto original = parse_proto<pb::Revision>(publish_revision(1).serialize_for_node(kRouter));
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
  EXPECT_THROW(Revision(create_revision(other, 2, 0), host_.directory), InputError);
}

TEST_F(RevisionTest, IncompleteRevisionChangesNoFile) {
  set_budget(7);
  const Revision selection(publish_revision(1).serialize_for_node(kFeed), host_.directory);
  EXPECT_THROW(install_revision(selection, host_, kRouter), InputError);
  EXPECT_THROW(selection.serialize_for_node(kCollector), InputError);
  EXPECT_EQ(read_host_budget(), kDefaultRecordBudget);
}

TEST_F(RevisionTest, OnlyActiveRoutersCanReadANewHashKey) {
  update_deployment(source_.directory, {write_links("a,b,1\n")}, read_clock_us());
  add_hash_key(source_);
  const Revision revision = publish_revision(1);
  install_on_host(revision, kRouter);
  const std::string directory = host_.get_node_directory(kRouter);
  EXPECT_EQ(load_hash_keys(directory).size(), 2);
  EXPECT_EQ(load_hash_keys(directory), load_hash_keys(get_authority_directory(source_)));
  EXPECT_EQ(fs::status(directory + "/hash.keys").permissions(), fs::perms{0600});

  const std::string bytes = revision.serialize_for_node(kCollector);
  const std::string keys = read_file(directory + "/hash.keys");
  for (const std::string& secret : {keys.substr(keys.size() - 33, 32), std::string("PRIVATE KEY"),
                                    load_api_token(source_.get_operator_directory())}) {
    EXPECT_EQ(bytes.find(secret), std::string::npos);
  }
  EXPECT_THROW(decrypt_bytes(*revision.find_content("nodes/router-a/hash.keys"),
                             source_.get_tls_files(kCollector).key_path),
               Error);
  EXPECT_EQ(revision.find_content("nodes/router-c/hash.keys"), nullptr);
}

TEST_F(RevisionTest, EarlierRevisionDoesNotUndoThatOfAnotherNodeOnTheHost) {
  renew_certificates(source_);
  const Revision first = publish_revision(1);
  set_budget(7);
  install_on_host(publish_revision(2), kRouter);
  install_on_host(first, kRouter);
  install_on_host(first, kFeed);
  EXPECT_EQ(read_host_budget(), 7);
  EXPECT_EQ(read_file(host_.get_tls_files(kFeed).certificate_path),
            read_file(source_.get_tls_files(kFeed).certificate_path));
}

TEST_F(RevisionTest, FilesThatWereCopiedAfterARevisionStay) {
  const Revision revision = publish_revision(1);
  set_budget(7);
  write_file(host_.get_config_path(), read_file(source_.get_config_path()));
  copy_node_directory(kRouter);
  install_on_host(revision, kRouter);
  EXPECT_EQ(read_host_budget(), 7);
}

TEST_F(RevisionTest, RenamedRouterKeepsItsKeyAndMovedCollectorGetsItsHostName) {
  source_.collectors[0].api_address.host = "c9.example";
  save_deployment(source_);
  update_deployment(source_.directory, {.renames = {{"a", "z"}}}, read_clock_us());
  const Revision revision = publish_revision(1);
  install_on_host(revision, kCollector);
  install_on_host(revision, kRouter);
  EXPECT_TRUE(is_issued({.hosts = {"c9.example"}, .files = host_.get_tls_files(kCollector)}));
  EXPECT_EQ(read_file(host_.directory + "/nodes/router-z/node.key"),
            read_file(source_.get_tls_files(kRouter).key_path));
}

TEST_F(RevisionTest, FeedUpdatesTheFilesOfAStoppedRouterOnItsHost) {
  write_file(root_ / "host" / kInterfacesFileName, "former");
  update_deployment(source_.directory, {.renames = {{"a", "z"}}}, read_clock_us());
  source_ = load_deployment(source_.get_config_path());
  const FileContents tables = {{kInterfacesFileName, "renamed"}};
  install_on_host(Revision(create_revision(source_, 1, read_clock_us(), tables), source_.directory),
                  kFeed);
  EXPECT_EQ(read_file(root_ / "host" / kInterfacesFileName), "renamed");
  move_renamed_directory(load_deployment(host_.get_config_path()), kRouter);
  EXPECT_EQ(read_file(root_ / "host/nodes/router-z/node.key"),
            read_file(source_.get_tls_files(kRouter).key_path));
}

TEST_F(RevisionTest, ChangesThatStoredDataForbidsAreRefused) {
  const Deployment running =
      update_deployment(source_.directory, {}, read_clock_us(), {{"c3", "c4", "c5"}}).deployment;
  EXPECT_NO_THROW(check_transition(source_, running));
  EXPECT_THROW(check_transition(running, source_), InputError);
  std::vector<Deployment> changed(4, running);
  changed[0].timing.epoch_us *= 2;
  ++changed[1].shard_seed;
  changed[2].routers.pop_back();
  ++changed[3].collectors[3].first_epoch;
  for (const Deployment& next : changed) EXPECT_THROW(check_transition(running, next), InputError);
}

TEST_F(RevisionTest, ExpiredCertificateIsNeitherPublishedNorInstalled) {
  const std::string path = source_.get_tls_files(kRouter).certificate_path;
  const std::string valid = read_file(path);
  const auto certificate = read_certificate(path);
  const auto authority_key = read_private_key(get_authority_directory(source_) / "ca.key");
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), -60);
  ASSERT_GT(X509_sign(certificate.get(), authority_key.get(), EVP_sha256()), 0);
  const std::string expired = serialize_to_string(
      "encode", [&](BIO* stream) { return PEM_write_bio_X509(stream, certificate.get()); });
  const std::string relative_path = "nodes/router-a/node.crt";
  install_on_host(
      Revision(create_revision(source_, 1, 0, {{relative_path, expired}}), host_.directory),
      kRouter);
  EXPECT_EQ(read_file(host_.get_tls_files(kRouter).certificate_path), valid);

  write_file(path, expired);
  EXPECT_FALSE(has_expired(*publish_revision(2).find_content(relative_path), path));
}

constexpr NodeId kOtherRouter{Role::kRouter, 1};
constexpr NodeId kController{Role::kController, 0};

// The host also runs router b, controller 0 and etcd member 0. All have applied revision 1, which
// has one token, and of which there is a backup.
class RestoreTest : public RevisionTest {
 protected:
  RestoreTest() {
    for (const NodeId node : {kOtherRouter, kController}) copy_node_directory(node);
    fs::copy(get_etcd_directory(source_, 0), get_etcd_directory(host_, 0));
    create_named_token(source_, "analyst", /*is_administrative=*/false);
    install_on_all_nodes(publish_revision(1));
    fs::copy(source_.directory, root_ / "backup", fs::copy_options::recursive);
  }

  void install_on_all_nodes(const Revision& revision) {
    for (const NodeId node : nodes_) install_on_host(revision, node);
  }

  void publish_and_restore_backup() {
    install_on_all_nodes(publish_revision(2));
    fs::remove_all(source_.directory);
    fs::rename(root_ / "backup", source_.directory);
  }

  pb::NodeReports collect_reports(const std::vector<NodeId>& nodes) {
    pb::NodeReports reports;
    for (const NodeId node : nodes) {
      describe_node_files(load_node_deployment(host_.get_config_path()), node,
                          (*reports.mutable_reports())[format_node_id(node)]);
    }
    return reports;
  }

  // What a collector that has `revision` answers while no node reports.
  static pb::NodeReports make_collector_answer(const Revision& revision) {
    pb::NodeReports reports;
    reports.set_revision(revision.serialize_for_recovery());
    return reports;
  }

  // As release 0.5.0 revokes a token. It did not write authority/unverified-tokens either.
  void remove_tokens_without_revocation() {
    save_access_list(get_access_list_path(source_.get_authority_path()), {});
    fs::remove(root_ / "backup/authority/unverified-tokens");
  }

  bool is_etcd_certificate_revoked(const std::string& text) {
    return std::ranges::includes(load_etcd_revocations(source_, get_authority_directory(source_)),
                                 parse_serial_numbers(text));
  }

  std::string get_operator_certificate_path() {
    return source_.get_operator_directory() + "/etcd.crt";
  }

  void publish_interfaces_and_copy_later_table(const std::function<void()>& change_deployment) {
    change_deployment();
    source_ = load_deployment(source_.get_config_path());
    missed_.emplace(create_revision(source_, 2, read_clock_us(), {{kInterfacesFileName, "old"}}),
                    source_.directory);
    write_file(root_ / "host" / kInterfacesFileName, "copied");
    fs::last_write_time(root_ / "host" / kInterfacesFileName, fs::file_time_type::clock::now());
  }

  void recover_source() {
    recover_directory(source_, collect_reports(nodes_), /*is_outdated=*/true);
  }

  static AccessList load_access(const Deployment& deployment) {
    return load_access_list(get_access_list_path(deployment.get_authority_path()));
  }

  HashKeys load_host_keys() { return load_hash_keys(host_.get_node_directory(kRouter)); }

  const std::vector<NodeId> nodes_ = {kRouter, kOtherRouter, kCollector, kController};
  std::optional<Revision> missed_;
};

TEST_F(RestoreTest, NodeKeepsRevocationsAndHashKeysThatARevisionLacks) {
  add_hash_key(source_);
  revoke_named_token(source_, "analyst");
  replace_node_key(source_, "collector-2");
  replace_node_key(source_, "operator");
  publish_and_restore_backup();
  const Revision revision = publish_revision(3);
  install_on_host(revision, kRouter);
  EXPECT_EQ(load_host_keys().size(), 2);
  EXPECT_TRUE(load_access(host_).tokens.empty());
  EXPECT_EQ(load_access(host_).revoked_keys.size(), 2);
  EXPECT_THROW(install_on_host(revision, kController), InputError);
  EXPECT_EQ(load_etcd_revocations(host_, get_etcd_directory(host_, 0)).size(), 1);
}

TEST_F(RestoreTest, DirectoryRecoversRevocationsAndHashKeysFromReports) {
  add_hash_key(source_);
  revoke_named_token(source_, "analyst");
  replace_node_key(source_, "operator");
  publish_and_restore_backup();
  EXPECT_EQ(get_known_revision_number(collect_reports(nodes_).reports().at("router:0")), 2);
  recover_source();
  EXPECT_EQ(load_hash_keys(get_authority_directory(source_)), load_host_keys());
  EXPECT_EQ(load_access(source_), load_access(host_));
  // The renewal has not given the revoked key a valid certificate.
  EXPECT_TRUE(list_revoked_directories(source_).contains(source_.get_operator_directory()));
  EXPECT_NO_THROW(install_on_all_nodes(publish_revision(3)));
}

TEST_F(RestoreTest, EditedDeploymentIsNotMixedWithTheTopologyOfAMissedRevision) {
  update_deployment(source_.directory, {write_links("a,b,1\nb,c,1\nc,d,1\n")}, read_clock_us());
  const Revision missed = publish_revision(2);
  write_file(host_.get_config_path(), read_file(host_.get_config_path()) + "# Edited.\n");
  install_on_host(missed, kController);
  EXPECT_NO_THROW(load_initial_topology(load_deployment(host_.get_config_path())));
}

TEST_F(RestoreTest, RevocationCoversEtcdCertificatesThatWereRenewedAfterTheBackup) {
  renew_certificates(source_);
  const std::string renewed = read_file(source_.get_operator_directory() + "/etcd.crt");
  publish_and_restore_backup();
  replace_node_key(source_, "operator");
  EXPECT_EQ(load_etcd_revocations(source_, get_authority_directory(source_)),
            parse_serial_numbers(renewed));
}

// The parameter is whether `revoke` runs before the first `publish`.
class LostKeyTest : public RestoreTest, public testing::WithParamInterface<bool> {};

TEST_P(LostKeyTest, RevocationCoversKeysThatWereIssuedAfterTheBackup) {
  const std::string collector_path = source_.get_tls_files({Role::kCollector, 2}).certificate_path;
  for (const char* name : {"collector-2", "operator"}) replace_node_key(source_, name);
  const std::string lost_digest = read_key_digest(collector_path);
  const std::string lost_certificate = read_file(get_operator_certificate_path());
  publish_and_restore_backup();
  if (!GetParam()) {
    recover_source();
    // The operator may still copy these keys back.
    EXPECT_FALSE(load_access(source_).revoked_keys.contains(lost_digest));
    EXPECT_FALSE(is_etcd_certificate_revoked(lost_certificate));
  }
  for (const char* name : {"collector-2", "operator"}) replace_node_key(source_, name);
  if (GetParam()) recover_source();
  EXPECT_TRUE(load_access(source_).revoked_keys.contains(lost_digest));
  EXPECT_TRUE(is_etcd_certificate_revoked(lost_certificate));
  EXPECT_TRUE(list_revoked_directories(source_).empty());
}

INSTANTIATE_TEST_SUITE_P(Orders, LostKeyTest, testing::Bool());

TEST_F(RestoreTest, ReplacementInTheBackupDoesNotRevokeALaterOne) {
  replace_node_key(source_, "operator");
  fs::remove_all(root_ / "backup");
  fs::copy(source_.directory, root_ / "backup", fs::copy_options::recursive);
  replace_node_key(source_, "operator");
  const std::string later_certificate = read_file(get_operator_certificate_path());
  publish_and_restore_backup();
  recover_source();
  EXPECT_FALSE(is_etcd_certificate_revoked(later_certificate));
}

TEST_F(RestoreTest, RevocationCoversASerialNumberThatOnlyTheStoredRevisionHas) {
  const std::string path = get_etcd_directory(source_, 1) / "etcd.crt";
  fs::remove(path);  // The key gets a new serial number, as in a renewal by release 0.5.0.
  const pb::NodeReports reports = make_collector_answer(publish_revision(2));
  const std::string renewed = read_file(path);
  publish_and_restore_backup();
  recover_directory(source_, reports, /*is_outdated=*/true);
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
  recover_source();
  EXPECT_TRUE(is_etcd_certificate_revoked(read_file(get_operator_certificate_path())));
}

TEST_F(RestoreTest, TokenThatTheNodesHaveRemovedStaysRevoked) {
  remove_tokens_without_revocation();
  publish_and_restore_backup();
  write_revision_marker(get_authority_directory(source_), 1);
  create_named_token(source_, "auditor", /*is_administrative=*/false);
  recover_source();
  EXPECT_FALSE(load_access(source_).tokens.contains("analyst"));
  EXPECT_TRUE(load_access(source_).tokens.contains("auditor"));
}

TEST_F(RestoreTest, TokenThatALaterRevisionHasRemovedStaysRevoked) {
  remove_tokens_without_revocation();
  const pb::NodeReports reports = make_collector_answer(publish_revision(2));
  publish_and_restore_backup();
  write_revision_marker(get_authority_directory(source_), 2);
  recover_directory(source_, reports, /*is_outdated=*/false);
  EXPECT_EQ(load_access(source_).tokens.size(), 1);  // It may have been created after revision 2.
  write_revision_marker(get_authority_directory(source_), 1);
  recover_directory(source_, reports, /*is_outdated=*/true);
  EXPECT_TRUE(load_access(source_).tokens.empty());
}

// An open bug: the directory and the reports equal those of a token that was never distributed.
TEST_F(RestoreTest, TokenThatWasDistributedAndRemovedByCopiesReturns) {
  const std::string host_path = get_access_list_path(host_.get_authority_path());
  const AccessList published = load_access(host_);
  create_named_token(source_, "copied", /*is_administrative=*/false);
  fs::remove(get_authority_directory(source_) / "unverified-tokens");
  write_revision_marker(get_authority_directory(source_), 1);
  save_access_list(host_path, load_access(source_));
  save_access_list(host_path, published);
  recover_source();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(load_access(source_).tokens.contains("copied")), "copied");
}

// An open bug: the report equals that of a compromised node.
TEST_F(RestoreTest, RevocationWithoutProofOnOneNodeIsNotRecovered) {
  AccessList list = load_access(host_);
  list.add_revocations({{std::string(64, 'a'), "collector-2"}});
  save_access_list(get_access_list_path(host_.get_authority_path()), list);
  recover_directory(source_, collect_reports({kRouter}), /*is_outdated=*/false);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(load_access(source_).revoked_keys.size(), 1), "revoked_keys");
}

TEST_F(RestoreTest, UnverifiedTokenStaysIfNodesHaveItOrHaveNoAccessList) {
  fs::remove(root_ / "backup/authority/unverified-tokens");
  publish_and_restore_backup();
  recover_source();
  fs::remove(get_access_list_path(host_.get_authority_path()));
  recover_source();
  EXPECT_EQ(load_access(source_).tokens.size(), 1);
}

TEST_F(RestoreTest, ProvenRevocationOfOneNodeIsRecovered) {
  revoke_named_token(source_, "analyst");
  replace_node_key(source_, "collector-2");
  publish_and_restore_backup();
  recover_directory(source_, collect_reports({kRouter}), /*is_outdated=*/false);
  EXPECT_EQ(load_access(source_), load_access(host_));
  EXPECT_EQ(load_access(source_).revoked_keys.size(), 2);
}

TEST_F(RestoreTest, RotationInARestoredDirectoryKeepsTheRoutersKeysAndChoosesAnUnusedId) {
  add_hash_key(source_);
  publish_and_restore_backup();
  const int64_t now_us = read_clock_us();
  pb::NodeReports reports = collect_reports(nodes_);
  EXPECT_EQ(prepare_key_rotation(source_, reports, now_us), now_us / kSecondUs);
  EXPECT_EQ(load_hash_keys(source_.get_node_directory(kRouter)), load_host_keys());
  (*reports.mutable_reports())["router:2"].add_hash_key_ids(3);
  EXPECT_EQ(prepare_key_rotation(source_, reports, now_us), 3);
}

TEST_F(RestoreTest, MissedRevisionKeepsATableThatWasCopiedAlone) {
  publish_interfaces_and_copy_later_table([&] { set_budget(7); });
  EXPECT_TRUE(install_on_host(*missed_, kRouter).starts_with("keeps its interfaces.csv"));
  EXPECT_EQ(read_file(root_ / "host" / kInterfacesFileName), "copied");
  EXPECT_EQ(read_host_budget(), 7);
}

TEST_F(RestoreTest, FirstRevisionOfAHostKeepsATableThatWasCopiedLater) {
  fs::remove(get_revision_marker_path(host_.directory));
  publish_interfaces_and_copy_later_table([] {});
  install_on_host(*missed_, kRouter);
  EXPECT_EQ(read_file(root_ / "host" / kInterfacesFileName), "copied");
}

TEST_F(RestoreTest, LaterTableIsNotMixedWithRenamedRouters) {
  publish_interfaces_and_copy_later_table([&] {
    update_deployment(source_.directory, {.renames = {{"b", "z"}}}, read_clock_us());
  });
  install_on_host(*missed_, kRouter);
  EXPECT_EQ(read_file(root_ / "host" / kInterfacesFileName), "copied");
  EXPECT_EQ(load_deployment(host_.get_config_path()).routers[1].name, "b");
}

TEST_F(RestoreTest, UnprovenReportOfOneNodeChangesNeitherAccessListNorHashKeys) {
  add_hash_key(source_);
  revoke_named_token(source_, "analyst");
  publish_and_restore_backup();
  pb::NodeReports reports = collect_reports({kRouter});
  reports.mutable_reports()->at("router:0").set_revocation_proofs(0, std::string(64, '0'));
  const auto messages = recover_directory(source_, reports, /*is_outdated=*/false);
  ASSERT_EQ(messages.size(), 1);
  EXPECT_TRUE(messages[0].starts_with("Only router:0 has revoked token analyst"));
  EXPECT_EQ(load_hash_keys(get_authority_directory(source_)).size(), 1);
  EXPECT_EQ(load_access(source_).tokens.size(), 1);
}

TEST_F(RestoreTest, SecondHashKeyWithTheSameIdIsRefused) {
  add_hash_key(source_);
  publish_and_restore_backup();
  const HashKeys keys = load_host_keys();
  ASSERT_EQ(add_hash_key(source_), 2);
  EXPECT_THROW(install_on_host(publish_revision(3), kRouter), InputError);
  EXPECT_EQ(load_host_keys(), keys);
  EXPECT_THROW(recover_source(), InputError);
  EXPECT_EQ(load_hash_keys(get_authority_directory(source_)), keys);
  EXPECT_EQ(add_hash_key(source_, /*max_used_id=*/5), 6);
}

TEST_F(RestoreTest, HashKeysAreNotPublishedForARevokedRouterKey) {
  replace_node_key(source_, "router-c");
  publish_and_restore_backup();
  EXPECT_THROW(recover_source(), InputError);
  replace_node_key(source_, "router-c");
  EXPECT_NO_THROW(recover_source());
}

TEST_F(RestoreTest, MissedRevisionReplacesOnlyTheFilesThatWereNotCopiedLater) {
  create_named_token(source_, "auditor", /*is_administrative=*/false);
  const Revision missed = publish_revision(2);
  set_budget(7);
  write_file(host_.get_config_path(), read_file(source_.get_config_path()));
  install_on_all_nodes(missed);
  EXPECT_EQ(read_host_budget(), 7);
  EXPECT_EQ(load_access(host_).tokens.size(), 2);

  set_budget(8);
  install_on_all_nodes(Revision(create_revision(source_, 3, read_clock_us()), source_.directory));
  EXPECT_EQ(read_host_budget(), 8);
}

TEST_F(RestoreTest, RoutersThatAreAddedAgainCannotTakeExistingIds) {
  const int64_t now_us = read_clock_us();
  const Deployment running =
      update_deployment(source_.directory, {write_links("a,b,1\nb,c,1\nc,e,1\nc,d,1\n")}, now_us)
          .deployment;
  const Deployment restored =
      update_deployment(root_ / "backup", {write_links("a,b,1\nb,c,1\nc,d,1\nc,e,1\n")},
                        now_us + running.timing.epoch_us)
          .deployment;
  EXPECT_NO_THROW(check_transition(source_, running));
  EXPECT_THROW(check_transition(running, restored), InputError);
}

// Router b is a core router, and the backup has the marker of revision 1.
class OutdatedBackupTest : public RestoreTest {
 protected:
  OutdatedBackupTest() {
    source_.routers[1].is_edge = false;
    save_deployment(source_);
    write_revision_marker(get_authority_directory(source_), 1);
    replace_backup();
  }

  void replace_backup() {
    fs::remove_all(root_ / "backup");
    fs::copy(source_.directory, root_ / "backup", fs::copy_options::recursive);
  }

  void update_source(const NetworkInputs& inputs, int epochs_ago,
                     const ShardAddition& shards = {}) {
    const int64_t time_us = read_clock_us() - epochs_ago * source_.timing.epoch_us;
    source_ = update_deployment(source_.directory, inputs, time_us, shards).deployment;
  }

  // Keeps the replaced directory as "current".
  void restore_after_revision(const FileContents& tables = {}) {
    reports_ =
        make_collector_answer(Revision(create_revision(source_, 2, 0, tables), source_.directory));
    fs::rename(source_.directory, root_ / "current");
    fs::rename(root_ / "backup", source_.directory);
    source_ = load_deployment(source_.get_config_path());
  }

  void copy_current_files(const std::vector<std::string>& paths) {
    for (const std::string& path : paths) {
      fs::remove_all(root_ / "source" / path);
      fs::copy(root_ / "current" / path, root_ / "source" / path);
    }
    source_ = load_deployment(source_.get_config_path());
  }

  // Empty if the directory can be published.
  std::string get_recovery_error(const FileContents& tables = {}, bool is_outdated = true) {
    try {
      recover_directory(source_, reports_, is_outdated, tables);
      return "";
    } catch (const InputError& error) {
      return error.what();
    }
  }

  void expect_refusal(const std::string& expected, const FileContents& tables = {},
                      bool is_outdated = true) {
    const std::string error = get_recovery_error(tables, is_outdated);
    EXPECT_NE(error.find(expected), std::string::npos) << expected << " is not in: " << error;
  }

  NetworkInputs write_demands_of_core_router() {
    write_file(root_ / "demands.csv", "source,target,flows\na,b,100\n");
    return {.demands_path = root_ / "demands.csv"};
  }

  pb::NodeReports reports_;
};

TEST_F(OutdatedBackupTest, BackupDoesNotUndoAPastRetirement) {
  update_source({write_links("a,b,1\n")}, 10);
  restore_after_revision();
  expect_refusal("router 'c' is retired in epoch");
  expect_refusal("copy the shared files back");
  write_revision_marker(get_authority_directory(source_), 2);  // Now it is a deliberate edit.
  EXPECT_EQ(get_recovery_error({}, /*is_outdated=*/false), "");
  write_revision_marker(get_authority_directory(source_), 1);
  copy_current_files({kConfigFileName, kTopologyFileName});
  EXPECT_EQ(get_recovery_error(), "");
}

TEST_F(OutdatedBackupTest, BackupDoesNotUndoAPastReturn) {
  update_source({write_links("a,b,1\n")}, 10);
  replace_backup();
  update_source({write_links("a,b,1\nb,c,1\n")}, 5);
  restore_after_revision();
  expect_refusal("router 'c' is active in epoch");
  copy_current_files({kConfigFileName, kTopologyFileName});
  EXPECT_EQ(get_recovery_error(), "");
}

TEST_F(OutdatedBackupTest, BackupDoesNotTurnAnEdgeRouterIntoACoreRouter) {
  update_source(write_demands_of_core_router(), 10);
  restore_after_revision();
  expect_refusal("router 'b' is an edge router in epoch");
  update_source(write_demands_of_core_router(), 0);  // This leaves ten epochs changed.
  expect_refusal("router 'b' is an edge router in epoch");
  copy_current_files({kConfigFileName});
  EXPECT_EQ(get_recovery_error(), "");
}

TEST_F(OutdatedBackupTest, BackupMayUndoAFutureEdgeRouter) {
  update_source(write_demands_of_core_router(), -1000);
  restore_after_revision();
  EXPECT_EQ(get_recovery_error(), "");
}

TEST_F(OutdatedBackupTest, RestoredDirectoryMayAddAnEdgeRouter) {
  restore_after_revision();
  update_source(write_demands_of_core_router(), 0);
  EXPECT_EQ(get_recovery_error(), "");
}

// An open bug: the directory and the reports equal those of a deliberate edit after a copy.
TEST_F(OutdatedBackupTest, BackupUndoesAnEdgeRouterThatWasOnlyCopied) {
  update_source(write_demands_of_core_router(), 10);
  write_file(host_.get_config_path(), read_file(source_.get_config_path()));
  reports_ = collect_reports(nodes_);
  source_ = load_deployment(root_ / "backup" / kConfigFileName);
  EXPECT_NONFATAL_FAILURE(expect_refusal("edge router", {}, /*is_outdated=*/false), "edge router");
}

TEST_F(OutdatedBackupTest, ReplacedApiTokenIsNotHandedOutAgain) {
  const std::string token(40, '7');
  write_file(get_authority_directory(source_) / kApiTokenFileName, token + "\n");
  restore_after_revision();
  copy_current_files({"operator/api.token"});
  expect_refusal("authority/api.token differs", {}, /*is_outdated=*/false);
  write_file(get_authority_directory(source_) / kApiTokenFileName, token);
  EXPECT_EQ(get_recovery_error(), "");
  publish_revision(3);
  EXPECT_EQ(load_api_token(source_.get_node_directory(kCollector)), token);
}

TEST_F(OutdatedBackupTest, AddedShardKeepsItsKeys) {
  update_source({}, 0, {{"c3", "c4", "c5"}});
  restore_after_revision();
  expect_refusal("revision 2 has collector-3");
  copy_current_files({kConfigFileName});
  expect_refusal("keys of collector-3, collector-4, collector-5;");
  EXPECT_FALSE(fs::exists(root_ / "source/nodes/collector-3/node.key"));
  copy_current_files({"nodes/collector-3", "nodes/collector-4"});
  update_source({}, 0);  // Creates another key.
  expect_refusal("keys of collector-5;");
  replace_node_key(source_, "collector-5");
  EXPECT_EQ(get_recovery_error(), "");
}

TEST_F(OutdatedBackupTest, ReportedKeyIsNotReplacedWithoutALaterRevision) {
  reports_ = collect_reports(nodes_);
  fs::remove_all(source_.get_node_directory(kCollector));
  expect_refusal("keys of collector-0;", {}, /*is_outdated=*/false);
  update_node_directories(source_);  // As an earlier release's `publish` did.
  const auto messages = recover_directory(source_, reports_, /*is_outdated=*/false);
  ASSERT_EQ(messages.size(), 1);
  EXPECT_NE(messages[0].find("keys of collector-0;"), std::string::npos);
}

TEST_F(OutdatedBackupTest, RevocationIsPublishedWhileNodesReportTheFormerKeys) {
  reports_ = collect_reports(nodes_);
  for (const char* name : {"router-a", "controller-0"}) replace_node_key(source_, name);
  EXPECT_TRUE(recover_directory(source_, reports_, /*is_outdated=*/false).empty());
}

TEST_F(OutdatedBackupTest, RetiredRouterNeedsNoKey) {
  update_source({write_links("a,b,1\nb,c,1\nc,d,1\n")}, 10);
  update_source({write_links("a,b,1\nb,c,1\n")}, 5);
  restore_after_revision();
  copy_current_files({kConfigFileName, kTopologyFileName});
  EXPECT_EQ(get_recovery_error(), "");
}

TEST_F(OutdatedBackupTest, RenamedRouterKeepsItsKey) {
  update_source({.renames = {{"a", "z"}}}, 0);
  restore_after_revision();
  copy_current_files({kConfigFileName, kTopologyFileName});
  EXPECT_EQ(get_recovery_error(), "");
  EXPECT_EQ(read_file(source_.get_tls_files(kRouter).key_path),
            read_file(root_ / "current/nodes/router-z/node.key"));
}

TEST_F(OutdatedBackupTest, RenameIsUndoneOnlyWithTheTables) {
  update_source({.renames = {{"a", "z"}}}, 0);
  restore_after_revision({{kInterfacesFileName, "z"}, {kOspfRoutersFileName, "z"}});
  expect_refusal("has no interfaces.csv");
  const FileContents tables = {{kInterfacesFileName, "a"}};
  expect_refusal("has no ospf-routers.csv", tables);
  write_file(get_authority_directory(source_) / kOspfRoutersFileName, "a");
  EXPECT_EQ(get_recovery_error(tables), "");
}

TEST_F(OutdatedBackupTest, OutdatedTableIsPublishedOnlyOnRequest) {
  write_file(root_ / "backup/authority" / kInterfacesFileName, "former");
  restore_after_revision({{kInterfacesFileName, "current"}});
  expect_refusal("interfaces.csv differs from that of revision 2");
  EXPECT_EQ(get_recovery_error({{kInterfacesFileName, "former"}}), "");
  write_file(get_authority_directory(source_) / kInterfacesFileName, "current");
  EXPECT_EQ(get_recovery_error(), "");
}

TEST_F(OutdatedBackupTest, BackupNeedsNoTablesWithoutARename) {
  restore_after_revision({{kInterfacesFileName, "a"}, {kOspfRoutersFileName, "a"}});
  EXPECT_EQ(get_recovery_error(), "");
}

TEST_F(RestoreTest, EtcdKeepsItsPathsWhenTheDirectoryMoves) {
  source_.directory = root_ / "backup";
  source_.timing.path_delay_us = 400 * kMillisecondUs;
  save_deployment(source_);
  install_on_host(publish_revision(2), kController);
  const std::string config = read_file(host_.get_etcd_config_path(0));
  EXPECT_NE(config.find("election-timeout: 8000"), std::string::npos);
  EXPECT_NE(config.find("/source/nodes/etcd-0/etcd.key"), std::string::npos);
  EXPECT_EQ(config.find("/backup/"), std::string::npos);
}

TEST_F(RestoreTest, WatchersShareRevocationsWhileTheFileIsInvalidOrAbsent) {
  const std::string path = get_access_list_path(source_.get_authority_path());
  replace_node_key(source_, "collector-2");
  ASSERT_EQ(AccessListWatcher(path).get_list()->tokens.size(), 1);
  const AccessList expected{.revoked_keys = load_access(source_).revoked_keys};
  write_file(path, "[[token");
  EXPECT_EQ(*AccessListWatcher(path).get_list(/*max_age_us=*/0), expected);
  fs::remove(path);
  EXPECT_EQ(*AccessListWatcher(path).get_list(/*max_age_us=*/0), expected);
}

}  // namespace
}  // namespace flowstitch
