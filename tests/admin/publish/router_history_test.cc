// An update leaves what deployment.toml says about earlier epochs as it was.
#include <gtest/gtest.h>

#include <string>

#include "admin/setup/setup.h"
#include "common/base/file.h"
#include "tests/support/temporary_directory.h"

namespace flowstitch {
namespace {

class RouterHistoryTest : public testing::Test {
 protected:
  static constexpr Epoch kUpdateEpoch = 30'000'000;

  RouterHistoryTest() {
    create_deployment(deployment_directory_,
                      {write_topology("a,b,1\na,c,1\n"), write_demand("a,b,1\n")}, {}, {});
  }

  std::string write_table(const std::string& name, const std::string& text) const {
    std::string path = directory_.get_path() + "/" + name;
    write_file(path, text);
    return path;
  }
  std::string write_topology(const std::string& rows) const {
    return write_table("links.csv", "source,target,weight\n" + rows);
  }
  std::string write_demand(const std::string& row) const {
    return write_table("demands.csv", "source,target,flows\n" + row);
  }

  // Returns router c as the saved file describes it.
  RouterConfig apply_update(Epoch epoch, const NetworkInputs& inputs) const {
    const Deployment deployment = load_deployment(
        update_deployment(deployment_directory_, inputs, Timing().get_start_us(epoch))
            .deployment.get_config_path());
    return deployment.routers.at(deployment.get_router_id("c"));
  }

  TemporaryDirectory directory_;
  std::string deployment_directory_ = directory_.get_path() + "/deployment";
};

TEST_F(RouterHistoryTest, AReturnedRouterStaysInactiveInTheEpochsOfEachRetirement) {
  RouterConfig router;
  for (const Epoch epoch : {kUpdateEpoch, kUpdateEpoch + 5}) {
    apply_update(epoch, {write_topology("a,b,1\n")});
    router = apply_update(epoch + 3, {write_topology("a,b,1\na,c,1\n")});
  }
  std::string states;
  for (Epoch epoch = kUpdateEpoch; epoch < kUpdateEpoch + 10; ++epoch)
    states += router.is_active(epoch) ? '1' : '0';
  EXPECT_EQ(states, "1001110011");
}

TEST_F(RouterHistoryTest, ACoreRouterBecomesAnEdgeRouterFromTheEpochOfTheUpdate) {
  apply_update(kUpdateEpoch, {.demands_path = write_demand("a,c,1\n")});
  const RouterConfig router =
      apply_update(kUpdateEpoch + 5, {.demands_path = write_demand("a,c,2\n")});
  EXPECT_FALSE(router.is_edge_in(kUpdateEpoch - 1));
  EXPECT_TRUE(router.is_edge_in(kUpdateEpoch));
}

}  // namespace
}  // namespace flowstitch
