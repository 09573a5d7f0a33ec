#include <netinet/tcp.h>

#include <deque>
#include <numeric>
#include <utility>

#include "testbed/traffic/flow_scanner.h"
#include "testbed/traffic/packet_headers.h"
#include "testbed/traffic/synthetic_packet.h"
#include "testbed/traffic/traffic.h"

namespace flowstitch::testbed {
namespace {

constexpr size_t kPrefetchDistance = 8;
constexpr int64_t kSlicesPerBlock = 128;
constexpr int64_t kBlockUs = kSlicesPerBlock * PacketSchedule::kSliceUs;

// A timing wheel with one 16-byte entry per flow in progress. Everything else is recomputed. It has
// two levels, so that the ends of all buckets stay in the cache.
class SyntheticSchedule final : public PacketSchedule {
 public:
  SyntheticSchedule(const Scenario& scenario, const FlowModel& model, const SyntheticKeys& keys,
                    size_t lane_index, size_t lane_count, const FlowFilter* filter)
      : scenario_(scenario),
        model_(model),
        keys_(keys),
        lane_count_(lane_count),
        filter_(filter),
        scanner_(model, filter),
        block_buckets_(2 * scenario.epoch_us / kBlockUs + 2) {
    for (const FlowModel::Cohort& cohort : model.get_cohorts()) {
      const uint64_t end_id = cohort.get_connection_id(cohort.end_id);
      uint64_t next_id = scanner_.has_candidates(cohort)
                             ? cohort.first_id + (lane_index + cohort.first_id) % lane_count
                             : end_id;
      if (cohort.is_preexisting) start_connections(cohort, next_id, end_id);
      next_connection_ids_.push_back(next_id);
    }
  }

  void generate_slice(const Consumer& consume) override {
    if (slice_end_us_ == block_end_us_) open_next_block();
    std::vector<FlowCursor>& bucket = slice_buckets_[slice_end_us_ / kSliceUs % kSlicesPerBlock];
    slice_end_us_ += kSliceUs;
    due_packets_.clear();
    for (size_t index = 0; index < bucket.size(); ++index) {
      if (filter_ != nullptr && index + kPrefetchDistance < bucket.size()) {
        const FlowCursor& later = bucket[index + kPrefetchDistance];
        filter_->prefetch_pair({later.source, later.target}, slice_end_us_);
      }
      const FlowCursor cursor = bucket[index];
      advance_flow(model_.find_cohort(cursor.flow_id), cursor, /*is_new_train=*/false);
    }
    bucket.clear();
    start_new_flows();
    sort_due_packets();
    for (size_t first = 0; first < sorted_packets_.size(); first += kBatchSize) {
      const size_t count = std::min(kBatchSize, sorted_packets_.size() - first);
      generate_batch(std::span(sorted_packets_).subspan(first, count), consume);
    }
  }

 private:
  // The next packet of a flow.
  struct FlowCursor {
    uint64_t flow_id : 40;
    uint64_t slice_index : 8;  // Within its block.
    uint64_t epoch_index : 16;
    RouterId source;
    RouterId target;
    uint32_t packet_index = 0;
  };

  struct DuePacket {
    uint64_t flow_id;
    RouterId source;
    RouterId target;
    uint32_t cohort_index;
    uint16_t offset_us;  // Within the slice.
    uint16_t length;
    uint8_t tcp_flags;
  };

  static uint8_t get_tcp_flags(const PacketTrain& train, uint32_t index, bool is_response) {
    if (train.starts_flow && index == 0) return is_response ? TH_SYN | TH_ACK : TH_SYN;
    return TH_ACK | (train.ends_flow && index + 1 == train.packet_count ? TH_FIN : TH_PUSH);
  }

  std::deque<FlowCursor>& get_block_bucket(int64_t time_us) {
    return block_buckets_[time_us / kBlockUs % block_buckets_.size()];
  }

  void schedule_flow(FlowCursor cursor, int64_t time_us) {
    cursor.slice_index = time_us / kSliceUs % kSlicesPerBlock;
    if (time_us < block_end_us_) {
      slice_buckets_[cursor.slice_index].push_back(cursor);
    } else {
      get_block_bucket(time_us).push_back(cursor);
    }
  }

  void open_next_block() {
    for (const FlowCursor& cursor : std::exchange(get_block_bucket(block_end_us_), {})) {
      slice_buckets_[cursor.slice_index].push_back(cursor);
    }
    block_end_us_ += kBlockUs;
  }

