#include "client/ipfix/exporter.h"

#include "common/base/error.h"
#include "common/base/log.h"

namespace flowstitch::client {
namespace {

// A collector that restarts cannot decode records until it has the templates again.
constexpr int64_t kTemplateIntervalUs = kSecondUs;
// A reservation takes four syncs, and a power loss omits its unsent rows.
constexpr size_t kReservedRowCount = 32'768;

}  // namespace

Exporter::Exporter(FlowSource& source, Destination& destination, uint32_t observation_domain_id,
                   std::function<void()> check_interruption)
    : source_(source),
      destination_(destination),
      encoder_(observation_domain_id),
      check_interruption_(std::move(check_interruption)) {}

void Exporter::export_epoch(Epoch epoch, ExportLog* log) {
  if (log == nullptr) {
    source_.read_flows(epoch, [&](std::span<const FlowRow> rows) { send_rows(rows, nullptr); });
  } else {
    export_remainder(epoch, *log);
  }
  log_info("exported {} records of epoch {}", std::exchange(record_count_, 0), epoch);
}

void Exporter::export_remainder(Epoch epoch, ExportLog& log) {
  std::vector<FlowRow> queued_rows;
  const auto send_queued_rows = [&] {
    log.reserve_rows(queued_rows);
    send_rows(queued_rows, &log);
    destination_.sync_messages();
    queued_rows.clear();
  };
  try {
    source_.read_flows(epoch, [&](std::span<const FlowRow> rows) {
      check_interruption_();
      for (const FlowRow& row : log.subtract_exported(rows)) {
        queued_rows.push_back(row);
        if (queued_rows.size() == kReservedRowCount) send_queued_rows();
      }
    });
    if (!queued_rows.empty()) send_queued_rows();
  } catch (const Error&) {
    log.release_reservation();  // An orderly shutdown of the machine must omit no row.
    throw;
  }
  log.release_reservation();
}

void Exporter::export_changes(ExportState& state, std::span<const EpochRevision> epochs,
                              int64_t final_before_us) {
  for (const auto& [epoch, start_us, revision] : epochs) {
    if (!state.is_final(start_us)) {
      // Checked before the flows are read, so that they include the last object. A late object
      // revises its own epoch and the next one.
      const bool is_complete = source_.is_complete({epoch - 1, epoch});
      if (is_complete || state.needs_export(start_us, revision)) {
        state.mark_exported(start_us, "");
        ExportLog log(state.get_log_path(start_us));
        export_epoch(epoch, &log);
        state.mark_exported(start_us, revision);
      }
      if (is_complete) state.finalize_epoch(start_us);
    }
    if (start_us < final_before_us) state.finalize_through(start_us);
  }
}

void Exporter::send_rows(std::span<const FlowRow> rows, ExportLog* log) {
  while (!rows.empty()) {
    check_interruption_();
    const int64_t now_us = read_clock_us();
    if (now_us >= next_template_us_) {
      destination_.send_message(encoder_.encode_templates(now_us));
      next_template_us_ = now_us + kTemplateIntervalUs;
    }
    const auto message_rows = rows.first(encoder_.encode_rows(rows, now_us, message_));
    if (log != nullptr) log->append_rows(message_rows);
    try {
      destination_.send_message(message_);
    } catch (const Error&) {
      if (log != nullptr) log->undo_last_append();
      throw;
    }
    record_count_ += message_rows.size();
    rows = rows.subspan(message_rows.size());
  }
}

}  // namespace flowstitch::client
