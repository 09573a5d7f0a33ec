#include "testbed/node/faulty_host.h"

#include "common/base/error.h"
#include "common/base/file.h"
#include "common/base/file_mapping.h"

namespace flowstitch::testbed {
namespace {

SharedBytes map_partition_flag(const std::string& path) {
  if (path.empty()) return {};
  if (read_file(path).empty()) throw InputError("partition flag file {} is empty", path);
  return map_file(path);
}

}  // namespace

FaultyHost::FaultyHost(InjectedFaults faults)
    : faults_(std::move(faults)),
      partition_flag_(map_partition_flag(faults_.partition_flag_path)) {}

bool FaultyHost::is_partitioned() const {
  return !partition_flag_.empty() &&
         *static_cast<const volatile char*>(partition_flag_.data()) == '1';
}

void FaultyHost::send_message(Transport& transport, NodeId destination, Message message) {
  if (destination.role != Role::kRouter || faults_.max_router_delay_us == 0) {
    return transport.send_message(destination, std::move(message));
  }
  const int64_t delay_us = std::uniform_int_distribution(faults_.min_router_delay_us,
                                                         faults_.max_router_delay_us)(random_);
  delayed_messages_.emplace(read_clock_us(CLOCK_MONOTONIC) + delay_us,
                            std::pair(destination, std::move(message)));
}

void FaultyHost::flush_messages(Transport& transport) {
  const int64_t now_us = read_clock_us(CLOCK_MONOTONIC);
  while (!delayed_messages_.empty() && delayed_messages_.begin()->first <= now_us) {
    auto& [destination, message] = delayed_messages_.begin()->second;
    if (!is_partitioned()) transport.send_message(destination, std::move(message));
    delayed_messages_.erase(delayed_messages_.begin());
  }
}

}  // namespace flowstitch::testbed
