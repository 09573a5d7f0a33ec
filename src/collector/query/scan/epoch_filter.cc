#include "collector/query/scan/epoch_filter.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <vector>

#include "collector/merge/merge_input.h"
#include "common/base/file.h"
#include "common/base/file_descriptor.h"
#include "common/batch/batch_reader.h"

namespace flowstitch::collector {
namespace {

constexpr uint64_t kEpochFilterVersion = 1;
constexpr const char* kEpochFilterName = "/address.filter";
constexpr size_t kFilterWordCount = 7;
// With this many distinct addresses per block, about 0.3% of lookups are false positives.
constexpr size_t kAddressesPerFilterBlock = 32;
constexpr double kMaxSetBitShare = 0.4;  // That of a block with so many addresses.
constexpr size_t kMaxFilterBlockCount = size_t{1} << 21;

// An address sets one bit in each word of one block.
struct FilterBlock {
  std::array<uint64_t, kFilterWordCount> words{};
  uint64_t checksum = 0;
};

uint64_t get_filter_bit(uint64_t hash, size_t word) {
  return uint64_t{1} << (hash >> 6 * word) % 64;
}

// `block_count` is a power of two.
size_t get_filter_block_index(uint64_t hash, size_t block_count) {
  return hash >> 6 * kFilterWordCount & (block_count - 1);
}

// A block is valid only at its index in a filter of the same size, version and objects.
uint64_t compute_block_checksum(const FilterBlock& block, size_t index, size_t block_count,
                                uint64_t digest) {
  const uint64_t seed = mix_hash(mix_hash(kEpochFilterVersion, digest), block_count << 32 | index);
  return XXH3_64bits_withSeed(block.words.data(), sizeof block.words, seed);
}

// The filter is sized as if no address were in two batches. This halves it while it stays sparse.
void fold_filter(std::vector<FilterBlock>& blocks) {
  for (size_t half = blocks.size() / 2; half > 0; half /= 2) {
    std::vector<FilterBlock> folded(half);
    double set_bit_count = 0;
    for (size_t index = 0; index < half; ++index) {
      for (size_t word = 0; word < kFilterWordCount; ++word) {
        folded[index].words[word] = blocks[index].words[word] | blocks[half + index].words[word];
        set_bit_count += std::popcount(folded[index].words[word]);
      }
    }
    if (set_bit_count > kMaxSetBitShare * static_cast<double>(half * kFilterWordCount * 64)) return;
    blocks = std::move(folded);
  }
}

void add_dictionary(const AddressDictionary& dictionary, std::vector<FilterBlock>& blocks) {
  constexpr size_t kPrefetchDistance = 16;
  std::vector<uint64_t> hashes;
  hashes.reserve(dictionary.get_size());
  dictionary.visit_addresses(
      [&](const NumericAddress& address) { hashes.push_back(hash_address(0, address)); });
  for (size_t index = 0; index < hashes.size(); ++index) {
    const uint64_t later_hash = hashes[std::min(index + kPrefetchDistance, hashes.size() - 1)];
    __builtin_prefetch(&blocks[get_filter_block_index(later_hash, blocks.size())]);
    FilterBlock& block = blocks[get_filter_block_index(hashes[index], blocks.size())];
    for (size_t word = 0; word < kFilterWordCount; ++word) {
      block.words[word] |= get_filter_bit(hashes[index], word);
    }
  }
}

std::vector<FilterBlock> build_filter(std::span<const StoredObject> batches) {
  std::vector<BatchReader> readers;
  size_t address_count = 0;
  for (const StoredObject& batch : batches) {
    const BatchReader& reader = readers.emplace_back(batch.content.view());
    address_count += reader.get_sources().get_size() + reader.get_destinations().get_size();
  }
  std::vector<FilterBlock> blocks(
      std::min(std::bit_ceil(address_count / kAddressesPerFilterBlock + 1), kMaxFilterBlockCount));
  for (const BatchReader& reader : readers) {
    add_dictionary(reader.get_sources(), blocks);
    add_dictionary(reader.get_destinations(), blocks);
  }
  fold_filter(blocks);
  return blocks;
}

}  // namespace

void save_epoch_filter(ObjectStore& store, Epoch epoch) {
  const EpochSnapshotPointer snapshot = store.read_local(epoch);
  if (snapshot->objects.empty()) return;  // Retention has deleted the epoch.
  std::vector<FilterBlock> blocks = build_filter(get_objects(snapshot, ObjectKind::kBatch));
  for (size_t index = 0; index < blocks.size(); ++index) {
    blocks[index].checksum =
        compute_block_checksum(blocks[index], index, blocks.size(), snapshot->digest);
  }
  write_file(store.get_cache_directory(epoch) + kEpochFilterName,
             {reinterpret_cast<const char*>(blocks.data()), std::span(blocks).size_bytes()});
}

EpochFilterResult search_epoch_filter(ObjectStore& store, const EpochDigest& epoch,
                                      std::span<const NumericAddress> addresses) {
  const std::string path = store.get_cache_path(epoch.epoch) + kEpochFilterName;
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status {};
  if (file.get() < 0 || fstat(file.get(), &status) != 0) return EpochFilterResult::kUnknown;
  const size_t block_count = status.st_size / sizeof(FilterBlock);
  for (const NumericAddress& address : addresses) {
    const uint64_t hash = hash_address(0, address);
    const size_t index = get_filter_block_index(hash, block_count);
    FilterBlock block;
    if (pread(file.get(), &block, sizeof block, static_cast<off_t>(index * sizeof block)) !=
            sizeof block ||
        block.checksum != compute_block_checksum(block, index, block_count, epoch.digest)) {
      return EpochFilterResult::kUnknown;
    }
    bool has_all_bits = true;
    for (size_t word = 0; word < kFilterWordCount; ++word) {
      has_all_bits &= (block.words[word] & get_filter_bit(hash, word)) != 0;
    }
    if (has_all_bits) return EpochFilterResult::kPossiblyPresent;
  }
  return EpochFilterResult::kAbsent;
}

}  // namespace flowstitch::collector
