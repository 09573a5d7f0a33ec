#include "collector/node/api_host.h"

#include <gtest/gtest.h>

#include <string>

namespace flowstitch::collector {
namespace {

// Returns the message of an UnavailableError, or else the kind of the failure.
std::string run_failing_route(const std::string& path, const ReplicaHealth& health) {
  const ApiRoute route{
      .method = "GET", .path = path, .handle = [](const ApiRequest&) -> ApiResponse {
        throw Error("Input/output error");
      }};
  try {
    return run_route(route, {}, [&] { return health; }).body;
  } catch (const UnavailableError& error) {
    return error.what();
  } catch (const Error&) {
    return "internal error";
  }
}

TEST(ApiHostTest, ErrorOnAFailingDiskRefersTheClientToAnotherCollector) {
  const std::string expected = "Input/output error; this collector's disk is failing";
  EXPECT_EQ(run_failing_route("/v1/flows", {.write_error = "cannot sync"}), expected);
  EXPECT_EQ(run_failing_route("/v1/flows", {.read_error = "cannot open"}), expected);
  EXPECT_EQ(run_failing_route("/v1/flows", {}), "internal error");
}

TEST(ApiHostTest, StalledDiskRefusesOnlyTheRoutesThatNeedIt) {
  EXPECT_EQ(run_failing_route("/v1/flows", {.stall_error = "blocked"}), "blocked");
  EXPECT_EQ(run_failing_route("/v1/status", {.stall_error = "blocked"}), "internal error");
}

}  // namespace
}  // namespace flowstitch::collector
