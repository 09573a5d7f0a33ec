// Sends packets as fast as possible, alternately into a captured and a plain forwarding path,
// and prints each path's packet count and sending time as JSON. Alternation removes the drift of
// the machine's speed, which is greater than the cost of capture.
#include <linux/if_packet.h>
#include <net/if.h>
#include <sys/socket.h>

#include <array>
#include <atomic>
#include <random>
#include <string>
#include <thread>
#include <utility>

#include "common/base/error.h"
#include "common/base/file_descriptor.h"
#include "common/base/time.h"
#include "tests/support/frame_builder.h"

namespace flowstitch {
namespace {

constexpr size_t kBatchSize = 64;
constexpr size_t kIpSize = 64;
constexpr size_t kEthernetSize = 14;

struct Options {
  int thread_count = 0;
  int64_t end_us = 0;
  int64_t slice_us = 0;     // The time on one path; 0 uses only the captured path.
  uint32_t flow_count = 0;  // 0 makes every packet a new flow.
  uint8_t ip_version = 4;
  uint8_t network_index = 0;  // Of the captured path's destination. The plain path's is 0.
  uint8_t protocol = IPPROTO_UDP;
};

struct PathTotals {
  std::atomic<uint64_t> packet_count;
  std::atomic<int64_t> sending_us;
};

Frame build_frame(const Options& options, uint8_t network_index) {
  const uint8_t ip_version = options.ip_version;
  FlowKey key{{10, 0, 0, 1}, {172, 16, network_index, 1}, 0, 0, options.protocol, ip_version};
  if (ip_version == 6) {
    key.src_addr = {0x20, 1, 0x0D, 0xB8, 1, 0, 0, 1};
    key.dst_addr = {0x20, 1, 0x0D, 0xB8, 0, network_index, 0, 1};
  }
  return concatenate_frames(
      {build_ethernet_header(ip_version == 4 ? 0x0800 : 0x86DD), build_packet(key, kIpSize)});
}

class PathSender {
 public:
  PathSender(const char* interface, const Frame& frame) : socket_(socket(AF_PACKET, SOCK_RAW, 0)) {
    const sockaddr_ll address{AF_PACKET, 0, static_cast<int>(if_nametoindex(interface))};
    if (address.sll_ifindex == 0 ||
        bind(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
      throw Error("cannot send on interface {}", interface);
    }
    frames_.fill(frame);
    for (size_t index = 0; index < kBatchSize; ++index) {
      vectors_[index] = {frames_[index].data(), frame.size()};
      messages_[index].msg_hdr = {.msg_iov = &vectors_[index], .msg_iovlen = 1};
    }
  }

  // Flows differ in their ports. The busiest 1% of them get 32% of the packets.
  int send_batch(const Options& options, std::mt19937& random) {
    constexpr uint32_t kOddMultiplier = 0x9E3779B1;
    for (Frame& frame : frames_) {
      const double value = std::uniform_real_distribution<>()(random);
      const uint32_t flow =
          options.flow_count == 0
              ? random()
              : static_cast<uint32_t>(value * value * value * value * options.flow_count);
      const uint32_t ports = flow * kOddMultiplier;
      const size_t offset = kEthernetSize + (options.ip_version == 4 ? 20 : 40);
      store_big_endian_16(frame, offset, ports >> 16);
      store_big_endian_16(frame, offset + 2, ports);
    }
    return std::max(0, sendmmsg(socket_.get(), messages_.data(), kBatchSize, 0));
  }

 private:
  FileDescriptor socket_;
  std::array<Frame, kBatchSize> frames_;
  std::array<iovec, kBatchSize> vectors_{};
  std::array<mmsghdr, kBatchSize> messages_{};
};

void send_packets(const Options& options, int thread_index, std::array<PathTotals, 2>& totals) {
  std::mt19937 random(thread_index);
  std::array senders = {PathSender("source", build_frame(options, options.network_index)),
                        PathSender("plain-source", build_frame(options, 0))};
  for (int64_t time_us = read_clock_us(); time_us < options.end_us;) {
    const size_t path = options.slice_us == 0 ? 0 : time_us / options.slice_us % 2;
    totals[path].packet_count += senders[path].send_batch(options, random);
    const int64_t start_us = std::exchange(time_us, read_clock_us());
    totals[path].sending_us += time_us - start_us;
  }
}

}  // namespace
}  // namespace flowstitch

int main(int argument_count, char** arguments) {
  using namespace flowstitch;
  if (argument_count != 8) {
    fmt::print(
        stderr,
        "Usage: send_packets THREADS SECONDS SLICE_MS FLOWS IP_VERSION NETWORK_INDEX PROTOCOL\n");
    return 2;
  }
  const Options options{std::stoi(arguments[1]),
                        read_clock_us() + convert_to_us(std::stod(arguments[2])),
                        std::stoi(arguments[3]) * kMillisecondUs,
                        static_cast<uint32_t>(std::stoi(arguments[4])),
                        static_cast<uint8_t>(std::stoi(arguments[5])),
                        static_cast<uint8_t>(std::stoi(arguments[6])),
                        static_cast<uint8_t>(std::stoi(arguments[7]))};
  std::array<PathTotals, 2> totals{};
  std::vector<std::jthread> threads(options.thread_count);
  for (int index = 0; index < options.thread_count; ++index) {
    threads[index] = std::jthread(send_packets, options, index, std::ref(totals));
  }
  threads.clear();
  fmt::print("[[{}, {}], [{}, {}]]\n", totals[0].packet_count.load(), totals[0].sending_us.load(),
             totals[1].packet_count.load(), totals[1].sending_us.load());
}
