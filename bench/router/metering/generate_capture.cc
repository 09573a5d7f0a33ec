// Usage: generate_capture FILE SEED
// Writes 3 million packets of 150,000 flows over 30 s, and prints "FLOWS PACKETS BYTES".
#include <fstream>
#include <iostream>

#include "bench/router/metering/synthetic_trace.h"

namespace {

constexpr size_t kFlowCount = 150'000;
constexpr size_t kPacketCount = 3'000'000;
constexpr uint32_t kPacketIntervalUs = 10;
constexpr uint32_t kStartSeconds = 1'799'470'800;  // The start of a 60 s and of a 300 s interval.

template <typename Container>
void write_bytes(std::ofstream& file, const Container& values) {
  file.write(reinterpret_cast<const char*>(values.data()),
             static_cast<std::streamsize>(values.size() * sizeof(values[0])));
}

}  // namespace

int main(int argument_count, char** arguments) {
  using namespace flowstitch;
  using namespace flowstitch::router;
  if (argument_count != 3) {
    std::cerr << "usage: generate_capture FILE SEED\n";
    return 2;
  }
  std::mt19937_64 random(std::stoull(arguments[2]));
  std::vector<FlowKey> keys(kFlowCount);
  std::ranges::generate(keys, [&] { return generate_flow_key(random); });

  std::ofstream file(arguments[1], std::ios::binary);
  write_bytes(file, std::array<uint32_t, 6>{0xA1B2C3D4, 0x00040002, 0, 0, kSnapLength, 1});
  uint32_t elapsed_us = 0;
  uint64_t byte_count = 0;
  for (const uint32_t flow : generate_packet_flows(kFlowCount, kPacketCount, random)) {
    const size_t ip_length = generate_ip_length(random);
    const Frame frame = build_captured_frame(keys[flow], ip_length);
    write_bytes(file, std::array{kStartSeconds + elapsed_us / 1'000'000, elapsed_us % 1'000'000,
                                 static_cast<uint32_t>(frame.size()),
                                 static_cast<uint32_t>(kEthernetHeaderSize + ip_length)});
    write_bytes(file, frame);
    elapsed_us += kPacketIntervalUs;
    byte_count += ip_length;
  }
  std::cout << kFlowCount << ' ' << kPacketCount << ' ' << byte_count << '\n';
  return file.flush() ? 0 : 1;
}
