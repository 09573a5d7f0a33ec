#include "client/ipfix/export_job.h"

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
  run_sessions(options.is_continuous, [&] {
    const auto destination = open_destination(job.destination, job.datagrams_per_second);
    Exporter exporter(source, *destination, job.observation_domain_id);
    if (state) {
      EpochFollower(source, *state, options).follow_epochs([&](const EpochRevision& epoch) {
        exporter.export_growth(*state, epoch);
      });
      return exporter.confirm_delivery(&*state);
    }
    const EpochListing listing = source.list_epochs(options.period);
    if (listing.last_expired_epoch) report_expired_epochs(listing, "the start of the period");
    for (const EpochRevision& epoch : listing.epochs) exporter.export_epoch(epoch.epoch);
    exporter.confirm_delivery(nullptr);
  });
}

}  // namespace flowstitch::client
