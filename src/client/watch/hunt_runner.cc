#include "client/watch/hunt_runner.h"

#include <filesystem>
#include <unordered_set>

#include "client/console/query_text.h"
#include "common/address_list/address_notation.h"
#include "common/api/json_text.h"
#include "common/base/file.h"
#include "common/formats/text.h"
#include "common/hunt/packed_ranges.h"

namespace flowstitch::client {
namespace {

constexpr size_t kHuntOverheadBytes = 64;  // More than its framing and the collectors' fields.

void add_hunt_alerts(const HuntRule& rule, Alert answer, const EpochRange& range, int64_t epoch_us,
                     Alerts& alerts) {
  const auto add_alert = [&](const char* kind, const EpochRange& epochs) -> Alert& {
    return alerts.emplace_back(Alert{{"rule", rule.name},
                                     {"kind", kind},
                                     {"prefix", nullptr},
                                     {"time_us", read_clock_us()},
                                     {"start_us", epochs.first * epoch_us},
                                     {"end_us", (epochs.last + 1) * epoch_us}});
  };
  if (answer.contains("error")) return add_alert("error", range).update(answer);
  if (const std::string gaps = describe_route_gaps(answer); !gaps.empty()) {
    add_alert("error", range)["error"] = gaps;
  }
  for (Alert& hit : answer.at("hits")) {
    Alert& alert = add_alert("hit", {hit.at("epoch"), hit.at("epoch")});
    if (rule.list) {
      const HuntList::Entry& entry = rule.list->find_entry(
          parse_range_notation(hit.at("listed_addr").get<std::string>()).first);
      alert["prefix"] = format_prefix(entry.range);
      alert["entry_text"] = entry.text;
      hit.erase("listed_addr");
    }
    alert["match"] = std::move(hit);
  }
  if (answer.at("hit_count") > answer.at("hits").size() || answer.at("has_omitted_groups")) {
    answer.erase("hits");
    add_alert("summary", range).update(answer);
  }
}

// What a hunt searches for, apart from its list's entries.
std::string get_search_key(const pb::Hunt& hunt) {
  return fmt::format("{}\n{}\n{}\n{}\n{} {} {} {} {}", hunt.filter(), hunt.group_by(),
                     hunt.distinct(), hunt.prefix_list(), hunt.has_list(), hunt.min_distinct(),
                     hunt.min_flows(), hunt.min_packets(), hunt.min_bytes());
}

}  // namespace

Alerts HuntRunner::fetch_answers(std::span<const HuntRule> hunts, ApiRequest request,
                                 bool is_dry_run) const {
  request.method = "POST";
  request.path = kHuntPath;
  request.is_resumable = true;
  request.cancellation = cancellation;
  Alerts answers;
  while (!hunts.empty()) {
    pb::HuntRequest message;
    message.set_is_dry_run(is_dry_run);
    for (size_t byte_count = 0, range_count = 0;
         !hunts.empty() && message.hunts_size() < kMaxHuntCount; hunts = hunts.subspan(1)) {
      byte_count += hunts[0].definition.ByteSizeLong() + kHuntOverheadBytes;
      range_count += count_ranges(hunts[0].definition.list());
      const bool is_full = byte_count > kMaxRequestBodyBytes || range_count > kMaxHuntRangeCount;
      if (is_full && message.hunts_size() > 0) break;
      pb::Hunt& hunt = *message.add_hunts() = hunts[0].definition;
      if (is_dry_run && hunt.has_list()) hunt.mutable_list()->Clear();
    }
    request.body = message.SerializeAsString();
    Alert response = Alert::parse(client.fetch(request));
    for (Alert& answer : response.at("hunts")) answers.push_back(std::move(answer));
  }
  return answers;
}

void HuntRunner::check_hunts(std::span<const HuntRule> hunts) const {
  const Alerts answers = fetch_answers(hunts, {}, /*is_dry_run=*/true);
  for (size_t index = 0; index < hunts.size(); ++index) {
    if (!answers.at(index).contains("error")) continue;
    throw InputError("{}: {}", hunts[index].location, answers[index]["error"].get<std::string>());
  }
}

Alerts HuntRunner::run_hunts(std::span<const HuntRule> hunts, const EpochRange& range,
                             int64_t epoch_us) const {
  ApiRequest request;
  set_epoch_range(request, range);
  Alerts answers = fetch_answers(hunts, request, /*is_dry_run=*/false);
  Alerts alerts;
  for (size_t index = 0; index < hunts.size(); ++index) {
    add_hunt_alerts(hunts[index], std::move(answers.at(index)), range, epoch_us, alerts);
  }
  return alerts;
}

void remove_logged_alerts(Alerts& alerts, std::string& log) {
  std::unordered_set<std::string> keys;
  for (std::string_view lines = log; !lines.empty();) keys.emplace(take_line(lines));
  Alerts new_alerts;
  for (Alert& alert : alerts) {
    // A summary is repeated if late records have added hits.
    const std::string key =
        format_json(Alert::array({alert.at("rule"), alert.at("kind"),
                                  alert.contains("match") ? get_match_key(alert["match"])
                                                          : alert.value("hit_count", Alert())}));
    if (!keys.insert(key).second) continue;
    log += key + '\n';
    new_alerts.push_back(std::move(alert));
  }
  alerts = std::move(new_alerts);
}

LookBackState::LookBackState(const std::string& state_directory)
    : path_(state_directory.empty() ? "" : state_directory + "/look-back.pb") {
  if (!path_.empty() && std::filesystem::exists(path_) &&
      !searched_.ParseFromString(read_file(path_, SIZE_MAX))) {
    throw InputError("{} is corrupt; delete it, and every hunt looks back again", path_);
  }
}

std::vector<HuntRule> LookBackState::list_pending_hunts(std::span<const HuntRule> hunts) const {
  std::vector<HuntRule> pending;
  for (const HuntRule& rule : hunts) {
    if (rule.look_back_us == 0) continue;
    const auto searched = std::ranges::find(searched_.hunts(), rule.name, &pb::Hunt::name);
    if (searched == searched_.hunts().end() ||
        get_search_key(*searched) != get_search_key(rule.definition) ||
        searched->look_back_us() < rule.look_back_us) {
      pending.push_back(rule);
    } else if (rule.list) {
      std::vector<AddressRange> new_ranges =
          subtract_ranges(rule.list->list_ranges(), unpack_ranges(searched->list()));
      if (new_ranges.empty()) continue;
      *pending.emplace_back(rule).definition.mutable_list() = pack_ranges(std::move(new_ranges));
    }
  }
  return pending;
}

void LookBackState::mark_searched(std::span<const HuntRule> hunts) {
  pb::HuntRequest searched;
  for (const HuntRule& rule : hunts) {
    if (rule.look_back_us == 0) continue;
    (*searched.add_hunts() = rule.definition).set_look_back_us(rule.look_back_us);
  }
  if (!path_.empty()) write_file(path_, searched.SerializeAsString(), 0600);
  searched_ = std::move(searched);
}

}  // namespace flowstitch::client
