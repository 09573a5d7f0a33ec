#include "common/api/server.h"

#include <arpa/inet.h>
#include <gtest/gtest.h>

#include <atomic>
#include <filesystem>
#include <future>
#include <thread>

#include "admin/authority/issuer.h"
#include "admin/authority/secrets.h"
#include "common/api_client/client.h"
#include "common/base/descriptor_limit.h"
#include "common/base/file_descriptor.h"
#include "common/base/sleep.h"
#include "common/http/client.h"
#include "tests/support/temporary_directory.h"

namespace flowstitch {
namespace {

constexpr const char* kToken = "test-token";
constexpr const char* kHost = "127.0.0.1";

class ServerTest : public testing::Test {
 protected:
  ServerTest() {
    deployment_.collectors = {
        {{kHost, 1}, {kHost, 2}}, {{kHost, 3}, {kHost, 4}}, {{kHost, 5}, {kHost, 6}}};
    initialize_deployment(deployment_, {deployment_.get_router_names()});
  }

  // Serves POST /v1/test on a free port. The deployment only supplies certificates.
  Address start_server(std::function<ApiResponse(const ApiRequest&)> handle,
                       const std::string& token = kToken, ApiRoutes routes = {}) {
    // A server reloads its files, so only one with copies keeps a replaced key, as a thief would.
    TlsFiles tls = deployment_.get_tls_files({Role::kCollector, 0});
    for (std::string* path : {&tls.certificate_path, &tls.key_path}) {
      const std::string copy_path = *path + std::to_string(servers_.size());
      std::filesystem::copy_file(*path, copy_path);
      *path = copy_path;
    }
    routes.push_back({"POST", "/v1/test", "", {{"name"}}, std::move(handle)});
    servers_.push_back(std::make_unique<ApiServer>(Address{kHost, 0}, tls, token, routes));
    return {kHost, servers_.back()->get_port()};
  }

  Address start_echo_server() {
    return start_server([](const ApiRequest& request) {
      return ApiResponse{request.get_text("name").value_or("") + request.body};
    });
  }

  std::string fetch_from(const std::vector<Address>& addresses, const std::string& token = kToken) {
    return ApiClient(addresses, deployment_.get_authority_path(), token).fetch(request_);
  }

