#include "collector/samples/sample_scanner.h"

#include <map>

#include "collector/samples/egress_table.h"
#include "common/batch/numeric_key.h"

namespace flowstitch::collector {
namespace {

// A task of a join also reads the leaving packets of the two epochs around its own.
constexpr size_t kMaxJoinedEpochCount = 12;

// `random` is uniform. The packets are rounded up with the probability of their fraction.
void set_weight(SampleLevel min_level, uint64_t random, WeightedPacket& row) {
  row.threshold = convert_to_threshold(min_level);
  row.bytes = row.copy_count * std::max<uint64_t>(row.length, row.threshold);
  row.packets = (row.bytes + ((random >> 32) * row.length >> 32)) / row.length;
}

// Only keyed packets are sampled alike at both ends. In a join, such a packet therefore stands for
// the last kMaxRepeatCount identical ones, and the random draws only for those before them.
uint8_t count_joined_copies(const SampledPacket& packet) {
  if (packet.role == SampleRole::kRepeated) return packet.repeat_count == kMaxRepeatCount ? 1 : 0;
  return std::min<uint8_t>(packet.repeat_count + 1, kMaxRepeatCount);
}

class SampleScanner {
 public:
  SampleScanner(const SampleReader& reader, const SampleScan& scan,
                const SampleRowHandler& handle_rows)
      : reader_(reader), scan_(scan), handle_rows_(handle_rows), rows_(scan.threads.thread_count) {}

  void scan_one_end() {
    const std::vector<EpochDigest>& epochs = reader_.get_digests();
    const bool is_ingress = scan_.ends == SampleEnds::kIngress;
    const std::span<const RouterId> routers =
        is_ingress ? scan_.ingress_routers : scan_.egress_routers;
    const size_t part_count =
        (routers.size() + kSampleReadRouterCount - 1) / kSampleReadRouterCount;
    const size_t task_count = epochs.size() * part_count;
    run_tasks(task_count, scan_.threads, [&](size_t index, size_t thread_index) {
      const auto rest = routers.subspan(index % part_count * kSampleReadRouterCount);
      reader_.visit_objects(epochs[index / part_count].epoch, {},
                            rest.first(std::min(rest.size(), kSampleReadRouterCount)), direction_,
                            make_row_passer(nullptr, thread_index));
      report_progress(task_count);
    });
  }

  // `epochs` may include the two epochs around the period.
  void scan_both_ends(std::span<const Epoch> epochs) {
    const size_t task_size =
        std::clamp<size_t>(epochs.size() / scan_.threads.thread_count, 1, kMaxJoinedEpochCount);
    run_tasks((epochs.size() + task_size - 1) / task_size, scan_.threads,
              [&](size_t index, size_t thread_index) {
                join_epochs(epochs, index * task_size,
                            std::min((index + 1) * task_size, epochs.size()), thread_index);
              });
  }

 private:
  void report_progress(size_t step_count) const {
    if (scan_.handle_progress) scan_.handle_progress(1 / static_cast<double>(step_count));
  }

  // Passes the rows of the epochs with the indexes [begin, end).
  void join_epochs(std::span<const Epoch> epochs, size_t begin, size_t end, size_t thread_index) {
    std::map<Epoch, EgressTable> tables;
    for (const Epoch epoch : epochs.subspan(begin, end - begin)) {
      if (scan_.first <= epoch && epoch <= scan_.last) tables.try_emplace(epoch, epoch);
    }
    for (size_t index = std::max<size_t>(begin, 1) - 1; !tables.empty(); ++index) {
      const Epoch epoch = index < epochs.size() ? epochs[index] : scan_.last + 2;
      const auto first_table = tables.lower_bound(epoch - 1);
      const auto end_table = tables.upper_bound(epoch + 1);
      if (first_table != end_table) {
        reader_.visit_samples(epoch, scan_.egress_routers, SampleDirection::kLeaving,
                              [&](const ObjectId& id, const EdgeSample& sample) {
                                for (auto table = first_table; table != end_table; ++table)
                                  table->second.add_sample(epoch, id.source, sample);
                              });
      }
      for (; !tables.empty() && tables.begin()->first < epoch; tables.erase(tables.begin())) {
        reader_.visit_samples(tables.begin()->first, scan_.ingress_routers, direction_,
                              make_row_passer(&tables.begin()->second, thread_index));
        report_progress(epochs.size());
      }
    }
  }

