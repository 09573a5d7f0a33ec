// Writes epochs with synthetic coverage summaries directly into a collector's data directory:
//   write_summaries DATA_DIRECTORY FIRST_EPOCH EPOCH_COUNT ROUTER_COUNT GAP_COUNT
// A period's coverage reads no object, so an empty epoch gets only one.
#include "collector/coverage/epoch_report.h"
#include "collector/coverage/summary_cache.h"
#include "collector/replication/local_store.h"
#include "common/base/file.h"

namespace flowstitch::collector {
namespace {

pb::CoverageSummary make_summary(const EpochSelection& selection, uint32_t router_count,
                                 uint32_t gap_count) {
  pb::CoverageSummary summary;
  summary.set_format_version(kCoverageSummaryFormatVersion);
  summary.set_epoch(selection.epoch);
  summary.set_snapshot_digest(selection.digest);
  summary.set_config_digest(
      CoverageConfig{.router_count = router_count}.compute_digest(selection.epoch));
  summary.set_record_count(1);
  summary.mutable_flow_coverage()->set_flow_count(1);
  summary.mutable_byte_counts()->set_ingress_byte_count(2);
  summary.mutable_byte_counts()->set_merged_byte_count(1);
  for (uint32_t index = 0; index < gap_count; ++index) {
    pb::Gap& gap = *summary.add_gaps();
    gap = make_gap((selection.epoch + index) % router_count, pb::Gap::OVERFLOW);
    gap.set_expected_loss(1e-5);
    gap.set_path_count(1000);
    gap.set_refused_flow_count(1000);
    gap.set_packet_count(10'000);
    gap.set_refused_byte_count(10'000'000);
  }
  return summary;
}

void write_summaries(const std::vector<std::string>& arguments) {
  const std::unique_ptr<Disk> disk = open_disk(arguments.at(0));
  const Epoch first = std::stoull(arguments.at(1));
  const Epoch end = first + std::stoull(arguments.at(2));
  LocalStore store(*disk);
  uint64_t previous_digest = 0;
  for (Epoch epoch = first; epoch < end; ++epoch) {
    const SharedBytes content(std::string("manifest"));
    const ObjectInfo info{{epoch, ObjectKind::kManifest},
                          compute_checksum(content.view()),
                          static_cast<uint32_t>(content.size())};
    if (store.select_epochs(epoch, epoch).empty()) store.write_objects({{info, content}});
    store.write_index_files();
    pb::CoverageSummary summary =
        make_summary(store.select_epochs(epoch, epoch).at(0), std::stoul(arguments.at(3)),
                     std::stoul(arguments.at(4)));
    summary.mutable_byte_counts()->set_previous_epoch_digest(previous_digest);
    previous_digest = summary.snapshot_digest();
    write_file(
        arguments[0] + "/" + get_epoch_directory(epoch) + "/cache/" + kCoverageSummaryFileName,
        encode_coverage_file(summary));
  }
}

}  // namespace
}  // namespace flowstitch::collector

int main(int argument_count, char** arguments) {
  flowstitch::collector::write_summaries({arguments + 1, arguments + argument_count});
}
