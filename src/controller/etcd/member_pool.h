#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "common/http/client.h"

namespace flowstitch::controller {

// Chooses the etcd member for each request, and keeps idle connections to it. It prefers the
// nearest member, which saves a round trip and is not lost with another site. Thread-safe.
class MemberPool {
 public:
  struct Connection {
    std::unique_ptr<HttpClient> client;
    size_t member_index = 0;
    int64_t read_timeout_us = 0;
    int64_t start_us = 0;
  };

  // Throws InputError if the certificate in `owner_directory` is unreadable.
  MemberPool(const Deployment& deployment, const std::string& owner_directory,
             size_t nearest_member);

  // Throws UnavailableError while a key and its certificate are being replaced.
  Connection take_connection(int64_t read_timeout_us);
  // Call after a request has succeeded.
  void return_connection(Connection connection);
  // Later requests go to the next member. One that may be running gets a second attempt, because
  // every member fails the requests that are open when etcd's leader changes.
  void report_failure(size_t member_index, bool may_be_running);

  // Returns to the nearest member if that is healthy again. Blocks briefly, and only now and then.
  void probe_nearest_member();

 private:
  std::vector<HttpClientOptions> members_;
  size_t nearest_index_ = 0;

  std::mutex mutex_;
  size_t member_index_ = 0;
  bool has_failed_ = false;  // The last request to that member has.
  int64_t probe_us_ = 0;     // Of the last probe or change of the member.
  std::vector<Connection> idle_connections_;
};

}  // namespace flowstitch::controller