  EdgeSampleVisitor make_row_passer(const EgressTable* egresses, size_t thread_index) {
    return [this, egresses, thread_index](const ObjectId& id, const EdgeSample& sample) {
      std::vector<WeightedPacket>& rows = rows_[thread_index];
      weigh_packets(id, sample, direction_, egresses, rows);
      if (!rows.empty()) handle_rows_({get_sampled_epoch(id), rows}, thread_index);
    };
  }

  // A joined packet is in both samples if its level reaches the greater of their least levels.
  static void weigh_packets(const ObjectId& id, const EdgeSample& sample, SampleDirection direction,
                            const EgressTable* egresses, std::vector<WeightedPacket>& rows) {
    const std::vector<uint64_t> port_ids = list_port_ids(sample);
    const bool is_entering = direction == SampleDirection::kEntering;
    const uint64_t seed = mix_hash(mix_hash(id.incarnation, id.epoch), id.source);
    rows.clear();
    for (uint64_t index = 0; const SampledPacket& packet : sample[direction].packets) {
      const uint64_t random = mix_hash(mix_hash(seed, index++), seed);
      const Egress egress = egresses != nullptr ? egresses->find_egress(packet) : Egress();
      const uint8_t copy_count = egresses != nullptr ? count_joined_copies(packet) : 1;
      const SampleLevel keyed_min_level = std::max(sample[direction].min_level, egress.min_level);
      // A repeated packet follows its flow, whatever its level.
      const bool is_repeated = packet.role == SampleRole::kRepeated;
      const SampleLevel min_level = is_repeated ? sample[direction].min_level : keyed_min_level;
      if (!packet.is_counted() || copy_count == 0 || packet.level < min_level) continue;
      WeightedPacket& row = rows.emplace_back(
          WeightedPacket{.key = packet.key,
                         .ingress_port = is_entering ? port_ids[packet.port] : 0,
                         .egress_port = is_entering ? egress.port : port_ids[packet.port],
                         .length = packet.length,
                         .ingress_router = is_entering ? id.source : kNoRouter,
                         .egress_router = is_entering ? egress.router : id.source,
                         .tcp_flags = packet.tcp_flags,
                         .copy_count = copy_count});
      set_weight(min_level, random, row);
      // The last copies of this packet are sampled together, and may all be missing.
      if (egresses != nullptr && is_repeated && convert_to_threshold(keyed_min_level) > row.length)
        row.threshold = kMaxRepeatCount * convert_to_threshold(keyed_min_level);
    }
  }

  const SampleReader& reader_;
  const SampleScan& scan_;
  const SampleRowHandler& handle_rows_;
  const SampleDirection direction_ =
      scan_.ends == SampleEnds::kEgress ? SampleDirection::kLeaving : SampleDirection::kEntering;
  std::vector<std::vector<WeightedPacket>> rows_;  // By thread.
};

}  // namespace

uint64_t scan_samples(ObjectStore& store, const SampleScan& scan,
                      const SampleRowHandler& handle_rows) {
  const Epoch margin = scan.ends == SampleEnds::kBoth ? 1 : 0;
  const SampleReader reader(store, std::max(scan.first, margin) - margin, scan.last + margin,
                            scan.cancellation);
  SampleScanner scanner(reader, scan, handle_rows);
  scan.ends == SampleEnds::kBoth ? scanner.scan_both_ends(reader.list_sampled_epochs())
                                 : scanner.scan_one_end();
  uint64_t revision = 0;
  for (const EpochDigest& epoch : reader.get_digests()) revision = mix_hash(revision, epoch.digest);
  return revision;
}

}  // namespace flowstitch::collector
