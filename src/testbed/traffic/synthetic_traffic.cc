#include <netinet/tcp.h>

#include <deque>
#include <numeric>
#include <utility>

#include "testbed/traffic/flow_model.h"
#include "testbed/traffic/synthetic_packet.h"
#include "testbed/traffic/traffic.h"

namespace flowstitch::testbed {
namespace {

constexpr int64_t kSlicesPerBlock = 128;
constexpr int64_t kBlockUs = kSlicesPerBlock * PacketSchedule::kSliceUs;

// A timing wheel with one 16-byte entry per flow in progress. Everything else is recomputed. It has
// two levels, so that the ends of all buckets stay in the cache.
class SyntheticSchedule final : public PacketSchedule {
 public:
  SyntheticSchedule(const Scenario& scenario, const FlowModel& model, const SyntheticKeys& keys,
                    size_t lane_index, size_t lane_count, FlowPredicate is_needed)
      : scenario_(scenario),
        model_(model),
        keys_(keys),
        lane_count_(lane_count),
        is_needed_(std::move(is_needed)),
        block_buckets_(2 * scenario.epoch_us / kBlockUs + 2) {
    for (uint32_t index = 0; index < model.get_cohorts().size(); ++index) {
      const FlowModel::Cohort& cohort = model.get_cohorts()[index];
      uint64_t flow_id =
          cohort.first_id + (lane_index + lane_count - cohort.first_id % lane_count) % lane_count;
      while (cohort.is_preexisting && take_flows(cohort, flow_id, INT64_MAX)) {
        for (const uint64_t id : taken_flow_ids_) {
          schedule_flow({id, 0}, model.make_train(cohort, id, 0).first_us);
        }
      }
      next_flow_ids_.push_back(flow_id);
    }
  }

  void generate_slice(const Consumer& consume) override {
    due_packets_.clear();
    if (slice_begin_us_ == block_end_us_) open_next_block();
    std::vector<FlowCursor>& bucket = slice_buckets_[slice_begin_us_ / kSliceUs % kSlicesPerBlock];
    for (const FlowCursor& cursor : bucket) advance_flow(cursor);
    bucket.clear();
    start_flows();
    sort_due_packets();
    for (size_t first = 0; first < sorted_packets_.size(); first += kBatchSize) {
      const size_t count = std::min(kBatchSize, sorted_packets_.size() - first);
      generate_batch(std::span(sorted_packets_).subspan(first, count), consume);
    }
    slice_begin_us_ += kSliceUs;
  }

 private:
  // The next packet of a flow.
  struct FlowCursor {
    uint64_t flow_id;
    uint16_t epoch_index;
    uint16_t slice_index = 0;  // Within its block.
    uint32_t packet_index = 0;
  };

  struct DuePacket {
    uint64_t flow_id;
    uint32_t cohort_index;
    uint16_t offset_us;  // Within the slice.
    uint16_t length;
    uint8_t tcp_flags;
  };

