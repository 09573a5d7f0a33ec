#include "common/config/access_list.h"

#include <filesystem>
#include <sstream>
#include <utility>

#include "common/base/file.h"
#include "common/base/log.h"
#include "common/base/time.h"
#include "common/config/toml_document.h"

namespace flowstitch {
namespace {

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
  for (const toml::table* key : get_tables(root, "revoked_key", {"node", "sha256"})) {
    list.revoked_keys[get_digest(*key)] = get_string(*key, "node");
  }
  return list;
}

}  // namespace

std::string get_access_list_path(const std::string& authority_path) {
  return std::filesystem::path(authority_path).replace_filename("access.toml");
}

AccessList load_access_list(const std::string& path) {
  if (!std::filesystem::exists(path)) return {};
  return parse_document(path, read_file(path, kMaxFileBytes), parse_access_list);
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

AccessListWatcher::AccessListWatcher(std::string path)
    : path_(std::move(path)), list_(std::make_shared<AccessList>(load_access_list(path_))) {}

std::shared_ptr<const AccessList> AccessListWatcher::get_list() {
  const std::lock_guard lock(mutex_);
  const int64_t now_us = read_clock_us(CLOCK_MONOTONIC);
  if (now_us < next_read_us_) return list_;
  next_read_us_ = now_us + kSecondUs;
  AccessList list;
  try {
    list = load_access_list(path_);
    last_error_.clear();
  } catch (const std::runtime_error& error) {
    if (std::exchange(last_error_, error.what()) != error.what()) log_error("{}", last_error_);
  }
  list.revoked_keys.insert(list_->revoked_keys.begin(), list_->revoked_keys.end());
  if (list != *list_) {
    log_info("{} now has {} tokens and {} revoked keys", path_, list.tokens.size(),
             list.revoked_keys.size());
    list_ = std::make_shared<AccessList>(std::move(list));
  }
  return list_;
}

}  // namespace flowstitch
