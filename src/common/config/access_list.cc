#include "common/config/access_list.h"

#include <filesystem>
#include <mutex>
#include <optional>
#include <sstream>
#include <utility>

#include "common/base/file.h"
#include "common/base/log.h"
#include "common/base/time.h"
#include "common/config/toml_document.h"

namespace flowstitch {
namespace {

// Release 0.6.0 wrote a [[revoked_key]] of this node beside each revocation. It revokes nothing.
constexpr const char* kProofOwnerName = "proof";

std::string get_digest(const toml::table& table) {
  constexpr size_t kDigitCount = 64;
  std::string digest = get_string(table, "sha256");
  if (digest.size() != kDigitCount ||
      digest.find_first_not_of("0123456789abcdef") != std::string::npos) {
    throw InputError("line {}: sha256 must have {} lowercase hexadecimal digits",
                     table.source().begin.line, kDigitCount);
  }
  return digest;
}

AccessList parse_access_list(const toml::table& root) {
  check_keys(root, {"format_version", "token", "revoked_key"});
  AccessList list;
  for (const toml::table* token : get_tables(root, "token", {"name", "sha256", "admin"})) {
    list.tokens[get_string(*token, "name")] = {get_digest(*token), (*token)["admin"] == true};
  }
  std::map<std::string, std::string> revocations;
  for (const toml::table* key : get_tables(root, "revoked_key", {"node", "sha256"})) {
    if (const std::string owner = get_string(*key, "node"); owner != kProofOwnerName) {
      revocations[get_digest(*key)] = owner;
    }
  }
  list.add_revocations(revocations);
  return list;
}

}  // namespace

void AccessList::add_revocations(const std::map<std::string, std::string>& revocations) {
  revoked_keys.insert(revocations.begin(), revocations.end());
  std::erase_if(tokens,
                [&](const auto& entry) { return revoked_keys.contains(entry.second.digest); });
}

std::string get_access_list_path(const std::string& authority_path) {
  return std::filesystem::path(authority_path).replace_filename("access.toml");
}

AccessList load_access_list(const std::string& path) {
  if (!std::filesystem::exists(path)) return {};
  return parse_access_list_text(path, read_file(path, kMaxFileBytes));
}

AccessList parse_access_list_text(const std::string& path, std::string_view text) {
  return parse_document(path, text, parse_access_list);
}

void save_access_list(const std::string& path, const AccessList& list) {
  std::ostringstream text;
  text << "format_version = " << kFormatVersion << '\n';
  for (const auto& [digest, node] : list.revoked_keys) {
    text << "\n[[revoked_key]]\n" << toml::table{{"node", node}, {"sha256", digest}} << '\n';
  }
  for (const auto& [name, token] : list.tokens) {
    text << "\n[[token]]\n"
         << toml::table{{"name", name},
                        {"sha256", token.digest},
                        {"admin", token.is_administrative}}
         << '\n';
  }
  write_file(path, text.str());
}

struct AccessListWatcher::State {
  explicit State(const std::string& file_path)
      : path(file_path), list(std::make_shared<AccessList>(load_access_list(file_path))) {}

  const std::string path;
  std::mutex mutex;
  std::shared_ptr<const AccessList> list;
  std::optional<AccessList> published_list;
  std::optional<int64_t> read_us;  // By the monotonic clock.
  std::string last_error;          // A repeated error is logged once.
};

AccessListWatcher::AccessListWatcher(const std::string& path) {
  static std::mutex mutex;
  static std::map<std::string, std::shared_ptr<State>> states_by_path;
  const std::lock_guard lock(mutex);
  std::shared_ptr<State>& state = states_by_path[path];
  if (!state) state = std::make_shared<State>(path);
  state_ = state;
}

void AccessListWatcher::set_published_list(const AccessList& list) {
  const std::lock_guard lock(state_->mutex);
  state_->published_list = list;
  state_->read_us.reset();
}

std::shared_ptr<const AccessList> AccessListWatcher::get_list(int64_t max_age_us) {
  State& state = *state_;
  const std::lock_guard lock(state.mutex);
  const int64_t now_us = read_clock_us(CLOCK_MONOTONIC);
  if (state.read_us && now_us - *state.read_us < max_age_us) return state.list;
  state.read_us = now_us;
  AccessList list;
  try {
    list = load_access_list(state.path);
    state.last_error.clear();
  } catch (const std::runtime_error& error) {
    if (std::exchange(state.last_error, error.what()) != error.what()) {
      log_error("{}", state.last_error);
    }
  }
  if (state.published_list) {
    list.tokens = state.published_list->tokens;
    list.add_revocations(state.published_list->revoked_keys);
  }
  list.add_revocations(state.list->revoked_keys);
  if (list != *state.list) {
    log_info("{} now has {} tokens and {} revoked keys", state.path, list.tokens.size(),
             list.revoked_keys.size());
    state.list = std::make_shared<AccessList>(std::move(list));
  }
  return state.list;
}

}  // namespace flowstitch
