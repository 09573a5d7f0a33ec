// Traffic from a capture file. Its IP packets are spread evenly over the run in file order, and
// each flow gets an ingress-egress pair in proportion to the demands.
#include <algorithm>
#include <map>

#include "common/base/error.h"
#include "router/capture/capture_file.h"
#include "router/capture/packet_parser.h"
#include "testbed/traffic/pair_sampler.h"
#include "testbed/traffic/ring_layout.h"
#include "testbed/traffic/traffic.h"

namespace flowstitch::testbed {
namespace {

constexpr size_t kReadBatchSize = 256;

class CaptureTraffic final : public Traffic {
 public:
  explicit CaptureTraffic(const Scenario& scenario)
      : scenario_(scenario), sampler_(scenario.demands) {
    if (sampler_.get_flow_count() == 0) throw InputError("every demand of the scenario is 0");
    router::CaptureFile file(scenario.capture_path);
    std::array<router::Packet, kReadBatchSize> batch;
    while (const size_t packet_count = file.read_packets(batch)) {
      for (const router::Packet& packet : std::span(batch).first(packet_count)) add_packet(packet);
    }
    if (frames_.empty()) throw InputError("{} has no IP packet", scenario.capture_path);
    data_.resize(data_.size() + sizeof(uint64_t));
  }

  uint64_t get_flow_count() const override { return flows_.size(); }

  TrafficFlow get_flow(uint64_t flow_id) const override {
    const uint64_t random = derive_random(scenario_.seed, flow_id);
    return {flow_id,
            sampler_.select_route(sampler_.draw_column(random), static_cast<uint32_t>(random)),
            true};
  }

  FlowKey get_key(uint64_t flow_id) const override { return flows_[flow_id].key; }

  std::optional<uint64_t> find_flow_id(const FlowKey& key) const override {
    const auto entry = flow_ids_.find(key);
    return entry == flow_ids_.end() ? std::nullopt : std::optional(entry->second);
  }

  void visit_flows(size_t epoch_index, FlowSample sample,
                   const std::function<void(uint64_t)>& visit) const override {
    for (uint64_t flow_id = 0; flow_id < flows_.size(); ++flow_id) {
      if (!sample.contains(flows_[flow_id].key)) continue;
      if (count_packets(flow_id, scenario_.get_epoch_span(epoch_index)).packets > 0) visit(flow_id);
    }
  }

  Counters count_packets(uint64_t flow_id, TimeSpan span) const override {
    Counters counters;
    for (const size_t index : flows_[flow_id].frame_indexes) {
      const int64_t time_us = get_time_us(index);
      if (span.contains(time_us)) {
        append_counters(counters, {1, frames_[index].ip_length, time_us, time_us});
      }
    }
    return counters;
  }

  std::unique_ptr<PacketSchedule> make_schedule(size_t lane_index, size_t lane_count,
                                                const FlowFilter* /*filter*/) const override {
    return std::make_unique<Schedule>(*this, lane_index, lane_count);
  }

 private:
  struct Frame {
    uint64_t flow_id = 0;
    size_t data_offset = 0;
    uint32_t ip_length = 0;
    uint16_t size = 0;
    uint16_t link_type = 0;
  };

  struct CapturedFlow {
    FlowKey key;
    std::vector<size_t> frame_indexes;
  };

  class Schedule final : public PacketSchedule {
   public:
    Schedule(const CaptureTraffic& traffic, size_t lane_index, size_t lane_count)
        : traffic_(traffic), lane_index_(lane_index), lane_count_(lane_count) {}

    void generate_slice(const Consumer& consume) override {
      end_us_ += kSliceUs;
      for (; index_ < traffic_.frames_.size() && traffic_.get_time_us(index_) < end_us_; ++index_) {
        const Frame& frame = traffic_.frames_[index_];
        if (frame.flow_id % lane_count_ != lane_index_) continue;
        router::Packet packet = {traffic_.get_time_us(index_), &traffic_.data_[frame.data_offset],
                                 frame.size, frame.link_type};
        packet.input_port = packet.output_port = kFirstEdgePort;
        const RouteSelector selector = traffic_.get_flow(frame.flow_id).selector;
        consume({&packet, 1}, {&selector, 1});
      }
    }

   private:
    const CaptureTraffic& traffic_;
    size_t lane_index_;
    size_t lane_count_;
    size_t index_ = 0;
    int64_t end_us_ = 0;
  };

  void add_packet(router::Packet packet) {
    packet.size = std::min(packet.size, kMaxRingDataBytes);
    router::ParsedPacket parsed;
    if (router::parse_packet(packet, parsed) != router::ParseStatus::kParsed) return;
    const auto [entry, is_new] = flow_ids_.try_emplace(parsed.key, flows_.size());
    if (is_new) flows_.push_back({parsed.key});
    flows_[entry->second].frame_indexes.push_back(frames_.size());
    frames_.push_back(
        {entry->second, data_.size(), parsed.ip_length, packet.size, packet.link_type});
    data_.insert(data_.end(), packet.data, packet.data + packet.size);
  }

  int64_t get_time_us(size_t frame_index) const {
    const TimeSpan span = scenario_.get_traffic_span();
    const uint64_t fraction = UINT64_MAX / (frames_.size() + 1) * (frame_index + 1);
    return span.begin_us + static_cast<int64_t>(scale_fraction(fraction, span.get_length_us()));
  }

  const Scenario& scenario_;
  PairSampler sampler_;
  std::vector<uint8_t> data_;
  std::vector<Frame> frames_;
  std::vector<CapturedFlow> flows_;
  std::map<FlowKey, uint64_t> flow_ids_;
};

}  // namespace

std::unique_ptr<Traffic> load_capture_traffic(const Scenario& scenario) {
  return std::make_unique<CaptureTraffic>(scenario);
}

}  // namespace flowstitch::testbed
