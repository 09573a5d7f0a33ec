#include "client/follow/query_follower.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>

#include "client/follow/output_file.h"
#include "client/follow/row_changes.h"
#include "client/follow/stop_signal.h"
#include "common/formats/text.h"
#include "common/protocol/object.h"

namespace flowstitch::client {
namespace {

// An epoch's matches are compared in memory.
constexpr int64_t kMaxFollowedRowCount = 1'000'000;

std::string list_follow_fields(const ApiRequest& request) {
  std::vector<std::string> lists = request.get_list("fields");
  if (lists.empty()) {
    lists = {"tcp_flags,first_us,last_us,router"};
    if (request.parameters.contains("as_table_bytes")) lists.emplace_back("src_as,dst_as");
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

}  // namespace

void follow_query(const ApiClient& client, ApiRequest request, const FollowOptions& options) {
  for (std::string name : {"group_by", "distinct", "total", "interval", "ingress", "top",
                           "order_by", "order", "limit", "offset", "count", "misdated"}) {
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

  const auto fetch_result = [&](Epoch epoch) {
    set_epoch_range(request, {epoch, epoch});
    return client.fetch(request);
  };
  OutputFile output("-");
  std::optional<FollowState> state;
  const auto print_changes = [&](const EpochRevision& epoch) {
    const std::string result = fetch_result(epoch.epoch);
    std::string_view rows = result;
    if (format != "jsonl") take_line(rows);
    if (std::ranges::count(rows, '\n') > kMaxFollowedRowCount) {
      throw InputError("more than {} flows of epoch {} match; narrow the filter, or use export",
                       kMaxFollowedRowCount, epoch.epoch);
    }
    const std::string changes = format_row_changes(format, state->read_log(epoch.start_us), rows);
    if (changes.empty()) return;
    output.append_bytes(changes);
    output.sync_file();  // Before the log, so that a crash repeats rows and omits none.
    state->replace_log(epoch.start_us, rows);
  };
  ApiEpochSource source(client, /*is_resumable=*/true);
  run_sessions(options.is_continuous, [&] {
    if (!state) {
      // An epoch without data yields the header, and any error in the request, at once.
      const std::string result = fetch_result(kFirstTimedEpoch + 1);
      std::string_view header = result;
      state.emplace(options.state_directory,
                    fmt::format("query --format {} --fields {}", format, fields));
      if (!header.empty()) output.append_bytes(prepend_change(format, "change", take_line(header)));
    }
    EpochFollower(source, *state, options).follow_epochs(print_changes);
  });
}

}  // namespace flowstitch::client
