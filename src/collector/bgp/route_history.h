// Several route tables in one structure, which needs the memory of one table and of the changes.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "common/address_list/address_map.h"
#include "common/base/parallel.h"
#include "common/base/shared_bytes.h"
#include "common/bgp/route_table.h"
#include "common/rows/field.h"

namespace flowstitch::collector {

// The value of every route field for an address without a route, and its text.
inline constexpr uint64_t kUnroutedValue = 0;
inline constexpr std::string_view kUnroutedText = "(unrouted)";

// Both give the value that stands for a text in filters and groups. It is equal on all collectors.
uint64_t hash_route_text(std::string_view text);
uint64_t hash_route_prefix(const RoutePrefix& prefix);

struct RouteStep {
  SharedBytes content;        // A result of encode_route_table.
  bool is_whole = false;      // Otherwise it changes the result of the previous step.
  bool ends_version = false;  // The result is the history's next version.
};

struct HistoryLimits {
  size_t max_route_count = SIZE_MAX;  // In all steps.
  ThreadOptions threads;
};

// Lets the construction of a history use half of `memory_bytes`.
HistoryLimits compute_history_limits(size_t memory_bytes);

// Immutable and thread-safe.
class RouteHistory {
 public:
  // Throws InputError if the steps have too many routes.
  explicit RouteHistory(std::span<const RouteStep> steps, const HistoryLimits& limits = {});

  // Writes the value of the route field `field` for each address, in the version at the same index.
  // The value for kNoVersion is get_unknown_value(field).
  static constexpr uint32_t kNoVersion = UINT32_MAX;
  void find_values(Field field, std::span<const NumericAddress> addresses, const uint32_t* versions,
                   uint64_t* values) const;

  // `value` is a result of find_values for a text field. `buffer` may hold the result.
  std::string_view find_text(Field field, uint64_t value, std::string& buffer) const;
  // The values of the AS paths or sets of communities for which `is_match` holds.
  std::vector<uint64_t> find_matching_values(
      Field field, const std::function<bool(std::string_view text)>& is_match) const;

 private:
  class Builder;

  // Finds an index by its hash. It is built when the first text of its kind is printed.
  struct HashIndex {
    std::once_flag flag;
    absl::flat_hash_map<uint64_t, uint32_t> indexes;
  };

  // A text may occur several times.
  struct TextList {
    std::vector<uint64_t> hashes;
    std::vector<size_t> ends;
    std::string characters;

    void add_text(std::string_view text, uint64_t hash);
    void add_texts(const TextList& other);
    std::string_view get_text(size_t index) const;
  };

  // Indexes into paths_ and community_sets_. Both are 0 if the prefix has no route.
  struct Attributes {
    uint32_t path_index = 0;
    uint32_t community_index = 0;
  };
  struct Change {
    uint32_t first_version = 0;
    Attributes attributes;
  };
  struct PathNumbers {
    uint32_t origin_as = 0;
    uint32_t neighbor_as = 0;

    bool operator==(const PathNumbers&) const = default;
  };

  // In attributes_, it marks a prefix whose route differs between versions. The rest of path_index
  // is then its first index in changes_, and community_index is the number of its changes.
  static constexpr uint32_t kHasChangesFlag = 1U << 31;

  // Replaces `prefix_index` with that of the longest containing prefix that `version` has.
  Attributes resolve_changes(uint64_t& prefix_index, uint32_t version) const;
  const TextList& get_texts(Field field) const;

  AddressMap prefix_indexes_;  // Of the longest prefix that any version has, or 0.
  // By prefix index.
  std::vector<RoutePrefix> prefixes_;
  std::vector<uint32_t> parent_indexes_;
  std::vector<Attributes> attributes_;

  std::vector<Change> changes_;
  TextList paths_;
  std::vector<PathNumbers> path_numbers_;  // By path index.
  TextList community_sets_;
  mutable std::array<HashIndex, kSourceRouteFields.size()> hash_indexes_;  // By RouteAttribute.
};

}  // namespace flowstitch::collector
