// The rules of `flowstitch watch`. See docs/alerts.md.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "client/watch/hunt_list.h"
#include "common/hunt/hunt.pb.h"

namespace flowstitch::client {

// As in an answer of /v1/top. A rule's keys have the prefix `min_`.
inline constexpr std::array<const char*, 3> kRateNames = {"packets_per_second", "bits_per_second",
                                                          "flows_per_second"};
inline constexpr int64_t kDefaultResolveAfterUs = 10'000'000;

struct ThresholdRule {
  std::string name;
  std::vector<AddressRange> prefixes;
  std::array<double, kRateNames.size()> min_rates{};  // 0 stands for no threshold.
  int64_t resolve_after_us = kDefaultResolveAfterUs;
};

struct HuntRule {
  std::string name;
  std::string location;  // The file and the line.
  pb::Hunt definition;
  std::shared_ptr<const HuntList> list;  // Set if `definition` has a list.
  int64_t look_back_us = 0;
};

struct RuleSet {
  std::vector<ThresholdRule> thresholds;
  std::vector<HuntRule> hunts;
};

// Reads a rule file and its lists, and notices when they change.
class RuleFile {
 public:
  explicit RuleFile(std::string path) : path_(std::move(path)) {}

  // Throws InputError, with the file and the line. An invalid list that was valid at an earlier
  // call is only logged, and keeps those entries.
  RuleSet read_rules();
  // True if a file differs from what read_rules has read, and none has changed since the previous
  // call, so that it is probably complete.
  bool has_stable_change();

 private:
  using FileStatus = std::array<int64_t, 4>;  // The inode, the size and the time of the change.
  struct CachedList {
    FileStatus status{};
    std::shared_ptr<const HuntList> list;
  };

  static FileStatus read_status(const std::string& path);
  std::shared_ptr<const HuntList> read_list(const std::string& name, const std::string& column);

  const std::string path_;
  std::map<std::string, FileStatus> read_statuses_;  // By path.
  std::map<std::string, FileStatus> polled_statuses_;
  std::map<std::pair<std::string, std::string>, CachedList> lists_;  // By path and column.
};

}  // namespace flowstitch::client
