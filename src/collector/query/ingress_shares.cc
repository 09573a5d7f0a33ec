#include "collector/query/ingress_shares.h"

#include <algorithm>
#include <mutex>
#include <nlohmann/json.hpp>
#include <unordered_map>

#include "collector/measurement/audit_sample.h"
#include "collector/query/ingress_resolver.h"
#include "common/api/json_text.h"
#include "common/batch/flow_fingerprint.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kMaxCachedSampleCount = 16;
constexpr size_t kMaxTrackedFlowCount = 1'000'000;

void read_fingerprints(FieldReader& reader, RowSelection rows, ValueBlock& fingerprints) {
  std::array<ValueBlock, 5> columns;
  auto& [sources, destinations, src_ports, dst_ports, protocols] = columns;
  reader.read_address_hashes({Field::kSrcAddr}, rows, sources);
  reader.read_address_hashes({Field::kDstAddr}, rows, destinations);
  reader.read_values(Field::kSrcPort, rows, src_ports);
  reader.read_values(Field::kDstPort, rows, dst_ports);
  reader.read_values(Field::kProtocol, rows, protocols);
  for (size_t index = 0; index < rows.size(); ++index) {
    fingerprints[index] = compute_flow_fingerprint(
        sources[index], destinations[index], src_ports[index], dst_ports[index], protocols[index]);
  }
}

// Builds the samples of the epochs that are being scanned, each once. Thread-safe.
class SampleCache {
 public:
  explicit SampleCache(const Deployment& deployment) : deployment_(deployment) {}

  std::shared_ptr<const AuditSample> get_sample(const EpochSnapshot& snapshot) {
    const std::shared_ptr<Entry> entry = get_entry(snapshot.epoch);
    std::call_once(entry->once, [&] {
      entry->sample.emplace(deployment_.timing, snapshot, deployment_.routers.size());
    });
    return {entry, &*entry->sample};
  }

 private:
  struct Entry {
    std::once_flag once;
    std::optional<AuditSample> sample;
  };

  std::shared_ptr<Entry> get_entry(Epoch epoch) {
    const std::lock_guard lock(mutex_);
    if (entries_.contains(epoch)) return entries_.at(epoch);
    if (entries_.size() == kMaxCachedSampleCount) entries_.erase(entries_.begin());
    return entries_[epoch] = std::make_shared<Entry>();
  }

  const Deployment& deployment_;
  std::mutex mutex_;
  std::map<Epoch, std::shared_ptr<Entry>> entries_;
};

// Whether traffic can reach `router` from a neighbor that would not have listed it.
bool has_silent_neighbor(RouterId router, const EpochHistory& history, const AuditSample& sample) {
  return std::ranges::any_of(history.states, [&](const RoutingStatePointer& state) {
    return std::ranges::any_of(state->get_links(), [&](const Link& link) {
      return link.target == router && !sample.is_router_complete(link.source);
    });
  });
}

// Thread-safe.
class IngressCounter {
 public:
  explicit IngressCounter(const ApiContext& context)
      : samples_(context.deployment), resolver_(context) {}

  void add_rows(FieldReader& reader, RowSelection rows) {
    const std::shared_ptr<const AuditSample> sample = samples_.get_sample(reader.get_snapshot());
    ValueBlock fingerprints;
    read_fingerprints(reader, rows, fingerprints);
    std::vector<std::pair<const AuditFlow*, RouterId>> flows;  // With their ingress, if known.
    for (const uint64_t fingerprint : std::span(fingerprints).first(rows.size())) {
      const AuditFlow* flow = sample->find_flow(fingerprint);
      if (!flow || flow->ingress_weight == 0) continue;
      const bool is_unknown =
          flow->is_ingress_silent &&
          has_silent_neighbor(flow->ingress, *resolver_.get_history(reader.get_snapshot().epoch),
                              *sample);
      flows.emplace_back(flow, is_unknown ? kNoRouter : flow->ingress);
    }
    const std::lock_guard lock(mutex_);
    counts_.matching_flow_count += rows.size();
    for (const auto& [flow, ingress] : flows) {
      const IngressPoint point{ingress, sample->get_port_name(flow->ingress_port)};
      counts_.estimates[point].add_estimate(
          {1, flow->ingress_weight, compute_added_variance(*flow, point)});
    }
  }

  void add_encoded_counts(std::string_view json) {
    const std::lock_guard lock(mutex_);
    counts_.add_encoded_counts(json);
  }

  IngressCounts take_counts() { return std::move(counts_); }

 private:
  // The rows of one flow at one ingress point. They are sampled together, so n rows of equal weight
  // have n^2 times the variance of one. The sums do not depend on the order of the scan.
  struct FlowWeights {
    double sum = 0;
    uint32_t row_count = 0;

    double compute_variance() const { return sum * (sum - row_count); }
  };

  // Flows beyond the tracking limit count as independent rows.
  double compute_added_variance(const AuditFlow& flow, const IngressPoint& point) {
    const uint64_t key =
        mix_hash(mix_hash(flow.fingerprint, point.first), std::hash<std::string>()(point.second));
    FlowWeights untracked;
    FlowWeights& weights = weights_.size() < kMaxTrackedFlowCount || weights_.contains(key)
                               ? weights_[key]
                               : untracked;
    const double former_variance = weights.compute_variance();
    weights = {weights.sum + flow.ingress_weight, weights.row_count + 1};
    return weights.compute_variance() - former_variance;
  }

  SampleCache samples_;
  IngressResolver resolver_;
  std::mutex mutex_;
  IngressCounts counts_;
  std::unordered_map<uint64_t, FlowWeights> weights_;
};

}  // namespace

void IngressEstimate::add_estimate(const IngressEstimate& other) {
  sampled_count += other.sampled_count;
  flow_count += other.flow_count;
  variance += other.variance;
}

std::string IngressCounts::encode_counts() const {
  auto rows = nlohmann::ordered_json::array();
  for (const auto& [point, estimate] : estimates) {
    rows.push_back({point.first, point.second, estimate.sampled_count, estimate.flow_count,
                    estimate.variance});
  }
  return format_json({{"flows", matching_flow_count}, {"estimates", std::move(rows)}});
}

void IngressCounts::add_encoded_counts(std::string_view json) {
  const auto counts = nlohmann::ordered_json::parse(json);
  matching_flow_count += counts.at("flows").get<uint64_t>();
  for (const nlohmann::ordered_json& row : counts.at("estimates")) {
    estimates[{row.at(0).get<RouterId>(), row.at(1).get<std::string>()}].add_estimate(
        {row.at(2), row.at(3), row.at(4)});
  }
}

IngressCounts count_ingress_flows(const ClusterScanner& scanner) {
  IngressCounter counter(scanner.get_context());
  scanner.scan_shards(
      scanner.get_shard_request(),
      [&](FieldReader& reader, RowSelection rows, size_t /*thread_index*/) {
        counter.add_rows(reader, rows);
        return true;
      },
      [&](size_t /*thread_index*/) {
        return RowStreamDecoder(
            [](auto /*rows*/) { throw Error("a shard sent rows, not ingress counts"); },
            [&](FrameType /*type*/, std::string_view json) { counter.add_encoded_counts(json); });
      });
  return counter.take_counts();
}

}  // namespace flowstitch::collector
