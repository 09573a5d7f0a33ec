#include "client/ipfix/export_job.h"

#include <absl/cleanup/cleanup.h>

#include "client/follow/stop_signal.h"
#include "client/ipfix/exporter.h"
#include "client/ipfix/reservation.h"

namespace flowstitch::client {

void run_export_job(const ApiClient& client, const ExportJob& job) {
  const FollowOptions& options = job.follow;
  std::optional<FollowState> state;
  if (!options.state_directory.empty()) {
    recover_reservation(state.emplace(options.state_directory));
  }
  ApiEpochSource source(client, /*is_resumable=*/options.is_continuous);
  std::string target = job.destination;
  run_sessions(options.is_continuous, [&] {
    const auto destination = open_destination(target, job.datagrams_per_second);
    const absl::Cleanup keep_target = [&] {
      target = destination->get_confirmed_target().value_or(target);
    };
    Exporter exporter(source, *destination, job.observation_domain_id);
    if (state) return exporter.follow_epochs(*state, options);
    const EpochListing listing = source.list_epochs(options.period);
    if (listing.last_expired_epoch) report_expired_epochs(listing, "the start of the period");
    for (const EpochRevision& epoch : listing.epochs) exporter.export_epoch(epoch.epoch);
    destination->confirm_delivery();
  });
}

}  // namespace flowstitch::client
