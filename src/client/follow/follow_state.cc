#include "client/follow/follow_state.h"

#include <algorithm>
#include <filesystem>
#include <nlohmann/json.hpp>

#include "common/base/directory_lock.h"
#include "common/base/error.h"
#include "common/base/file.h"

namespace flowstitch::client {
namespace {

constexpr int kFormatVersion = 4;  // Of state.json and the files beside it.
constexpr const char* kFinalRevision = "final";
constexpr const char* kStateFileName = "/state.json";
constexpr int64_t kMinSkippedPeriodUs = 3600 * kSecondUs;

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(OutputRecording, id, revision)

FollowState::FollowState(std::string directory, std::string command)
    : directory_(std::move(directory)), command_(std::move(command)) {
  if (directory_.empty()) return;
  std::filesystem::create_directories(directory_);
  std::optional<FileDescriptor> lock = try_lock_directory(directory_);
  if (!lock) throw InputError("another process uses the state directory {}", directory_);
  lock_ = std::move(*lock);
  const std::string path = directory_ + kStateFileName;
  is_resumed_ = std::filesystem::exists(path);
  if (!is_resumed_) save_state();
  try {
    const auto state = nlohmann::json::parse(read_file(path));
    if (const int version = state.at("format_version"); version < 1 || version > kFormatVersion) {
      throw InputError("{}: format_version must be 1 to {}", path, kFormatVersion);
    }
    if (const std::string owner = state.value("command", "export"); owner != command_) {
      throw InputError("the state directory {} belongs to `{}`, not to `{}`", directory_, owner,
                       command_);
    }
    if (state.contains("open_from_us")) open_from_us_ = state.at("open_from_us").get<int64_t>();
    if (state.contains("counted_from_us")) {
      counted_from_us_ = state.at("counted_from_us").get<int64_t>();
    }
    record_counts_ = state.value("record_counts", record_counts_);
    recordings_ = state.value("recordings", recordings_);
    state.at("revisions").get_to(revisions_);
    skipped_period_ = state.value("skipped_period", skipped_period_);
    final_periods_ = state.value("final_periods", final_periods_);
  } catch (const nlohmann::json::exception& error) {
    throw InputError("{}: {}", path, error.what());
  }
}

void FollowState::extend_period(int64_t from_us) {
  open_from_us_ = counted_from_us_ = std::min(from_us, open_from_us_.value_or(from_us));
  save_state();
}

std::optional<int64_t> FollowState::get_open_start_us() const {
  if (open_from_us_ || revisions_.empty()) return open_from_us_;
  return revisions_.begin()->first;
}

bool FollowState::has_output() const {
  return std::ranges::any_of(revisions_, [&](const auto& entry) {
    return !open_from_us_ || !entry.second.empty() || !read_log(entry.first).empty();
  });
}

bool FollowState::has_unfinished_epoch() const {
  return std::ranges::any_of(revisions_, [](const auto& entry) { return entry.second.empty(); });
}

std::vector<int64_t> FollowState::list_logged_starts_us() const {
  std::vector<int64_t> starts_us;
  for (const auto& [start_us, revision] : revisions_) {
    if (revision != kFinalRevision && has_log(start_us)) starts_us.push_back(start_us);
  }
  return starts_us;
}

std::optional<int64_t> FollowState::find_last_output_start_us() const {
  const auto entry = std::find_if(revisions_.rbegin(), revisions_.rend(),
                                  [](const auto& candidate) { return !candidate.second.empty(); });
  return entry == revisions_.rend() ? std::nullopt : std::optional(entry->first);
}

bool FollowState::is_unprocessed(int64_t start_us, const std::string& revision) const {
  const auto entry = revisions_.find(start_us);
  return entry == revisions_.end() || entry->second != revision;
}

bool FollowState::is_final(int64_t start_us) const {
  if (revisions_.contains(start_us)) return revisions_.at(start_us) == kFinalRevision;
  return (!open_from_us_ && start_us < get_open_start_us()) ||
         std::ranges::any_of(final_periods_, [&](const Period& period) {
           return period.first <= start_us && start_us <= period.second;
         });
}

std::string FollowState::get_log_path(int64_t start_us) const {
  return fmt::format("{}/{}.log", directory_, start_us);
}

bool FollowState::has_log(int64_t start_us) const {
  return directory_.empty() ? memory_logs_.contains(start_us)
                            : std::filesystem::exists(get_log_path(start_us));
}

std::string FollowState::get_excess_path(int64_t start_us) const {
  return fmt::format("{}/lowered-{}.csv", directory_, start_us);
}

bool FollowState::has_excess(int64_t start_us) const {
  return !directory_.empty() && std::filesystem::exists(get_excess_path(start_us));
}

std::string FollowState::read_log(int64_t start_us) const {
  if (!has_log(start_us)) return {};
  return directory_.empty() ? memory_logs_.at(start_us)
                            : read_file(get_log_path(start_us), SIZE_MAX);
}

void FollowState::replace_log(int64_t start_us, std::string_view content) {
  if (!directory_.empty()) return write_file(get_log_path(start_us), content, 0600);
  memory_logs_[start_us] = content;
}

std::optional<uint64_t> FollowState::find_record_count(int64_t start_us, int64_t end_us) const {
  const bool is_counted =
      counted_from_us_ ? end_us > *counted_from_us_
                       : !record_counts_.empty() && start_us >= record_counts_.begin()->first;
  if (!is_counted) return std::nullopt;
  const auto entry = record_counts_.find(start_us);
  return entry == record_counts_.end() ? 0 : entry->second;
}

void FollowState::set_record_count(int64_t start_us, uint64_t record_count) {
  record_counts_[start_us] = record_count;
  while (record_counts_.size() > revisions_.size() + kMaxCountedEpochCount) {
    recordings_.erase(record_counts_.begin()->first);
    record_counts_.erase(record_counts_.begin());
    counted_from_us_.reset();
  }
  save_state();
}

OutputRecording FollowState::get_recording(int64_t start_us) const {
  return recordings_.contains(start_us) ? recordings_.at(start_us) : OutputRecording();
}

void FollowState::set_recording(int64_t start_us, const OutputRecording& recording) {
  recordings_[start_us] = recording;
  record_counts_.try_emplace(start_us);
  save_state();
}

void FollowState::mark_processed(int64_t start_us, const std::string& revision) {
  if (!is_unprocessed(start_us, revision)) return;
  revisions_[start_us] = revision;
  save_state();
}

void FollowState::finalize_epoch(int64_t start_us) {
  mark_processed(start_us, kFinalRevision);
  memory_logs_.erase(start_us);
  if (has_log(start_us)) std::filesystem::remove(get_log_path(start_us));
}

void FollowState::finalize_through(int64_t start_us) {
  open_from_us_.reset();
  finalize_epoch(start_us);
  while (revisions_.begin()->first < start_us) {
    const Period period{revisions_.begin()->first, std::next(revisions_.begin())->first};
    finalize_epoch(period.first);
    revisions_.erase(period.first);
    if (period.second - period.first > kMinSkippedPeriodUs) skipped_period_ = period;
  }
}

void FollowState::reopen_skipped_period(int64_t now_us) {
  if (revisions_.empty() || now_us <= skipped_period_.first || now_us >= skipped_period_.second) {
    return;
  }
  const Period period = std::exchange(skipped_period_, {});
  final_periods_.emplace_back(period.second, revisions_.begin()->first);
  finalize_epoch(period.first);
}

void FollowState::reopen_empty_epochs(int64_t time_us) {
  if (open_from_us_ || revisions_.empty() || time_us >= revisions_.begin()->first) return;
  auto entry = record_counts_.upper_bound(time_us);
  if (entry != record_counts_.begin()) {
    --entry;
  } else if (counted_from_us_ && time_us >= *counted_from_us_) {
    open_from_us_ = counted_from_us_;
  } else {
    return;
  }
  const auto end = record_counts_.lower_bound(revisions_.begin()->first);
  for (; entry != end; ++entry) revisions_.emplace(entry->first, kFinalRevision);
  save_state();
}

void FollowState::reopen_replaced_epoch(int64_t start_us) {
  // A query keeps its log, to print those rows as removed.
  if (command_ == "export" && has_log(start_us)) replace_log(start_us, "");
  reopen_empty_epochs(start_us);
  reopen_empty_epochs(start_us - 1);  // The period that the clocks had skipped.
  recordings_.erase(start_us);
  record_counts_[start_us] = 0;
  revisions_[start_us] = "";
  save_state();
}

void FollowState::save_state() const {
  if (directory_.empty()) return;
  nlohmann::json state{{"format_version", kFormatVersion},  {"command", command_},
                       {"record_counts", record_counts_},   {"revisions", revisions_},
                       {"skipped_period", skipped_period_}, {"final_periods", final_periods_},
                       {"recordings", recordings_}};
  if (open_from_us_) state["open_from_us"] = *open_from_us_;
  if (counted_from_us_) state["counted_from_us"] = *counted_from_us_;
  write_file(directory_ + kStateFileName, state.dump());
}

}  // namespace flowstitch::client
