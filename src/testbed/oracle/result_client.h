#pragma once

#include <map>
#include <optional>

#include "common/flow/flow_row.h"
#include "common/http/client.h"
#include "testbed/oracle/observations.h"

namespace flowstitch::testbed {

// Reads results from one collector's public API. Every method throws UnavailableError if the
// collector cannot answer now, and Error for any other failure. Not thread-safe.
class ResultClient {
 public:
  struct Leader {
    uint64_t term = 0;
    uint16_t index = 0;

    auto operator<=>(const Leader&) const = default;
  };

  // `timeout_us` limits each wait for data.
  ResultClient(const Deployment& deployment, size_t collector_index, int64_t timeout_us);

  // These return nullopt until the report is published. Its times are Unix times.
  std::optional<ObservedReport> read_report(Epoch epoch, ObservedReport::Listing listing,
                                            bool keeps_json, const PathVisitor& visit_path = {});
  // Lists all paths that end at one of `egresses`, from one revision.
  std::optional<ObservedReport> read_egress_paths(Epoch epoch, std::span<const RouterId> egresses,
                                                  const HttpParameters& parameters = {});
  // The same, or all paths if `egresses` is empty, for the flows outside the flood prefixes.
  std::optional<ObservedReport> read_paths_without_floods(Epoch epoch,
                                                          std::span<const RouterId> egresses);
  // Lists up to `limit` incomplete paths, ascending by coverage.
  std::optional<ObservedReport> read_worst_paths(Epoch epoch, size_t limit,
                                                 const PathVisitor& visit_path);
  void read_rows(Epoch epoch, RowKind kind, const FlowRowHandler& handle_rows,
                 HttpParameters filters = {});
  // Indexed by RouterId.
  std::vector<uint64_t> count_records(Epoch epoch);
  // Searches the epoch's merged flows for one address, which involves every shard.
  void search_flows(Epoch epoch);
  // A text that changes whenever the rows of the epoch do.
  std::string read_row_revision(Epoch epoch);
  // The versions stored since Unix time `from_us`, with times that count from `start_us`.
  std::map<uint32_t, ObservedVersion> read_versions(int64_t from_us, int64_t start_us);
  std::optional<Leader> read_leader();
  // Of the epochs between two Unix times.
  std::map<Epoch, EpochTimeline> read_timelines(TimeSpan span);

 private:
  std::optional<ObservedReport> request_report(Epoch epoch, HttpParameters parameters,
                                               bool keeps_json, const PathVisitor& visit_path);
  // Returns nullopt for status 404.
  std::optional<std::string> try_get_body(const std::string& path, HttpParameters parameters,
                                          const HttpBodySink& sink = {});
  std::string get_body(const std::string& path, HttpParameters parameters,
                       const HttpBodySink& sink = {});

  std::vector<std::string> router_names_;
  HttpClient client_;
};

}  // namespace flowstitch::testbed
