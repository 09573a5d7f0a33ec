// access.toml: the named API tokens and the revoked node keys. See docs/formats/access-list.md.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "common/base/time.h"

namespace flowstitch {

struct NamedToken {
  std::string digest;  // A result of compute_digest.
  bool is_administrative = false;

  bool operator==(const NamedToken&) const = default;
};

struct AccessList {
  std::map<std::string, NamedToken> tokens;  // By name.
  // Owner names by the result of compute_key_digest, or by the digest of a revoked token.
  std::map<std::string, std::string> revoked_keys;

  // Extends revoked_keys, and removes the tokens that it lists.
  void add_revocations(const std::map<std::string, std::string>& revocations);

  bool operator==(const AccessList&) const = default;
};

// The file lies in the directory of the authorities' certificates.
std::string get_access_list_path(const std::string& authority_path);

// An absent file is an empty list. Throws InputError.
AccessList load_access_list(const std::string& path);
AccessList parse_access_list_text(const std::string& path, std::string_view text);
void save_access_list(const std::string& path, const AccessList& list);

// Follows the file. All watchers of one path share their state until the process ends, so incoming
// and outgoing connections use the same list. Thread-safe.
class AccessListWatcher {
 public:
  // Throws InputError if the file is invalid and this process has never read it.
  explicit AccessListWatcher(const std::string& path);

  // Rereads the file unless the last read is less than `max_age_us` old.
  // A key stays revoked, and an invalid file grants no token, so a partial copy opens no access.
  std::shared_ptr<const AccessList> get_list(int64_t max_age_us = kSecondUs);

  // From now on the tokens are those of `list`, and the file can only add revocations.
  void set_published_list(const AccessList& list);

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace flowstitch
