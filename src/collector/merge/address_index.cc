#include "collector/merge/address_index.h"

#include <algorithm>

namespace flowstitch::collector {
namespace {

// With kProbeBitCount bits in one word, this gives about 2% false positives.
constexpr size_t kBitsPerAddress = 10;
constexpr int kProbeBitCount = 5;
// Rounding each slice up to whole words then wastes at most 3% on average.
constexpr size_t kMinMeanSliceWordCount = 16;

class FilterProbe {
 public:
  // `hash` is hash_address(0, address).
  FilterProbe(uint64_t hash, size_t slice_count) : position_((hash >> 32) * slice_count) {
#pragma GCC unroll 8
    for (int index = 0; index < kProbeBitCount; ++index) {
      mask_ |= uint64_t{1} << (hash >> 6 * index) % 64;
    }
  }

  size_t get_slice_index() const { return position_ >> 32; }
  size_t get_word_index(size_t slice_word_count) const {
    return (position_ & UINT32_MAX) * slice_word_count >> 32;
  }
  uint64_t get_mask() const { return mask_; }

 private:
  uint64_t position_ = 0;  // In slices, with 32 fractional bits.
  uint64_t mask_ = 0;
};

size_t get_filter_word_count(size_t address_count) { return address_count * kBitsPerAddress / 64; }

}  // namespace

AddressIndexBuilder::AddressIndexBuilder(std::span<const BatchReader> batches)
    : filters_(batches.size()) {
  size_t word_count = 0;
  for (const BatchReader& batch : batches) {
    word_count +=
        get_filter_word_count(batch.get_sources().get_size() + batch.get_destinations().get_size());
  }
  slice_count_ = word_count / (batches.size() * kMinMeanSliceWordCount + 1) + 1;
}

void AddressIndexBuilder::add_batch(size_t batch_index, const BatchKeys& keys) {
  const size_t slice_count = slice_count_;
  const size_t slice_word_count =
      get_filter_word_count(keys.get_address_hashes().size()) / slice_count + 1;
  std::vector<uint64_t> words(slice_count * slice_word_count);
  for (const uint64_t hash : keys.get_address_hashes()) {
    const FilterProbe probe(hash, slice_count);
    words[probe.get_slice_index() * slice_word_count + probe.get_word_index(slice_word_count)] |=
        probe.get_mask();
  }
  filters_[batch_index] = std::move(words);
}

void AddressIndexBuilder::write_sections(SectionWriter& writer) const {
  std::string& output = writer.get_output();
  size_t file_size =
      output.size() + (slice_count_ + 2 * filters_.size() + 8) * sizeof(SectionEntry);
  for (const std::vector<uint64_t>& words : filters_) file_size += std::span(words).size_bytes();
  output.reserve(file_size);

  for (const std::vector<uint64_t>& words : filters_) {
    append_value(static_cast<uint32_t>(words.size() / slice_count_), output);
  }
  writer.end_section();
  for (size_t slice = 0; slice < slice_count_; ++slice) {
    for (const std::vector<uint64_t>& words : filters_) {
      const size_t slice_size = std::span(words).size_bytes() / slice_count_;
      output.append(reinterpret_cast<const char*>(words.data()) + slice * slice_size, slice_size);
    }
    writer.end_section();
  }
}

std::vector<size_t> search_address_index(const SectionReader& sections, size_t first_section,
                                         size_t batch_count,
                                         std::span<const NumericAddress> addresses) {
  const char* slice_word_counts =
      ByteCursor(sections.read_section(first_section)).read_bytes(batch_count * sizeof(uint32_t));
  std::vector<std::string_view> slices(sections.get_section_count() - first_section - 1);
  if (slices.empty()) throw CorruptDataError("the address index has no slice");
  std::vector<bool> is_candidate(batch_count);
  for (const NumericAddress& address : addresses) {
    const FilterProbe probe(hash_address(0, address), slices.size());
    std::string_view& slice = slices[probe.get_slice_index()];
    if (slice.empty()) slice = sections.read_section(first_section + 1 + probe.get_slice_index());
    ByteCursor cursor(slice);
    for (size_t index = 0; index < batch_count; ++index) {
      const size_t word_count = std::max(load_value<uint32_t>(slice_word_counts, index), 1U);
      const auto word = load_value<uint64_t>(cursor.read_bytes(word_count * sizeof(uint64_t)),
                                             probe.get_word_index(word_count));
      if ((word & probe.get_mask()) == probe.get_mask()) is_candidate[index] = true;
    }
  }
  std::vector<size_t> candidates;
  for (size_t index = 0; index < batch_count; ++index) {
    if (is_candidate[index]) candidates.push_back(index);
  }
  return candidates;
}

}  // namespace flowstitch::collector
