#pragma once

#include <stop_token>

#include "collector/compaction/compaction_environment.h"

namespace flowstitch::collector {

// Fetches the pages that this replica lacks, newest run first and from both peers at once: the
// damaged pages of a saved run, and all pages of a run that it copies. Also serves the peers.
class RunTransfers {
 public:
  RunTransfers(const Timing& timing, std::array<NodeId, 2> peers,
               const CompactionEnvironment& environment, std::stop_token stop);

  // A copy ends once it has neither advanced nor been requested for a while.
  void request_copy(int64_t now_us, const RunName& name);
  void handle_message(int64_t now_us, size_t peer, const pb::Compaction& header,
                      const SharedBytes& payload);
  void handle_tick(int64_t now_us);

  uint64_t get_received_bytes() const { return received_bytes_; }

 private:
  struct PageRequest {
    uint64_t end_page = 0;
    size_t peer = 0;
    int64_t send_us = 0;
    bool is_answered = false;  // Its pages are being written.
  };

  struct Transfer {
    bool is_copy = false;
    PageRanges missing_pages;
    std::map<uint64_t, PageRequest> requests;  // By first page.
    std::array<int64_t, 2> resume_us{};        // By peer, after it could not supply a page.
    int64_t activity_us = 0;
    size_t task_count = 0;  // Of those on the executors. A transfer outlives its tasks.
    bool is_saving = false;

    pb::CachePosition cache_position;  // Beyond the run's last epoch once all files are copied.
    int64_t cache_request_us = 0;
    std::optional<size_t> source_peer;  // Has supplied a page.
    int cache_attempt_count = 0;
    bool is_writing_cache = false;
  };

  void update_repairs();
  void advance_transfers(int64_t now_us);
  void request_pages(int64_t now_us, const RunName& name, Transfer& transfer);
  size_t count_requests(size_t peer) const;
  void request_cache_files(int64_t now_us, const RunName& name, Transfer& transfer);
  void save_copy(const RunName& name, Transfer& transfer);

  void handle_page_request(size_t peer, const pb::RunPages& request);
  void handle_page_reply(int64_t now_us, size_t peer, const pb::RunPages& reply,
                         const SharedBytes& pages);
  void handle_cache_request(size_t peer, const pb::CacheFiles& request);
  void handle_cache_reply(const pb::CacheFiles& reply);
  bool is_congested(size_t peer) const;

  const int64_t timeout_us_;
  const std::array<NodeId, 2> peers_;
  const CompactionEnvironment environment_;
  const std::stop_token stop_;
  std::map<RunName, Transfer, std::greater<>> transfers_;
  std::array<int64_t, 2> reply_us_{};          // By peer.
  std::array<size_t, 2> served_task_count_{};  // By peer: its requests on the executor.
  uint64_t received_bytes_ = 0;
};

}  // namespace flowstitch::collector