  TemporaryDirectory directory_;
  Deployment deployment_{.directory = directory_.get_path(), .routers = {{"a"}}};
  std::vector<std::unique_ptr<ApiServer>> servers_;
  ApiRequest request_{.method = "POST", .path = "/v1/test", .body = "body"};
};

TEST_F(ServerTest, PassesParametersAndBodyUnchanged) {
  request_.parameters = {{"name", "a+b,c &d=%41/é;"}};
  EXPECT_EQ(fetch_from({start_echo_server()}), "a+b,c &d=%41/é;body");
}

TEST_F(ServerTest, ClientPassesOverAServerThatLacksTheRoute) {
  request_.path = "/v1/new";
  const auto handle = [](const ApiRequest&) { return ApiResponse{"answer"}; };
  const Address old_server = start_echo_server();
  const Address new_server =
      start_server(handle, kToken, {{"POST", request_.path, "", {}, handle}});
  EXPECT_EQ(fetch_from({old_server, new_server}), "answer");
  EXPECT_THROW(fetch_from({old_server}), Error);
}

TEST_F(ServerTest, SilentRequestIsNeitherRepeatedNorEndedUntilItsProgressStops) {
  constexpr int kAdvancingPollCount = 6;
  std::atomic<int> request_count = 0;
  std::atomic<int> poll_count = 0;
  std::promise<std::string> request_id;
  const auto report_progress = [&,
                                id = request_id.get_future().share()](const ApiRequest& request) {
    EXPECT_EQ(request.get_text(kRequestIdParameter), id.get());
    return ApiResponse{fmt::format(R"({{"step_count":{},"share":0.5}})",
                                   std::min(++poll_count, kAdvancingPollCount))};
  };
  const auto wait_for_abort = [&](const ApiRequest& request) {
    if (++request_count > 1) return ApiResponse{"repeated"};
    request_id.set_value(request.request_id);
    while (sleep_unless_stopped(request.cancellation, std::chrono::seconds(1))) continue;
    return ApiResponse();
  };
  const Address address =
      start_server(wait_for_abort, kToken,
                   {{"GET", kProgressPath, "", {{kRequestIdParameter}}, report_progress}});
  std::vector<uint64_t> step_counts;
  request_.handle_progress = [&](const RequestProgress& progress) {
    EXPECT_EQ(request_count, 1);
    EXPECT_EQ(progress.share, 0.5);
    step_counts.push_back(progress.step_count);
  };
  // The polls take longer than the timeout.
  EXPECT_EQ(
      ApiClient({address}, deployment_.get_authority_path(), kToken, 5 * kSecondUs).fetch(request_),
      "repeated");
  EXPECT_EQ(step_counts, (std::vector<uint64_t>{1, 2, 3, 4, 5, 6}));
}

TEST_F(ServerTest, ConfirmsTheConnectionOfAWaitingClientWithoutAffectingTheResponse) {
  const Address address = start_server([](const ApiRequest& request) {
    return ApiResponse{
        fmt::format("{} {}", request.confirm_connection(), request.confirm_connection())};
  });
  EXPECT_EQ(fetch_from({address}), "true true");
}

TEST_F(ServerTest, ClientRejectsACertificateWhoseIpv6AddressStartsWithTheHost) {
  issue_certificate({"collector:0",
                     {"7f00:1::"},
                     deployment_.get_tls_files({Role::kCollector, 0}),
                     deployment_.directory + "/authority/ca.key"});
  HttpClient client({start_echo_server(), {deployment_.get_authority_path()}, kToken});
  EXPECT_THROW(client.send_request({"POST", "/v1/test"}), UnavailableError);
}

TEST_F(ServerTest, RequiresTheExactToken) {
  const Address address = start_echo_server();
  for (const char* token : {"", "test-toke", "test-tokem", "test-token2"}) {
    HttpClient client({address, {deployment_.get_authority_path()}, token});
    EXPECT_EQ(client.send_request({"POST", "/v1/test"}).status, kHttpUnauthorized);
  }
  EXPECT_THROW(fetch_from({address}, "wrong"), InputError);
}

TEST_F(ServerTest, OnlyAnAdministrativeTokenMayChangeState) {
  const std::string reader = create_named_token(deployment_, "analyst", false);
  const std::string administrator = create_named_token(deployment_, "billing", true);
  const Address address = start_echo_server();
  EXPECT_EQ(fetch_from({address}, administrator), "body");
  HttpClient client({address, {deployment_.get_authority_path()}, reader});
  EXPECT_EQ(client.send_request({"POST", "/v1/test"}).status, kHttpForbidden);
}

TEST_F(ServerTest, ClientRejectsAServerWhoseKeyIsRevoked) {
  const Address revoked = start_echo_server();
  replace_node_key(deployment_, "collector-0");
  EXPECT_THROW(fetch_from({revoked}), UnavailableError);
  EXPECT_EQ(fetch_from({revoked, start_echo_server()}), "body");
}

TEST_F(ServerTest, ReusesAConnectionUntilItsServerStopsOrIsRevoked) {
  // Each connection has its own thread.
  const auto count_requests = [](const ApiRequest&) {
    thread_local int request_count = 0;
    return ApiResponse{std::to_string(++request_count)};
  };
  const ApiClient client({start_server(count_requests), start_server(count_requests)},
                         deployment_.get_authority_path(), kToken);
  // On a busy machine, a probe can time out and cause a new connection.
  const auto is_connection_reused = [&] {
    for (int attempt = 0; attempt < 10; ++attempt) {
      if (client.fetch(request_) != "1") return true;
    }
    return false;
  };
  EXPECT_TRUE(is_connection_reused());
  servers_.front().reset();
  EXPECT_TRUE(is_connection_reused());
  replace_node_key(deployment_, "collector-0");
  EXPECT_THROW(client.fetch(request_), UnavailableError);
}

TEST_F(ServerTest, CancellingARequestCancelsItsHandler) {
  std::stop_source cancellation;
  std::promise<bool> was_cancelled;
  // On a busy machine, either server may get the request. A repetition would succeed.
  const auto cancel_first_request = [&](const ApiRequest& request) {
    if (!cancellation.request_stop()) return ApiResponse{};
    was_cancelled.set_value(!sleep_unless_stopped(request.cancellation, std::chrono::seconds(30)));
    return ApiResponse{};
  };
  request_.cancellation = cancellation.get_token();
  ASSERT_THROW(fetch_from({start_server(cancel_first_request), start_server(cancel_first_request)}),
               UnavailableError);
  EXPECT_TRUE(was_cancelled.get_future().get());
  servers_.clear();
}

TEST_F(ServerTest, RejectsUnknownParametersAndOversizedBodies) {
  const Address address = start_echo_server();
  request_.parameters = {{"nane", "a"}};
  EXPECT_THROW(fetch_from({address}), InputError);
  request_.parameters.clear();
  request_.body.assign(kMaxRequestBodyBytes + 1, 'x');
  EXPECT_THROW(fetch_from({address}), InputError);
}

TEST_F(ServerTest, ClosesAConnectionWithOversizedHeadersButAcceptsTheLargestBody) {
  const Address address = start_echo_server();
  // Without the limit, the server would read the whole header and then answer.
  HttpClient oversized_client({address, {deployment_.get_authority_path()}, kToken});
  EXPECT_THROW(
      oversized_client.send_request({"POST", "/v1/test", {{"name", std::string(1 << 20, 'x')}}}),
      UnavailableError);

  HttpClient client({address, {deployment_.get_authority_path()}, kToken});
  const std::string name(4000, 'n');
  for (int index = 0; index < 40; ++index) {
    ASSERT_EQ(client.send_request({"POST", "/v1/test", {{"name", name}}}).body, name);
  }
  request_.body.assign(kMaxRequestBodyBytes, 'x');
  EXPECT_EQ(fetch_from({address}).size(), kMaxRequestBodyBytes);
}

TEST_F(ServerTest, AnswersWhileStalledHandshakesOccupyEverySlot) {
  constexpr int kStalledCount = 520;
  raise_open_file_limit();
  const Address address = start_echo_server();
  const sockaddr_in target{AF_INET, htons(address.port), {htonl(INADDR_LOOPBACK)}};
  std::vector<FileDescriptor> sockets;
  for (int index = 0; index < kStalledCount; ++index) {
    const int descriptor = sockets.emplace_back(socket(AF_INET, SOCK_STREAM, 0)).get();
    ASSERT_EQ(connect(descriptor, reinterpret_cast<const sockaddr*>(&target), sizeof(target)), 0);
  }
  EXPECT_EQ(fetch_from({address}), "body");
}

TEST_F(ServerTest, ReportsAWrongTokenForARequestWithTheLargestBody) {
  request_.body.assign(kMaxRequestBodyBytes, 'x');
  EXPECT_THROW(fetch_from({start_echo_server()}, "wrong"), InputError);
}

TEST_F(ServerTest, SendsBodiesOfEverySizeAroundATlsRecord) {
  HttpClient client({start_echo_server(), {deployment_.get_authority_path()}, kToken});
  for (size_t size = 16'382; size <= 16'387; ++size) {
    const std::string body(size, 'x');
    EXPECT_EQ(client.send_request({"POST", "/v1/test", {}, body}).body, body);
  }
}

TEST_F(ServerTest, FailsOverPastAPausedCollectorAndOneWithoutAQuorum) {
  // A socket that listens and never accepts behaves like that of a stopped process.
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof(address);
  ASSERT_EQ(bind(listener, reinterpret_cast<sockaddr*>(&address), size), 0);
  ASSERT_EQ(listen(listener, 1), 0);
  getsockname(listener, reinterpret_cast<sockaddr*>(&address), &size);
  const Address unavailable =
      start_server([](const ApiRequest&) -> ApiResponse { throw UnavailableError("no quorum"); });
  EXPECT_EQ(fetch_from({{kHost, ntohs(address.sin_port)}, unavailable, start_echo_server()}),
            "body");
  EXPECT_THROW(fetch_from({unavailable}), UnavailableError);
  close(listener);
}

TEST_F(ServerTest, FailsOverIfACollectorStopsAnsweringDuringARequest) {
  std::promise<void> request_arrived;
  std::promise<void> test_ended;
  const Address stalled = start_server([&](const ApiRequest&) {
    request_arrived.set_value();
    test_ended.get_future().wait_for(std::chrono::seconds(60));
    return ApiResponse{"late"};
  });
  const Address healthy = start_echo_server();
  // The destructor closes the listening socket at once and then waits for the handler.
  const std::jthread stopper([&] {
    request_arrived.get_future().wait_for(std::chrono::seconds(60));
    servers_.front().reset();
  });
  EXPECT_EQ(fetch_from({stalled, healthy}), "body");
  test_ended.set_value();
}

TEST_F(ServerTest, ReportsAnAbortedStreamInsteadOfAShortOrRepeatedResult) {
  std::atomic<bool> aborts_next_stream = false;
  const auto write_stream = [&](const ApiRequest&) {
    return ApiResponse{.write_body = [&](const ByteSink& sink) {
      for (const char* chunk : {"first", "", "second"}) sink(chunk);
      if (aborts_next_stream.exchange(false)) throw Error("aborted");
    }};
  };
  const Address address = start_server(write_stream);
  EXPECT_EQ(fetch_from({address}), "firstsecond");
  // Either server may get the request, and a repetition on the other would succeed.
  aborts_next_stream = true;
  EXPECT_THROW(fetch_from({address, start_server(write_stream)}), UnavailableError);
  servers_.clear();
}

TEST_F(ServerTest, AbortedStreamDeliversItsBytesAndThenItsCause) {
  const std::string cause = "epoch 7 was deleted; \"retry\" with 100%+\r\n0\r\n\r\n";
  const Address address = start_server([&](const ApiRequest&) {
    return ApiResponse{.write_body = [&](const ByteSink& sink) {
      sink("first");
      throw Error("{}{}", cause, std::string(100'000, '.'));
    }};
  });
  HttpClient client({address, {deployment_.get_authority_path()}, kToken});
  std::string body;
  try {
    client.send_request({"POST", "/v1/test"}, [&](std::string_view bytes) { body += bytes; });
    ADD_FAILURE() << "the response was complete";
  } catch (const UnavailableError& error) {
    EXPECT_NE(std::string_view(error.what()).find(cause), std::string::npos) << error.what();
  }
  EXPECT_EQ(body, "first");
  servers_.clear();
}

TEST_F(ServerTest, FailsOverPastACollectorThatLacksTheToken) {
  const auto handle = [](const ApiRequest&) { return ApiResponse{"outdated"}; };
  const Address outdated = start_server(handle, "former-token");
  const Address healthy = start_echo_server();
  EXPECT_EQ(fetch_from({outdated, healthy}), "body");
  EXPECT_THROW(fetch_from({outdated, healthy}, "wrong"), InputError);
  const Address stopped = start_echo_server();
  servers_.pop_back();
  EXPECT_THROW(fetch_from({stopped, outdated, healthy}, "wrong"), InputError);
  EXPECT_THROW(fetch_from({stopped, stopped, outdated}), UnavailableError);
}

TEST_F(ServerTest, FailsOverAfterAnInternalError) {
  const Address failing =
      start_server([](const ApiRequest&) -> ApiResponse { throw Error("Input/output error"); });
  EXPECT_EQ(fetch_from({failing, start_echo_server()}), "body");
  EXPECT_THROW(fetch_from({failing, failing}), Error);
}

TEST_F(ServerTest, FailsOverFromACollectorWhoseDiskHasStalled) {
  const auto wait_for_cancellation = [](const ApiRequest& request) {
    sleep_unless_stopped(request.cancellation, std::chrono::seconds(30));
    return ApiResponse{"late"};
  };
  const auto report_health = [](const ApiRequest&) {
    return ApiResponse{.body = R"({"state":"disk_stalled"})", .status = kHttpUnavailable};
  };
  const Address stalled =
      start_server(wait_for_cancellation, kToken, {{"GET", "/healthz", "", {}, report_health}});
  EXPECT_EQ(fetch_from({stalled, start_echo_server()}), "body");
}

TEST_F(ServerTest, ErrorBeforeTheFirstStreamedByteKeepsItsStatusAndMessage) {
  const Address address = start_server([](const ApiRequest&) {
    return ApiResponse{.write_body = [](const ByteSink& sink) {
      sink("");
      throw InputError("the groups exceed the memory limit");
    }};
  });
  HttpClient client({address, {deployment_.get_authority_path()}, kToken});
  const HttpResponse response = client.send_request({"POST", "/v1/test"});
  EXPECT_EQ(response.status, kHttpBadRequest);
  EXPECT_NE(response.body.find("memory limit"), std::string::npos);
}

TEST_F(ServerTest, ShutdownCancelsARunningStream) {
  std::promise<bool> was_cancelled;
  const Address address = start_server([&](const ApiRequest& request) {
    return ApiResponse{.write_body = [&, request](const ByteSink& sink) {
      sink("first");
      was_cancelled.set_value(
          !sleep_unless_stopped(request.cancellation, std::chrono::seconds(30)));
    }};
  });
  HttpClient client({address, {deployment_.get_authority_path()}, kToken});
  EXPECT_THROW(
      client.send_request({"POST", "/v1/test"}, [&](std::string_view) { servers_.clear(); }),
      UnavailableError);
  EXPECT_TRUE(was_cancelled.get_future().get());
}

}  // namespace
}  // namespace flowstitch
