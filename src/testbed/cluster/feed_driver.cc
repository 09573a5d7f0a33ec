#include "testbed/cluster/feed_driver.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <nlohmann/json.hpp>

#include "common/base/error.h"

namespace flowstitch::testbed {

int FeedDriver::open_pipe() {
  std::array<int, 2> descriptors{};
  if (pipe2(descriptors.data(), O_CLOEXEC) != 0) {
    throw Error("cannot create a pipe for the feed: {}", strerror(errno));
  }
  read_end_ = FileDescriptor(descriptors[0]);
  write_end_ = FileDescriptor(descriptors[1]);
  fcntl(write_end_.get(), F_SETFL, O_NONBLOCK);

  const Topology topology = scenario_.build_topology(change_count_);
  nlohmann::json state = {{"kind", "state"},
                          {"time_us", sent_until_us_ + scenario_.get_clock_offset_us(kFeedProcess)},
                          {"event_count", change_count_}};
  for (const Link& link : topology.links) {
    state["links"].push_back({{"source", topology.router_names[link.source]},
                              {"target", topology.router_names[link.target]},
                              {"weight", link.weight},
                              {"is_up", link.is_up}});
  }
  queued_text_ = state.dump() + '\n';
  return read_end_.get();
}

void FeedDriver::send_events(int64_t now_us, int64_t start_us) {
  const int64_t clock_offset_us = scenario_.get_clock_offset_us(kFeedProcess);
  for (; start_us != 0 && change_count_ < scenario_.link_changes.size(); ++change_count_) {
    const Scenario::LinkChange& change = scenario_.link_changes[change_count_];
    const int64_t time_us =
        std::max(last_event_us_, start_us + scenario_.get_detection_time_us(change_count_));
    if (time_us >= now_us) break;
    last_event_us_ = time_us;
    nlohmann::json event = {{"kind", get_kind_name(change.kind)},
                            {"source", scenario_.topology.router_names[change.source]},
                            {"target", scenario_.topology.router_names[change.target]},
                            {"time_us", time_us + clock_offset_us}};
    if (change.kind == LinkChangeKind::kWeight) event["weight"] = change.weight;
    queued_text_ += event.dump() + '\n';
  }
  sent_until_us_ = now_us;
  queued_text_ +=
      fmt::format("{{\"kind\":\"heartbeat\",\"time_us\":{}}}\n", now_us + clock_offset_us);
  const ssize_t written_bytes = write(write_end_.get(), queued_text_.data(), queued_text_.size());
  if (written_bytes > 0) queued_text_.erase(0, written_bytes);
}

}  // namespace flowstitch::testbed
