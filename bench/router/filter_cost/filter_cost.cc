// Saturates one forwarding path, and attaches the filters of each eBPF object to it in turn. Prints
// the nanoseconds that each adds to a packet, as the median over all rounds.
// Usage: filter_cost THREADS ROUNDS OBJECT...
#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <thread>
#include <vector>

#include "router/live/capture_record.h"

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr uint64_t kRingSize = 1 << 20;
const int cpu_count = libbpf_num_possible_cpus();

struct Variant {
  const char* name;
  bpf_object* object = nullptr;
  volatile CaptureRingState* states = nullptr;
  volatile uint8_t* rings = nullptr;
  std::vector<double> packet_ns;
};

struct alignas(128) SenderTotals {
  std::atomic<uint64_t> packet_count, sending_ns;
};

Variant load_variant(const char* path) {
  Variant variant{path, bpf_object__open(path)};
  bpf_map* states = bpf_object__find_map_by_name(variant.object, "ring_states");
  bpf_map* rings = bpf_object__find_map_by_name(variant.object, "rings");
  if (rings) {
    for (bpf_map* map : {states, rings}) bpf_map__set_max_entries(map, cpu_count);
    bpf_map__set_value_size(states, sizeof(CaptureRingState));
    bpf_map__set_value_size(rings, kRingSize + kRingOverhangBytes);
    const CaptureSettings settings{kRingSize - 1};
    bpf_map* constants = bpf_object__find_map_by_name(variant.object, ".rodata");
    bpf_map__set_initial_value(constants, &settings, bpf_map__value_size(constants));
  }
  if (bpf_object__load(variant.object) != 0) exit(1);
  const auto map_array = [](bpf_map* map) {
    return mmap(nullptr, cpu_count * bpf_map__value_size(map), PROT_READ | PROT_WRITE, MAP_SHARED,
                bpf_map__fd(map), 0);
  };
  if (rings) {
    variant.states = static_cast<CaptureRingState*>(map_array(states));
    if (!strstr(path, "unread")) variant.rings = static_cast<uint8_t*>(map_array(rings));
  }
  return variant;
}

void read_rings(const Variant& variant) {
  for (int cpu = 0; variant.states && cpu < cpu_count; ++cpu) {
    const uint64_t end = variant.states[cpu].write_position;
    for (uint64_t position = variant.states[cpu].read_position; variant.rings && position < end;
         position += 64) {
      (void)variant.rings[cpu * (kRingSize + kRingOverhangBytes) + position % kRingSize];
    }
    variant.states[cpu].read_position = end;
  }
}

void send_packets(std::stop_token stop_token, SenderTotals& totals) {
  std::array<uint8_t, 78> frame{2,    0,    0,    0, 0, 1,  2,   0,  0,    0, 0,  9,
                                8,    0,    0x45, 0, 0, 64, 0,   0,  0x40, 0, 64, 17,
                                0x84, 0x9B, 10,   0, 0, 1,  172, 16, 0,    1};
  const int descriptor = socket(AF_PACKET, SOCK_RAW, 0);
  const sockaddr_ll address{AF_PACKET, 0, static_cast<int>(if_nametoindex("source"))};
  if (bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address))) exit(1);
  iovec vector{frame.data(), frame.size()};
  std::array<mmsghdr, 64> messages;
  messages.fill({{.msg_iov = &vector, .msg_iovlen = 1}});
  while (!stop_token.stop_requested()) {
    const auto start = Clock::now();
    totals.packet_count += sendmmsg(descriptor, messages.data(), messages.size(), 0);
    totals.sending_ns += (Clock::now() - start).count();
  }
}

int attach_filter(const Variant& variant, const char* name, const char* interface, int type) {
  bpf_program* program =
      variant.object ? bpf_object__find_program_by_name(variant.object, name) : nullptr;
  if (!program) return -1;
  const int link = bpf_link_create(bpf_program__fd(program), if_nametoindex(interface),
                                   static_cast<bpf_attach_type>(type), nullptr);
  if (link < 0) exit(1);
  return link;
}

double compute_median(std::vector<double> values) {
  std::ranges::sort(values);
  return values[values.size() / 2];
}

int main(int argument_count, char** arguments) {
  std::vector<Variant> variants = {{"none"}};
  for (int index = 3; index < argument_count; ++index)
    variants.push_back(load_variant(arguments[index]));
  std::vector<SenderTotals> senders(atoi(arguments[1]));
  std::vector<std::jthread> threads;
  for (SenderTotals& totals : senders) threads.emplace_back(send_packets, std::ref(totals));
  for (int round = 0; round < atoi(arguments[2]); ++round) {
    for (Variant& variant : variants) {
      const bool is_elsewhere = strstr(variant.name, "elsewhere");
      const int egress =
          attach_filter(variant, "capture_ethernet_egress", is_elsewhere ? "lo" : "output", 47);
      const int ingress =
          attach_filter(variant, "capture_ethernet_ingress", is_elsewhere ? "lo" : "input", 46);
      bpf_link* tracepoint = strstr(variant.name, "drops")
                                 ? bpf_program__attach(bpf_object__find_program_by_name(
                                       variant.object, "capture_output_drop"))
                                 : nullptr;
      std::vector<double> packet_ns;
      for (int tick = 0; tick < 7; ++tick) {
        std::this_thread::sleep_for(5ms);
        read_rings(variant);
        if (tick > 0) continue;
        for (SenderTotals& totals : senders) totals.packet_count = totals.sending_ns = 0;
      }
      for (SenderTotals& totals : senders)
        packet_ns.push_back(totals.sending_ns / (totals.packet_count + 1e-9));
      variant.packet_ns.push_back(compute_median(packet_ns));
      bpf_link__destroy(tracepoint);
      close(ingress);
      close(egress);
      read_rings(variant);
    }
  }
  printf("threads=%s forwarding=%.0f", arguments[1], compute_median(variants[0].packet_ns));
  for (size_t index = 1; index < variants.size(); ++index) {
    std::vector<double>& times = variants[index].packet_ns;
    std::ranges::transform(times, variants[0].packet_ns, times.begin(), std::minus());
    printf(" %s=%.0f", variants[index].name, compute_median(times));
  }
  printf("\n");
}
