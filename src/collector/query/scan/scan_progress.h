// How far the running queries have got, for their clients to poll.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "common/api/route.h"

namespace flowstitch::collector {

// Thread-safe.
class ScanProgress {
 public:
  // The following scans cover the shares from `begin` to `end` of the query's work.
  void set_scope(double begin, double end);
  void begin_scan(size_t epoch_count);
  // Counts one step, in which the scan has read `epoch_count` epochs.
  void add_step(double epoch_count = 0);
  RequestProgress get_progress() const;

 private:
  mutable std::mutex mutex_;
  RequestProgress progress_;
  double scope_begin_ = 0;
  double scope_end_ = 1;
  double epoch_share_ = 0;
};

// Thread-safe.
class ProgressRegistry {
 public:
  // The result is listed under `request_id`, unless that is empty, for as long as it lives.
  std::shared_ptr<ScanProgress> add_request(const std::string& request_id);
  // Null if no such request is running.
  std::shared_ptr<ScanProgress> find_request(const std::string& request_id);

 private:
  std::mutex mutex_;
  std::map<std::string, std::weak_ptr<ScanProgress>> requests_;
};

ApiRoute make_progress_route(std::shared_ptr<ProgressRegistry> registry);

}  // namespace flowstitch::collector
