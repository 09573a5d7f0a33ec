#pragma once

#include <deque>
#include <vector>

#include "testbed/traffic/forwarding.h"

namespace flowstitch::testbed {

// Keeps the later hops of looping packets until the slice in which they arrive. A loop multiplies a
// router's traffic, and the router would have to buffer all of it if it were written at once.
class ArrivalQueue {
 public:
  // `packet.time_us` and `hop.delay_us` must add up to a time in a slice that has not been taken.
  void add_arrival(const router::Packet& packet, const PacketHop& hop) {
    const auto index = static_cast<size_t>((packet.time_us + hop.delay_us - next_slice_us_) /
                                           PacketSchedule::kSliceUs);
    if (slices_.size() <= index) slices_.resize(index + 1);
    Slice& slice = slices_[index];
    slice.arrivals.push_back({packet, hop, slice.data.size()});
    slice.data.insert(slice.data.end(), packet.data, packet.data + packet.size);
  }

  int64_t get_next_slice_us() const { return next_slice_us_; }

  // Calls `deliver` with each packet and hop of the next slice, as if the packet had entered the
  // network at the slice's start.
  template <typename Function>
  void take_slice(const Function& deliver) {
    const int64_t begin_us = next_slice_us_;
    next_slice_us_ += PacketSchedule::kSliceUs;
    if (slices_.empty()) return;
    Slice& slice = slices_.front();
    slice.data.resize(slice.data.size() + sizeof(uint64_t));  // Packets are copied in whole words.
    for (auto& [packet, hop, data_offset] : slice.arrivals) {
      hop.delay_us -= static_cast<uint32_t>(begin_us - packet.time_us);
      packet.time_us = begin_us;
      packet.data = &slice.data[data_offset];
      deliver(packet, hop);
    }
    slices_.pop_front();
  }

 private:
  struct Arrival {
    router::Packet packet;
    PacketHop hop;
    size_t data_offset = 0;
  };

  struct Slice {
    std::vector<Arrival> arrivals;
    std::vector<uint8_t> data;
  };

  int64_t next_slice_us_ = 0;
  std::deque<Slice> slices_;
};

}  // namespace flowstitch::testbed