  bool is_needed(const FlowCursor& cursor, const PacketTrain& train) const {
    return filter_ == nullptr ||
           filter_->may_pass_local_router(
               {cursor.source, cursor.target, model_.get_ecmp_hash(cursor.flow_id)},
               {train.first_us, train.get_time_us(train.packet_count - 1) + 1});
  }

  // Makes the flow's packets in this slice due and schedules its next packet.
  void advance_flow(const FlowModel::Cohort& cohort, FlowCursor cursor, bool is_new_train) {
    const auto cohort_index = static_cast<uint32_t>(&cohort - model_.get_cohorts().data());
    for (; cursor.epoch_index < scenario_.epoch_count; ++cursor.epoch_index, is_new_train = true) {
      const PacketTrain train = model_.make_train(cohort, cursor.flow_id, cursor.epoch_index);
      if (is_new_train && !is_needed(cursor, train)) {
        cursor.packet_index = train.packet_count;
        // The next train may take other routes, and is tested once the wheel can hold it.
        if (!train.ends_flow && train.first_us >= slice_end_us_) {
          return schedule_flow(cursor, train.first_us);
        }
      }
      for (; cursor.packet_index < train.packet_count; ++cursor.packet_index) {
        const int64_t time_us = train.get_time_us(cursor.packet_index);
        if (time_us >= slice_end_us_) return schedule_flow(cursor, time_us);
        due_packets_.push_back(
            {cursor.flow_id, cursor.source, cursor.target, cohort_index,
             static_cast<uint16_t>(time_us % kSliceUs),
             cursor.packet_index == 0 ? train.first_length : train.length,
             get_tcp_flags(train, cursor.packet_index, cohort.is_response(cursor.flow_id))});
      }
      if (train.ends_flow) return;
      cursor.packet_index = 0;
    }
  }

  // Starts this lane's connections in [next_id, end_id) and advances `next_id` over them.
  void start_connections(const FlowModel::Cohort& cohort, uint64_t& next_id, uint64_t end_id) {
    while (next_id < end_id) {
      const size_t count =
          std::min(FlowScanner::kMaxScanCount, (end_id - next_id + lane_count_ - 1) / lane_count_);
      const auto candidates = scanner_.scan_connections(cohort, next_id, count, lane_count_);
      for (size_t index = 0; index < candidates.size(); ++index) {
        if (filter_ != nullptr && index + kPrefetchDistance < candidates.size()) {
          filter_->prefetch_pair(candidates[index + kPrefetchDistance].selector, slice_end_us_);
        }
        const auto& [id, selector] = candidates[index];
        advance_flow(cohort, {id, 0, cohort.epoch_index, selector.source, selector.target},
                     /*is_new_train=*/true);
      }
      next_id += count * lane_count_;
    }
  }

  void start_new_flows() {
    for (uint32_t index = first_open_cohort_; index < next_connection_ids_.size(); ++index) {
      const FlowModel::Cohort& cohort = model_.get_cohorts()[index];
      if (scenario_.get_epoch_span(cohort.epoch_index).begin_us >= slice_end_us_) return;
      uint64_t& next_id = next_connection_ids_[index];
      const uint64_t end_id = cohort.get_connection_id(cohort.end_id);
      if (next_id < end_id && cohort.start_span.begin_us < slice_end_us_) {
        start_connections(cohort, next_id, model_.find_first_start(cohort, slice_end_us_));
      }
      if (next_id >= end_id && index == first_open_cohort_) ++first_open_cohort_;
    }
  }

  // Counting sort by time.
  void sort_due_packets() {
    std::array<uint32_t, kSliceUs> positions{};
    for (const DuePacket& due : due_packets_) ++positions[due.offset_us];
    std::exclusive_scan(positions.begin(), positions.end(), positions.begin(), 0U);
    sorted_packets_.resize(due_packets_.size());
    for (const DuePacket& due : due_packets_) sorted_packets_[positions[due.offset_us]++] = due;
  }

