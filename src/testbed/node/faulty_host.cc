#include "testbed/node/faulty_host.h"

#include <fstream>

#include "common/base/error.h"
#include "common/base/file.h"
#include "common/base/file_mapping.h"
#include "common/protocol/control.pb.h"

namespace flowstitch::testbed {
namespace {

SharedBytes map_partition_flag(const std::string& path) {
  if (path.empty()) return {};
  if (read_file(path).empty()) throw InputError("partition flag file {} is empty", path);
  return map_file(path);
}

// Equal for a message and its repeats, which may omit the ranges that the router has acknowledged.
std::string identify_message(const Message& message) {
  if (message.channel != Channel::kControl) return std::string(message.header.view());
  auto assignment = parse_proto<pb::Assignment>(message.header.view());
  for (pb::VersionRanges& version : *assignment.mutable_versions()) version.clear_ranges();
  return assignment.SerializeAsString();
}

bool is_clock_probe(const Message& message) {
  return message.channel == Channel::kControl &&
         parse_proto<pb::Assignment>(message.header.view()).has_clock_probe();
}

}  // namespace

FaultyHost::FaultyHost(InjectedFaults faults)
    : faults_(std::move(faults)),
      partition_flag_(map_partition_flag(faults_.partition_flag_path)) {}

int64_t FaultyHost::measure_origin_us() const {
  int64_t step_us = 0;
  if (!faults_.clock_step_path.empty()) std::ifstream(faults_.clock_step_path) >> step_us;
  return Host::measure_origin_us() + step_us;
}

bool FaultyHost::is_partitioned() const {
  return !partition_flag_.empty() &&
         *static_cast<const volatile char*>(partition_flag_.data()) == '1';
}

void FaultyHost::send_message(Transport& transport, NodeId destination, Message message) {
  if (destination.role != Role::kRouter || faults_.max_router_delay_us == 0 ||
      is_clock_probe(message)) {
    return transport.send_message(destination, std::move(message));
  }
  RouterQueue& queue = queues_[destination];
  int64_t send_us = read_clock_us(CLOCK_MONOTONIC);
  if (std::string identity = identify_message(message); identity != queue.last_identity) {
    queue.last_identity = std::move(identity);
    send_us += std::uniform_int_distribution(faults_.min_router_delay_us,
                                             faults_.max_router_delay_us)(random_);
  }
  queue.messages.emplace_back(send_us, std::move(message));
}

void FaultyHost::flush_messages(Transport& transport) {
  const int64_t now_us = read_clock_us(CLOCK_MONOTONIC);
  for (auto& [destination, queue] : queues_) {
    for (auto& messages = queue.messages; !messages.empty() && messages.front().first <= now_us;
         messages.pop_front()) {
      if (!is_partitioned())
        transport.send_message(destination, std::move(messages.front().second));
    }
  }
}

}  // namespace flowstitch::testbed
