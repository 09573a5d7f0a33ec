// In the gateway's JSON, keys and values are Base64, 64-bit integers are strings, and fields with
// default values are absent.
#include "controller/etcd/gateway_client.h"

#include <absl/strings/escaping.h>

#include <atomic>
#include <nlohmann/json.hpp>

#include "common/base/error.h"
#include "controller/etcd/member_pool.h"

namespace flowstitch::controller {
namespace {

using Json = nlohmann::json;

constexpr int64_t kReadTimeoutUs = 3 * kSecondUs;
constexpr int64_t kLeaseTimeTimeoutUs = kSecondUs;
constexpr int kOkStatus = 200;
constexpr int kBadRequestStatus = 400;
constexpr int kNotFoundStatus = 404;
constexpr std::string_view kRevokePath = "/v3/lease/revoke";
constexpr std::string_view kLeaseTimePath = "/v3/lease/timetolive";
constexpr std::string_view kCompactionPath = "/v3/kv/compaction";
constexpr int64_t kKeptRevisionCount = 100;

Json encode_range(const EtcdKeyRange& range) {
  return {{"key", absl::Base64Escape(range.begin)}, {"range_end", absl::Base64Escape(range.end)}};
}

Json encode_transaction(const EtcdTransaction& transaction) {
  Json request = {{"compare", Json::array()}, {"success", Json::array()}};
  if (const auto& condition = transaction.condition) {
    request["compare"].push_back({{"key", absl::Base64Escape(condition->key)},
                                  {"target", "CREATE"},
                                  {"result", "EQUAL"},
                                  {"create_revision", std::to_string(condition->create_revision)}});
    if (condition->lease != 0) {
      request["compare"].push_back({{"key", absl::Base64Escape(condition->key)},
                                    {"target", "LEASE"},
                                    {"result", "EQUAL"},
                                    {"lease", std::to_string(condition->lease)}});
    }
  }
  Json& operations = request["success"];
  for (const EtcdKeyRange& range : transaction.deletions) {
    operations.emplace_back()["request_delete_range"] = encode_range(range);
  }
  for (const EtcdPut& put : transaction.puts) {
    operations.emplace_back()["request_put"] = {{"key", absl::Base64Escape(put.key)},
                                                {"value", absl::Base64Escape(put.value)},
                                                {"lease", std::to_string(put.lease)}};
  }
  for (const EtcdKeyRange& range : transaction.reads) {
    operations.emplace_back()["request_range"] = encode_range(range);
  }
  return request;
}

const Json& get_field(const Json& object, const char* name) {
  static const Json kAbsent;
  const auto field = object.find(name);
  return field == object.end() ? kAbsent : *field;
}

std::string decode_bytes(const Json& text) {
  std::string bytes;
  if (text.is_string()) absl::Base64Unescape(text.get_ref<const std::string&>(), &bytes);
  return bytes;
}

int64_t decode_integer(const Json& text) {
  if (!text.is_string()) throw UnavailableError("etcd sent {} instead of an integer", text.dump());
  return std::strtoll(text.get_ref<const std::string&>().c_str(), nullptr, /*base=*/10);
}

Json parse_response(std::string_view path, const HttpResponse& response) {
  if (path == kRevokePath && response.status == kNotFoundStatus) return {};
  // The history is compacted further already.
  if (path == kCompactionPath && response.status == kBadRequestStatus) return {};
  Json body = Json::parse(response.body, nullptr, /*allow_exceptions=*/false);
  // A streaming call, such as a renewal, reports its error with status 200.
  if (response.status != kOkStatus || !body.is_object() || body.contains("error")) {
    throw UnavailableError("status {}: {:.200}", response.status, response.body);
  }
  return body;
}

class GatewayClient : public EtcdClient {
 public:
  GatewayClient(const Deployment& deployment, const std::string& owner_directory,
                size_t nearest_member, std::function<bool()> is_partitioned)
      : members_(deployment, owner_directory, nearest_member),
        is_partitioned_(std::move(is_partitioned)) {}

