// A container of separately checksummed sections, so that a reader verifies only what it uses.
#pragma once

#include <array>
#include <cstdint>
#include <forward_list>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

namespace flowstitch {

struct SectionFormat {
  std::array<char, 4> magic{};
  uint32_t version = 0;
};

struct SectionEntry {
  uint64_t end_offset = 0;
  uint64_t checksum = 0;
};

class SectionWriter {
 public:
  explicit SectionWriter(const SectionFormat& format);

  // The caller appends the content of the current section to this string.
  std::string& get_output() { return output_; }
  void end_section();
  // Appends the section table and returns the file.
  std::string finish_file();

 private:
  std::string output_;
  std::vector<SectionEntry> entries_;
};

// A view of a section file. Its functions throw CorruptDataError.
class SectionReader {
 public:
  SectionReader(std::string_view bytes, const SectionFormat& format)
      : SectionReader(bytes, format, format.version) {}
  // Accepts the versions from `min_version` through that of `format`.
  SectionReader(std::string_view bytes, const SectionFormat& format, uint32_t min_version);

  uint32_t get_version() const { return version_; }
  size_t get_section_count() const { return section_count_; }
  // Verifies the checksum of the section on every call. Only the constructor and copies are safe
  // while a mapped file becomes unreadable.
  std::string_view read_section(size_t index) const;
  // The same, but safe if a mapped file becomes unreadable during or after the call.
  std::string copy_section(size_t index) const;
  // From now on, read_section returns a copy that lives as long as this reader, so a mapped file
  // may become unreadable afterwards. Threads must not share the reader any more.
  void enable_section_copies() { copies_ = std::make_shared<std::forward_list<std::string>>(); }

 private:
  std::string_view find_section(size_t index) const;
  void verify_section(size_t index, std::string_view section) const;

  std::string_view content_;  // Everything before the section table.
  std::shared_ptr<const std::string> table_;
  size_t section_count_ = 0;
  uint32_t version_ = 0;
  std::shared_ptr<std::forward_list<std::string>> copies_;
};

}  // namespace flowstitch
