#include "common/batch/section_file.h"

#include <xxhash.h>
#ifdef __x86_64__
#include <xxh_x86dispatch.h>  // Makes XXH3 choose its vector instructions at run time.
#endif

#include "common/batch/byte_io.h"
#include "common/storage/readable_memory.h"

namespace flowstitch {
namespace {

struct Trailer {
  uint64_t section_count = 0;
  uint64_t table_checksum = 0;
};

uint64_t compute_checksum(std::string_view bytes) {
  return XXH3_64bits(bytes.data(), bytes.size());
}

[[noreturn]] void throw_unreadable(std::string_view bytes) {
  throw CorruptDataError("cannot read {} bytes of the mapped file", bytes.size());
}

std::string copy_bytes(std::string_view bytes) {
  std::optional<std::string> copy = try_copy_memory(bytes);
  if (!copy) throw_unreadable(bytes);
  return *std::move(copy);
}

}  // namespace

SectionWriter::SectionWriter(const SectionFormat& format) { append_value(format, output_); }

void SectionWriter::end_section() {
  const size_t begin = entries_.empty() ? sizeof(SectionFormat) : entries_.back().end_offset;
  entries_.push_back({output_.size(), compute_checksum(std::string_view(output_).substr(begin))});
}

std::string SectionWriter::finish_file() {
  const size_t table_offset = output_.size();
  append_values(entries_, output_);
  const uint64_t checksum = compute_checksum(std::string_view(output_).substr(table_offset));
  append_value(Trailer{entries_.size(), checksum}, output_);
  return std::move(output_);
}

SectionReader::SectionReader(std::string_view bytes, const SectionFormat& format,
                             uint32_t min_version) {
  const std::string_view magic(format.magic.data(), format.magic.size());
  const std::string start = copy_bytes(bytes.substr(0, sizeof format));
  if (bytes.size() < sizeof format + sizeof(Trailer) || !start.starts_with(magic)) {
    throw CorruptDataError("{} bytes are not an {} file", bytes.size(), magic);
  }
  version_ = load_value<SectionFormat>(start.data()).version;
  if (version_ < min_version || version_ > format.version) {
    throw CorruptDataError("{} format version is {}, expected {}", magic, version_, format.version);
  }
  const auto trailer =
      load_value<Trailer>(copy_bytes(bytes.substr(bytes.size() - sizeof(Trailer))).data());
  bytes.remove_suffix(sizeof(Trailer));
  section_count_ = trailer.section_count;
  if (section_count_ > (bytes.size() - sizeof format) / sizeof(SectionEntry)) {
    throw CorruptDataError("section_count {} exceeds the file size", section_count_);
  }
  content_ = bytes.substr(0, bytes.size() - section_count_ * sizeof(SectionEntry));
  table_ = std::make_shared<std::string>(copy_bytes(bytes.substr(content_.size())));
  if (compute_checksum(*table_) != trailer.table_checksum) {
    throw CorruptDataError("checksum mismatch in the section table");
  }
}

std::string_view SectionReader::find_section(size_t index) const {
  if (index >= section_count_) throw CorruptDataError("section {} is missing", index);
  const char* table = table_->data();
  const auto entry = load_value<SectionEntry>(table, index);
  const uint64_t begin =
      index == 0 ? sizeof(SectionFormat) : load_value<SectionEntry>(table, index - 1).end_offset;
  if (begin > entry.end_offset || entry.end_offset > content_.size()) {
    throw CorruptDataError("section {} lies outside the file", index);
  }
  return content_.substr(begin, entry.end_offset - begin);
}

void SectionReader::verify_section(size_t index, std::string_view section) const {
  if (compute_checksum(section) != load_value<SectionEntry>(table_->data(), index).checksum) {
    throw CorruptDataError("checksum mismatch in section {}", index);
  }
}

std::string SectionReader::copy_section(size_t index) const {
  std::string section = copy_bytes(find_section(index));
  verify_section(index, section);
  return section;
}

std::string_view SectionReader::read_section(size_t index) const {
  if (copies_) return copies_->emplace_front(copy_section(index));
  const std::string_view section = find_section(index);
  if (!is_memory_readable(section)) throw_unreadable(section);
  verify_section(index, section);
  return section;
}

}  // namespace flowstitch