  EtcdResult run_transaction(const EtcdTransaction& transaction) override {
    const Json response = post_request("/v3/kv/txn", encode_transaction(transaction));
    EtcdResult result{
        .has_succeeded = get_field(response, "succeeded") == true,
        .revision = decode_integer(get_field(get_field(response, "header"), "revision"))};
    for (const Json& operation : get_field(response, "responses")) {
      for (const Json& entry : get_field(get_field(operation, "response_range"), "kvs")) {
        const std::string key = decode_bytes(get_field(entry, "key"));
        result.values[key] = decode_bytes(get_field(entry, "value"));
        if (entry.contains("lease")) result.leases[key] = decode_integer(entry["lease"]);
      }
    }
    // A deactivation only deletes. A commit must not wait for a compaction.
    if (result.has_succeeded && !transaction.deletions.empty() && transaction.puts.empty())
      compact_history(result.revision);
    return result;
  }

  int64_t grant_lease(int64_t ttl_seconds) override {
    return decode_integer(get_field(post_request("/v3/lease/grant", {{"TTL", ttl_seconds}}), "ID"));
  }

  void renew_lease(int64_t lease) override {
    post_request("/v3/lease/keepalive", {{"ID", std::to_string(lease)}});
    members_.probe_nearest_member();
  }

  void revoke_lease(int64_t lease) override {
    post_request(kRevokePath, {{"ID", std::to_string(lease)}});
  }

  std::optional<EtcdLeaseTime> read_lease_time(int64_t lease) override {
    const Json response = post_request(kLeaseTimePath, {{"ID", std::to_string(lease)}});
    members_.probe_nearest_member();
    if (!response.contains("grantedTTL")) return std::nullopt;
    return {{decode_integer(response["grantedTTL"]),
             response.contains("TTL") ? decode_integer(response["TTL"]) : 0}};
  }

 private:
  // etcd's own compaction needs a leader that has run for five minutes, so restarts postpone it.
  void compact_history(int64_t current_revision) {
    const int64_t revision = current_revision - kKeptRevisionCount;
    if (revision < compacted_revision_ + kKeptRevisionCount) return;
    try {
      post_request(kCompactionPath, {{"revision", std::to_string(revision)}});
      compacted_revision_ = revision;
    } catch (const UnavailableError&) {
      return;  // The transaction has succeeded, and the next deletion retries the compaction.
    }
  }

  Json post_request(std::string_view path, const Json& request) {
    // A member forwards this request to etcd's leader, and waits long for one that has just failed.
    const bool is_lease_time = path == kLeaseTimePath;
    MemberPool::Connection connection =
        members_.take_connection(is_lease_time ? kLeaseTimeTimeoutUs : kReadTimeoutUs);
    const size_t member_index = connection.member_index;
    bool has_response = false;
    try {
      throw_if_partitioned();
      const HttpResponse response = connection.client->send_request(
          {.method = "POST", .path = std::string(path), .body = request.dump()});
      throw_if_partitioned();
      has_response = true;
      Json body = parse_response(path, response);
      members_.return_connection(std::move(connection));
      return body;
    } catch (const UnavailableError& error) {
      members_.report_failure(member_index, /*may_be_running=*/has_response || is_lease_time);
      throw UnavailableError("{} failed on etcd member {}: {}", path, member_index, error.what());
    }
  }

  void throw_if_partitioned() const {
    if (is_partitioned_ && is_partitioned_()) throw UnavailableError("injected partition");
  }

  MemberPool members_;
  std::function<bool()> is_partitioned_;
  std::atomic<int64_t> compacted_revision_ = 0;
};

}  // namespace

std::unique_ptr<EtcdClient> make_gateway_client(const Deployment& deployment,
                                                const std::string& owner_directory,
                                                size_t nearest_member,
                                                std::function<bool()> is_partitioned) {
  return std::make_unique<GatewayClient>(deployment, owner_directory, nearest_member,
                                         std::move(is_partitioned));
}

}  // namespace flowstitch::controller
