#include "client/ipfix/export_state.h"

#include <algorithm>
#include <filesystem>
#include <nlohmann/json.hpp>

#include "common/base/directory_lock.h"
#include "common/base/error.h"
#include "common/base/file.h"

namespace flowstitch::client {
namespace {

constexpr int kFormatVersion = 1;  // Of state.json and the logs beside it.
constexpr const char* kFinalRevision = "final";
constexpr const char* kStateFileName = "/state.json";
constexpr int64_t kMinSkippedPeriodUs = 3600 * kSecondUs;

}  // namespace

ExportState::ExportState(std::string directory) : directory_(std::move(directory)) {
  std::filesystem::create_directories(directory_);
  std::optional<FileDescriptor> lock = try_lock_directory(directory_);
  if (!lock) throw InputError("another export uses the state directory {}", directory_);
  lock_ = std::move(*lock);
  const std::string path = directory_ + kStateFileName;
  if (!std::filesystem::exists(path)) save_state();
  try {
    const auto state = nlohmann::json::parse(read_file(path));
    if (state.at("format_version") != kFormatVersion) {
      throw InputError("{}: format_version must be {}", path, kFormatVersion);
    }
    state.at("revisions").get_to(revisions_);
    skipped_period_ = state.value("skipped_period", skipped_period_);
    final_periods_ = state.value("final_periods", final_periods_);
  } catch (const nlohmann::json::exception& error) {
    throw InputError("{}: {}", path, error.what());
  }
}

std::optional<int64_t> ExportState::get_open_start_us() const {
  if (revisions_.empty()) return std::nullopt;
  return revisions_.begin()->first;
}

bool ExportState::needs_export(int64_t start_us, const std::string& revision) const {
  const auto entry = revisions_.find(start_us);
  return entry == revisions_.end() || entry->second != revision;
}

bool ExportState::is_final(int64_t start_us) const {
  return !needs_export(start_us, kFinalRevision) ||
         std::ranges::any_of(final_periods_, [&](const Period& period) {
           return period.first <= start_us && start_us <= period.second;
         });
}

std::string ExportState::get_log_path(int64_t start_us) const {
  return fmt::format("{}/{}.log", directory_, start_us);
}

void ExportState::mark_exported(int64_t start_us, const std::string& revision) {
  if (!needs_export(start_us, revision)) return;
  revisions_[start_us] = revision;
  save_state();
}

void ExportState::finalize_epoch(int64_t start_us) {
  mark_exported(start_us, kFinalRevision);
  std::filesystem::remove(get_log_path(start_us));
}

void ExportState::finalize_through(int64_t start_us) {
  finalize_epoch(start_us);
  while (revisions_.begin()->first < start_us) {
    const Period period{revisions_.begin()->first, std::next(revisions_.begin())->first};
    finalize_epoch(period.first);
    revisions_.erase(period.first);
    if (period.second - period.first > kMinSkippedPeriodUs) skipped_period_ = period;
  }
}

void ExportState::reopen_skipped_period(int64_t now_us) {
  if (revisions_.empty() || now_us <= skipped_period_.first || now_us >= skipped_period_.second) {
    return;
  }
  const Period period = std::exchange(skipped_period_, {});
  final_periods_.emplace_back(period.second, revisions_.begin()->first);
  finalize_epoch(period.first);
}

void ExportState::save_state() const {
  const nlohmann::json state{{"format_version", kFormatVersion},
                             {"revisions", revisions_},
                             {"skipped_period", skipped_period_},
                             {"final_periods", final_periods_}};
  write_file(directory_ + kStateFileName, state.dump());
}

}  // namespace flowstitch::client
