// The alternative to the address index: the records of a period, rewritten into segments of
// columnar blocks in address order. See journal/old-epoch-layout.md.
//   sorted_segments write  OUTPUT_DIRECTORY DATA_DIRECTORY
//   sorted_segments search OUTPUT_DIRECTORY SEGMENT_COUNT PREFIX
// A search with two segments uses one for each direction. With one segment, it finds destinations
// in the segment of sources, through postings. It prints its microseconds, the bytes that it read
// from the disk, and the rows.
#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/resource.h>

#include <mutex>
#include <set>

#include "collector/index/address_postings.h"
#include "collector/index/varint.h"
#include "collector/replication/local_store.h"
#include "common/base/parallel.h"
#include "common/batch/batch_reader.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kPartitionCount = 512;
constexpr size_t kSearchThreadCount = 8;
constexpr size_t kBlocksPerTask = 2;
constexpr std::array kSegmentNames = {"/source.segment", "/destination.segment"};
constexpr const char* kPostingsName = "/destination.postings";

// A block has the row count, the IP version, and these columns. The first four are the halves of
// the source and of the destination.
using enum ColumnEncoding;
constexpr std::array kEncodings = {kRunLength, kRunLength,  kRunLength,  kRunLength,  kSparse,
                                   kSparse,    kSparse,     kSparse,     kSparse,     kSparse,
                                   kSparse,    kDictionary, kDictionary, kDictionary, kSparse,
                                   kSparse,    kDictionary};
using RowValues = std::array<uint64_t, kEncodings.size()>;

// Only records with one part are supported.
struct SegmentRow {
  std::array<std::pair<uint64_t, uint64_t>, 2> addresses;  // By endpoint.
  uint64_t bytes = 0;
  uint64_t packets = 0;
  uint32_t epoch = 0;
  uint32_t offset_us = 0;
  uint32_t duration_us = 0;
  uint32_t hops = 0;
  uint32_t version = 0;
  uint16_t src_port = 0;
  uint16_t dst_port = 0;
  RouterId router = 0;
  uint8_t protocol = 0;
  uint8_t tcp_flags = 0;
  uint16_t ttl = 0;

  RowValues get_values() const {
    const auto& [source, destination] = addresses;
    return {source.first,
            source.second,
            destination.first,
            destination.second,
            bytes,
            packets,
            epoch,
            offset_us,
            duration_us,
            src_port,
            dst_port,
            protocol,
            tcp_flags,
            hops,
            router,
            version,
            ttl};
  }
};

unsigned get_address_shift(uint64_t ip_version) { return ip_version == 4 ? 32 : 0; }

NumericAddress make_address(uint64_t ip_version, const std::pair<uint64_t, uint64_t>& halves) {
  return {ip_version, halves.first << get_address_shift(ip_version), halves.second};
}

SegmentRow make_segment_row(Epoch epoch, const FlowRecord& record) {
  const NumericKey key = make_numeric_key(record.key);
  const unsigned shift = get_address_shift(record.key.ip_version);
  const RecordPart& part = record.parts[0];
  return {{{{key.source.high >> shift, key.source.low},
            {key.destination.high >> shift, key.destination.low}}},
          part.bytes,
          part.packets,
          static_cast<uint32_t>(epoch),
          static_cast<uint32_t>(part.first_us - Timing().get_start_us(epoch)),
          static_cast<uint32_t>(part.last_us - part.first_us),
          pack_hops(record.context.previous, record.context.next),
          record.version,
          key.src_port,
          key.dst_port,
          record.context.router,
          key.protocol,
          record.tcp_flags,
          static_cast<uint16_t>(part.ttl.min << 8 | part.ttl.max)};
}

using Postings = std::vector<std::pair<NumericAddress, uint32_t>>;  // With block indexes.

// The rows of one IP version and one first byte of the address by which they are sorted.
struct Partition {
  std::mutex mutex;
  std::vector<SegmentRow> rows;
  std::vector<std::string> blocks;
  std::array<Postings, 2> postings;  // By endpoint. Their addresses lie in this partition.
};

size_t find_partition(const NumericAddress& address) {
  return (address.ip_version == 4 ? 0 : kPartitionCount / 2) + (address.high >> 56);
}

SortKey make_block_key(uint64_t block_index) { return {0, block_index}; }