  void generate_batch(std::span<const DuePacket> batch, const Consumer& consume) {
    const std::vector<FlowModel::Cohort>& cohorts = model_.get_cohorts();
    for (size_t index = 0; index < batch.size(); ++index) {
      const DuePacket& due = batch[index];
      selectors_[index] = {due.source, due.target, model_.get_ecmp_hash(due.flow_id)};
      const int64_t time_us = slice_end_us_ - kSliceUs + due.offset_us;
      const FlowKey key = keys_.make_key(cohorts[due.cohort_index], due.flow_id, selectors_[index]);
      const uint16_t size =
          write_packet_headers(key, due.length, due.tcp_flags, time_us, headers_[index]);
      packets_[index] = {time_us, headers_[index].data(), size};
      keys_.set_edge_ports(cohorts[due.cohort_index], key, packets_[index]);
    }
    consume({packets_.data(), batch.size()}, {selectors_.data(), batch.size()});
  }

  const Scenario& scenario_;
  const FlowModel& model_;
  const SyntheticKeys& keys_;
  size_t lane_count_;
  const FlowFilter* filter_;
  FlowScanner scanner_;
  int64_t slice_end_us_ = 0;  // Of the slice that is being generated, or of the last one.
  int64_t block_end_us_ = kBlockUs;
  std::array<std::vector<FlowCursor>, kSlicesPerBlock> slice_buckets_;
  std::vector<std::deque<FlowCursor>> block_buckets_;  // Two epochs, the longest gap within a flow.
  std::vector<uint64_t> next_connection_ids_;          // Of each cohort.
  uint32_t first_open_cohort_ = 0;
  std::vector<DuePacket> due_packets_;
  std::vector<DuePacket> sorted_packets_;
  std::array<HeaderBuffer, kBatchSize> headers_{};
  std::array<router::Packet, kBatchSize> packets_;
  std::array<RouteSelector, kBatchSize> selectors_;
};

class SyntheticTraffic final : public Traffic {
 public:
  explicit SyntheticTraffic(const Scenario& scenario)
      : scenario_(scenario), model_(scenario), keys_(scenario, model_) {}

  uint64_t get_flow_count() const override { return model_.get_flow_count(); }

  TrafficFlow get_flow(uint64_t flow_id) const override {
    const FlowModel::Cohort& cohort = model_.find_cohort(flow_id);
    return {flow_id, model_.select_route(cohort, flow_id),
            model_.is_active(cohort, flow_id, cohort.epoch_index + 1),
            cohort.flood_index.has_value()};
  }

  FlowKey get_key(uint64_t flow_id) const override { return keys_.make_key(flow_id); }

  bool has_flooded_destination(uint64_t flow_id) const override {
    return keys_.has_flooded_destination(keys_.make_key(flow_id));
  }

  std::optional<uint64_t> find_flow_id(const FlowKey& key) const override {
    return keys_.find_flow_id(key);
  }

  void visit_flows(size_t epoch_index, FlowSample sample,
                   const std::function<void(uint64_t)>& visit) const override {
    for (const FlowModel::Cohort& cohort : model_.get_cohorts()) {
      if (cohort.epoch_index > epoch_index) return;
      if (cohort.epoch_index < epoch_index && cohort.survival_share == 0) continue;
      keys_.visit_sampled_ids(cohort, sample, [&](uint64_t flow_id) {
        if (model_.is_active(cohort, flow_id, epoch_index)) visit(flow_id);
      });
    }
  }

  Counters count_packets(uint64_t flow_id, TimeSpan span) const override {
    const FlowModel::Cohort& cohort = model_.find_cohort(flow_id);
    const size_t epoch_index = span.begin_us / scenario_.epoch_us;
    if (!model_.is_active(cohort, flow_id, epoch_index)) return {};
    const PacketTrain train = model_.make_train(cohort, flow_id, epoch_index);
    const uint32_t first_index = train.count_packets_before(span.begin_us);
    const uint32_t end_index = train.count_packets_before(span.end_us);
    if (first_index >= end_index) return {};
    const uint64_t packets = end_index - first_index;
    return {packets,
            (packets - 1) * train.length + (first_index == 0 ? train.first_length : train.length),
            train.get_time_us(first_index), train.get_time_us(end_index - 1)};
  }

  std::unique_ptr<PacketSchedule> make_schedule(size_t lane_index, size_t lane_count,
                                                const FlowFilter* filter) const override {
    return std::make_unique<SyntheticSchedule>(scenario_, model_, keys_, lane_index, lane_count,
                                               filter);
  }

 private:
  const Scenario& scenario_;
  FlowModel model_;
  SyntheticKeys keys_;
};

}  // namespace

std::unique_ptr<Traffic> make_synthetic_traffic(const Scenario& scenario) {
  return std::make_unique<SyntheticTraffic>(scenario);
}

}  // namespace flowstitch::testbed
