// Writes small batches directly into a collector's data directory, which is far faster than
// uploads:
//   write_epochs DATA_DIRECTORY FIRST_EPOCH EPOCH_COUNT ROUTER_COUNT
// Every address lies in 10.0.0.0/8.
#include <random>

#include "collector/replication/local_store.h"
#include "common/batch/address_range.h"
#include "common/batch/batch_encoder.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kRecordsPerSmallBatch = 4;

ObjectRecord make_small_batch(Epoch epoch, RouterId router, std::mt19937& random) {
  const auto draw_address = [&] {
    return convert_to_address(4, 10 << 24 | random() >> 8).get_bytes();
  };
  const int64_t time_us = Timing().get_start_us(epoch) + kSecondUs;
  std::vector<FlowRecord> records(kRecordsPerSmallBatch);
  for (FlowRecord& record : records) {
    record.key = {draw_address(), draw_address()};
    record.context.router = router;
    record.parts[0] = {Counters{1, 40, time_us, time_us}};
  }
  std::string content = encode_batch({.epoch = epoch, .incarnation = 1, .router = router}, records);
  const ObjectInfo info{{epoch, ObjectKind::kBatch, router, 1},
                        compute_checksum(content),
                        static_cast<uint32_t>(content.size())};
  return {info, SharedBytes(std::move(content))};
}

void write_epochs(const std::vector<std::string>& arguments) {
  const std::unique_ptr<Disk> disk = open_disk(arguments.at(0));
  const Epoch first = std::stoull(arguments.at(1));
  const Epoch end = first + std::stoull(arguments.at(2));
  const size_t router_count = std::stoull(arguments.at(3));
  LocalStore store(*disk);
  std::mt19937 random(first);
  for (Epoch epoch = first; epoch < end; ++epoch) {
    std::vector<ObjectRecord> batches;
    for (size_t router = 0; router < router_count; ++router) {
      batches.push_back(make_small_batch(epoch, router, random));
    }
    store.write_objects(std::move(batches));
    store.write_index_files();
  }
}

}  // namespace
}  // namespace flowstitch::collector

int main(int argument_count, char** arguments) {
  flowstitch::collector::write_epochs({arguments + 1, arguments + argument_count});
}
