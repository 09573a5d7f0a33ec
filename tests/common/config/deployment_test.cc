#include "common/config/deployment.h"

#include <gtest/gtest.h>

#include "admin/authority/secrets.h"
#include "common/base/file.h"
#include "tests/support/temporary_directory.h"

namespace flowstitch {
namespace {

class DeploymentTest : public testing::Test {
 protected:
  DeploymentTest() {
    deployment_.directory = directory_.get_path();
    deployment_.timing = {4 * kSecondUs, 2500, 0};
    deployment_.shard_seed = UINT64_MAX - 5;
    deployment_.routers = {{"../São \"Paulo\"", 10, false}, {"b"}};
    for (const char* host : {"a.example", "127.0.0.1", "::1"}) {
      deployment_.collectors.push_back({{host, 1}, {host, 2}});
    }
    topology_ = {deployment_.get_router_names(), {{0, 1, 5}, {1, 0, 7}}};
    initialize_deployment(deployment_, topology_);
  }

  std::string get_error_after_edit(const std::string& before, const std::string& after) const {
    std::string text = read_file(deployment_.get_config_path());
    const std::string path = directory_.get_path() + "/edited.toml";
    write_file(path, text.replace(text.find(before), before.size(), after));
    try {
      load_deployment(path);
    } catch (const InputError& error) {
      return error.what();
    }
    return "";
  }

  TemporaryDirectory directory_;
  Deployment deployment_;
  Topology topology_;
};

TEST_F(DeploymentTest, LoadsWhatWasSaved) {
  const Deployment loaded = load_deployment(deployment_.get_config_path());
  EXPECT_EQ(loaded.timing.clock_error_us, 2500);
  EXPECT_EQ(loaded.shard_seed, deployment_.shard_seed);
  EXPECT_EQ(loaded.routers[0].record_budget, 10);
  EXPECT_FALSE(loaded.routers[0].is_edge);
  EXPECT_EQ(loaded.collectors[2].api_address, (Address{"::1", 2}));
  EXPECT_EQ(load_initial_topology(loaded), topology_);
  EXPECT_EQ(loaded.get_node_name({Role::kRouter, 0}), "router-..%2FS%C3%A3o%20%22Paulo%22");
}

TEST_F(DeploymentTest, NamesTheCauseOfAnInvalidEdit) {
  for (const auto& [before, after, expected] : std::vector<std::array<std::string, 3>>{
           {"record_budget", "record_budgte", "unknown key 'record_budgte'"},
           {"id = 1", "id = 2", "router 'b' must have id 1"},
           {"epoch_seconds = 4", "epoch_seconds = nan", "epoch_seconds must be a number"},
           {"a.example:2", "a.example:1", "a.example:1 is used twice"},
           {"a.example:2", "a.example", "must be HOST:PORT"},
           {"format_version = 1", "format_version = 2", "format_version must be 1"}}) {
    const std::string error = get_error_after_edit(before, after);
    EXPECT_NE(error.find(expected), std::string::npos) << error;
  }
}

TEST_F(DeploymentTest, GivesNewRouterTheExistingKeysAndKeepsOtherCertificates) {
  EXPECT_EQ(add_hash_key(deployment_), 2);
  const std::string path = deployment_.get_tls_files({Role::kRouter, 0}).certificate_path;
  const std::string certificate = read_file(path);
  const HashKeys keys = load_hash_keys(deployment_.get_node_directory({Role::kRouter, 0}));
  EXPECT_NE(keys.at(1), keys.at(2));

  deployment_.routers.push_back({"c"});
  initialize_deployment(deployment_, topology_);
  EXPECT_EQ(load_hash_keys(deployment_.get_node_directory({Role::kRouter, 2})), keys);
  EXPECT_EQ(read_file(path), certificate);
  renew_certificates(deployment_);
  EXPECT_NE(read_file(path), certificate);
}

TEST_F(DeploymentTest, RenewalWithAnotherAuthoritysKeyKeepsTheCertificates) {
  const std::string path = deployment_.get_tls_files({Role::kRouter, 0}).certificate_path;
  const std::string certificate = read_file(path);
  write_file(deployment_.directory + "/authority/ca.key",
             read_file(deployment_.directory + "/authority/etcd-ca.key"));
  EXPECT_THROW(renew_certificates(deployment_), InputError);
  EXPECT_EQ(read_file(path), certificate);
}

}  // namespace
}  // namespace flowstitch
