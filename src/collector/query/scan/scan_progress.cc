#include "collector/query/scan/scan_progress.h"

#include <algorithm>

namespace flowstitch::collector {

void ScanProgress::set_scope(double begin, double end) {
  const std::lock_guard lock(mutex_);
  scope_begin_ = begin;
  scope_end_ = end;
}

void ScanProgress::begin_scan(size_t epoch_count) {
  const std::lock_guard lock(mutex_);
  if (scope_begin_ == 0 && scope_end_ == 1) ++progress_.pass;
  progress_.share = scope_begin_;
  epoch_share_ =
      (scope_end_ - scope_begin_) / static_cast<double>(std::max<size_t>(epoch_count, 1));
}

void ScanProgress::add_step(double epoch_count) {
  const std::lock_guard lock(mutex_);
  ++progress_.step_count;
  progress_.share = std::min(progress_.share + epoch_count * epoch_share_, scope_end_);
}

RequestProgress ScanProgress::get_progress() const {
  const std::lock_guard lock(mutex_);
  return progress_;
}

std::shared_ptr<ScanProgress> ProgressRegistry::add_request(const std::string& request_id) {
  auto progress = std::make_shared<ScanProgress>();
  const std::lock_guard lock(mutex_);
  std::erase_if(requests_, [](const auto& entry) { return entry.second.expired(); });
  if (!request_id.empty()) requests_[request_id] = progress;
  return progress;
}

std::shared_ptr<ScanProgress> ProgressRegistry::find_request(const std::string& request_id) {
  const std::lock_guard lock(mutex_);
  const auto entry = requests_.find(request_id);
  return entry == requests_.end() ? nullptr : entry->second.lock();
}

ApiRoute make_progress_route(std::shared_ptr<ProgressRegistry> registry) {
  const auto handle_request = [registry = std::move(registry)](const ApiRequest& request) {
    const auto running = registry->find_request(request.get_text(kRequestIdParameter).value_or(""));
    const RequestProgress progress = running ? running->get_progress() : RequestProgress();
    return ApiResponse{fmt::format(R"({{"step_count":{},"pass":{},"share":{:.4f}}})",
                                   progress.step_count, progress.pass, progress.share)};
  };
  return {.method = "GET",
          .path = kProgressPath,
          .summary = "The progress of a running query on this collector",
          .parameters = {{kRequestIdParameter,
                          fmt::format("The value of the query's header {}", kRequestIdHeader)}},
          .handle = handle_request,
          .response_description =
              "step_count rises while the query advances. share is the completed part of "
              "its current pass, from 0 to 1. All are 0 if it is not running."};
}

}  // namespace flowstitch::collector
