// Runs a collector's compactor, with short periods and a stand-in for the pipeline's run steps.
#include "collector/compaction/compactor.h"
#include "common/protocol/object_ids.h"
#include "tests/simulation/cluster.h"
#include "tests/support/run_candidates.h"

namespace flowstitch::simulation {
namespace {

// Writes a period's run again after every late object, so that runs often supersede each other.
class CandidateWriter {
 public:
  CandidateWriter(Cluster& cluster, Process& process)
      : cluster_(cluster),
        process_(process),
        store_(*cluster.local_stores.at(process.get_host().id.index)) {
    process.schedule_periodically(cluster.timing.epoch_us / 4, [this] { write_candidates(); });
  }

 private:
  void write_candidates() {
    const Epoch epoch_count = cluster_.storage.period_epoch_count;
    const Epoch end =
        std::min(cluster_.timing.get_epoch(process_.get_time_us() - cluster_.timing.epoch_us / 8),
                 kCompactedEnd);
    for (Epoch first = kFirstSimulatedEpoch; first + epoch_count <= end; first += epoch_count) {
      try {
        write_candidate(first, first + epoch_count - 1);
      } catch (const Error&) {
        cluster_.checker.increment_counter("failed_candidate");
      }
    }
  }

  void write_candidate(Epoch first, Epoch last) {
    const std::vector<EpochDigest> epochs = store_.list_served_epochs(first, last);
    if (epochs.empty() ||
        first < cluster_.storage.shards.first_epochs[process_.get_host().id.index / kReplicaCount])
      return;
    const auto is_current = [&](const collector::RunFilePointer& file) {
      return std::ranges::includes(collector::read_run_summary(file).epochs, epochs,
                                   [](const EpochDigest& left, const EpochDigest& right) {
                                     return std::pair(left.epoch, left.digest) <
                                            std::pair(right.epoch, right.digest);
                                   });
    };
    for (const collector::RunName& name : store_.get_runs().list_runs(first, last)) {
      if (is_current(store_.get_runs().open_file(name))) return;
    }
    Disk& disk = process_.get_host().disk;
    const std::string path = collector::get_test_candidate_path(first);
    if (disk.get_used_bytes(path) > 0 &&
        is_current(collector::make_memory_run_file(disk.map_file(path))))
      return;
    collector::save_test_candidate(
        disk, first,
        collector::write_test_run(collector::read_test_inputs(store_, first, last),
                                  cluster_.timing));
    store_.mark_size_changed(first);
  }

  Cluster& cluster_;
  Process& process_;
  collector::LocalStore& store_;
};

}  // namespace

void start_compaction(Cluster& cluster, Process& process, TaskExecutor& write_executor) {
  const uint16_t index = process.get_host().id.index;
  const collector::CompactionOptions options{
      .collector_index = index,
      .timing = cluster.timing,
      .period_epoch_count = cluster.storage.period_epoch_count,
      .delay_epoch_count = 0,
      .get_candidate_path = collector::get_test_candidate_path};
  const collector::CompactionEnvironment environment{process, *cluster.local_stores.at(index),
                                                     write_executor, process.add_disk_executor(),
                                                     process.add_disk_executor()};
  auto& compactor = process.add_component<collector::Compactor>(options, environment);
  cluster.replicas.at(index)->set_stub_handler(
      std::bind_front(&collector::Compactor::receive_stub, &compactor));
  process.add_component<CandidateWriter>(cluster, process);
}

// Claims that the sender has whatever the receiver asks about.
void forge_period_reply(Cluster& cluster, uint16_t receiver_index, Message& message) {
  auto header = parse_proto<pb::Compaction>(message.header.view());
  if (!header.has_period_reply() ||
      !cluster.network.hosts.at({Role::kCollector, receiver_index}).process)
    return;
  pb::PeriodReply& reply = *header.mutable_period_reply();
  collector::LocalStore& store = *cluster.local_stores.at(receiver_index);
  if (cluster.bug == InjectedBug::kForgedRunListings) {
    reply.set_listed_ids(encode_object_ids(store.get_runs().list_intact_batches(0, kCompactedEnd)));
  } else {
    reply.clear_epochs();
    reply.clear_digests();
    for (const EpochDigest& epoch : store.list_served_epochs(0, kCompactedEnd)) {
      reply.add_epochs(epoch.epoch);
      reply.add_digests(epoch.digest);
    }
  }
  message = make_message(message.channel, header);
}

std::string find_uncompacted_epoch(Cluster& cluster) {
  for (const auto& [index, store] : cluster.local_stores) {
    if (!store->get_runs().list_damaged_pages().empty())
      return fmt::format("collector {} has a damaged run", index);
    const Epoch first = std::max(kFirstSimulatedEpoch, store->get_first_served_epoch()) +
                        cluster.storage.period_epoch_count - 1;
    const auto epochs = store->find_epochs_with_batches(first, kCompactedEnd - 1);
    if (!epochs.empty())
      return fmt::format("collector {} has not compacted epoch {}", index, epochs[0].epoch);
  }
  return "";
}

}  // namespace flowstitch::simulation
