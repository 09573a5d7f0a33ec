// In the gateway's JSON, keys and values are Base64, 64-bit integers are strings, and fields with
// default values are absent.
#include "controller/etcd/gateway_client.h"

#include <absl/strings/escaping.h>

#include <nlohmann/json.hpp>

#include "common/base/error.h"
#include "common/base/log.h"
#include "common/http/client.h"

namespace flowstitch::controller {
namespace {

using Json = nlohmann::json;

constexpr int64_t kConnectTimeoutUs = kSecondUs;
constexpr int64_t kReadTimeoutUs = 3 * kSecondUs;
// Only a handshake presents a renewed certificate, or lets etcd refuse a revoked one.
constexpr int64_t kMaxConnectionAgeUs = 60 * kSecondUs;
constexpr int kOkStatus = 200;
constexpr int kBadRequestStatus = 400;
constexpr int kNotFoundStatus = 404;
constexpr std::string_view kRevokePath = "/v3/lease/revoke";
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

class GatewayClient : public EtcdClient {
 public:
  GatewayClient(const Deployment& deployment, const std::string& owner_directory,
                std::function<bool()> is_partitioned)
      : is_partitioned_(std::move(is_partitioned)) {
    for (const EtcdMemberConfig& member : deployment.etcd_members) {
      members_.push_back({.address = member.client_address,
                          .tls = deployment.get_etcd_tls_files(owner_directory),
                          .connect_timeout_us = kConnectTimeoutUs,
                          .read_timeout_us = kReadTimeoutUs});
    }
    if (members_.empty()) throw InputError("{} has no etcd member", deployment.get_config_path());
    client_ = std::make_unique<HttpClient>(members_.front());
  }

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
  }

  void revoke_lease(int64_t lease) override {
    post_request(kRevokePath, {{"ID", std::to_string(lease)}});
  }

  void enforce_lease_ttl(int64_t lease, int64_t ttl_seconds) override {
    const Json response = post_request("/v3/lease/timetolive", {{"ID", std::to_string(lease)}});
    if (!response.contains("grantedTTL") || !response.contains("TTL")) return;  // It is expiring.
    const int64_t granted_seconds = decode_integer(response["grantedTTL"]);
    // The remaining time is rounded down.
    if (granted_seconds - decode_integer(response["TTL"]) <= ttl_seconds) return;
    log_warning("revoking a lease of {} s that was not renewed for {} s", granted_seconds,
                ttl_seconds);
    revoke_lease(lease);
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

  HttpClient& get_client() {
    const int64_t now_us = read_clock_us(CLOCK_MONOTONIC);
    if (client_ && now_us - client_start_us_ < kMaxConnectionAgeUs) return *client_;
    try {
      client_ = std::make_unique<HttpClient>(members_[member_index_]);
    } catch (const InputError& error) {
      throw UnavailableError("{}", error.what());  // A key and its certificate are being replaced.
    }
    client_start_us_ = now_us;
    return *client_;
  }

  Json post_request(std::string_view path, const Json& request) {
    try {
      throw_if_partitioned();
      const HttpResponse response = get_client().send_request(
          {.method = "POST", .path = std::string(path), .body = request.dump()});
      throw_if_partitioned();
      if (path == kRevokePath && response.status == kNotFoundStatus) return {};
      // The history is compacted further already.
      if (path == kCompactionPath && response.status == kBadRequestStatus) return {};
      Json body = Json::parse(response.body, nullptr, /*allow_exceptions=*/false);
      // A streaming call, such as a renewal, reports its error with status 200.
      if (response.status != kOkStatus || !body.is_object() || body.contains("error")) {
        throw UnavailableError("status {}: {:.200}", response.status, response.body);
      }
      return body;
    } catch (const UnavailableError& error) {
      const size_t failed_index = member_index_;
      member_index_ = (member_index_ + 1) % members_.size();
      client_.reset();
      throw UnavailableError("{} failed on etcd member {}: {}", path, failed_index, error.what());
    }
  }

  void throw_if_partitioned() const {
    if (is_partitioned_ && is_partitioned_()) throw UnavailableError("injected partition");
  }

  std::function<bool()> is_partitioned_;
  std::vector<HttpClientOptions> members_;
  size_t member_index_ = 0;
  std::unique_ptr<HttpClient> client_;  // Of that member.
  int64_t client_start_us_ = read_clock_us(CLOCK_MONOTONIC);
  int64_t compacted_revision_ = 0;
};

}  // namespace

std::unique_ptr<EtcdClient> make_gateway_client(const Deployment& deployment,
                                                const std::string& owner_directory,
                                                std::function<bool()> is_partitioned) {
  return std::make_unique<GatewayClient>(deployment, owner_directory, std::move(is_partitioned));
}

}  // namespace flowstitch::controller
