// The input is a batch. Whatever the reader accepts must decode without a memory error.
#include <random>

#include "common/batch/batch_reader.h"
#include "tests/fuzz/checksummed_input.h"

std::string flowstitch::generate_valid_input(unsigned int seed) {
  std::mt19937 random(seed);
  std::vector<FlowRecord> records(random() % 100);
  const auto draw_skewed = [&] { return static_cast<uint32_t>(random() >> random() % 33); };
  for (FlowRecord& record : records) {
    record.key.ip_version = random() % 3 == 0 ? 6 : 4;
    record.key.dst_port = static_cast<uint16_t>(draw_skewed());
    record.key.src_addr[random() % 4] = static_cast<uint8_t>(draw_skewed());
    record.key.dst_addr[random() % 4] = static_cast<uint8_t>(draw_skewed());
    record.context.router = 0;
    record.parts.resize(1 + random() % kMaxPartCount);
    int64_t time_us = 0;
    for (RecordPart& part : record.parts) {
      part = {{1 + uint64_t{draw_skewed()}, draw_skewed(), time_us += draw_skewed(),
               time_us += draw_skewed()},
              unpack_ttl(draw_skewed())};
    }
  }
  return encode_batch({}, records);
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  try {
    flowstitch::decode_batch({reinterpret_cast<const char*>(data), size});
  } catch (const flowstitch::CorruptDataError&) {
    // The documented result for a corrupt batch.
  }
  return 0;
}
