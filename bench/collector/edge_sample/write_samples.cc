// Writes edge samples into a collector's data directory, and prints the bytes of the port "peer":
//   write_samples DATA_DIRECTORY FIRST_EPOCH EPOCH_COUNT ROUTER_COUNT FULL_ROUTER_COUNT
// The first FULL_ROUTER_COUNT routers have samples of 128 KiB. All entering packets of router 0 are
// at "peer". The other routers have empty samples, because a week of full ones takes 530 GB.
#include <fmt/format.h>

#include <atomic>
#include <deque>
#include <random>

#include "collector/replication/local_store.h"
#include "common/base/parallel.h"
#include "common/batch/address_range.h"
#include "common/edge_sample/edge_sample.h"

namespace flowstitch::collector {
namespace {

// They stand for a router's batches and manifest, which lengthen the index of an epoch.
constexpr uint64_t kObjectsPerRouter = 3;
constexpr size_t kPacketsPerDirection = 3000;
constexpr double kThresholdBytes = 1e7;

// Half of the addresses are among 4,096, and the others are uniform, which no cache helps with.
IpAddress draw_address(std::mt19937_64& random) {
  constexpr uint32_t kMultiplier = 0x9E3779B1;
  const auto rank = static_cast<uint32_t>(random() % 2 == 0 ? random() % 4096 : random());
  return convert_to_address(4, rank * kMultiplier).get_bytes();
}

// A packet that enters at one router leaves at the next.
EdgeSample make_full_sample(Epoch epoch, size_t router, size_t router_count) {
  EdgeSample sample{Timing().epoch_us, {"", router == 0 ? "peer" : fmt::format("port{}", router)}};
  for (const SampleDirection direction : kSampleDirections) {
    const size_t ingress =
        (router + (direction == SampleDirection::kLeaving ? 1 : 0)) % router_count;
    std::mt19937_64 random(epoch * router_count + ingress);
    for (size_t rank = 1; rank <= kPacketsPerDirection; ++rank) {
      const FlowKey key{draw_address(random), draw_address(random), 443,
                        static_cast<uint16_t>(random()), 6};
      const double priority = kThresholdBytes * kPacketsPerDirection / static_cast<double>(rank);
      sample[direction].packets.push_back({key, 1500, 1, convert_to_level(priority)});
    }
  }
  return sample;
}

void write_samples(const std::vector<std::string>& arguments) {
  const std::unique_ptr<Disk> disk = open_disk(arguments.at(0));
  const Epoch first = std::stoull(arguments.at(1));
  const size_t router_count = std::stoull(arguments.at(3));
  const size_t full_count = std::stoull(arguments.at(4));
  std::deque<LocalStore> stores;  // One for each thread, so that their syncs overlap.
  while (stores.size() < get_usable_core_count(8)) stores.emplace_back(*disk);
  std::atomic<uint64_t> peer_bytes = 0;
  run_tasks(std::stoull(arguments.at(2)), {stores.size()}, [&](size_t index, size_t thread_index) {
    const Epoch epoch = first + index;
    std::vector<ObjectRecord> objects;
    for (size_t router = 0; router < router_count; ++router) {
      for (uint64_t incarnation = 0; incarnation < kObjectsPerRouter; ++incarnation) {
        EdgeSample sample{incarnation == 0 ? Timing().epoch_us : 0};
        const bool is_full = incarnation == 0 && router < full_count;
        if (is_full) sample = make_full_sample(epoch, router, full_count);
        std::string content = encode_edge_sample(std::move(sample));
        if (is_full && router == 0) {
          const DirectionSample entering = decode_edge_sample(content).directions[0];
          peer_bytes += entering.packets.size() * convert_to_threshold(entering.min_level);
        }
        const ObjectInfo info{
            {epoch + 1, ObjectKind::kEdgeSample, static_cast<RouterId>(router), incarnation, 1},
            compute_checksum(content),
            static_cast<uint32_t>(content.size())};
        objects.push_back({info, SharedBytes(std::move(content))});
      }
    }
    stores[thread_index].write_objects(std::move(objects));
    stores[thread_index].write_index_files();
  });
  fmt::print("{}\n", peer_bytes.load());
}

}  // namespace
}  // namespace flowstitch::collector

int main(int argument_count, char** arguments) {
  flowstitch::collector::write_samples({arguments + 1, arguments + argument_count});
}
