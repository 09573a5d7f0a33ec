// access.toml: the named API tokens and the revoked node keys. See docs/formats/access-list.md.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>

namespace flowstitch {

struct NamedToken {
  std::string digest;  // A result of compute_digest.
  bool is_administrative = false;

  bool operator==(const NamedToken&) const = default;
};

struct AccessList {
  std::map<std::string, NamedToken> tokens;  // By name.
  std::map<std::string, std::string>
      revoked_keys;  // Node names by the result of compute_key_digest.

  bool operator==(const AccessList&) const = default;
};

// The file lies in the directory of the authorities' certificates.
std::string get_access_list_path(const std::string& authority_path);

// An absent file is an empty list. Throws InputError.
AccessList load_access_list(const std::string& path);
void save_access_list(const std::string& path, const AccessList& list);

// Follows the file while a node runs. Thread-safe.
class AccessListWatcher {
 public:
  // Throws InputError.
  explicit AccessListWatcher(std::string path);

  // Rereads the file at most once per second.
  // A key stays revoked, and an invalid file grants no token, so a partial copy opens no access.
  std::shared_ptr<const AccessList> get_list();

 private:
  const std::string path_;
  std::mutex mutex_;
  std::shared_ptr<const AccessList> list_;
  int64_t next_read_us_ = 0;  // By the monotonic clock.
  std::string last_error_;    // A repeated error is logged once.
};

}  // namespace flowstitch
