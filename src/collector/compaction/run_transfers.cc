#include "collector/compaction/run_transfers.h"

#include "collector/compaction/cache_copies.h"
#include "collector/replication/peer_group.h"
#include "collector/replication/run_contents.h"
#include "common/base/cancellation.h"
#include "common/base/elapsed.h"

namespace flowstitch::collector {
namespace {

// Per peer. Replies then fill only a part of its send queue, as copies of objects do.
constexpr size_t kPageRequestWindow = 6;
constexpr size_t kMaxQueuedPageBytes = size_t{16} << 20;
constexpr int kTransferTimeoutRetryCount = 4;
constexpr int kIdleCopyTimeoutCount = 8;
constexpr int kMaxCacheAttemptCount = 4;

RunName parse_peer_run_name(const std::string& text) {
  const std::optional<RunName> name = parse_run_name(text);
  if (!name) throw InputError("'{}' is not the name of a run", text);
  return *name;
}

// Returns the pages that are written.
PageRanges write_valid_pages(LocalStore& store, const RunName& name, bool is_copy,
                             uint64_t first_page, std::string_view pages,
                             const PageRanges& missing_pages) {
  PageRanges written_pages =
      intersect_ranges(find_valid_pages(name.get_tag(), pages, first_page), missing_pages);
  for (const auto& [begin, end] : written_pages) {
    const std::string_view bytes =
        pages.substr((begin - first_page) * kRunPageSize, (end - begin) * kRunPageSize);
    if (is_copy) {
      store.get_disk().write_at(get_partial_run_path(name), begin * kRunPageSize, bytes);
    } else {
      store.get_runs().write_pages(name, begin, bytes);
    }
  }
  return written_pages;
}

// Returns the pages that must be fetched again. The run is saved if there are none.
PageRanges verify_and_save_copy(LocalStore& store, const RunName& name,
                                const std::stop_token& stop) {
  Disk& disk = store.get_disk();
  const std::string path = get_partial_run_path(name);
  disk.sync_file(path);
  RunScan scan(name);
  while (!scan.is_finished()) {
    check_not_cancelled(stop);
    scan.add_chunk(read_pages(disk, path, scan.get_next_page(), scan.get_chunk_end()));
  }
  if (PageRanges missing_pages = scan.list_damaged_pages(); !missing_pages.empty())
    return missing_pages;
  if (read_run_summary(open_disk_run_file(disk, path, name)).name != name) {
    throw Error("{} has the content of another run", path);
  }
  store.get_runs().add_run(name, path);
  log_info("copied {} from the other replicas", get_run_path(name));
  return {};
}

}  // namespace

RunTransfers::RunTransfers(const Timing& timing, std::array<NodeId, 2> peers,
                           const CompactionEnvironment& environment, std::stop_token stop)
    : timeout_us_(kTransferTimeoutRetryCount * get_retry_interval_us(timing)),
      peers_(peers),
      environment_(environment),
      stop_(std::move(stop)) {}

void RunTransfers::request_copy(int64_t now_us, const RunName& name) {
  if (environment_.store.get_runs().contains_run(name)) return;
  Transfer copy{.is_copy = true, .missing_pages = {{0, name.page_count}}};
  copy.cache_position.set_epoch(name.first);
  transfers_.try_emplace(name, copy).first->second.activity_us = now_us;
}

void RunTransfers::handle_message(int64_t now_us, size_t peer, const pb::Compaction& header,
                                  const SharedBytes& payload) {
  if (header.has_page_request()) handle_page_request(peer, header.page_request());
  if (header.has_page_reply()) handle_page_reply(now_us, peer, header.page_reply(), payload);
  if (header.has_cache_request()) handle_cache_request(peer, header.cache_request());
  if (header.has_cache_reply()) handle_cache_reply(header.cache_reply());
}

void RunTransfers::handle_tick(int64_t now_us) {
  update_repairs();
  LocalStore& store = environment_.store;
  std::erase_if(transfers_, [&](const auto& entry) {
    const auto& [name, transfer] = entry;
    if (transfer.task_count > 0) return false;
    if (!transfer.is_copy) return transfer.missing_pages.empty();
    if (!store.get_runs().contains_run(name) && !store.is_deleted(name.last) &&
        !has_elapsed(now_us, transfer.activity_us, kIdleCopyTimeoutCount * timeout_us_)) {
      return false;
    }
    submit_disk_task(
        environment_.transfer_executor,
        [&store, path = get_partial_run_path(name)] {
          store.get_disk().remove_path(path);
          return true;
        },
        [](int64_t, bool) {});
    return true;
  });
  advance_transfers(now_us);
}

void RunTransfers::update_repairs() {
  for (auto& [name, transfer] : transfers_) {
    if (!transfer.is_copy) transfer.missing_pages.clear();
  }
  for (auto& [name, pages] : environment_.store.get_runs().list_damaged_pages()) {
    if (Transfer& transfer = transfers_[name]; !transfer.is_copy)
      transfer.missing_pages = std::move(pages);
  }
}

// Readers wait for the repairs, so those come first.
void RunTransfers::advance_transfers(int64_t now_us) {
  for (const bool is_copy : {false, true}) {
    for (auto& [name, transfer] : transfers_) {
      if (transfer.is_copy != is_copy || transfer.is_saving) continue;
      request_pages(now_us, name, transfer);
      if (!is_copy) continue;
      request_cache_files(now_us, name, transfer);
      if (transfer.missing_pages.empty() && transfer.task_count == 0 &&
          transfer.cache_position.epoch() > name.last) {
        save_copy(name, transfer);
      }
    }
  }
}

void RunTransfers::request_pages(int64_t now_us, const RunName& name, Transfer& transfer) {
  // A slow connection delivers the replies one after another, so each restarts the timeout.
  std::erase_if(transfer.requests, [&](const auto& entry) {
    const PageRequest& request = entry.second;
    if (request.is_answered ||
        !has_elapsed(now_us, std::max(request.send_us, reply_us_[request.peer]), timeout_us_)) {
      return false;
    }
    transfer.resume_us[request.peer] = now_us + timeout_us_;
    return true;
  });
  PageRanges requested_pages;
  for (const auto& [first_page, request] : transfer.requests)
    requested_pages.push_back({first_page, request.end_page});
  for (auto [begin, end] :
       subtract_ranges(transfer.missing_pages, normalize_ranges(requested_pages))) {
    for (; begin < end; begin += kPagesPerChunk) {
      const auto get_load = [&](size_t peer) {
        return now_us < transfer.resume_us[peer] ? kPageRequestWindow : count_requests(peer);
      };
      // A peer that is down or has the same damage must not get every attempt.
      const auto get_rank = [&](size_t peer) {
        return std::pair(get_load(peer), transfer.resume_us[peer]);
      };
      const size_t peer = get_rank(1) < get_rank(0) ? 1 : 0;
      if (get_load(peer) >= kPageRequestWindow) return;
      const uint64_t end_page = std::min(end, begin + kPagesPerChunk);
      transfer.requests[begin] = {end_page, peer, now_us};
      pb::Compaction message;
      pb::RunPages& request = *message.mutable_page_request();
      request.set_run_name(format_run_name(name));
      request.set_first_page(begin);
      request.set_end_page(end_page);
      environment_.send_message(peers_[peer], message);
    }
  }
}

size_t RunTransfers::count_requests(size_t peer) const {
  size_t count = 0;
  for (const auto& [name, transfer] : transfers_) {
    for (const auto& [first_page, request] : transfer.requests)
      count += request.peer == peer ? 1 : 0;
  }
  return count;
}

// These files can be recomputed, so a copy does not wait long for them.
void RunTransfers::request_cache_files(int64_t now_us, const RunName& name, Transfer& transfer) {
  if (!transfer.source_peer || transfer.is_writing_cache ||
      transfer.cache_position.epoch() > name.last ||
      (transfer.cache_attempt_count > 0 &&
       !has_elapsed(now_us, transfer.cache_request_us, timeout_us_))) {
    return;
  }
  if (++transfer.cache_attempt_count > kMaxCacheAttemptCount) {
    transfer.cache_position.set_epoch(name.last + 1);
    return;
  }
  transfer.cache_request_us = now_us;
  pb::Compaction message;
  message.mutable_cache_request()->set_run_name(format_run_name(name));
  *message.mutable_cache_request()->mutable_begin() = transfer.cache_position;
  environment_.send_message(peers_[*transfer.source_peer], message);
}

void RunTransfers::save_copy(const RunName& name, Transfer& transfer) {
  transfer.is_saving = true;
  ++transfer.task_count;
  submit_disk_task(
      environment_.verify_executor,
      [&store = environment_.store, name, stop = stop_] {
        return std::optional(verify_and_save_copy(store, name, stop));
      },
      [this, name, &transfer](int64_t now_us, const std::optional<PageRanges>& missing_pages) {
        if (missing_pages && missing_pages->empty()) {
          transfers_.erase(name);
          return;
        }
        // After a failed sync, the disk may lack any page.
        transfer.missing_pages = missing_pages.value_or(PageRanges{{0, name.page_count}});
        transfer.resume_us.fill(now_us + timeout_us_);
        transfer.is_saving = false;
        --transfer.task_count;
      });
}

bool RunTransfers::is_congested(size_t peer) const {
  return served_task_count_[peer] > 2 * kPageRequestWindow ||
         environment_.transport.get_queued_bytes(peers_[peer]) > kMaxQueuedPageBytes;
}

void RunTransfers::handle_page_request(size_t peer, const pb::RunPages& request) {
  const RunName name = parse_peer_run_name(request.run_name());
  if (is_congested(peer)) return;
  ++served_task_count_[peer];
  submit_disk_task(
      environment_.transfer_executor,
      [&runs = environment_.store.get_runs(), name, request] {
        return runs.contains_run(name)
                   ? runs.read_chunk(name, request.first_page(), request.end_page())
                   : "";
      },
      [this, peer, request](int64_t, std::string pages) {
        --served_task_count_[peer];
        pb::Compaction message;
        *message.mutable_page_reply() = request;
        environment_.send_message(peers_[peer], message, SharedBytes(std::move(pages)));
      });
}

// A reply that arrives after its timeout is still used.
void RunTransfers::handle_page_reply(int64_t now_us, size_t peer, const pb::RunPages& reply,
                                     const SharedBytes& pages) {
  const RunName name = parse_peer_run_name(reply.run_name());
  if (!pages.empty()) reply_us_[peer] = now_us;
  const auto entry = transfers_.find(name);
  if (entry == transfers_.end() || entry->second.is_saving) return;
  Transfer& transfer = entry->second;
  const auto request = transfer.requests.find(reply.first_page());
  const bool is_awaited = request != transfer.requests.end() && request->second.peer == peer &&
                          !request->second.is_answered;
  if (is_awaited) request->second.is_answered = true;
  const PageRanges expected_pages = intersect_ranges(
      transfer.missing_pages, normalize_ranges({{reply.first_page(), reply.end_page()}}));
  ++transfer.task_count;
  submit_disk_task(
      environment_.transfer_executor,
      [&store = environment_.store, name, is_copy = transfer.is_copy,
       first_page = reply.first_page(), pages, expected_pages] {
        return write_valid_pages(store, name, is_copy, first_page, pages.view(), expected_pages);
      },
      [this, &transfer, peer, is_awaited, expected_pages, first_page = reply.first_page()](
          int64_t end_us, const PageRanges& written_pages) {
        --transfer.task_count;
        if (is_awaited) transfer.requests.erase(first_page);
        transfer.missing_pages = subtract_ranges(transfer.missing_pages, written_pages);
        received_bytes_ += count_hashes(written_pages) * kRunPageSize;
        if (written_pages != expected_pages) transfer.resume_us[peer] = end_us + timeout_us_;
        if (!written_pages.empty()) {
          transfer.activity_us = end_us;
          transfer.source_peer = transfer.source_peer.value_or(peer);
        }
        advance_transfers(end_us);
      });
}

void RunTransfers::handle_cache_request(size_t peer, const pb::CacheFiles& request) {
  const RunName name = parse_peer_run_name(request.run_name());
  if (is_congested(peer)) return;
  ++served_task_count_[peer];
  submit_disk_task(
      environment_.transfer_executor,
      [&store = environment_.store, name, begin = request.begin()] {
        return read_cache_files(store, name, begin);
      },
      [this, peer](int64_t, pb::CacheFiles reply) {
        --served_task_count_[peer];
        if (reply.run_name().empty()) return;
        pb::Compaction message;
        *message.mutable_cache_reply() = std::move(reply);
        environment_.send_message(peers_[peer], message);
      });
}

void RunTransfers::handle_cache_reply(const pb::CacheFiles& reply) {
  const RunName name = parse_peer_run_name(reply.run_name());
  const auto entry = transfers_.find(name);
  if (entry == transfers_.end() ||
      entry->second.cache_position.SerializeAsString() != reply.begin().SerializeAsString())
    return;
  Transfer& transfer = entry->second;
  transfer.cache_position = reply.end();
  transfer.cache_attempt_count = 0;
  transfer.is_writing_cache = true;
  ++transfer.task_count;
  submit_disk_task(
      environment_.transfer_executor,
      [&store = environment_.store, name, reply] {
        write_cache_files(store, name, reply);
        return true;
      },
      [this, &transfer](int64_t now_us, bool) {
        transfer.activity_us = now_us;
        transfer.is_writing_cache = false;
        --transfer.task_count;
        advance_transfers(now_us);
      });
}

}  // namespace flowstitch::collector
