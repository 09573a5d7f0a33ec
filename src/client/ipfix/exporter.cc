#include "client/ipfix/exporter.h"

#include <algorithm>
#include <utility>

#include "client/follow/stop_signal.h"
#include "client/ipfix/reservation.h"
#include "common/base/log.h"

namespace flowstitch::client {
namespace {

// A collector that restarts cannot decode records until it has the templates again.
constexpr int64_t kTemplateIntervalUs = kSecondUs;
// A reservation takes four syncs, and after a power loss its rows are doubtful.
constexpr size_t kReservedRowCount = 32'768;
// Each full queue costs one request for the revisions of the logged epochs. The queue starts
// small, so that the first rows leave early, and doubles.
constexpr size_t kMaxQueuedRowCount = 16 * kReservedRowCount;

bool has_no_counters(const FlowRow& row) {
  return row.counters.packets == 0 && row.counters.bytes == 0;
}

// Subtracts from `row` and from its entry in `volumes` as much as both have, and returns that.
LogEntry subtract_common_volume(FlowRow& row, FlowVolumes& volumes) {
  const auto entry = volumes.empty() ? volumes.end() : volumes.find(hash_flow_key(row.key));
  if (entry == volumes.end()) return {};
  FlowVolume& volume = entry->second;
  const LogEntry common{entry->first, std::min(row.counters.packets, volume.packets),
                        std::min(row.counters.bytes, volume.bytes)};
  row.counters.packets -= common.packets;
  row.counters.bytes -= common.bytes;
  volume.packets -= common.packets;
  volume.bytes -= common.bytes;
  if (volume.packets == 0 && volume.bytes == 0) volumes.erase(entry);
  return common;
}

}  // namespace

void Exporter::export_epoch(Epoch epoch) {
  source_.read_flows(epoch, [&](std::span<const FlowRow> rows) {
    while (!rows.empty()) {
      reopen_rotated_file();
      if (const size_t count = send_rows(rows, nullptr).size(); count > 0) {
        log_warning("the file's rotation may have omitted {} flows of epoch {}", count, epoch);
      }
    }
  });
  log_info("exported {} records of epoch {}", std::exchange(record_count_, 0), epoch);
}

void Exporter::export_growth(const FollowState& state, const EpochRevision& epoch,
                             const EpochRange& logged_range) {
  std::erase_if(excesses_, [&](const auto& entry) { return state.is_final(entry.first); });
  ExportLog log(state.get_log_path(epoch.start_us));
  FlowVolumes exported = log.read_volumes();
  std::vector<FlowRow> queued_rows;
  size_t queue_capacity = kReservedRowCount;
  const auto send_queued_rows = [&] {
    // Listed after the rows were read, so that these revisions reflect every object that they do.
    const EpochListing listing = source_.list_epochs(make_period_request(logged_range));
    for (const EpochRevision& other : listing.epochs) {
      if (other.epoch != epoch.epoch) withhold_excess(state, other, log, queued_rows);
    }
    send_reserved_rows(state, epoch.start_us, log, queued_rows);
    queued_rows.clear();
    queue_capacity = std::min(2 * queue_capacity, kMaxQueuedRowCount);
  };
  source_.read_flows(epoch.epoch, [&](std::span<const FlowRow> rows) {
    check_stop_signal();
    for (FlowRow row : rows) {
      subtract_common_volume(row, exported);
      if (!has_no_counters(row)) queued_rows.push_back(row);
      if (queued_rows.size() == queue_capacity) send_queued_rows();
    }
  });
  if (!queued_rows.empty()) send_queued_rows();
  update_excess(state, epoch, std::move(exported));
  log_info("exported {} records of epoch {}", std::exchange(record_count_, 0), epoch.epoch);
}

void Exporter::follow_epochs(FollowState& state, const FollowOptions& options) {
  try {
    EpochFollower follower(source_, state, options);
    follower.follow_epochs([&](const EpochRevision& epoch) {
      export_growth(state, epoch, follower.find_logged_range(epoch));
    });
  } catch (const Error&) {
    confirm_recent_rows(state);
    throw;
  }
  confirm_recent_rows(state);
}

void Exporter::confirm_recent_rows(const FollowState& state) {
  if (recent_rows_.is_empty()) return;
  try {
    destination_.confirm_delivery();
  } catch (const InterruptedError&) {
    recent_rows_.report_last_rows(state);  // Each earlier reservation has been acknowledged.
    throw;
  } catch (const UnavailableError&) {
    recent_rows_.report_rows(state);
    throw;
  }
}

// The log has only hashes, and a lowered flow may have no row left, so the records give the keys.
void Exporter::update_excess(const FollowState& state, const EpochRevision& epoch,
                             FlowVolumes volumes) {
  Excess& excess = excesses_[epoch.start_us] = {epoch.revision};
  if (!volumes.empty()) {
    if (has_expired(source_, epoch.epoch)) return;
    source_.read_records(epoch.epoch, [&](std::span<const FlowRow> records) {
      for (const FlowRow& record : records) {
        const uint64_t key_hash = hash_flow_key(record.key);
        if (volumes.contains(key_hash)) excess.records.emplace(key_hash, record);
      }
    });
  }
  volumes.rehash(0);
  excess.volumes = std::move(volumes);
  report_excess(state, epoch.start_us);
}

void Exporter::report_excess(const FollowState& state, int64_t start_us) const {
  const Excess& excess = excesses_.at(start_us);
  std::vector<FlowRow> rows;
  for (const auto& [key_hash, record] : excess.records) {
    const auto volume = excess.volumes.find(key_hash);
    if (volume == excess.volumes.end()) continue;
    Counters& counters = rows.emplace_back(record).counters;
    counters.packets = volume->second.packets;
    counters.bytes = volume->second.bytes;
  }
  report_lowered_rows(state, start_us, rows);
}

// A late record can move packets across any epoch boundary, and IPFIX cannot lower a counter. So a
// flow grows only once no epoch has an excess of it, which keeps its sent total within a sum of
// rows. The withheld volume moves between the two logs.
void Exporter::withhold_excess(const FollowState& state, const EpochRevision& other, ExportLog& log,
                               std::vector<FlowRow>& rows) {
  if (!state.has_log(other.start_us)) return;
  if (!state.is_unprocessed(other.start_us, other.revision) && !state.has_excess(other.start_us))
    return;
  ExportLog other_log(state.get_log_path(other.start_us));
  Excess& excess = excesses_[other.start_us];
  if (excess.revision != other.revision) {
    FlowVolumes volumes = other_log.read_volumes();
    source_.read_flows(other.epoch, [&](std::span<const FlowRow> other_rows) {
      for (FlowRow row : other_rows) subtract_common_volume(row, volumes);
    });
    update_excess(state, other, std::move(volumes));
  }
  if (excess.volumes.empty()) return;
  std::vector<LogEntry> entries;
  FlowVolume total;
  for (FlowRow& row : rows) {
    const LogEntry entry = subtract_common_volume(row, excess.volumes);
    if (entry.packets > 0 || entry.bytes > 0) entries.push_back(entry);
    total = {total.packets + entry.packets, total.bytes + entry.bytes};
  }
  if (entries.empty()) return;
  std::erase_if(rows, has_no_counters);
  log_warning("withheld {} packets and {} bytes of {} flows, which were exported with epoch {}",
              total.packets, total.bytes, entries.size(), other.epoch);
  // In this order, a crash can only withhold too much.
  log.append_entries(entries);
  log.sync_file();
  for (LogEntry& entry : entries) entry = {entry.key_hash, -entry.packets, -entry.bytes};
  other_log.append_entries(entries);
  other_log.sync_file();
  report_excess(state, other.start_us);
}

void Exporter::send_reserved_rows(const FollowState& state, int64_t start_us, ExportLog& log,
                                  std::span<const FlowRow> rows) {
  const auto end_reservation = [&] {
    destination_.sync_messages();
    delete_reservation(state, log);
  };
  while (!rows.empty()) {
    reopen_rotated_file();
    auto unsent_rows = rows.first(std::min(rows.size(), kReservedRowCount));
    const size_t reserved_count = unsent_rows.size();
    // A failed sync must leave the previous reservation, so that the next run rolls the file back.
    const std::optional<FilePosition> file_position = destination_.sync_messages();
    save_reservation(state, start_us, log, file_position, unsent_rows);
    const auto remove_sent_rows = [&, entry_index = log.get_entry_count()] {
      const auto sent_rows = rows.first(reserved_count - unsent_rows.size());
      if (!file_position) recent_rows_.add_rows(start_us, entry_index, sent_rows);
      rows = rows.subspan(sent_rows.size());
    };
    try {
      // The rotated file may have been archived just before its last message.
      const auto doubtful_rows = send_rows(unsent_rows, &log);
      report_doubtful_rows(state, start_us, log.get_entry_count() - doubtful_rows.size(),
                           doubtful_rows, "the file's rotation");
    } catch (const UnavailableError&) {
      remove_sent_rows();
      recent_rows_.report_rows(state);
      end_reservation();
      throw;
    } catch (const Error&) {
      remove_sent_rows();
      end_reservation();  // After an orderly stop, no unsent row is doubtful.
      throw;
    }
    remove_sent_rows();
  }
  end_reservation();
}

void Exporter::reopen_rotated_file() {
  if (!destination_.is_rotated()) return;
  destination_.sync_messages();
  destination_.reopen_file();
  next_template_us_ = 0;
}

std::span<const FlowRow> Exporter::send_rows(std::span<const FlowRow>& rows, ExportLog* log) {
  while (!rows.empty()) {
    check_stop_signal();
    const int64_t now_us = read_clock_us();
    if (const int64_t uptime_us = read_clock_us(CLOCK_MONOTONIC); uptime_us >= next_template_us_) {
      destination_.send_message(encoder_.encode_templates(now_us));
      next_template_us_ = uptime_us + kTemplateIntervalUs;
    }
    const auto message_rows = rows.first(
        encoder_.encode_rows(rows, now_us, destination_.get_max_message_bytes(), message_));
    // Logged first, so that a crash cannot send them twice.
    if (log != nullptr) log->append_entries(make_log_entries(message_rows));
    try {
      destination_.send_message(message_);
    } catch (const Error&) {
      if (log != nullptr) log->truncate_entries(log->get_entry_count() - message_rows.size());
      throw;
    }
    record_count_ += message_rows.size();
    rows = rows.subspan(message_rows.size());
    if (destination_.is_rotated()) return message_rows;
  }
  return {};
}

}  // namespace flowstitch::client
