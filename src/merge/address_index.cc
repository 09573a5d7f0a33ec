#include "merge/address_index.h"

#include <algorithm>

namespace flowstitch {
namespace {

// With kProbeBitCount bits in one word, this gives about 2% false positives.
constexpr size_t kBitsPerAddress = 10;
constexpr int kProbeBitCount = 5;
// Rounding each slice up to whole words then wastes at most 3% on average.
constexpr size_t kMinMeanSliceWordCount = 16;

class FilterProbe {
 public:
  FilterProbe(const NumericAddress& address, size_t slice_count) {
    const uint64_t hash = hash_address(0, address);
    position_ = (hash >> 32) * slice_count;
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

size_t get_filter_word_count(const BatchReader& batch) {
  return (batch.get_sources().get_size() + batch.get_destinations().get_size()) * kBitsPerAddress /
         64;
}

std::vector<uint64_t> build_filter(const BatchReader& batch, size_t slice_count,
                                   size_t slice_word_count) {
  std::vector<uint64_t> words(slice_count * slice_word_count);
  const auto add_address = [&](const NumericAddress& address) {
    const FilterProbe probe(address, slice_count);
    words[probe.get_slice_index() * slice_word_count + probe.get_word_index(slice_word_count)] |=
        probe.get_mask();
  };
  batch.get_sources().visit_addresses(add_address);
  batch.get_destinations().visit_addresses(add_address);
  return words;
}

}  // namespace

void write_address_index(std::span<const BatchReader> batches, const ThreadOptions& threads,
                         SectionWriter& writer) {
  size_t word_count = 0;
  for (const BatchReader& batch : batches) word_count += get_filter_word_count(batch);
  const size_t slice_count = word_count / (batches.size() * kMinMeanSliceWordCount + 1) + 1;
  std::vector<uint32_t> slice_word_counts(batches.size());
  std::vector<std::vector<uint64_t>> filters(batches.size());
  run_tasks(batches.size(), threads, [&](size_t index, size_t /*thread_index*/) {
    slice_word_counts[index] = get_filter_word_count(batches[index]) / slice_count + 1;
    filters[index] = build_filter(batches[index], slice_count, slice_word_counts[index]);
  });

  append_values(slice_word_counts, writer.get_output());
  writer.end_section();
  for (size_t slice = 0; slice < slice_count; ++slice) {
    for (size_t index = 0; index < batches.size(); ++index) {
      const uint64_t* words = &filters[index][slice * slice_word_counts[index]];
      writer.get_output().append(reinterpret_cast<const char*>(words),
                                 slice_word_counts[index] * sizeof *words);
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
    const FilterProbe probe(address, slices.size());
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

}  // namespace flowstitch