  static uint8_t get_tcp_flags(const PacketTrain& train, uint32_t index) {
    if (train.starts_flow && index == 0) return TH_SYN;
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

  // Makes the flow's packets in this slice due and schedules its next packet.
  void advance_flow(FlowCursor cursor) {
    const FlowModel::Cohort& cohort = model_.find_cohort(cursor.flow_id);
    const auto cohort_index = static_cast<uint32_t>(&cohort - model_.get_cohorts().data());
    for (; cursor.epoch_index < scenario_.epoch_count; ++cursor.epoch_index) {
      const PacketTrain train = model_.make_train(cohort, cursor.flow_id, cursor.epoch_index);
      for (; cursor.packet_index < train.packet_count; ++cursor.packet_index) {
        const int64_t time_us = train.get_time_us(cursor.packet_index);
        if (time_us >= slice_begin_us_ + kSliceUs) return schedule_flow(cursor, time_us);
        due_packets_.push_back({cursor.flow_id, cohort_index,
                                static_cast<uint16_t>(time_us - slice_begin_us_),
                                cursor.packet_index == 0 ? train.first_length : train.length,
                                get_tcp_flags(train, cursor.packet_index)});
      }
      if (train.ends_flow) return;
      cursor.packet_index = 0;
    }
  }

  // Advances `flow_id` over a batch of the flows that start before `end_us`, and leaves the needed
  // ones in taken_flow_ids_. Returns false if there was none to advance over.
  bool take_flows(const FlowModel::Cohort& cohort, uint64_t& flow_id, int64_t end_us) {
    taken_flow_ids_.clear();
    const uint64_t last_id = flow_id + (kBatchSize - 1) * lane_count_;
    const bool takes_whole_batch =
        cohort.is_preexisting ||
        (last_id < cohort.end_id && model_.get_start_us(cohort, last_id) < end_us);
    while (taken_flow_ids_.size() < kBatchSize && flow_id < cohort.end_id &&
           (takes_whole_batch || model_.get_start_us(cohort, flow_id) < end_us)) {
      taken_flow_ids_.push_back(std::exchange(flow_id, flow_id + lane_count_));
    }
    if (taken_flow_ids_.empty()) return false;
    if (!is_needed_) return true;
    std::ranges::transform(taken_flow_ids_, selectors_.begin(),
                           [&](uint64_t id) { return model_.select_route(cohort, id); });
    size_t needed_count = 0;
    for (size_t index = 0; index < taken_flow_ids_.size(); ++index) {
      taken_flow_ids_[needed_count] = taken_flow_ids_[index];
      needed_count += is_needed_(selectors_[index]);
    }
    taken_flow_ids_.resize(needed_count);
    return true;
  }

  void start_flows() {
    const int64_t end_us = slice_begin_us_ + kSliceUs;
    for (uint32_t index = first_open_cohort_; index < next_flow_ids_.size(); ++index) {
      const FlowModel::Cohort& cohort = model_.get_cohorts()[index];
      if (scenario_.get_epoch_span(cohort.epoch_index).begin_us >= end_us) return;
      uint64_t& flow_id = next_flow_ids_[index];
      while (take_flows(cohort, flow_id, end_us)) {
        for (const uint64_t id : taken_flow_ids_) {
          advance_flow({id, static_cast<uint16_t>(cohort.epoch_index)});
        }
      }
      if (flow_id >= cohort.end_id && index == first_open_cohort_) ++first_open_cohort_;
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
      selectors_[index] = model_.select_route(cohorts[due.cohort_index], due.flow_id);
    }
    for (size_t index = 0; index < batch.size(); ++index) {
      const DuePacket& due = batch[index];
      const int64_t time_us = slice_begin_us_ + due.offset_us;
      const uint16_t size = write_packet_headers(keys_.make_key(due.flow_id), due.length,
                                                 due.tcp_flags, time_us, headers_[index]);
      packets_[index] = {time_us, headers_[index].data(), size};
    }
    consume({packets_.data(), batch.size()}, {selectors_.data(), batch.size()});
  }

  const Scenario& scenario_;
  const FlowModel& model_;
  const SyntheticKeys& keys_;
  size_t lane_count_;
  FlowPredicate is_needed_;
  std::vector<uint64_t> taken_flow_ids_;
  int64_t slice_begin_us_ = 0;
  int64_t block_end_us_ = kBlockUs;
  std::array<std::vector<FlowCursor>, kSlicesPerBlock> slice_buckets_;
  std::vector<std::deque<FlowCursor>> block_buckets_;  // Two epochs, the longest gap within a flow.
  std::vector<uint64_t> next_flow_ids_;                // Of each cohort.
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
            model_.is_active(cohort, flow_id, cohort.epoch_index + 1)};
  }

  FlowKey get_key(uint64_t flow_id) const override { return keys_.make_key(flow_id); }

  std::optional<uint64_t> find_flow_id(const FlowKey& key) const override {
    const std::optional<uint64_t> flow_id = keys_.find_flow_id(key);
    return flow_id < get_flow_count() ? flow_id : std::nullopt;
  }

  void visit_flows(size_t epoch_index, FlowSample sample,
                   const std::function<void(uint64_t)>& visit) const override {
    for (const FlowModel::Cohort& cohort : model_.get_cohorts()) {
      if (cohort.epoch_index > epoch_index) return;
      if (cohort.epoch_index < epoch_index && cohort.survival_share == 0) continue;
      keys_.visit_sampled_ids(cohort.first_id, cohort.end_id, sample, [&](uint64_t flow_id) {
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
                                                FlowPredicate is_needed) const override {
    return std::make_unique<SyntheticSchedule>(scenario_, model_, keys_, lane_index, lane_count,
                                               std::move(is_needed));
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
