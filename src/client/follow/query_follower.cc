#include "client/follow/query_follower.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "client/api/query_client.h"
#include "client/console/query_text.h"
#include "client/follow/output_file.h"
#include "client/follow/row_changes.h"
#include "client/follow/stop_signal.h"
#include "common/base/log.h"
#include "common/formats/text.h"
#include "common/protocol/object.h"
#include "common/rows/field.h"

namespace flowstitch::client {
namespace {

// An epoch's matches are compared in memory.
constexpr int64_t kMaxFollowedRowCount = 1'000'000;

std::string list_follow_fields(const ApiRequest& request) {
  std::vector<std::string> lists = request.get_list("fields");
  if (lists.empty()) {
    lists = {"tcp_flags,first_us,last_us,router"};
    if (request.parameters.contains("as_table_bytes")) lists.emplace_back("src_as,dst_as");
    for (const Field field : kSourceRouteFields) {
      if (!request.get_flag("bgp")) break;
      lists.emplace_back(get_field_name(field));
      lists.emplace_back(get_field_name(get_destination_field(field)));
    }
  }
  std::vector<std::string> fields(kLeadingFollowFields.begin(), kLeadingFollowFields.end());
  for (const std::string& list : lists) {
    for (const absl::string_view item : absl::StrSplit(list, ',')) {
      std::string field = normalize_name({item.data(), item.size()});
      if (std::ranges::count(fields, field) == 0) fields.push_back(std::move(field));
    }
  }
  return fmt::to_string(fmt::join(fields, ","));
}

// Stands for the rows of the epoch of `request`, which are too many.
std::string fetch_summary_row(const ApiClient& client, ApiRequest request, std::string_view format,
                              std::string_view fields) {
  for (const char* name : {"fields", "limit", "format"}) request.parameters.erase(name);
  request.parameters.emplace("group_by", "epoch");
  const std::string totals = client.fetch(request);
  if (totals.empty()) return {};  // The epoch has expired.
  log_warning("more than {} flows match, so only their totals are printed: {}",
              kMaxFollowedRowCount, trim_spaces(totals));
  return format_summary_row(format, std::ranges::count(fields, ',') + 1, totals);
}

}  // namespace

void follow_query(const ApiClient& client, ApiRequest request, const FollowOptions& options) {
  for (std::string name :
       {"group_by", "distinct", "total", "interval", "ingress", "top", "order_by", "order", "limit",
        "offset", "count", "misdated", "sampled"}) {
    if (!request.parameters.contains(name)) continue;
    std::ranges::replace(name, '_', '-');
    throw InputError("--follow prints every matching flow, so it excludes --{}", name);
  }
  const std::string format = request.get_text("format").value_or("jsonl");
  if (format != "table" && format != "csv" && format != "jsonl") {
    throw InputError("--follow needs --format table, csv or jsonl, not '{:.60}'", format);
  }
  const std::string fields = list_follow_fields(request);
  request.parameters.erase("fields");
  request.parameters.emplace("fields", fields);
  request.parameters.emplace("limit", std::to_string(kMaxFollowedRowCount + 1));
  request.is_resumable = true;

  ApiEpochSource source(client, /*is_resumable=*/true);
  OutputFile output("-");
  std::string header;
  bool has_header = false;
  const auto print_header = [&] {
    if (!header.empty() && !std::exchange(has_header, true)) output.append_bytes(header);
  };
  std::optional<FollowState> state;
  const auto fetch_rows = [&](Epoch epoch) {
    set_epoch_range(request, {epoch, epoch});
    std::string result;
    const std::string summary =
        stream_query(client, request, [&](std::string_view bytes) { result += bytes; });
    const std::string gaps = describe_route_gaps(nlohmann::json::parse(summary));
    if (state && !gaps.empty()) log_warning("{}", gaps);
    std::string_view rows = result;
    const std::string_view line = format == "jsonl" ? "" : take_line(rows);
    if (!line.empty()) header = prepend_change(format, "change", line);
    return result.erase(0, result.size() - rows.size());
  };
  const auto print_changes = [&](const EpochRevision& epoch) {
    const std::string rows = fetch_rows(epoch.epoch);
    print_header();
    if (state->has_log(epoch.start_us) && has_expired(source, epoch.epoch)) return;
    if (std::ranges::count(rows, '\n') > kMaxFollowedRowCount) {
      output.append_bytes(fetch_summary_row(client, request, format, fields));
      return output.sync_file();
    }
    const std::string changes = format_row_changes(format, state->read_log(epoch.start_us), rows);
    if (changes.empty()) return;
    output.append_bytes(changes);
    output.sync_file();  // Before the log, so that a crash repeats rows and omits none.
    state->replace_log(epoch.start_us, rows);
  };
  run_sessions(options.is_continuous, [&] {
    if (!state) {
      // An epoch without data yields the header, and any error in the request, before a state
      // directory belongs to that request. A shard may serve only later epochs.
      source.fetch_time_us();  // Retries the session while no collector answers.
      try {
        fetch_rows(kFirstTimedEpoch + 1);
      } catch (const UnavailableError& error) {
        log_warning("cannot check the request before its first epoch: {}", error.what());
      }
      state.emplace(options.state_directory,
                    fmt::format("query --format {} --fields {}", format, fields));
      if (state->is_resumed()) {
        output.end_last_line(/*must_remove=*/state->has_unfinished_epoch());
        has_header = output.has_content();
      }
      print_header();
    }
    EpochFollower(source, *state, options).follow_epochs(print_changes);
  });
}

}  // namespace flowstitch::client
