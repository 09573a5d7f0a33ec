#include "tests/simulation/chain_checker.h"

#include <algorithm>
#include <array>

#include "common/protocol/object_ids.h"

namespace flowstitch::simulation {
namespace {

std::string get_manifest_marker_path(const ObjectId& id) {
  return fmt::format("chain-checker/{}-{}", id.epoch, id.incarnation);
}

}  // namespace

void ChainChecker::observe_manifest(const ObjectId& id, Disk& disk) {
  try {
    disk.append_to_file(get_manifest_marker_path(id), std::array<std::string_view, 1>{"1"});
    disk.sync_file(get_manifest_marker_path(id));
    manifest_ids_.insert(id);
  } catch (const Error&) {
    // The router cannot save its chain either.
  }
}

void ChainChecker::observe_router_start(RouterId router, Disk& disk) {
  std::erase_if(manifest_ids_, [&](const ObjectId& id) {
    return id.source == router && disk.get_used_bytes(get_manifest_marker_path(id)) == 0;
  });
}

void ChainChecker::check_report(const pb::CoverageSummary& summary) {
  if (!summary.stopped_routers().empty()) checker_.increment_counter("stopped_router");
  // A clock beyond its bound can pass through an epoch a second time, later in the chain.
  if (checker_.has_clock_stepped()) return;
  for (const ObjectId& id : manifest_ids_) {
    if (id.epoch != summary.epoch() || checker_.is_saved(id)) continue;
    const auto is_undelivered = [&](const pb::Gap& gap) {
      return gap.router() == id.source &&
             (gap.reason() == pb::Gap::NO_MANIFEST || gap.reason() == pb::Gap::FENCED);
    };
    if (std::ranges::any_of(summary.gaps(), is_undelivered)) continue;
    checker_.add_violation(
        Property::kDelivery,
        fmt::format("a report counts router {} as delivered, but {} is not saved", id.source,
                    format_object_id(id)));
  }
}

}  // namespace flowstitch::simulation
