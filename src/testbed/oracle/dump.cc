#include "testbed/oracle/dump.h"

#include <fmt/os.h>

#include <nlohmann/json.hpp>

#include "common/flow/address.h"

namespace flowstitch::testbed {
namespace {

std::string format_flow_fields(Epoch epoch, const FlowKey& key, const Counters& counters) {
  return fmt::format(R"("epoch":{},"src_addr":"{}","dst_addr":"{}","src_port":{},"dst_port":{},)"
                     R"("protocol":{},"packets":{},"bytes":{},"first_us":{},"last_us":{})",
                     epoch, format_ip_address(key.src_addr, key.ip_version),
                     format_ip_address(key.dst_addr, key.ip_version), key.src_port, key.dst_port,
                     key.protocol, counters.packets, counters.bytes, counters.first_us,
                     counters.last_us);
}

class DumpWriter {
 public:
  DumpWriter(const std::string& directory, const GroundTruth& truth, int64_t start_us)
      : directory_(directory),
        truth_(truth),
        start_us_(start_us),
        first_epoch_(start_us / truth.get_scenario().epoch_us) {
    for (const std::string& name : truth.get_scenario().topology.router_names) {
      quoted_names_.push_back(nlohmann::json(name).dump());
    }
  }

  void write_truth() const {
    fmt::buffered_file file = open_file("truth");
    for (size_t index = 0; index < truth_.get_scenario().epoch_count; ++index) {
      truth_.get_traffic().visit_flows(index, [&](uint64_t flow_id) {
        const TrafficFlow flow = truth_.get_traffic().get_flow(flow_id);
        Counters counters = truth_.count_packets(flow, index);
        if (counters.packets == 0) return;
        counters.first_us += start_us_;
        counters.last_us += start_us_;
        const FlowKey key = truth_.get_traffic().get_key(flow_id);
        file.print("{{{},\"paths\":[{}]}}\n",
                   format_flow_fields(first_epoch_ + index, key, counters),
                   format_paths(truth_.list_paths(flow, index, index)));
      });
    }
    file.close();
  }

  void write_rows(const EpochRowReader& read_rows, RowKind kind) const {
    fmt::buffered_file file = open_file(kind == RowKind::kFlows ? "flows" : "records");
    for (size_t index = 0; index < truth_.get_scenario().epoch_count; ++index) {
      read_rows(index, kind, [&](std::span<const FlowRow> rows) {
        for (const FlowRow& row : rows) {
          file.print("{{{}{}}}\n", format_flow_fields(row.epoch, row.key, row.counters),
                     kind == RowKind::kFlows ? "" : format_record_fields(row));
        }
      });
    }
    file.close();
  }

  void write_observations(const Observations& observations) const {
    fmt::buffered_file saved_file = open_file("saved");
    for (const auto& [batch, record_count] : observations.saved_record_counts) {
      saved_file.print("{{\"router\":{},\"epoch\":{},\"batch\":\"{}\",\"record_count\":{}}}\n",
                       quoted_names_[batch.router], first_epoch_ + batch.epoch_index, batch.name,
                       record_count);
    }
    saved_file.close();

    fmt::buffered_file version_file = open_file("versions");
    for (const auto& [number, version] : observations.versions) {
      version_file.print(
          "{{\"version\":{},\"link_event_count\":{},\"cause\":\"{}\",\"send_us\":{}}}\n", number,
          version.link_event_count, version.cause, start_us_ + version.send_us);
    }
    version_file.close();

    fmt::buffered_file report_file = open_file("reports");
    for (const ObservedEpoch& epoch : observations.epochs) {
      for (const ObservedReport& report : epoch.reports) {
        // A report that was revised before its paths were read has only its summary.
        const bool has_paths = report.listing != ObservedReport::Listing::kNone;
        report_file.print("{{\"received_us\":{},{}{}\n", start_us_ + report.received_us,
                          has_paths ? "" : "\"paths\":[],", report.json.substr(1));
      }
    }
    report_file.close();
  }

 private:
  // The destructor of fmt::ostream would throw on a full disk, and so end the process.
  fmt::buffered_file open_file(std::string_view name) const {
    return {fmt::format("{}/{}.jsonl", directory_, name), "w"};
  }

  std::string format_paths(const std::vector<RouterPath>& paths) const {
    std::string text;
    for (const RouterPath& path : paths) {
      text += text.empty() ? "[" : ",[";
      for (const RouterId router : path) {
        text.append(is_router(router) ? quoted_names_[router] : "null") += ',';
      }
      text.back() = ']';
    }
    return text;
  }

  std::string format_record_fields(const FlowRow& row) const {
    return fmt::format(
        R"(,"version":{},"router":{},"merged_packets":{},"merged_bytes":{},"status":"{}")",
        row.version, quoted_names_.at(row.context.router), row.merged_packets, row.merged_bytes,
        kRecordStatusNames.at(static_cast<size_t>(row.status)));
  }

  const std::string& directory_;
  const GroundTruth& truth_;
  int64_t start_us_;
  Epoch first_epoch_;
  std::vector<std::string> quoted_names_;
};

}  // namespace

void write_dump(const std::string& directory, const GroundTruth& truth, int64_t start_us,
                const Observations& observations, const EpochRowReader& read_rows) {
  const DumpWriter writer(directory, truth, start_us);
  writer.write_truth();
  writer.write_rows(read_rows, RowKind::kFlows);
  writer.write_rows(read_rows, RowKind::kRecords);
  writer.write_observations(observations);
}

}  // namespace flowstitch::testbed