std::string encode_segment_block(uint8_t ip_version, std::span<const SegmentRow> rows) {
  std::array<std::vector<uint64_t>, kEncodings.size()> columns;
  for (const SegmentRow& row : rows) {
    for (size_t index = 0; const uint64_t value : row.get_values())
      columns[index++].push_back(value);
  }
  std::string block;
  append_varint(rows.size(), block);
  append_varint(ip_version, block);
  for (size_t index = 0; index < columns.size(); ++index)
    append_column(std::move(columns[index]), kEncodings[index], block);
  return block;
}

class SegmentWriter {
 public:
  explicit SegmentWriter(size_t endpoint) : endpoint_(endpoint) {}

  void add_batches(LocalStore& store) {
    const auto selections = store.select_epochs(kFirstTimedEpoch, INT64_MAX);
    run_tasks(selections.size(), threads_, [&](size_t index, size_t /*thread_index*/) {
      const std::array kinds = {ObjectKind::kBatch};
      for (const StoredObject& batch : store.read_objects(selections[index], kinds)) {
        std::vector<std::vector<SegmentRow>> rows(kPartitionCount);
        for (const FlowRecord& record : decode_batch(batch.content.view())) {
          const SegmentRow row = make_segment_row(batch.id.epoch, record);
          rows[find_partition(make_address(record.key.ip_version, row.addresses[endpoint_]))]
              .push_back(row);
        }
        distribute_values(rows, [](Partition& partition) { return &partition.rows; });
      }
    });
  }

  void write_files(const std::string& directory) {
    std::vector<uint32_t> first_blocks = {0};
    for (const Partition& partition : partitions_)
      first_blocks.push_back(first_blocks.back() +
                             (partition.rows.size() + kBlockSize - 1) / kBlockSize);
    run_tasks(kPartitionCount, threads_, [&](size_t index, size_t /*thread_index*/) {
      encode_partition(index, first_blocks[index]);
    });
    SortedFileWriter segment(directory + kSegmentNames[endpoint_]);
    for (uint64_t block_index = 0; const Partition& partition : partitions_) {
      for (const std::string& block : partition.blocks)
        segment.add_entry(make_block_key(block_index++), block);
    }
    finish_with_postings(endpoint_, segment);
    if (endpoint_ != 0) return;
    SortedFileWriter postings(directory + kPostingsName);
    finish_with_postings(1, postings);
  }

 private:
  // `values` has one vector for each partition.
  void distribute_values(const auto& values, auto get_target) {
    for (size_t index = 0; index < kPartitionCount; ++index) {
      const std::lock_guard lock(partitions_[index].mutex);
      auto* target = get_target(partitions_[index]);
      target->insert(target->end(), values[index].begin(), values[index].end());
    }
  }

  void encode_partition(size_t index, uint32_t block_index) {
    std::vector<SegmentRow> rows = std::move(partitions_[index].rows);
    std::ranges::sort(rows, {}, [&](const SegmentRow& row) {
      return std::tie(row.addresses[endpoint_], row.addresses[1 - endpoint_]);
    });
    const uint8_t ip_version = index < kPartitionCount / 2 ? 4 : 6;
    std::vector postings(2, std::vector<Postings>(kPartitionCount));
    for (std::span rest(rows); !rest.empty(); ++block_index) {
      const auto block_rows = rest.first(std::min<size_t>(rest.size(), kBlockSize));
      rest = rest.subspan(block_rows.size());
      partitions_[index].blocks.push_back(encode_segment_block(ip_version, block_rows));
      for (size_t endpoint = endpoint_; endpoint < 2; ++endpoint) {
        for (const SegmentRow& row : block_rows) {
          const std::pair posting(make_address(ip_version, row.addresses[endpoint]), block_index);
          Postings& list = postings[endpoint][find_partition(posting.first)];
          if (list.empty() || list.back() != posting) list.push_back(posting);
        }
      }
    }
    for (size_t endpoint = endpoint_; endpoint < 2; ++endpoint) {
      distribute_values(postings[endpoint],
                        [&](Partition& partition) { return &partition.postings[endpoint]; });
    }
  }

  void finish_with_postings(size_t endpoint, SortedFileWriter& writer) {
    run_tasks(kPartitionCount, threads_, [&](size_t index, size_t /*thread_index*/) {
      std::ranges::sort(partitions_[index].postings[endpoint]);
    });
    for (const Partition& partition : partitions_) {
      const Postings& postings = partition.postings[endpoint];
      for (auto posting = postings.begin(); posting != postings.end();) {
        const NumericAddress address = posting->first;
        std::string value;
        for (uint32_t previous = 0; posting != postings.end() && posting->first == address;
             ++posting) {
          if (value.empty() || posting->second != previous)
            append_varint(posting->second - previous, value);
          previous = posting->second;
        }
        writer.add_entry(make_posting_key(address), value);
      }
    }
    writer.finish_file({});
  }

