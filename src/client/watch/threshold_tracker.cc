#include "client/watch/threshold_tracker.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/address_list/address_notation.h"

namespace flowstitch::client {
namespace {

constexpr const char* kReportingCountName = "reporting_router_count";
constexpr const char* kMaxListedAddressCount = "10000";

// The longest one.
const AddressRange* find_rule_prefix(const ThresholdRule& rule, const NumericAddress& address) {
  const auto prefix = std::find_if(
      rule.prefixes.rbegin(), rule.prefixes.rend(),
      [&](const AddressRange& range) { return range.first <= address && address <= range.last; });
  return prefix == rule.prefixes.rend() ? nullptr : &*prefix;
}

bool reaches_threshold(const ThresholdRule& rule, const Alert& destination) {
  for (size_t index = 0; index < kRateNames.size(); ++index) {
    const double min_rate = rule.min_rates[index];
    if (min_rate > 0 && destination.at(kRateNames[index]).get<double>() >= min_rate) return true;
  }
  return false;
}

size_t count_reporting_routers(const Alert& view) {
  return view.at("router_count").get<size_t>() - view.at("missing_routers").size();
}

// An address that is absent from `view` is below the thresholds only if its routers have reported.
// `alert` lists only the heaviest ones.
bool shows_ingress_traffic(const Alert& view, const Alert& alert) {
  if (2 * count_reporting_routers(view) < alert.value(kReportingCountName, size_t{0}) ||
      view.at("destinations").at("is_truncated")) {
    return false;
  }
  const Alert& missing_routers = view.at("missing_routers");
  return std::ranges::none_of(alert.at("ingress"), [&](const Alert& ingress) {
    return std::count(missing_routers.begin(), missing_routers.end(), ingress.at("router")) > 0;
  });
}

}  // namespace

ApiRequest make_top_request(const std::vector<ThresholdRule>& rules) {
  Alert thresholds = Alert::array();
  for (const ThresholdRule& rule : rules) {
    Alert threshold;
    for (const AddressRange& prefix : rule.prefixes) {
      threshold["prefixes"].push_back(format_prefix(prefix));
    }
    for (size_t index = 0; index < kRateNames.size(); ++index) {
      if (rule.min_rates[index] == 0) continue;
      threshold[fmt::format("min_{}", kRateNames[index])] = rule.min_rates[index];
    }
    thresholds.push_back(std::move(threshold));
  }
  return {.method = "POST",
          .path = "/v1/top",
          .parameters = {{"direction", "destinations"}, {"limit", kMaxListedAddressCount}},
          .body = thresholds.dump()};
}

ThresholdTracker::ThresholdTracker(const Alerts& firing_alerts) {
  for (const Alert& alert : firing_alerts)
    firing_[{alert.at("rule"), alert.at("prefix")}] = {alert};
}

std::set<ThresholdTracker::AlertKey> ThresholdTracker::fire_alerts(
    const std::vector<ThresholdRule>& rules, const Alert& view, int64_t now_us, Alerts& alerts) {
  std::set<AlertKey> keys;
  if (view.is_null()) return keys;
  for (const Alert& destination : view.at("destinations").at("addresses")) {
    const AddressRange host = parse_range_notation(destination.at("address").get<std::string>());
    for (const ThresholdRule& rule : rules) {
      if (!reaches_threshold(rule, destination)) continue;
      const AddressRange* rule_prefix = find_rule_prefix(rule, host.first);
      if (rule_prefix == nullptr) continue;
      const AlertKey key{rule.name, format_prefix(host)};
      keys.insert(key);
      Alert& alert = firing_[key].alert;
      if (alert.is_null()) {
        alert = {{"rule", rule.name},    {"kind", "firing"},
                 {"prefix", key.second}, {"time_us", now_us},
                 {"since_us", now_us},   {"rule_prefix", format_prefix(*rule_prefix)}};
        alert.update(destination);
        alert[kReportingCountName] = count_reporting_routers(view);
        alerts.push_back(alert);
      }
      for (const char* name : kRateNames) alert[name] = std::max(alert[name], destination.at(name));
      alert[kReportingCountName] =
          std::max(alert.value(kReportingCountName, size_t{0}), count_reporting_routers(view));
      alert["ingress"] = destination.at("ingress");
    }
  }
  return keys;
}

Alerts ThresholdTracker::update_alerts(const std::vector<ThresholdRule>& rules, const Alert& view,
                                       int64_t monotonic_us, int64_t now_us) {
  Alerts alerts;
  const std::set<AlertKey> active_keys = fire_alerts(rules, view, now_us, alerts);
  for (auto entry = firing_.begin(); entry != firing_.end();) {
    auto& [key, firing] = *entry;
    const auto rule = std::ranges::find(rules, key.first, &ThresholdRule::name);
    const bool is_monitored =
        rule != rules.end() &&
        find_rule_prefix(*rule, parse_range_notation(key.second).first) != nullptr;
    if (is_monitored) {
      const bool is_quiet = !active_keys.contains(key) && shows_ingress_traffic(view, firing.alert);
      const int64_t quiet_start_us = firing.quiet_start_us.value_or(monotonic_us);
      firing.quiet_start_us = is_quiet ? std::optional(quiet_start_us) : std::nullopt;
      if (!is_quiet || monotonic_us - quiet_start_us < rule->resolve_after_us) {
        ++entry;
        continue;
      }
    }
    Alert& alert = alerts.emplace_back(std::move(firing.alert));
    alert["kind"] = "resolved";
    alert["time_us"] = std::max<int64_t>(now_us, alert.at("since_us"));
    entry = firing_.erase(entry);
  }
  return alerts;
}

void ThresholdTracker::restart_quiet_periods() {
  for (auto& [key, firing] : firing_) firing.quiet_start_us.reset();
}

Alerts ThresholdTracker::list_firing_alerts() const {
  Alerts alerts;
  for (const auto& [key, firing] : firing_) alerts.push_back(firing.alert);
  return alerts;
}

}  // namespace flowstitch::client
