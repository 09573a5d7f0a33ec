// The values of one query's route fields.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "collector/bgp/route_history.h"
#include "common/address_list/as_table.h"

namespace flowstitch::collector {

// A version of a RouteHistory, which is in force until the next period begins.
struct RoutePeriod {
  Epoch first_epoch = 0;
  uint32_t version = RouteHistory::kNoVersion;
};

// Thread-safe. It needs `history` for every field for which needs_history holds.
struct RouteLookup {
  std::shared_ptr<const AsTable> as_table;  // From the request. It decides the origin AS.
  std::shared_ptr<const RouteHistory> history;
  std::vector<RoutePeriod> periods = {{}};  // Ascending, from epoch 0.

  bool needs_history(Field field) const {
    return is_route_field(field) &&
           !(as_table && get_route_attribute(field) == RouteAttribute::kOriginAs);
  }
  // Whether one table is in force, or none, in all of the epochs from `first` to `last`.
  bool has_one_version(Epoch first, Epoch last) const {
    return find_period(first) == find_period(last);
  }

  // `addresses` are at most kBlockSize. `epochs` has an element for each, or one for all.
  void find_values(Field field, std::span<const NumericAddress> addresses,
                   std::span<const Epoch> epochs, uint64_t* values) const;
  // Sets the route fields among `fields` in at most kBlockSize `results`.
  void add_values(std::span<const Field> fields, std::span<ResultRow> results) const;

 private:
  std::vector<RoutePeriod>::const_iterator find_period(Epoch epoch) const;
};

}  // namespace flowstitch::collector