  const size_t endpoint_;
  const ThreadOptions threads_{get_usable_core_count(kPartitionCount)};
  std::vector<Partition> partitions_{kPartitionCount};
};

SortedFile open_sorted_file(const std::string& path) {
  return SortedFile(FileDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC)));
}

std::vector<SortKeyRange> find_blocks(const SortedFile& file, const AddressRange& range) {
  const std::array keys = {
      SortKeyRange{make_posting_key(range.first), make_posting_key(range.last)}};
  std::set<uint64_t> indexes;
  for (SortedFileCursor entries(file, keys); entries.read_entry();) {
    uint64_t index = 0;
    for (ByteCursor cursor(entries.get_value()); cursor.get_remaining_size() > 0;)
      indexes.insert(index += read_varint(cursor));
  }
  std::vector<SortKeyRange> blocks;
  for (const uint64_t index : indexes)
    blocks.push_back({make_block_key(index), make_block_key(index)});
  return blocks;
}

// A row whose addresses both match belongs to the search by source.
void append_matching_rows(std::string_view block, const AddressRange& range, size_t endpoint,
                          std::string& text) {
  ByteCursor cursor(block);
  const uint32_t row_count = read_varint(cursor);
  const uint64_t ip_version = read_varint(cursor);
  std::array<Column, kEncodings.size()> columns;
  for (Column& column : columns) column = Column(cursor, row_count);
  const auto is_match = [&](uint64_t high, uint64_t low) {
    const NumericAddress address = make_address(ip_version, {high, low});
    return range.first <= address && address <= range.last;
  };
  std::array<ValueBlock, 2> halves;
  for (size_t half = 0; half < 2; ++half)
    columns[2 * endpoint + half].read_range(0, row_count, halves[half].data());
  for (uint32_t row = 0; row < row_count; ++row) {
    if (!is_match(halves[0][row], halves[1][row])) continue;
    RowValues values;
    for (size_t index = 0; index < values.size(); ++index)
      values[index] = columns[index].get_value(row);
    if (endpoint == 0 || !is_match(values[0], values[1]))
      text += fmt::format("{}\n", fmt::join(values, ","));
  }
}

uint64_t count_read_bytes() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_inblock * 512;
}

void search_segments(const std::string& directory, size_t segment_count,
                     const AddressRange& range) {
  const uint64_t start_bytes = count_read_bytes();
  const int64_t start_us = read_clock_us(CLOCK_MONOTONIC);
  std::vector<std::string> texts(kSearchThreadCount);
  for (size_t endpoint = 0; endpoint < 2; ++endpoint) {
    const char* name = kSegmentNames[endpoint % segment_count];
    const SortedFile segment = open_sorted_file(directory + name);
    const auto blocks = find_blocks(
        open_sorted_file(directory + (endpoint < segment_count ? name : kPostingsName)), range);
    run_tasks((blocks.size() + kBlocksPerTask - 1) / kBlocksPerTask, {texts.size()},
              [&](size_t index, size_t thread_index) {
                auto keys = std::span(blocks).subspan(index * kBlocksPerTask);
                keys = keys.first(std::min(keys.size(), kBlocksPerTask));
                for (SortedFileCursor entries(segment, keys); entries.read_entry();)
                  append_matching_rows(entries.get_value(), range, endpoint, texts[thread_index]);
              });
  }
  fmt::print("{} {}\n{}", read_clock_us(CLOCK_MONOTONIC) - start_us,
             count_read_bytes() - start_bytes, fmt::join(texts, ""));
}

void write_segments(const std::string& directory, const std::string& data_directory) {
  const std::unique_ptr<Disk> disk = open_disk(data_directory);
  LocalStore store(*disk);
  for (size_t endpoint = 0; endpoint < 2; ++endpoint) {
    SegmentWriter writer(endpoint);
    writer.add_batches(store);
    writer.write_files(directory);
  }
}

}  // namespace
}  // namespace flowstitch::collector

int main(int argument_count, char** arguments) {
  using namespace flowstitch;
  const std::vector<std::string> values(arguments + 1, arguments + argument_count);
  if (values.at(0) == "write") {
    collector::write_segments(values.at(1), values.at(2));
  } else {
    collector::search_segments(values.at(1), std::stoul(values.at(2)),
                               parse_address_range(values.at(3)));
  }
}
