#pragma once

#include <gtest/gtest.h>

#include <filesystem>
#include <functional>
#include <string>

#include "admin/authority/issuer.h"
#include "admin/authority/secrets.h"
#include "admin/publish/publisher.h"
#include "admin/publish/signing.h"
#include "admin/setup/setup.h"
#include "common/base/file.h"
#include "common/revision/node_files.h"
#include "tests/support/temporary_directory.h"

namespace flowstitch {

inline constexpr NodeId kRouterA{Role::kRouter, 0};
inline constexpr NodeId kRouterB{Role::kRouter, 1};
inline constexpr NodeId kCollector0{Role::kCollector, 0};
inline constexpr NodeId kController0{Role::kController, 0};
inline constexpr NodeId kFeed0{Role::kFeed, 0};

// Empty if `action` throws no InputError.
inline std::string get_input_error(const std::function<void()>& action) {
  try {
    action();
    return "";
  } catch (const InputError& error) {
    return error.what();
  }
}

#define EXPECT_REFUSAL(statement, text) \
  EXPECT_PRED_FORMAT2(testing::IsSubstring, text, get_input_error([&] { statement; }))

// An administration directory, and a host with the nodes above. Router b is a core router.
class RevisionFixture : public testing::Test {
 protected:
  RevisionFixture() {
    source_ = create_deployment(root_ / "source", {write_links("a,b,1\nb,c,1\n")}, {}, {});
    source_.routers[1].is_edge = false;
    save_deployment(source_);
    host_ = source_;
    host_.directory = root_ / "host";
    std::filesystem::copy(source_.directory, host_.directory);
    std::filesystem::create_directories(host_.directory + "/nodes");
    for (const NodeId node : nodes_) copy_node_directory(node);
    std::filesystem::copy(get_etcd_directory(source_, 0), get_etcd_directory(host_, 0));
  }

  std::string write_links(const std::string& rows) {
    write_file(root_ / "links.csv", "source,target,weight\n" + rows);
    return root_ / "links.csv";
  }

  NetworkInputs write_demands_of_core_router() {
    write_file(root_ / "demands.csv", "source,target,flows\na,b,100\n");
    return {.demands_path = root_ / "demands.csv"};
  }

  void copy_node_directory(NodeId node) {
    std::filesystem::remove_all(host_.get_node_directory(node));
    std::filesystem::copy(source_.get_node_directory(node), host_.get_node_directory(node));
  }

  void copy_to_host(const std::string& name) {
    write_file(root_ / "host" / name, read_file(root_ / "source" / name));
  }

  void update_source(const NetworkInputs& inputs, int epochs_ago = 0,
                     const ShardAddition& shards = {}) {
    const int64_t time_us = read_clock_us() - epochs_ago * source_.timing.epoch_us;
    source_ = update_deployment(source_.directory, inputs, time_us, shards).deployment;
  }

  void set_budget(uint32_t budget) {
    source_.routers[0].record_budget = budget;
    save_deployment(source_);
  }

  void take_backup() {
    std::filesystem::remove_all(root_ / "backup");
    std::filesystem::copy(source_.directory, root_ / "backup",
                          std::filesystem::copy_options::recursive);
  }

  // Keeps the replaced directory as "current".
  void restore_backup() {
    std::filesystem::remove_all(root_ / "current");
    std::filesystem::rename(source_.directory, root_ / "current");
    std::filesystem::rename(root_ / "backup", source_.directory);
    source_ = load_deployment(source_.get_config_path());
  }

  // The steps of `publish` before it sends the revision.
  RevisionPointer sign_revision(admin::SigningOptions options = {}, bool is_forced = false) {
    admin::KnownRevisions known = cluster_;
    known.add_revision(load_revision(source_.directory, source_.directory));
    options.number = admin::choose_revision_number(source_, known, {}, false);
    options.parent = known.get_newest();
    options.time_us = read_clock_us();
    messages_.clear();
    source_ = admin::merge_revisions(load_deployment(source_.get_config_path()), known, is_forced,
                                     messages_);
    RevisionPointer revision = admin::create_revision(source_, options);
    admin::record_signed_revision(source_, *revision);
    return revision;
  }

  // The collectors learn the revision unless it is signed offline.
  RevisionPointer publish_revision(const admin::SigningOptions& options = {},
                                   bool is_forced = false) {
    RevisionPointer revision = sign_revision(options, is_forced);
    admin::record_published_revision(source_, *revision);
    source_ = load_deployment(source_.get_config_path());
    if (!options.is_offline) cluster_.revisions = {revision};
    return revision;
  }

  // Publishes as releases up to 0.6.0 did: without ancestors or an envelope for the authority.
  RevisionPointer publish_unlinked_revision() {
    pb::Revision message = sign_revision()->get_message();
    pb::RevisionIndex index;
    index.ParseFromString(message.index());
    index.clear_lineage();
    index.mutable_digests()->erase("authority/hash.keys");
    message.mutable_contents()->erase("authority/hash.keys");
    message.set_index(index.SerializeAsString());
    const auto directory = get_authority_directory(source_);
    message.set_signature(sign_bytes(kSignaturePrefix + message.index(),
                                     source_.get_authority_path(), directory / "ca.key"));
    std::filesystem::remove(directory / "base");
    write_revision_marker(directory, {index.number()});
    cluster_.revisions = {
        std::make_shared<Revision>(message.SerializeAsString(), source_.directory)};
    return cluster_.revisions[0];
  }

  LoadedDeployment start_node(NodeId node) {
    return load_node_deployment(host_.get_config_path(), node);
  }

  // Returns false if the node has no use for the revision.
  bool offer_revision(const RevisionPointer& revision, NodeId node) {
    const auto selection =
        std::make_shared<Revision>(revision->serialize_for_node(node), host_.directory);
    const LoadedDeployment current = start_node(node);
    if (!needs_revision(current, *selection, node)) return false;
    install_revision(selection, current.deployment, node);
    return true;
  }

  void install_on_all_nodes(const RevisionPointer& revision) {
    for (const NodeId node : nodes_) {
      offer_revision(revision, node);
      EXPECT_EQ(read_revision_marker(start_node(node).deployment.get_node_directory(node)),
                revision->get_id());
    }
  }

  uint32_t read_host_budget() { return start_node(kRouterA).deployment.routers[0].record_budget; }

  // As the processes of the host see it.
  AccessList get_host_access() {
    return *AccessListWatcher(get_access_list_path(host_.get_authority_path()))
                .get_list(/*max_age_us=*/0);
  }

  std::string join_messages() const {
    std::string text;
    for (const std::string& message : messages_) text += message + "\n";
    return text;
  }

  const std::vector<NodeId> nodes_ = {kRouterA, kRouterB, kCollector0, kController0, kFeed0};
  TemporaryDirectory directory_;
  const std::filesystem::path root_ = directory_.get_path();
  Deployment source_;
  Deployment host_;
  admin::KnownRevisions cluster_;
  admin::Messages messages_;  // Of the last signing.
};

}  // namespace flowstitch
